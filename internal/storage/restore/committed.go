package restore

import (
	"bytes"
	"context"
	"iter"

	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// ReadCommitted is h.Read for an archive that may be a backup. It yields only blocks that are known to be committed.
// If the query selects later ones it ends with a *store.UndecidedError, and if the backup's end is lost with that.
func ReadCommitted(ctx context.Context, objects archive.Store, h *archive.History, q archive.Query) iter.Seq2[stream.Block, error] {
	if len(h.Authority) > 0 {
		return h.Read(ctx, q) // Cores sign only what is committed.
	}
	return func(yield func(stream.Block, error) bool) {
		backup, err := OpenArchive(ctx, objects, h)
		if err != nil {
			yield(stream.Block{}, err)
			return
		}
		var accepted []stream.Block
		for block, err := range h.Read(ctx, q) {
			if err == nil && block.Number > backup.proven().Block {
				accepted = append(accepted, stream.Block{Header: block.Header, Body: bytes.Clone(block.Body)})
			} else if !yield(block, err) || err != nil {
				return
			}
		}
		err = store.Undecided(h.Charter.Epoch, accepted)
		if lost := backup.lostEnd(h); lost != nil && (q.Until == 0 || q.Until > h.End.Time) {
			err = store.Report{Lost: lost}.Err()
		}
		if err != nil {
			yield(stream.Block{}, err)
		}
	}
}
