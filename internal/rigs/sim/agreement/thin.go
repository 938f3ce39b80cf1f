package agreement

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/rigs/forced"
)

// Region is one of three in a row, with 30 and 40 ms of round trip between them.
type Region int

// The regions.
const (
	East Region = iota
	Central
	West
	regions
)

var position = [regions]time.Duration{0, 15 * time.Millisecond, 35 * time.Millisecond}

const allCores paxos.Set = 1<<record.MaxCores - 1

// nearDelay is the delay within a region.
const nearDelay = time.Millisecond

// Layout has the region of each core.
type Layout [record.MaxCores]Region

// The load of a thin run, and its course.
const (
	thinClients, thinCommandBytes = 112, 4 << 10
	streamBytesPerSecond          = 2 << 20
	// The links narrow at narrowAt. Figures are of the time from measureAt to endAt.
	narrowAt, measureAt, endAt = 2 * time.Second, 6 * time.Second, 12 * time.Second
	// A core that lags by no more than this is level with the others.
	levelLag = 250 * time.Millisecond
)

// Thin describes a run of seven self-tuned cores under a steady load, with no fault
// but links that carry little and a cut. Rates are in copies of the stream, and 0 is no limit.
type Thin struct {
	Options
	// Layout is three, two and two cores if it is zero.
	Layout Layout
	// Links limits all payloads from one region to another.
	Links [regions][regions]float64
	// Absent are cores that are cut off for AbsentFor when the links narrow.
	Absent    paxos.Set
	AbsentFor time.Duration
	// Lost are cores that are cut off for good just before that ends.
	Lost paxos.Set
	// LeaderLostAfter, unless 0, is how long after the return the leader is cut off for good.
	LeaderLostAfter time.Duration
	// Uplinks and Downlinks limit the payloads from and to each core.
	Uplinks, Downlinks [record.MaxCores]float64
	// Gateways limits all that enters a region, and all that leaves it.
	Gateways [regions]float64
	// Buffer, unless 0, is the queue at which a full link drops, statuses too. Otherwise
	// it pushes back on payloads, and statuses pass.
	Buffer time.Duration
	// Loss is the share of 4 KiB segments that long links lose. It needs a Buffer.
	Loss float64
	// Jitter is the most that they add to a segment's delay. It needs a Buffer too.
	Jitter time.Duration
	// StatusBytes are added to each status, so that it weighs as much as beside a thinner stream. They need a Buffer.
	StatusBytes int
}

// Flow is what a thin run achieved once it had had time to adjust.
type Flow struct {
	// Committed is in copies of the stream that was offered.
	Committed float64
	// Applied is the same for each core, and Lag how old the oldest command was
	// that it lacked at the end.
	Applied [record.MaxCores]float64
	Lag     [record.MaxCores]time.Duration
	// WaitP99 is from a command's sending to its commit, by the region of its core.
	WaitP99 [regions]time.Duration
	// Crossed is the payload sent between regions, in copies of the stream.
	Crossed float64
	// Takeovers counts from when the links narrowed, and LateTakeovers from the return.
	Takeovers, LateTakeovers int
	// LongestGap is the longest time without a commit since the return, and LongestLag
	// the most that a core lagged which was never absent.
	LongestGap, LongestLag time.Duration
	// CatchUp is from the return of the absent cores until no core lagged by more than
	// levelLag any more.
	CatchUp time.Duration
}

// RunThin simulates thin links. Its error is a *RuleError.
func RunThin(thin Thin) (flow Flow, err error) {
	w := &world{options: thin.Options, rng: rand.New(rand.NewPCG(thin.Seed, 0)), loaded: true}
	thin.Layout = cmp.Or(thin.Layout, Layout{East, East, East, Central, Central, West, West})
	err = w.guard(func() {
		w.net.buffer, w.net.statusBytes = thin.Buffer, thin.StatusBytes
		w.startThin(thin.Layout)
		w.RunUntil(narrowAt)
		w.net.narrow(thin)
		w.net.isolate(thin.Absent, thin.AbsentFor)
		w.After(max(thin.AbsentFor-levelLag, 0), func() { w.net.isolate(thin.Lost, endAt) })
		if thin.LeaderLostAfter > 0 {
			w.After(thin.AbsentFor+thin.LeaderLostAfter, func() { w.net.isolate(paxos.Only(w.leader().id), endAt) })
		}
		ballots := w.result.Ballots
		var catchUp, longestLag time.Duration
		var ballotsAtReturn int
		w.After(thin.AbsentFor, func() { ballotsAtReturn = w.result.Ballots })
		for back, at := narrowAt+thin.AbsentFor, time.Duration(0); back+at < endAt; at += levelLag / 5 {
			w.At(back+at, func() {
				for _, c := range w.cores {
					if c.lag() > levelLag {
						catchUp = at
					}
					if !thin.Absent.Has(c.id) {
						longestLag = max(longestLag, c.lag())
					}
				}
			})
		}
		w.RunUntil(measureAt)
		flow = w.measureFlow(thin.Layout)
		flow.Takeovers, flow.LateTakeovers = w.result.Ballots-ballots, w.result.Ballots-ballotsAtReturn
		flow.CatchUp, flow.LongestLag, flow.LongestGap = catchUp, longestLag, w.longestGap(narrowAt+thin.AbsentFor)
	})
	return flow, err
}

func (w *world) startThin(layout Layout) {
	const commandsPerTick = 2 // on average
	w.formatted = true
	w.shape = shape{
		cores: record.MaxCores, clients: thinClients, beat: 10 * time.Millisecond, limits: sequencer.DefaultLimits,
		segmentBytes: 1 << 20, leastBytes: thinCommandBytes, gapShape: gapShape{latest: w.options.Gaps},
		sendEvery: time.Second * thinClients * commandsPerTick * thinCommandBytes / streamBytesPerSecond,
	}
	w.check, w.net.w = newChecker(w), w
	for a, from := range layout {
		for b, to := range layout {
			w.net.links[a][b].delay = max((position[from] - position[to]).Abs(), nearDelay)
		}
		c := newCore(w, record.Core(a))
		c.settings, c.disk.latency = forced.Settings{Mode: forced.SelfTuned}, time.Millisecond
		w.cores = append(w.cores, c)
		c.start()
	}
	for i := range thinClients {
		w.clients = append(w.clients, newClient(w))
		c := w.clients[i]
		c.home, c.patience, c.hedgeShare = w.cores[i%len(w.cores)], 2*time.Second, 0
	}
}

// lag returns the age of the oldest committed command that a running core lacks.
func (c *core) lag() time.Duration {
	if last := c.process.node.LastIndex(); last < c.w.check.highestIndex {
		return c.w.Now() - c.w.check.committed[last].committedAt
	}
	return 0
}

func (w *world) longestGap(since time.Duration) (longest time.Duration) {
	for _, cmd := range w.check.committed {
		longest, since = max(longest, cmd.committedAt-since), max(since, cmd.committedAt)
	}
	return max(longest, w.Now()-since)
}

func (w *world) measureFlow(layout Layout) (flow Flow) {
	share := func(from, to uint64) float64 {
		return float64(to-from) * thinCommandBytes / streamBytesPerSecond / (endAt - measureAt).Seconds()
	}
	first, crossed := w.check.highestIndex, w.net.crossedBytes
	var applied [record.MaxCores]uint64
	for i, c := range w.cores {
		applied[i] = c.process.node.LastIndex()
	}
	w.RunUntil(endAt)
	flow.Committed = share(first, w.check.highestIndex)
	flow.Crossed = share(0, uint64(w.net.crossedBytes-crossed)/thinCommandBytes)
	for i, c := range w.cores {
		flow.Applied[i], flow.Lag[i] = share(applied[i], c.process.node.LastIndex()), c.lag()
	}
	var waits [regions][]time.Duration
	for _, cmd := range w.check.committed[first:] {
		r := layout[cmd.firstCore]
		waits[r] = append(waits[r], cmd.committedAt-cmd.sentAt)
	}
	for r, list := range waits {
		if slices.Sort(list); len(list) > 0 {
			flow.WaitP99[r] = list[len(list)*99/100]
		}
	}
	return flow
}

func (n *network) isolate(cores paxos.Set, lasting time.Duration) {
	for a := range cores.All() {
		for b := range (allCores &^ cores).All() {
			n.w.After(lasting, n.block(a, b, false))
			n.w.After(lasting, n.block(b, a, false))
		}
	}
}

func (n *network) narrow(thin Thin) {
	newPipe := func(streams float64) *pipe {
		if streams == 0 {
			return nil
		}
		return &pipe{w: n.w, bytesPerSecond: streams * streamBytesPerSecond}
	}
	var between [regions][regions]*pipe
	var out, in [regions]*pipe
	for from := range between {
		out[from], in[from] = newPipe(thin.Gateways[from]), newPipe(thin.Gateways[from])
		for to := range between {
			between[from][to] = newPipe(thin.Links[from][to])
		}
	}
	var up, down [record.MaxCores]*pipe
	for c := range thin.Layout {
		up[c], down[c] = newPipe(thin.Uplinks[c]), newPipe(thin.Downlinks[c])
	}
	for a, from := range thin.Layout {
		for b, to := range thin.Layout {
			l := &n.links[a][b]
			if l.pipes = []*pipe{up[a], down[b]}; from != to {
				l.pipes, l.packetLoss = []*pipe{up[a], out[from], between[from][to], in[to], down[b]}, thin.Loss
				l.jitter = thin.Jitter
			}
			l.pipes = slices.DeleteFunc(l.pipes, func(p *pipe) bool { return p == nil })
		}
	}
}
