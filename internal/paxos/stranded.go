package paxos

import "tidewater.example/tidewater/internal/stream"

// KeptApart returns what the other cores have whose logs end before this one's begins. KeptElsewhere leaves them out.
// One that has long been silent does not count: any core that stays dead falls that far behind, and readers would wait for it for good.
func (v *View) KeptApart() (runs []stream.Indexes) {
	me := v.Me()
	awaited, _ := v.Awaited()
	for c := range awaited.All() {
		if p := &v.Peers[c]; p.Epoch == me.Epoch && p.LastBlock < me.Disk.Base && 0 < p.Disk.Oldest && p.Disk.Oldest < p.NextIndex {
			runs = append(runs, stream.Indexes{First: p.Disk.Oldest, Next: p.NextIndex})
		}
	}
	return runs
}
