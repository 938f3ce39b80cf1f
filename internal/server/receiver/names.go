package receiver

// A receiver remembers the names of its subscriptions and how many workers each has, since it may go down before
// it can tell the cores, and a restore can make them forget. They are never taken to be all, since the folder may be an old copy.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/operator/progress"
)

const (
	// namesFile has receiverLabel and the receiver's name, then a nameLine for each name, and ends as coresFile
	// does. v0.4.0 wrote only the names, and skips each word that is no name.
	namesFile     = "subscriptions.txt"
	receiverLabel = "receiver="
	nameLine      = "%s workers=%d generation=%d"
)

// loadNames has a board expect those that were saved, unless that was by another receiver or in another cluster.
func (s *seeds) loadNames(receiver string, board *progress.Board) {
	lines, cluster, _ := strings.Cut(string(s.read(namesFile)), clusterLabel)
	if strings.TrimSpace(cluster) != s.cluster {
		return
	}
	for line := range strings.Lines(lines) {
		var name string
		var roll progress.Roll
		_, _ = fmt.Sscanf(line, nameLine, &name, &roll.Most, &roll.Generation) // what it lacks is zero
		if owner, labeled := strings.CutPrefix(name, receiverLabel); labeled && owner != identity.FoldName(receiver) {
			return
		}
		board.Recall(name, roll)
	}
}

// keepNames saves those of a board as soon as they change, until the context ends.
func (s *seeds) keepNames(ctx context.Context, receiver string, saved map[string]progress.Roll, board *progress.Board) {
	for last := false; !last; {
		select {
		case <-board.Changed():
		case <-ctx.Done():
			last = true
		}
		rolls := board.Rolls()
		if maps.Equal(rolls, saved) {
			continue
		}
		saved = rolls
		text := receiverLabel + identity.FoldName(receiver)
		for _, name := range slices.Sorted(maps.Keys(rolls)) {
			text += fmt.Sprintf("\n"+nameLine, name, rolls[name].Most, rolls[name].Generation)
		}
		s.mu.Lock()
		s.save(namesFile, []byte(text+clusterLabel+s.cluster+"\n"))
		s.mu.Unlock()
		s.awaitSaved(ctx) // so that a burst of changes takes two writes
	}
}
