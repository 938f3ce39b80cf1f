package store

// The log compresses nothing. It stores a batch or a body as the core that took the commands has compressed them, so that
// all logs are about equally long. A block's entry then names the runs that its body lies in.

import (
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

// stretch is where some bytes of a body lie.
type stretch struct {
	span
	// plain is zero if they lie there as they are. Otherwise the span is a row, and this the part of it once decompressed.
	plain span
}

func (s stretch) compressed() bool { return s.plain != span{} }

func (s stretch) bodyBytes() int {
	if s.compressed() {
		return int(s.plain.length)
	}
	return int(s.length)
}

// appendStretches appends their spans and, if any is compressed, their plain spans.
func appendStretches(b []byte, stretches []stretch) []byte {
	var spans, plains []span
	for _, s := range stretches {
		spans, plains = append(spans, s.span), append(plains, s.plain)
	}
	b = appendSpans(b, spans)
	if slices.ContainsFunc(stretches, stretch.compressed) {
		b = appendSpans(b, plains)
	}
	return b
}

// readStretches reads what appendStretches wrote, which ends the input.
func readStretches(r *codec.Reader) (stretches []stretch) {
	spans := readSpans(r)
	plains := make([]span, len(spans))
	if r.Len() > 0 {
		plains = readSpans(r)
	}
	if len(plains) != len(spans) {
		r.Fail()
		return nil
	}
	for i := range spans {
		stretches = append(stretches, stretch{spans[i], plains[i]})
	}
	return stretches
}

// readBatch returns the batch that has an item's data. A compressed one gets its entries from decompressBatches.
func readBatch(k kind, data []byte) batch {
	if k == kindBatch {
		return batch{entries: data}
	}
	return batch{compressed: data}
}

// decompressBatches keeps only the batches of accepts, and decompresses them. All those of a segment would not fit in memory.
func (w *writer) decompressBatches() (err error) {
	w.releaseUnused()
	for id, b := range w.batches {
		if b.compressed == nil {
			continue
		}
		b.entries, err = compress.Decompress(nil, b.compressed, stream.MaxBodyBytes)
		if err != nil {
			return fmt.Errorf("decompress batch %v: %w", id, err)
		}
		w.batches[id] = b
	}
	return nil
}

// find returns where an extent of the batch lies.
func (b batch) find(e record.Extent) stretch {
	if b.compressed == nil {
		return stretch{span: span{offset: b.at.offset + uint32(e.Offset), length: uint32(e.Length)}}
	}
	s := stretch{span{offset: b.at.offset}, span{offset: uint32(e.Offset), length: uint32(e.Length)}}
	for _, run := range compress.RunsOf(b.compressed) {
		if run.To <= e.Offset {
			s.offset += uint32(len(run.Row))
			s.plain.offset = uint32(e.Offset - run.To)
		} else if run.From < e.Offset+e.Length {
			s.length += uint32(len(run.Row))
		}
	}
	return s
}

// addBody adds a body that the segment's batches do not stand for.
func (w *writer) addBody(b record.Block, parts [][]byte) stretch {
	if row := b.Runs.Row(b.Body); row != nil {
		return stretch{w.frame.add(kindBody, nil, row), span{length: uint32(len(b.Body))}}
	}
	return stretch{span: w.frame.add(kindBody, nil, parts...)}
}

// readBody fills a body from its stretches, and returns the runs that it came from.
func readBody(file vfs.File, stretches []stretch, body []byte) (runs compress.Runs, err error) {
	var last decompressed
	at := 0
	for _, s := range stretches {
		room := body[at:][:s.bodyBytes():s.bodyBytes()]
		if s.compressed() {
			err = last.read(file, s, room)
			runs = append(runs, last.runs.Slice(int(s.plain.offset), int(s.plain.end()), at)...)
		} else {
			_, err = file.ReadAt(room, int64(s.offset))
		}
		if err != nil {
			return nil, err
		}
		at += len(room)
	}
	return runs, nil
}

// decompressed is the row that was last read. Repeats among its commands split it into several stretches.
type decompressed struct {
	at    span
	runs  compress.Runs
	plain []byte
}

// read fills room with a compressed stretch.
func (u *decompressed) read(file vfs.File, s stretch, room []byte) error {
	if u.at != s.span {
		row, err := gather(file, []span{s.span}, make([]byte, s.length))
		if err != nil {
			return err
		}
		plain, err := compress.Decompress(room[:0], row, stream.MaxBodyBytes) // As a rule it fits exactly.
		if err != nil {
			return err
		}
		*u = decompressed{s.span, compress.RunsOf(row), plain}
	}
	if s.plain.end() > int64(len(u.plain)) {
		return codec.ErrMalformed
	}
	copy(room, u.plain[s.plain.offset:])
	return nil
}
