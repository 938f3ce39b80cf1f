package subscribe

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/stream"
)

// OpenChunks returns a cursor, which takes chunks as it would any signed blocks.
func (r *Remote) OpenChunks() (Cursor, error) { return r.Open() }

// Line asks the nodes in turn, and prefers one that is in touch with the
// cores. It need not trust the answer: the chunks' signatures cover it. Each call begins
// at another node, so one that names a snapshot which nobody has holds up no reader.
func (r *Remote) Line(ctx context.Context, application string) ([]Snapshot, bool, error) {
	first := int((r.asked.Add(1) - 1) % uint32(len(r.nodes())))
	for round := 0; ; round++ {
		var best []Snapshot
		answered := false
		refusals := 0
		urls := r.nodes()
		for a := range r.askEach(ctx, slices.Concat(urls[first:], urls[:first]), application) {
			switch {
			case ctx.Err() != nil:
				return nil, false, ctx.Err()
			case r.Life.Err() != nil:
				return nil, false, ErrClosed
			case a.err == nil && !a.stale:
				return a.line, false, nil
			case a.err == nil && (!answered || nth(a.line, 0).Newer(nth(best, 0).Snapshot)):
				best, answered = a.line, true
			case AboutCredentials(a.err):
				if refusals++; refusals == len(urls) {
					return nil, false, fmt.Errorf("subscribe at %s: %w", a.url, a.err)
				}
			case a.err != nil && round == 0:
				r.Logger.Warn("cannot ask a node for its snapshot; still trying", "node", a.url, "error", a.err)
			}
		}
		if answered {
			return best, true, nil
		}
		_ = wake.After(ctx, stream.DeliveryDeadline/10) // the next round sees that ctx has ended
	}
}

// lineAnswer is what one node says of a line.
type lineAnswer struct {
	url   string
	line  []Snapshot
	stale bool
	err   error
}

// askEach yields the nodes' answers as they come. It asks the next node after each answer, or
// once it has lost patience. The one before is not given up, since its line may only be slow.
func (r *Remote) askEach(ctx context.Context, urls []string, application string) iter.Seq[lineAnswer] {
	return func(yield func(lineAnswer) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := make(chan lineAnswer, len(urls))
		for asked, answered := 0, 0; answered < len(urls); {
			var impatient <-chan time.Time
			if asked < len(urls) {
				a := lineAnswer{url: urls[asked]}
				go func() {
					a.line, a.stale, a.err = r.askLine(ctx, a.url, application)
					answers <- a
				}()
				asked, impatient = asked+1, time.After(r.leastPatience())
			}
			select {
			case a := <-answers:
				if answered++; !yield(a) {
					return
				}
			case <-impatient:
			}
		}
	}
}

func (r *Remote) askLine(ctx context.Context, url, application string) (line []Snapshot, stale bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*stream.DeliveryDeadline)
	defer cancel()
	defer context.AfterFunc(r.Life, cancel)()
	ctx, watch := newWatch(ctx, r.Credentials)
	answer, err := tidewaterv1connect.NewSubscribeServiceClient(r.HTTP, url, connect.WithReadMaxBytes(1<<10)).
		NewestSnapshot(ctx, connect.NewRequest(&v1.NewestSnapshotRequest{Application: application}))
	if err := cmp.Or(watch.checkRevoked(), err); err != nil {
		return nil, false, err
	}
	for _, p := range []*v1.Snapshot{answer.Msg.GetSnapshot(), answer.Msg.GetEarlier()} {
		s, err := SnapshotOf(p)
		if err != nil {
			return nil, false, err
		}
		if s.Index > 0 {
			s.Application = application // if it is another's, no core has signed such chunks
			line = append(line, s)
		}
	}
	return line, answer.Msg.GetStale(), nil
}
