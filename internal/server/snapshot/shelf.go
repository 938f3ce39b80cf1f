package snapshot

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/stream"
)

// Shelf says which snapshots' bytes a core has, and which it may remove.
// Lines that name the same bytes share them.
//
// Bytes go only if no line names them after a metadata.Sweep, and nobody has asked for them
// since before that was proposed. So an answer of Hold stands for as long as a
// metadata.Publish can count on it, however slow that is, and whatever the clocks say.
type Shelf struct {
	files map[stream.Snapshot]*file
	holds uint64
}

type file struct {
	good bool
	// doubtedUntil is when reads that fail begin to prove a loss. It is 0 if none has failed since the copy was written.
	doubtedUntil time.Duration
	// hold is the number of the last call of Hold, and until is how long its publisher is waited for.
	hold  uint64
	until time.Duration
}

func bytesOf(s stream.Snapshot) stream.Snapshot { return stream.Snapshot{Index: s.Index, Hash: s.Hash} }

// Hold keeps a snapshot's bytes, also if they are yet to be written, and reports whether there is a good copy.
func (s *Shelf) Hold(snapshot stream.Snapshot, until time.Duration) bool {
	if s.files == nil {
		s.files = map[stream.Snapshot]*file{}
	}
	f := s.files[bytesOf(snapshot)]
	if f == nil {
		f = &file{}
		s.files[bytesOf(snapshot)] = f
	}
	s.holds++
	f.hold, f.until = s.holds, until
	return f.good
}

// Has reports whether there is a good copy.
func (s *Shelf) Has(snapshot stream.Snapshot) bool {
	f := s.files[bytesOf(snapshot)]
	return f != nil && f.good
}

// SetGood notes that bytes which are held have been written, or found damaged.
func (s *Shelf) SetGood(snapshot stream.Snapshot, good bool) {
	if f := s.files[bytesOf(snapshot)]; f != nil {
		f.good, f.doubtedUntil = good, 0
	}
}

// MayReturn notes that a read has failed, and reports whether the bytes may only be out of reach.
func (s *Shelf) MayReturn(snapshot stream.Snapshot, now time.Duration) bool {
	f := s.files[bytesOf(snapshot)]
	if f == nil {
		return false
	}
	f.doubtedUntil = cmp.Or(f.doubtedUntil, now+vfs.FaultPatience)
	return now < f.doubtedUntil
}

// Published ends the wait for a snapshot's publisher.
func (s *Shelf) Published(snapshot stream.Snapshot) {
	if f := s.files[bytesOf(snapshot)]; f != nil {
		f.until = 0
	}
}

// Unwanted are bytes that a core would remove, each with its last hold.
type Unwanted map[stream.Snapshot]uint64

// Unwanted returns the bytes that are not in use and wait for no publisher.
func (s *Shelf) Unwanted(now time.Duration, inUse []metadata.Snapshot) Unwanted {
	unwanted := Unwanted{}
	for snapshot, f := range s.files {
		if f.until <= now {
			unwanted[snapshot] = f.hold
		}
	}
	unwanted.spare(inUse)
	return unwanted
}

// MetaChange returns the sweep that must be decided before they go.
func (u Unwanted) MetaChange() metadata.Sweep {
	var bins []metadata.Bin
	for snapshot := range u {
		bins = append(bins, metadata.BinOf(snapshot))
	}
	slices.Sort(bins)
	return metadata.Sweep{Bins: slices.Compact(bins)}
}

func (u Unwanted) spare(inUse []metadata.Snapshot) {
	for _, s := range inUse {
		delete(u, bytesOf(s.Snapshot))
	}
}

// Sweep gives up those of the unwanted bytes that are still so, and returns them for removal.
// Their MetaChange must have been granted, and inUse must be as of then or later.
func (s *Shelf) Sweep(unwanted Unwanted, inUse []metadata.Snapshot) (gone []stream.Snapshot) {
	unwanted.spare(inUse)
	for snapshot, hold := range unwanted {
		if f := s.files[snapshot]; f != nil && f.hold == hold {
			delete(s.files, snapshot)
			gone = append(gone, snapshot)
		}
	}
	slices.SortFunc(gone, func(a, b stream.Snapshot) int { // so that a simulated run replays
		return cmp.Or(cmp.Compare(a.Index, b.Index), bytes.Compare(a.Hash[:], b.Hash[:]))
	})
	return gone
}
