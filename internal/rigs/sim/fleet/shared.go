package fleet

import "time"

// sharedLine is the line of a group of nodes.
type sharedLine struct{ up, down line }

func (f *fleet) laySharedLines() {
	for _, group := range f.world.Groups() {
		shared := new(sharedLine)
		shared.up.setMbit(group.UpMbit)
		shared.down.setMbit(group.DownMbit)
		for _, id := range group.Members {
			f.nodes[id].shared = shared
		}
	}
}

// bookShared returns when some bytes have passed the shared lines between two
// nodes, or 0 if there are none.
func (f *fleet) bookShared(from, to *node, bytes int) (passed time.Duration) {
	if from.shared == to.shared {
		return 0
	}
	if from.shared != nil {
		passed = from.shared.up.book(f.Now(), bytes)
	}
	if to.shared != nil {
		passed = max(passed, to.shared.down.book(f.Now(), bytes))
	}
	return passed
}
