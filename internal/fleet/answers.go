package fleet

// A receiver's part in await.

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// A receiver looks at its board while it has a question, so that applications pay nothing while it has none.
	// It looks often for a subscription that is on its way to the index, and else seldom.
	lookOften  = stream.DeliveryDeadline / 200
	lookSeldom = stream.DeliveryDeadline / 20
	// answerEvery is the least time between two frames of answers.
	answerEvery = stream.DeliveryDeadline / 400
)

// answerer answers the questions of one connection.
type answerer struct {
	board *progress.Board
	asked wake.Signal

	mu   sync.Mutex // guards open
	open map[uint64]*question
}

type question struct {
	*v1.Question
	// told is the last answer, or nil. Nobody writes to it.
	told   *v1.Standing
	toldAt time.Time
}

func newAnswerer(board *progress.Board) *answerer {
	return &answerer{board: board, asked: wake.New(), open: map[uint64]*question{}}
}

func (a *answerer) take(poll *v1.Poll) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, number := range poll.GetClosed() {
		delete(a.open, number)
	}
	for number, q := range poll.GetQuestions() {
		a.open[number] = &question{Question: q}
		a.asked.Raise()
	}
}

func (a *answerer) run(ctx context.Context, tell func(map[uint64]*v1.Standing)) {
	var again <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.asked:
		case <-again:
		}
		var news map[uint64]*v1.Standing
		news, again = a.look()
		if len(news) > 0 {
			tell(news)
			_ = wake.After(ctx, answerEvery)
		}
	}
}

// look returns the answers that are due, and when to look again.
func (a *answerer) look() (news map[uint64]*v1.Standing, again <-chan time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.open) == 0 {
		return nil, nil
	}
	news, wait := map[uint64]*v1.Standing{}, lookSeldom
	for number, q := range a.open {
		s := a.board.Standing(q.GetName())
		if q.GetIndex() == 0 { // as before a retirement
			s.Guests = a.board.Guests(q.GetName())
		}
		if s.GetPresent() && !q.reachedBy(s) {
			wait = lookOften
		}
		if q.isNews(s) {
			q.told, q.toldAt = s, time.Now()
			news[number] = proto.CloneOf(s)
		}
	}
	return news, time.After(wait)
}

func (q *question) reachedBy(s *v1.Standing) bool { return s.GetNextIndex() > q.GetIndex() }

// isNews holds back mere progress towards the index, which only a straggler's description needs.
func (q *question) isNews(s *v1.Standing) bool {
	if q.told == nil || q.reachedBy(s) != q.reachedBy(q.told) {
		return true
	}
	moved := proto.CloneOf(q.told)
	moved.NextIndex = s.GetNextIndex()
	if !proto.Equal(s, moved) {
		return true
	}
	return s.GetNextIndex() != q.told.GetNextIndex() && !q.reachedBy(s) && time.Since(q.toldAt) >= pollEvery
}

// sendAnswers uses as many frames as they need. A failure ends the connection.
func (l line) sendAnswers(news map[uint64]*v1.Standing) {
	some, bytes := map[uint64]*v1.Standing{}, 0
	for number, s := range news {
		size := proto.Size(s)
		if len(some) > 0 && bytes+size > maxFrameBytes/2 {
			_ = l.send(&v1.Sighting{Standings: some})
			some, bytes = map[uint64]*v1.Standing{}, 0
		}
		some[number], bytes = s, bytes+size
	}
	_ = l.send(&v1.Sighting{Standings: some})
}
