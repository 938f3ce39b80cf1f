package store

import (
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/stream"
)

// AsFormat4 takes a folder that has no checkpoint, and gives it the meta file of that format and some patches.
func AsFormat4(files faultfs.Snapshot, patches []stream.Block) faultfs.Snapshot {
	m, _ := decodeMeta(files[metaName])
	b := codec.AppendBytes(codec.AppendUint([]byte(magic), 4), m.identity.Cluster)
	b = codec.AppendUint(codec.AppendUint(b, m.identity.Core), m.identity.Cores)
	b = m.bootstrap.AppendFounding(codec.AppendBool(codec.AppendFixed(b, m.logID), false))
	half := sealedHalf(stream.Header{}.Append(m.oldest.Append(codec.AppendUint(b, m.firstSegment))))
	files[metaName] = slices.Concat(half, half)
	for _, block := range patches {
		files[patchName(block.Number)] = sealed(append(block.Append(nil), block.Body...))
	}
	return files
}

// The doubts about the end of a log.
var ErrUnproven, ErrUnnoted = errUnproven, errUnnoted

// HasNote reports whether a power cut has left the note of how far a folder's log had reached.
func HasNote(fs *faultfs.Memory, dir string) bool {
	return folder{fs: fs, dir: dir}.readReached() != reachNote{}
}
