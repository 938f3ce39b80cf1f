package fleet

// A core's part in await, towards the receivers that report to it.

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
)

// inquiry is one question to all of them in a zone. The view's mutex guards it.
type inquiry struct {
	*v1.StandingsRequest
	number uint64
	// untold has each receiver's latest word, and under nil the core's own, until it is passed on.
	untold map[*source]*v1.Standing
	news   wake.Signal
}

// Standings implements its service.
func (v *View) Standings(
	ctx context.Context, r *connect.Request[v1.StandingsRequest], out *connect.ServerStream[v1.StandingsResponse],
) error {
	return v.inquire(ctx, r.Msg, func(news []*v1.Standing) error {
		return out.Send(&v1.StandingsResponse{Standings: news})
	})
}

// inquire tells whom it asks, and then of their answers, until ctx ends or tell fails.
func (v *View) inquire(ctx context.Context, request *v1.StandingsRequest, tell func([]*v1.Standing) error) error {
	q := v.openInquiry(request)
	defer v.closeInquiry(q)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	v.answerOwn(ctx, q)
	for {
		v.mu.Lock()
		news := slices.Collect(maps.Values(q.untold))
		clear(q.untold)
		v.mu.Unlock()
		if err := tell(news); err != nil {
			return err
		}
		_ = wake.After(ctx, answerEvery) // the select looks at ctx
		select {
		case <-q.news:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (v *View) openInquiry(request *v1.StandingsRequest) *inquiry {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.lastInquiry++
	q := &inquiry{StandingsRequest: request, number: v.lastInquiry, untold: map[*source]*v1.Standing{}, news: wake.New()}
	v.inquiries[q.number] = q
	if v.resting {
		v.news.Raise() // The answer may depend on the next round.
	}
	for src := range v.eachSource {
		q.ask(src)
	}
	return q
}

// closeInquiry sends no frame of its own.
func (v *View) closeInquiry(q *inquiry) {
	v.mu.Lock()
	defer v.mu.Unlock()
	delete(v.inquiries, q.number)
	for src := range v.eachSource {
		if src.live && q.concerns(src) {
			src.closed = append(src.closed, q.number)
		}
	}
}

func (v *View) takeAnswers(src *source, answers map[uint64]*v1.Standing) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for number, s := range answers {
		if q := v.inquiries[number]; q != nil && src.live && s != nil {
			s.Answered = true
			q.note(src, s)
		}
	}
}

func (q *inquiry) concerns(src *source) bool {
	return q.GetZone() == "" || q.GetZone() == src.last.GetStatus().GetZone()
}

func (q *inquiry) ask(src *source) {
	q.note(src, &v1.Standing{})
	if src.live && q.concerns(src) {
		src.line.post(&v1.Poll{Questions: q.questions(), Closed: src.closed})
		src.closed = nil
	}
}

func (q *inquiry) questions() map[uint64]*v1.Question {
	return map[uint64]*v1.Question{q.number: {Name: q.GetName(), Index: q.GetIndex()}}
}

// note fills in the core's part of a standing, and has it passed on.
func (q *inquiry) note(src *source, s *v1.Standing) {
	if !q.concerns(src) {
		return
	}
	status := src.last.GetStatus()
	s.Receiver, s.Process, s.Zone = identity.FoldName(status.GetName()), src.last.GetProcess(), status.GetZone()
	s.Lost, s.Unrecorded = !src.live, src.unrecorded[keyOf(s.GetReceiver(), q.GetName())] != 0
	q.untold[src] = s
	q.news.Raise()
}
