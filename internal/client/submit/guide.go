package submit

import (
	"container/list"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/client/route"
)

// Guide is a Client that also chooses the core for calls which go past its pipeline. Its policy
// takes those for commands of its own, so they leave a hung or stuck core just as soon.
type Guide struct {
	*Client
	errands *errands
}

// StartGuide is Start, with the self-tuning policy.
func StartGuide(config Config) (*Guide, error) {
	chooser := route.NewChooser(len(config.Cores), rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	e := &errands{Policy: chooser, use: route.None}
	e.stay, e.leave = context.WithCancel(context.Background())
	config.Policy = e
	client, err := Start(config)
	if err != nil {
		return nil, err
	}
	return &Guide{client, e}, nil
}

// Failed reports whether the client has ended for good, as it does after a restore.
func (g *Guide) Failed() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.failure != nil
}

// Learn adds the addresses of cores, as if one had told them.
func (g *Guide) Learn(addresses []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.failure == nil {
		g.learnCores(addresses)
	}
}

// Errand is one call, through all its attempts.
type Errand struct {
	guide *Guide
	since time.Duration
	bytes int
	place *list.Element
}

// Begin counts a call of some size among the work that waits, until its End.
func (g *Guide) Begin(bytes int) *Errand {
	g.mu.Lock()
	defer g.mu.Unlock()
	e := &Errand{guide: g, since: time.Since(g.started), bytes: bytes}
	if e.place = g.errands.waiting.PushBack(e); g.errands.waiting.Len() == 1 {
		g.steer(e.since)
	}
	return e
}

// Core waits for a core to make an attempt at. The context that it returns ends when that is to be given up.
func (e *Errand) Core(ctx context.Context) (address string, stay context.Context, err error) {
	g := e.guide
	g.mu.Lock()
	defer g.mu.Unlock()
	for g.failure == nil {
		if ctx.Err() != nil {
			return "", nil, g.explain(ctx.Err())
		}
		place := g.use
		if g.refusing != nil { // Such a core still answers a repeat, and opens a session.
			place = slices.IndexFunc(g.links, func(l *link) bool { return l.state == route.Refusing })
		}
		if place >= 0 {
			return g.links[place].address, g.errands.stay, nil
		}
		if err := g.denied(turnedDown); err != nil {
			return "", nil, err
		}
		if err := g.wait(ctx); err != nil {
			return "", nil, err
		}
	}
	return "", nil, g.failure
}

// End ends the call, with or without a core's answer.
func (e *Errand) End(answered bool) {
	g := e.guide
	g.mu.Lock()
	defer g.mu.Unlock()
	now, oldest := time.Since(g.started), g.errands.waiting.Front() == e.place
	g.errands.waiting.Remove(e.place)
	if answered {
		g.errands.answered++
	}
	if answered && oldest {
		g.policy.Answered(now, e.since)
	}
}

// errands adds the calls to the work that a policy hears of. Client.mu guards it.
type errands struct {
	route.Policy
	// waiting has the oldest first.
	waiting  list.List
	answered uint64
	use      int
	// stay ends when the policy moves on from use, or sends there anew.
	stay  context.Context
	leave context.CancelFunc
}

// Plan implements route.Policy.
func (e *errands) Plan(now time.Duration, work route.Work) route.Plan {
	if front := e.waiting.Front(); front != nil {
		if oldest := front.Value.(*Errand); !work.Waiting || oldest.since < work.Since {
			work.Waiting, work.Since, work.Bytes = true, oldest.since, oldest.bytes
		}
	}
	work.Answered += e.answered
	plan := e.Policy.Plan(now, work)
	if plan.Use != e.use || plan.Resend {
		e.leave()
		e.use = plan.Use
		e.stay, e.leave = context.WithCancel(context.Background())
	}
	return plan
}
