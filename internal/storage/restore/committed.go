package restore

import (
	"bytes"
	"context"
	"iter"

	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// Committed is a history in an archive that may be a backup, as far as it is known to be committed.
type Committed struct {
	// End is the end of those blocks.
	End archive.Point

	history *archive.History
	// report says whether a backup's end is lost or in doubt.
	report store.Report
}

// OpenCommitted finds where the committed blocks of a history end.
func OpenCommitted(ctx context.Context, objects archive.Store, h *archive.History) (Committed, error) {
	c := Committed{End: h.End, history: h}
	if len(h.Authority) > 0 {
		return c, nil // Cores sign only what is committed.
	}
	backup, err := OpenArchive(ctx, objects, h)
	if err != nil {
		return c, err
	}
	c.report = store.Report{Lost: backup.lostEnd(h), Doubt: backup.Report.Doubt}
	if !backup.lacksNote {
		c.End = earlier(h.End, backup.proven())
		return c, nil
	}
	// Only the note tells blocks from accepts. But no checkpoint is made of accepts.
	c.End = h.First
	for _, checkpoint := range backup.checkpoints {
		c.End = earlier(h.End, later(c.End, checkpoint.Point))
	}
	return c, nil
}

// Read is that of the history. If the query selects later blocks it ends with a *store.UndecidedError.
// It also fails if it reaches a backup's end, and that is lost or in doubt.
func (c Committed) Read(ctx context.Context, q archive.Query) iter.Seq2[stream.Block, error] {
	return func(yield func(stream.Block, error) bool) {
		var accepted []stream.Block
		report := c.report
		if q.Until != 0 && q.Until <= c.history.End.Time {
			report = store.Report{}
		}
		for block, err := range c.history.Read(ctx, q) {
			if isLost(err) && len(accepted) > 0 {
				report.Lost = err
				break
			}
			if err == nil && block.Number > c.End.Block {
				accepted = append(accepted, stream.Block{Header: block.Header, Body: bytes.Clone(block.Body)})
			} else if !yield(block, err) || err != nil {
				return
			}
		}
		if err := report.EndError(c.history.Bootstrap.Epoch, accepted); err != nil {
			yield(stream.Block{}, err)
		}
	}
}
