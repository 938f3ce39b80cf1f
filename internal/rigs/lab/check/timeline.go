package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

const (
	// promise is the longest wait from commit to delivery.
	promise = 2 * time.Second
	// A node may take catchUpBase plus catchUpFactor times what its backlog needs.
	catchUpBase   = 5 * time.Second
	catchUpFactor = 3
	// tuneGrace is how long after a tune event a late pair is still excused.
	tuneGrace = 5 * time.Second
	// liveLag, plus the longest round trip, is the lag of a receiver that has
	// reached the live stream.
	liveLag = 250 * time.Millisecond
	// tick is how often the timeline looks at what changes without an event: the
	// load's rate, and how long a core has waited to count.
	tick = 100 * time.Millisecond
)

// span is the times from up to but without to.
type span struct{ from, to time.Duration }

// spans are in order and apart. The last may be open, and then ends at endless.
type spans []span

// set opens or closes a span at the given time.
func (s *spans) set(at time.Duration, holds bool) {
	last := len(*s) - 1
	if open := last >= 0 && (*s)[last].to == endless; holds && !open {
		*s = append(*s, span{at, endless})
	} else if open && !holds {
		(*s)[last].to = at
	}
}

// first returns the first span that ends after the given time, or an empty one.
func (s spans) first(at time.Duration) span {
	if i := sort.Search(len(s), func(i int) bool { return s[i].to > at }); i < len(s) {
		return s[i]
	}
	return span{endless, endless}
}

func (s spans) cover(from, to time.Duration) bool {
	found := s.first(from)
	return found.from <= from && to <= found.to
}

func (s spans) touch(from, to time.Duration) bool { return s.first(from).from <= to }

// timeline is what the scenario's terms make of the changes that took place.
type timeline struct {
	// able is by ID. For a client it is when it was connected to a majority side.
	// For a receiver it is when it was owed the stream, but for catching up.
	able []spans
	// outvoted is when a client could reach only one unchanging minority.
	outvoted []spans
	running  []spans
	tuned    spans
	// returns has, for each span of a receiver's able, the conditions at its start.
	returns [][]conditions
	// up is whether each member was meant to be running at the end.
	up []bool
}

type conditions struct {
	narrowestMbit float64
	liveLag       time.Duration
}

// standing is whether a core counts towards a majority.
type standing struct {
	doubted bool
	// While doubted: its disk lacks what came after lacks, and it will count
	// from countsAt, unless that is endless.
	lacks, countsAt time.Duration
}

// replay builds a timeline.
type replay struct {
	*timeline
	scenario  *scenario.Scenario
	world     *scenario.World
	ledger    *ledger
	cores     []standing
	connected []bool
	// company is the cores that each client could reach when last looked at.
	company [][]scenario.ID
}

func newTimeline(s *scenario.Scenario, r *records, l *ledger) *timeline {
	world := scenario.NewWorld(s)
	n := len(world.Members())
	p := replay{
		timeline: &timeline{able: make([]spans, n), outvoted: make([]spans, n), running: make([]spans, n), returns: make([][]conditions, n)},
		scenario: s, world: world, ledger: l,
		cores:   make([]standing, s.Regions.Cores()),
		company: make([][]scenario.ID, n),
	}
	slices.SortStableFunc(r.changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	changes := r.changes
	for _, c := range changes {
		if c.Firing < 0 && !c.Undo {
			world.Apply(c.Change)
		}
	}
	p.look(-endless, true)
	for at := time.Duration(0); at <= r.end || len(changes) > 0; {
		changed := len(changes) > 0 && changes[0].at <= at
		now := at
		if changed {
			now = changes[0].at
		} else {
			at += tick
		}
		for ; len(changes) > 0 && changes[0].at == now; changes = changes[1:] {
			if changes[0].Firing >= 0 {
				world.Apply(changes[0].Change)
			}
		}
		p.look(now, changed)
	}
	for _, m := range world.Members() {
		p.up = append(p.up, !world.Down(m.ID))
	}
	return p.timeline
}

// look brings every span up to date.
func (p *replay) look(at time.Duration, changed bool) {
	if p.reviewCores(at) || changed {
		p.connected = findConnected(p.world, p.cores)
		p.reviewCompany(at)
	}
	p.tuned.set(at, p.world.Tuned())
	rate := streamMbit(p.scenario, at)
	for _, m := range p.world.Members() {
		p.running[m.ID].set(at, p.world.Running(m.ID))
		able := p.connected[m.ID]
		if m.Kind == scenario.Receiver {
			_, slow := p.world.ReadRate(m.ID)
			down := p.world.DownMbit(m.ID)
			able = able && !slow && (down == 0 || down >= rate)
		}
		p.able[m.ID].set(at, able)
		if len(p.returns[m.ID]) < len(p.able[m.ID]) {
			p.returns[m.ID] = append(p.returns[m.ID], p.conditions(m))
		}
	}
}

func (p *replay) reviewCompany(at time.Duration) {
	for _, m := range p.world.Members() {
		if m.Kind != scenario.Client {
			continue
		}
		if company := companyOf(p.world, m.ID, len(p.cores)); !slices.Equal(company, p.company[m.ID]) {
			p.outvoted[m.ID].set(at, false)
			p.company[m.ID] = company
		}
		p.outvoted[m.ID].set(at, len(p.company[m.ID]) <= len(p.cores)/2)
	}
}

// reviewCores reports whether a core has come to count.
func (p *replay) reviewCores(at time.Duration) (promoted bool) {
	for i := range p.cores {
		id, core := scenario.ID(i), &p.cores[i]
		if kill := p.world.Killed(id); kill != nil {
			core.lose(at, kill)
		}
		if !core.doubted {
			continue
		}
		switch {
		case !canRecover(p.world, id, p.cores):
			core.countsAt = endless
		case core.countsAt == endless:
			backlog := p.ledger.bytesBetween(p.ledger.nextAt(core.lacks), p.ledger.nextAt(at))
			core.countsAt = at + allowance(p.scenario, at, backlog, p.conditions(p.world.Members()[id]))
		case core.countsAt <= at:
			core.doubted, promoted = false, true
		}
	}
	return promoted
}

func (s *standing) lose(at time.Duration, kill *scenario.Event) {
	lacks := at
	switch {
	case kill.Disk == scenario.DiskEmpty:
		lacks = -endless
	case kill.Disk == scenario.DiskOld:
		lacks = 0
	case !kill.Silent:
		return
	}
	if !s.doubted || lacks < s.lacks {
		s.doubted, s.lacks = true, lacks
	}
}

func (p *replay) conditions(m scenario.Member) conditions {
	line := p.world.Line(m.ID)
	c := conditions{narrowestMbit: p.world.NarrowestMbit(m)}
	for region := range p.scenario.Regions {
		c.liveLag = max(c.liveLag, liveLag+p.world.Link(region, m.Region).RTT+line.Delay)
	}
	return c
}

func streamMbit(s *scenario.Scenario, at time.Duration) float64 {
	if at >= s.Duration {
		return 0
	}
	return s.Load.StreamRateAt(at) * 8 / 1e6
}

// allowance returns how long a node may take to make up a backlog.
func allowance(s *scenario.Scenario, at time.Duration, backlog uint64, c conditions) time.Duration {
	compressed := s.Load.CompressedBacklog(min(at, s.Duration), float64(backlog))
	return catchUpBase + catchUpFactor*timeToCarry(s, at, uint64(compressed), c)
}

// timeToCarry returns how long a backlog takes over what the stream leaves free of a node's narrowest link.
func timeToCarry(s *scenario.Scenario, at time.Duration, backlog uint64, c conditions) (needs time.Duration) {
	for left := float64(backlog) * 8 / 1e6; left > 0; needs += tick {
		free := (c.narrowestMbit - streamMbit(s, at+needs)) * tick.Seconds()
		if free >= left || at+needs >= s.Duration {
			needs += time.Duration(float64(tick) * left / free)
			break
		}
		left -= max(free, 0)
	}
	return needs
}
