package restore

// A backup's note has what a data folder knows and an archive does not. It is written last, so a backup
// without one is unfinished. It is a line of JSON, and a line with the SHA-256 of that.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

var errBadNote = fmt.Errorf("the file %s is %w", store.BackupNote, store.ErrDamaged)

// note has the fields of a store.Report, and of its store.View.
type note struct {
	Identity            store.Identity
	Spans               []notedSpan
	Oldest, Last, End   header
	Whole, Current      bool
	Legacy              metadata.Snapshot
	Snapshots, Stranded []metadata.Snapshot
	TrimPoint           uint64
	Leftover            bool
	Lost, BadSnapshot   string
	// A note of v0.4.0 has none of these.
	Doubt string       `json:",omitempty"`
	Votes []store.Vote `json:",omitempty"`
}

type notedSpan struct{ First, Oldest, Last header }

// header is a stream.Header in its own encoding.
type header stream.Header

func (h header) MarshalJSON() ([]byte, error) { return json.Marshal(stream.Header(h).Append(nil)) }

func (h *header) UnmarshalJSON(text []byte) error {
	var data []byte
	err := json.Unmarshal(text, &data)
	in := codec.NewReader(data)
	*h = header(stream.ReadHeader(in))
	return errors.Join(err, in.Close())
}

func noteOf(v *store.View, r store.Report) note {
	n := note{
		Identity: r.Identity, Oldest: header(r.Oldest), Last: header(r.Last), End: header(r.End),
		Whole: r.Whole, Current: r.Current, Legacy: v.Legacy, Snapshots: r.Snapshots, Stranded: r.Stranded,
		TrimPoint: r.TrimPoint, Leftover: r.Leftover, Lost: textOf(r.Lost), BadSnapshot: textOf(r.BadSnapshot),
		Doubt: textOf(r.Doubt), Votes: v.Votes,
	}
	for _, s := range v.Spans {
		n.Spans = append(n.Spans, notedSpan{header(s.First), header(s.Oldest), header(s.Last)})
	}
	return n
}

func (n note) report() store.Report {
	r := store.Report{
		Identity: n.Identity, Oldest: stream.Header(n.Oldest), Last: stream.Header(n.Last), End: stream.Header(n.End),
		Whole: n.Whole, Backup: true, Bounded: true, Current: n.Current, Snapshots: n.Snapshots, Stranded: n.Stranded,
		TrimPoint: n.TrimPoint, Leftover: n.Leftover, Lost: damageOf(n.Lost), BadSnapshot: damageOf(n.BadSnapshot),
	}
	if n.Doubt != "" {
		r.Doubt = errors.New(n.Doubt)
	}
	return r
}

func (n note) spans() (spans []store.Span) {
	for _, s := range n.Spans {
		spans = append(spans, store.Span{
			First: stream.Header(s.First), Oldest: stream.Header(s.Oldest), Last: stream.Header(s.Last),
		})
	}
	return spans
}

// notedError is the text of an error that matched store.ErrDamaged.
type notedError string

func (d notedError) Error() string      { return string(d) }
func (notedError) Is(target error) bool { return target == store.ErrDamaged }

func textOf(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func damageOf(text string) error {
	if text == "" {
		return nil
	}
	return notedError(text)
}

func seal(line []byte) []byte { return fmt.Appendf(nil, "%s\n%x\n", line, sha256.Sum256(line)) }

func (n note) write(ctx context.Context, to archive.Store) error {
	line, err := json.Marshal(n)
	if err != nil {
		return err
	}
	text := seal(line)
	return to.Put(ctx, store.BackupNote, bytes.NewReader(text), int64(len(text)))
}

func readText(ctx context.Context, from archive.Store, name string) ([]byte, error) {
	object, _, err := from.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(object, bounded.Text))
	return text, errors.Join(err, object.Close())
}

func readNote(ctx context.Context, from archive.Store) (n note, _ error) {
	text, err := readText(ctx, from, store.BackupNote)
	if err != nil {
		return n, err
	}
	line, _, _ := bytes.Cut(text, []byte("\n"))
	if !bytes.Equal(text, seal(line)) || json.Unmarshal(line, &n) != nil || len(n.Spans) == 0 {
		return note{}, errBadNote
	}
	return n, nil
}
