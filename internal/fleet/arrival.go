package fleet

// A process tells of its own time. The silence before it is for the cores to tell: from the last word of the
// process before, which the roster or that one's core has, to the start of this one.
// It counts only from when some core could have heard that process.

import (
	"context"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
)

// arrival is the first report on a connection.
type arrival struct {
	startedMs int64
	// heardHere is this core's last word of the name before, or zero.
	heardHere time.Time
}

// heardHere returns when a receiver last reported to this process, or zero. It needs the mutex.
func (v *View) heardHere(receiver string) (last time.Time) {
	for _, src := range v.sources[receiver] {
		if src.heardAt.After(last) {
			last = src.heardAt
		}
	}
	return last
}

// noteArrival comes before the new source is listed. It needs the mutex.
func (v *View) noteArrival(receiver string, startedMs int64) {
	if _, waits := v.arrivals[receiver]; waits {
		return
	}
	v.arrivals[receiver] = arrival{startedMs, v.heardHere(receiver)}
	v.news.Raise()
}

// settleArrivals records the silence before each. An old roster would invent silences, so it takes a read
// index first. It must come before this core claims the names, which overwrites their last word.
func (v *View) settleArrivals(ctx context.Context) error {
	v.mu.Lock()
	waiting := len(v.arrivals)
	v.mu.Unlock()
	if waiting == 0 {
		return nil
	}
	_, err := v.readIndex(ctx)
	if err != nil {
		return err
	}
	roster := v.roster()
	v.mu.Lock()
	defer v.mu.Unlock()
	for name, a := range v.arrivals {
		m := roster[name]
		switch {
		case !m.Generation.Expected() || m.Heard == 0 || m.Heard >= a.startedMs/1000: // it is new, or only turns
		case v.reportsElsewhere(roster, name):
			v.hour.noteStart(&v1.Start{Receiver: name, AtMs: a.startedMs, FormerCore: m.ReportsTo})
		default:
			onRecord, here := v.silentOnRecord(roster, name, !a.heardHere.IsZero()), v.hearing.silentFrom(a.heardHere)
			v.noteSilence(name, max(onRecord.UnixMilli(), here.UnixMilli()), a.startedMs)
		}
	}
	clear(v.arrivals)
	return nil
}

// isSettled reports whether the metadata has been brought up to date since a source's first report.
func (v *View) isSettled(src *source) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	_, waits := v.arrivals[identity.FoldName(src.last.GetStatus().GetName())]
	return src.live && !waits
}

// silentOnRecord is silentFrom by the roster, for a receiver that no other running core has. It needs the mutex.
func (v *View) silentOnRecord(roster metadata.Roster, receiver string, met bool) time.Time {
	heard := time.Unix(v.lastOnRecord(roster, receiver, met)+1, 0) // the roster rounds down
	switch core := roster[receiver].ReportsTo; {
	case core == v.name && !met:
		return silentFrom(heard, v.started)
	case core != v.name && core != "":
		return silentFrom(heard, time.Now())
	}
	return heard
}

// takeStarts records the silence of those that left this core, and came to another before the roster had that.
func (v *View) takeStarts(starts []*v1.Start) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, start := range starts {
		heard := v.heardHere(start.GetReceiver())
		if start.GetFormerCore() == v.name && !heard.IsZero() {
			v.noteSilence(start.GetReceiver(), v.hearing.silentFrom(heard).UnixMilli(), start.GetAtMs())
		}
	}
}

// noteSilence allows that a process may have run for up to pollEvery after its last word.
func (v *View) noteSilence(receiver string, heardMs, startedMs int64) {
	down := silence(receiver, heardMs, startedMs)
	if late(down.GetWorstLagSeconds() - float32(pollEvery.Seconds())) {
		v.hour.note(&v1.Hour{Spells: []*v1.Spell{down}})
	}
}
