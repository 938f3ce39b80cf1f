package fleet

// The roster has the keys of each worker without an id, as its posts, since its node may restart between two processes.

import (
	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
)

// keyBytesPerReport leave room for all else in its frame.
const keyBytesPerReport = maxFrameBytes / 4

// dropsKeys reports whether a worker has said what it reads, and that lacks something on record.
func dropsKeys(onRecord metadata.Posts, prefixes []string) bool {
	return len(prefixes) > 0 && !onRecord.FilledBy(prefixes)
}

// withKeys adds to a crew what a worker's prefixes show: more posts, or else that it is shared.
func withKeys(c metadata.Crew, onRecord metadata.Posts, holder string, prefixes []string) metadata.Crew {
	if dropsKeys(onRecord, prefixes) || dropsKeys(c.Posts, prefixes) {
		c.Workers = max(c.Workers, 2)
	} else {
		c.Posts = c.Posts.Join(metadata.PostsOf(holder, prefixes))
	}
	return c
}

// addKeys adds as many as fit. The map's order is random, so the rest come with later reports.
func (r *Reporter) addKeys(to *v1.Sighting) {
	to.Keys = map[string]*v1.WorkerKeys{}
	room := keyBytesPerReport
	for name, prefixes := range r.board.Keys() {
		keys := &v1.WorkerKeys{Prefixes: prefixes}
		if size := len(name) + proto.Size(keys); size <= room {
			to.Keys[name] = keys
			room -= size
		}
	}
}
