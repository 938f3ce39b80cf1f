package archive

// An archive records how long its writers want it to keep commands, and the longest span holds for all of them.
// A second writer looks just like the first with a new setting, so only an operator shortens that.

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"
)

const spansFolder = "retentions"

// keepAll is the span of a follower without a retention.
const keepAll time.Duration = math.MaxInt64

func spanName(span time.Duration) string { return spansFolder + "/" + joinNumbers(uint64(span)) }

func parseSpan(name string) (time.Duration, bool) {
	n, ok := splitNumbers(name, 1)
	return time.Duration(min(n[0], math.MaxInt64)), ok
}

// recordedSpan returns 0 if there is none.
func recordedSpan(ctx context.Context, s Store) (time.Duration, error) {
	spans, err := listAll(ctx, s, spansFolder, parseSpan)
	return slices.Max(append(spans, 0)), err
}

// recordSpan stores the writer's, and fails if a longer one holds. A writer without a retention overrules none.
func (w *Writer) recordSpan(ctx context.Context, follows bool) error {
	if w.Retain == 0 && !follows {
		return nil
	}
	recorded, err := recordedSpan(ctx, w.Store)
	switch {
	case err != nil:
		return err
	case w.Retain == 0 && recorded == 0:
		return put(ctx, w.Store, spanName(keepAll), nil)
	case w.Retain == 0 || w.Retain == recorded:
		return nil
	case w.Retain > recorded:
		return put(ctx, w.Store, spanName(w.Retain), nil)
	}
	kept := fmt.Sprint(recorded)
	if recorded == keepAll {
		kept = "all commands"
	}
	return refuse("the archive keeps %s, as another or an earlier writer asked, and not %v; give all writers the same "+
		"--retain, and run one with --shorten-retention if less is meant", kept, w.Retain)
}

// shortenSpan deletes the records of longer spans than the writer's, which works in a full store too.
func (w *Writer) shortenSpan(ctx context.Context) error {
	return deleteFrom(ctx, w.Store, spansFolder, parseSpan, spanName, func(span time.Duration) bool { return span > w.Retain })
}
