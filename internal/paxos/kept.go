package paxos

import "cmp"

// KeptElsewhere returns the first index that any other core has for readers, or will have when it is back. It is 0 if no core does.
// One whose log ends before this one's begins cannot catch up with it. One that is away deletes what its retention has passed when it returns.
func (v *View) KeptElsewhere() (first uint64) {
	me := v.Me()
	awaited, _ := v.Awaited()
	for c := range v.Others().All() {
		p := &v.Peers[c]
		switch {
		case p.Disk.Oldest == 0 && awaited.Has(c):
			return 1 // It has yet to say.
		case p.Disk.Oldest == 0, p.Epoch != me.Epoch, p.LastBlock < me.Disk.Base:
		case me.Opinion.Gone.Has(c) && p.Retention.passes(me.Disk, me.Clock):
		default:
			first = min(cmp.Or(first, p.Disk.Oldest), p.Disk.Oldest)
		}
	}
	return first
}
