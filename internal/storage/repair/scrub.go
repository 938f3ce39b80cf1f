// Package repair finds the damage in a core's log. The server and the simulator both run it, so it has no clock and
// no goroutine. Package paxos fetches the blocks for the holes that it finds.
package repair

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"tidewater.example/tidewater/internal/storage/store"
)

// ErrUnread says that a pass could not find out whether a block or a snapshot is good.
var ErrUnread = errors.New("not checked")

// Scrub is one pass over all that a log stores. It reads from the disk itself, past every cache.
type Scrub struct {
	Log    *store.Log
	Logger *slog.Logger
	// Start is any number, and picks the first block to read. Random ones cover
	// a log whose pass takes longer than the process lives.
	Start uint64
	// Rest follows each read, with the share of the blocks that are done, or 1 before the first. Its error ends the pass.
	Rest func(done float64) error
}

// Run mends what the log can mend alone, and has it note its holes. A step that fails does not keep the others from running.
func (s Scrub) Run() error {
	return errors.Join(
		about("the file meta", s.meta()),
		about("the last segment", s.tail()),
		about("the segments' openings", s.openings()),
		about("the checkpoints", s.checkpoints()),
		s.blocks(),
	)
}

func about(what string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}

func (s Scrub) rest() error { return s.Rest(1) }

func (s Scrub) meta() error {
	mended, err := s.Log.MendMeta()
	if err == nil && mended {
		s.Logger.Warn("the file meta was damaged, and has been written again; check the disk")
	}
	return err
}

func (s Scrub) tail() error {
	mended, err := s.Log.MendTail(s.rest)
	if err == nil && mended {
		s.Logger.Warn("the last segment was damaged, and the log goes on in another; check the disk")
	}
	return err
}

func (s Scrub) openings() error {
	names, err := s.Log.CheckOpenings(s.rest)
	if len(names) > 0 {
		s.Logger.Warn("some segments begin with damage, which costs no block by itself; check the disk", "files", names)
	}
	return err
}

func (s Scrub) checkpoints() error {
	names, err := s.Log.MendCheckpoints(s.rest)
	if err == nil && len(names) > 0 {
		s.Logger.Warn("some checkpoints were damaged, and have been written again or dropped; check the disk",
			"files", names)
	}
	return err
}

func (s Scrub) blocks() error {
	base := s.Log.First().Number - 1
	count := max(s.Log.Last().Number, base) - base
	var coldFrom, coldTo uint64
	var unread error
	for i := range count {
		number := base + 1 + (s.Start%count+i)%count
		if number < coldFrom || number > coldTo {
			coldFrom, coldTo = s.Log.Uncache(number)
		}
		unread = cmp.Or(unread, s.block(number))
		if err := s.Rest(float64(i) / float64(count)); err != nil {
			return err
		}
	}
	return unread
}

// block fails only if the log has learned nothing about one. It notes a hole by itself.
func (s Scrub) block(number uint64) error {
	_, err := s.Log.ReadBlock(number)
	if err == nil || errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrTrimmed) || errors.Is(err, store.ErrNotYet) {
		return nil
	}
	return fmt.Errorf("block %d is %w: %w", number, ErrUnread, err)
}
