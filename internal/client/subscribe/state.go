package subscribe

import "tidewater.example/tidewater/internal/stream"

// At returns the position after the last run.
func (s *Subscription) At() Position { return s.at }

// Keys returns those that were given to Select.
func (s *Subscription) Keys() stream.Prefixes { return s.keys }

// Proved reports whether the block of the proof with which it began has been found.
func (s *Subscription) Proved() bool { return s.proved }

// Preparing reports whether it is checking its proof, or choosing a snapshot.
func (s *Subscription) Preparing() bool { return s.search != nil || s.loader.isChoosing() }

// Loading reports whether it has chosen a snapshot, and has yet to return its last chunk.
func (s *Subscription) Loading() bool { return s.loader.isLoading() }

// Uninformed reports whether it cannot choose a snapshot without word from the cores.
func (s *Subscription) Uninformed() bool { return s.loader.isUninformed() }

// Pause takes it off its board and frees its last run. Its next run tells the time anew, as a first one does.
func (s *Subscription) Pause() {
	s.tracker.Close()
	s.tracker, s.time, s.leaseTime = untracked{}, 0, 0
	s.Release()
}
