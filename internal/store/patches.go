package store

// A patch is the only copy of its block in the folder, so its name is watched like a segment's.

import (
	"errors"
	"maps"
	"slices"
	"sync"
)

// patchSet has the blocks whose patches were in the folder, until CheckFiles has missed them.
type patchSet struct {
	mu     sync.Mutex // Guards blocks.
	blocks map[uint64]bool
}

// set notes whether a block has a patch.
func (p *patchSet) set(block uint64, patched bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.blocks == nil {
		p.blocks = map[uint64]bool{}
	}
	if p.blocks[block] = true; !patched {
		delete(p.blocks, block)
	}
}

func (p *patchSet) clone() map[uint64]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return maps.Clone(p.blocks)
}

// checkPatches adds to v each run of blocks whose patches were known before a listing, and are not in it.
func (l *Log) checkPatches(known map[uint64]bool, listed []uint64, v *Vanished) {
	for _, block := range listed {
		if !known[block] {
			l.patched.set(block, true)
		}
		delete(known, block)
	}
	var lost uint64
	var buffer []byte
	for _, block := range slices.Sorted(maps.Keys(known)) {
		l.patched.set(block, false)
		switch _, _, err := l.read(block, &buffer); {
		case errors.Is(err, ErrDamaged):
			if lost == 0 || block != lost+1 {
				v.Names = append(v.Names, patchName(block))
				v.addBlock(block)
			}
			lost = block
		case err != nil && !errors.Is(err, ErrTrimmed) && !errors.Is(err, ErrNotYet):
			l.patched.set(block, true) // For the next check.
		}
	}
}
