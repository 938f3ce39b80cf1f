package receiver

// A receiver remembers the names of its subscriptions, since a restore can make the cores forget them.
// They are never taken to be all, since the folder may be an old copy.

import (
	"context"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/operator/progress"
	"tidewater.example/tidewater/internal/stream"
)

// namesFile has one name a line, and ends as coresFile does.
const namesFile = "subscriptions.txt"

// loadNames has a board expect those that were saved.
func (s *seeds) loadNames(board *progress.Board) (saved []string) {
	names, owner, _ := strings.Cut(string(s.read(namesFile)), clusterLabel)
	if strings.TrimSpace(owner) == s.cluster {
		saved = strings.Fields(names)
	}
	for _, name := range saved {
		board.Expect(name)
	}
	return saved
}

// keepNames saves those of a board whenever they have changed, until the context ends.
func (s *seeds) keepNames(ctx context.Context, saved []string, board *progress.Board) {
	for ctx.Err() == nil {
		_ = wake.After(ctx, stream.Promise) // The end is worth a last look.
		if names := board.Missable(); !slices.Equal(names, saved) {
			saved = names
			s.mu.Lock()
			s.save(namesFile, []byte(strings.Join(names, "\n")+clusterLabel+s.cluster+"\n"))
			s.mu.Unlock()
		}
	}
}
