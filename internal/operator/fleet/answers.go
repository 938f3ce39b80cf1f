package fleet

// A receiver's part in await.

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/operator/progress"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// A receiver looks at its board while it has a question, so that applications pay nothing while it has none.
	// It looks often for a subscription that is on its way to the index, and else seldom.
	lookOften  = stream.Promise / 200
	lookSeldom = stream.Promise / 20
	// answerEvery is the least time between two frames of answers.
	answerEvery = stream.Promise / 400
	// rollCall is how long after a receiver's start the subscribers in other processes need to report again.
	// Until then, the slowest of a name may be missing from the board.
	rollCall = 3 * progress.ReportEvery
)

// answerer answers the questions of one connection.
type answerer struct {
	board *progress.Board
	asked wake.Signal
	// started is when the receiver did.
	started time.Time

	mu   sync.Mutex // guards open
	open map[uint64]*question
}

type question struct {
	*v1.Question
	askedAt time.Time
	// told is the last answer, and toldAt is zero before the first.
	told   answer
	toldAt time.Time
	// company went with that answer.
	company progress.Company
}

type answer struct {
	progress.Standing
	// These are as in v1.Standing.
	running uint32
	unsure  bool
}

func newAnswerer(board *progress.Board, started time.Time) *answerer {
	return &answerer{board: board, started: started, asked: wake.New(), open: map[uint64]*question{}}
}

func (a *answerer) take(poll *v1.Poll) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, number := range poll.GetClosed() {
		delete(a.open, number)
	}
	for number, q := range poll.GetQuestions() {
		a.open[number] = &question{Question: q, askedAt: time.Now()}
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
		company, standing := a.board.Company(q.GetName())
		s := answer{Standing: standing}
		if q.GetIndex() == 0 {
			s.running, s.unsure = a.board.Running(q.GetName(), q.askedAt)
		}
		if s.Early || (s.Holder != "" && time.Since(a.started) < rollCall) {
			s.Epoch = 0 // so that it does not count yet
		}
		if s.Present && (!q.reachedBy(s) || s.Workers < s.Most || s.Vacant) {
			wait = lookOften
		}
		if q.isNews(s) || q.isOther(company) {
			q.told, q.company, q.toldAt = s, company, time.Now()
			news[number] = &v1.Standing{
				NextIndex: s.Index, Epoch: s.Epoch, Holder: s.Holder, Present: s.Present,
				Workers: s.Workers, MostWorkers: s.Most, Anonymous: s.Anonymous, Crowded: s.Crowded,
				Running: s.running, Unsure: s.unsure, Posts: company.Posts, Vacant: s.Vacant, Counted: company.Counted,
			}
			for _, g := range company.Guests {
				news[number].Guests = append(news[number].Guests, &v1.Guest{Badge: g.Badge, NextIndex: g.Index, Epoch: g.Epoch, Prefixes: g.Prefixes})
			}
			for _, v := range company.Vacancies {
				news[number].Vacancies = append(news[number].Vacancies, &v1.Vacancy{Prefix: v.Prefix, Workers: v.Workers, Candidates: v.Candidates})
			}
		}
	}
	return news, time.After(wait)
}

func (q *question) reachedBy(s answer) bool { return s.Index > q.GetIndex() }

// isNews holds back mere progress towards the index, which only a straggler's description needs.
func (q *question) isNews(s answer) bool {
	moved := q.told
	moved.Index = s.Index
	if q.toldAt.IsZero() || s != moved || q.reachedBy(s) != q.reachedBy(q.told) {
		return true
	}
	return s != q.told && !q.reachedBy(s) && time.Since(q.toldAt) >= pollEvery
}

// isOther reports whether a company differs from the last in more than such progress.
func (q *question) isOther(c progress.Company) bool {
	alike := func(a, b progress.Guest) bool {
		return a.Badge == b.Badge && a.Epoch == b.Epoch && slices.Equal(a.Prefixes, b.Prefixes) && (a.Index > q.GetIndex()) == (b.Index > q.GetIndex())
	}
	return !maps.Equal(c.Posts, q.company.Posts) || !slices.Equal(c.Counted, q.company.Counted) || !slices.EqualFunc(c.Guests, q.company.Guests, alike) ||
		!reflect.DeepEqual(c.Vacancies, q.company.Vacancies)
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
