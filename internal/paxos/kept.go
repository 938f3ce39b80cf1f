package paxos

import (
	"cmp"

	"tidewater.example/tidewater/internal/stream"
)

// KeptElsewhere returns the first index that any other core has for readers, or will have when it is back. It is 0 if no core does.
// One whose log ends before this one's begins cannot catch up with it. One that is away deletes what its retention has passed when it returns, as far as the snapshots let it.
// oldestTime is that of this core's oldest block, or 0. No block that it has deleted is younger, whereas its checkpoint may be far older, or have no time.
func (v *View) KeptElsewhere(oldestTime stream.Time) uint64 {
	return v.keptBy(v.Others(), oldestTime)
}

// KeptByRunning is KeptElsewhere for the cores that are not away.
func (v *View) KeptByRunning() uint64 { return v.keptBy(v.Others()&^v.Me().Opinion.Gone, 0) }

func (v *View) keptBy(cores Set, oldestTime stream.Time) (first uint64) {
	me := v.Me()
	log := Disk{Bytes: me.Disk.Bytes, BaseTime: cmp.Or(oldestTime, me.Disk.BaseTime)}
	awaited, _ := v.Awaited()
	for c := range cores.All() {
		p := &v.Peers[c]
		switch {
		case p.Disk.Oldest == 0 && awaited.Has(c):
			return 1 // It has yet to say.
		case p.Disk.Oldest == 0, p.Epoch != me.Epoch, p.LastBlock < me.Disk.Base:
		case me.Opinion.Gone.Has(c) && p.Retention.passes(log, me.Clock):
			if spared := max(me.Disk.Floor, p.Disk.Oldest); !p.Retention.PastSnapshot && me.Disk.Floor > 0 && spared < me.Disk.Oldest {
				first = min(cmp.Or(first, spared), spared)
			}
		default:
			first = min(cmp.Or(first, p.Disk.Oldest), p.Disk.Oldest)
		}
	}
	return first
}
