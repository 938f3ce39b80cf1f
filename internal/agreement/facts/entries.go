package facts

import (
	"iter"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// Motions yields the motions among entries of some format, such as a block's body.
func Motions(format stream.Format, entries []byte) iter.Seq[stream.Entry] {
	return func(yield func(stream.Entry) bool) {
		for r := codec.NewReader(entries); r.Len() > 0; {
			motion, is := readMotion(format, r)
			if is && !yield(motion) {
				return
			}
		}
	}
}

// MotionIn returns the motion of a batch, if it is one. A motion is alone in its batch.
func MotionIn(batch []byte) (motion stream.Entry, is bool) {
	r := codec.NewReader(batch)
	if _, found := stream.ReadBatchHead(r); found {
		return readMotion(stream.Format5, r)
	}
	return readMotion(0, r)
}

// readMotion reads an entry of any kind. In format 5, a motion's payload is its entry of format 4.
func readMotion(format stream.Format, r *codec.Reader) (motion stream.Entry, is bool) {
	if format == 0 {
		motion = stream.ReadEntry(r)
		return motion, IsMotion(motion)
	}
	kind, payload := stream.ReadKind(r)
	if kind != stream.KindMotion {
		return motion, false
	}
	return stream.ReadEntry(codec.NewReader(payload)), true
}

func batchOf(motion stream.Entry) []byte {
	return stream.AppendKind(stream.AppendBatchHead(nil, nil), stream.KindMotion, stream.AppendEntry(nil, motion))
}
