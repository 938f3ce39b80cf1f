package fleet

import "tidewater.example/tidewater/internal/rigs/lab/scenario"

// trim has the cores give up every block that all receivers have read. One that
// may start again from an earlier index holds the log back to there.
func (f *fleet) trim() {
	f.at(f.Now()+f.options.TrimEvery, f.trim)
	needed := f.nextIndex
	for _, n := range f.nodes[len(f.cores):] {
		needed = min(needed, n.index)
	}
	for _, e := range f.scenario.Events {
		if e.Do == scenario.Join || e.Do == scenario.Kill && e.Disk != scenario.DiskKept {
			needed = 1
		}
	}
	for f.trimmed < uint64(len(f.blocks)) && f.blocks[f.trimmed].FirstIndex < needed {
		f.trimmed++
	}
	for _, c := range f.cores {
		if c.life != nil {
			c.input(c.life, func() { c.archive(c.published) })
		}
	}
}
