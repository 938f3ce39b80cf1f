package receiver

// A receiver remembers its workers, since it may go down before it can tell the cores, and a restore can make
// them forget. They are never taken to be all, since the folder may be an old copy.

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node/progress"
)

const (
	// namesFile has receiverLabel and the receiver's name, then a nameLine for each worker, and ends as coresFile
	// does. A line may end early, or go on otherwise, as those of earlier releases do.
	namesFile     = "subscriptions.txt"
	receiverLabel = "receiver="
	nameLine      = "%s workers=%d generation=%d held=%t holder=%q released=%t"
	// pastLabel comes between that and the worker's progress.Past in JSON, if it has one.
	pastLabel = " past="
)

// loadNames has a board expect those that were saved, unless that was by another receiver or in another cluster.
func (s *seeds) loadNames(receiver string, board *progress.Board) {
	lines, ours := strings.CutSuffix(strings.TrimSpace(string(s.read(namesFile))), clusterLabel+s.cluster)
	if !ours {
		return
	}
	for line := range strings.Lines(lines) {
		var name string
		var roll progress.Roll
		_, _ = fmt.Sscanf(line, nameLine, &name, &roll.Processes, &roll.Generation, &roll.Held, &roll.Holder, &roll.Released) // what it lacks is zero
		if owner, labeled := strings.CutPrefix(name, receiverLabel); labeled && owner != identity.FoldName(receiver) {
			return
		}
		board.Recall(name, roll)
		var past progress.Past
		if _, text, has := strings.Cut(line, pastLabel); has && json.Unmarshal([]byte(text), &past) == nil {
			board.RecallPast(name, past)
		}
	}
}

// keepNames saves those of a board as soon as they change, until the context ends.
func (s *seeds) keepNames(ctx context.Context, receiver string, saved string, board *progress.Board) {
	for last := false; !last; {
		select {
		case <-board.Changed():
		case <-ctx.Done():
			last = true
		}
		lines := nameLines(board)
		if lines == saved {
			continue
		}
		saved = lines
		s.mu.Lock()
		s.save(namesFile, []byte(receiverLabel+identity.FoldName(receiver)+lines+clusterLabel+s.cluster+"\n"))
		s.mu.Unlock()
		s.awaitSaved(ctx) // so that a burst of changes takes two writes
	}
}

// nameLines has the queued workers last, so that the listed ones keep their places.
func nameLines(board *progress.Board) string {
	var lines strings.Builder
	pasts := board.Pasts()
	queued := board.Queued() // first, since one may be listed meanwhile
	for _, rolls := range []map[string]progress.Roll{board.Rolls(), queued} {
		for _, name := range slices.Sorted(maps.Keys(rolls)) {
			roll := rolls[name]
			fmt.Fprintf(&lines, "\n"+nameLine, name, roll.Processes, roll.Generation, roll.Held, roll.Holder, roll.Released)
			if past, has := pasts[name]; has {
				text, _ := json.Marshal(past) // it has only strings and numbers
				lines.WriteString(pastLabel + string(text))
			}
		}
	}
	return lines.String()
}
