package metadata

import (
	"iter"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// Changes yields the changes among entries of some format, such as a block's body.
func Changes(format stream.Format, entries []byte) iter.Seq[stream.Entry] {
	return func(yield func(stream.Entry) bool) {
		for r := codec.NewReader(entries); r.Len() > 0; {
			change, is := readChange(format, r)
			if is && !yield(change) {
				return
			}
		}
	}
}

// ChangeIn returns the change of a batch, if it is one. A change is alone in its batch.
func ChangeIn(batch []byte) (change stream.Entry, is bool) {
	r := codec.NewReader(batch)
	if _, found := stream.ReadBatchHead(r); found {
		return readChange(stream.Format5, r)
	}
	return readChange(0, r)
}

// readChange reads an entry of any kind. In format 5, a change's payload is its entry of format 4.
func readChange(format stream.Format, r *codec.Reader) (change stream.Entry, is bool) {
	if format == 0 {
		change = stream.ReadEntry(r)
		return change, IsChange(change)
	}
	kind, payload := stream.ReadKind(r)
	if kind != stream.KindMetaChange {
		return change, false
	}
	return stream.ReadEntry(codec.NewReader(payload)), true
}

func batchOf(change stream.Entry) []byte {
	return stream.AppendKind(stream.AppendBatchHead(nil, nil), stream.KindMetaChange, stream.AppendEntry(nil, change))
}
