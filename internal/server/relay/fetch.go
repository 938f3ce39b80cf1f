package relay

import (
	"context"
	"slices"
	"sync"

	"tidewater.example/tidewater/internal/stream"
)

// fetches are the reads that a core makes of its disk for its own readers. Those do not wait
// in them, so that they can tell their callers of a disk that hangs. A read outlasts its reader's
// wait, and the next wait takes it up, so a disk that is only slow still serves.
type fetches struct {
	mu sync.Mutex
	// latest are those that nobody has had the result of, oldest first.
	latest []*fetch
}

// fetch is one read, of the block that holds an index or of a snapshot's chunk.
type fetch struct {
	epoch stream.Epoch
	index uint64

	done  chan struct{}
	block *stream.Signed
	err   error
}

// fetch returns what read does, or neither a block nor an error if ctx ends first.
func (s *source) fetch(ctx context.Context, epoch stream.Epoch, index uint64, read func() (*stream.Signed, error)) (*stream.Signed, error) {
	f := s.fetches.find(epoch, index)
	if f == nil {
		select {
		case s.reads <- struct{}{}:
		case <-ctx.Done():
			return nil, nil
		}
		f = &fetch{epoch: epoch, index: index, done: make(chan struct{})}
		s.fetches.add(f)
		go func() {
			defer close(f.done)
			defer func() { <-s.reads }()
			if f.block, f.err = read(); f.err != nil {
				s.fetches.remove(f) // a later reader tries anew
			}
		}()
	}
	select {
	case <-f.done:
		s.fetches.remove(f)
		return f.block, f.err
	case <-ctx.Done():
		return nil, nil
	}
}

func (all *fetches) find(epoch stream.Epoch, index uint64) *fetch {
	all.mu.Lock()
	defer all.mu.Unlock()
	if i := slices.IndexFunc(all.latest, func(f *fetch) bool { return f.epoch == epoch && f.index == index }); i >= 0 {
		return all.latest[i]
	}
	return nil
}

// add keeps as many finished reads as there can be running ones.
func (all *fetches) add(f *fetch) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.latest = append(all.latest, f); len(all.latest) > 2*logReaders {
		all.latest = slices.Delete(all.latest, 0, 1)
	}
}

func (all *fetches) remove(f *fetch) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.latest = slices.DeleteFunc(all.latest, func(other *fetch) bool { return other == f })
}
