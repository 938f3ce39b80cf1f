package store

// A patch is the only copy of its block in the folder, so its name is watched like a segment's.

import (
	"maps"
	"slices"
	"sync"
)

// patchSet has the sizes of the patches that were in the folder, until CheckFiles has missed them.
type patchSet struct {
	mu    sync.Mutex // Guards sizes.
	sizes map[uint64]int64
}

// set notes the size of a block's patch, which is 0 for none.
func (p *patchSet) set(block uint64, size int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sizes == nil {
		p.sizes = map[uint64]int64{}
	}
	if p.sizes[block] = size; size == 0 {
		delete(p.sizes, block)
	}
}

func (p *patchSet) has(block uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.sizes[block] > 0
}

func (p *patchSet) clone() map[uint64]int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return maps.Clone(p.sizes)
}

// checkPatches misses each run of blocks whose patches were known before a listing, and are not whole in it.
func (l *Log) checkPatches(known, listed map[uint64]int64, v *Vanished) {
	for block, size := range listed {
		if known[block] == 0 && (!l.checked || l.isGoodPatch(block)) {
			l.patched.set(block, size)
		}
		if size >= known[block] {
			delete(known, block)
		}
	}
	var lost []run
	for _, block := range slices.Sorted(maps.Keys(known)) {
		l.patched.set(block, 0)
		if len(lost) == 0 || lost[len(lost)-1].end != block {
			lost = append(lost, run{first: block})
		}
		lost[len(lost)-1].end = block + 1
	}
	for _, r := range lost {
		if l.miss(r, v) {
			v.Names = append(v.Names, patchName(r.first))
		}
	}
}

func (f folder) isGoodPatch(block uint64) bool {
	_, err := f.readPatch(block)
	return err == nil
}
