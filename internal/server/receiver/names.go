package receiver

// A receiver remembers the names of its subscriptions and how many workers each has, since it may go down before
// it can tell the cores, and a restore can make them forget. They are never taken to be all, since the folder may be an old copy.

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/operator/progress"
)

const (
	// namesFile has receiverLabel and the receiver's name, then a nameLine for each name, and ends as coresFile
	// does. v0.4.0 wrote only the names, and skips each word that is no name.
	namesFile     = "subscriptions.txt"
	receiverLabel = "receiver="
	nameLine      = "%s workers=%d generation=%d posts=%s"
)

// loadNames has a board expect those that were saved, unless that was by another receiver or in another cluster.
func (s *seeds) loadNames(receiver string, board *progress.Board) {
	lines, ours := strings.CutSuffix(strings.TrimSpace(string(s.read(namesFile))), clusterLabel+s.cluster)
	if !ours {
		return
	}
	for line := range strings.Lines(lines) {
		var name, posts string
		var roll progress.Roll
		_, _ = fmt.Sscanf(line, nameLine, &name, &roll.Most, &roll.Generation, &posts) // what it lacks is zero
		roll.Posts = parsePosts(posts)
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
		if reflect.DeepEqual(rolls, saved) {
			continue
		}
		saved = rolls
		text := receiverLabel + identity.FoldName(receiver)
		for _, name := range slices.Sorted(maps.Keys(rolls)) {
			text += fmt.Sprintf("\n"+nameLine, name, rolls[name].Most, rolls[name].Generation, formatPosts(rolls[name].Posts))
		}
		s.mu.Lock()
		s.save(namesFile, []byte(text+clusterLabel+s.cluster+"\n"))
		s.mu.Unlock()
		s.awaitSaved(ctx) // so that a burst of changes takes two writes
	}
}

// formatPosts returns one word, in the form of a URL's query.
func formatPosts(posts facts.Posts) string {
	query := url.Values{}
	for post, workers := range posts {
		query.Set(post, fmt.Sprint(workers))
	}
	return query.Encode()
}

func parsePosts(word string) facts.Posts {
	query, _ := url.ParseQuery(word) // it gives all that is whole
	posts := facts.Posts{}
	for post := range query {
		if workers, err := strconv.ParseUint(query.Get(post), 10, 32); err == nil && utf8.ValidString(post) {
			posts[post] = uint32(workers)
		}
	}
	return posts
}
