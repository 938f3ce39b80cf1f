package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
)

// command is enough to make the same bytes again.
type command struct {
	number uint64
	size   int
}

// distinctSize is the least size at which no two commands have the same bytes.
const distinctSize = 8

func (c command) bytes() []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], c.number)
	data := make([]byte, c.size)
	_, _ = rand.NewChaCha8(seed).Read(data) // it cannot fail
	copy(data, seed[:distinctSize])
	return data
}

// newCommand draws a size from least to 1 MiB: mostly small, and often at an end.
func (w *workload) newCommand(random *rand.Rand, least int) command {
	size := random.IntN(600)
	switch n := random.IntN(4000); {
	case n == 0:
		size = history.MaxCommandBytes
	case n == 1:
		size = random.IntN(history.MaxCommandBytes)
	case n < 40:
		size = random.IntN(32 << 10)
	case n < 400:
		size = 0
	}
	return command{w.commands.Add(1), max(size, least)}
}

func begin(site string, number uint64, data []byte) history.Attempt {
	return history.Attempt{Site: site, Command: number, Content: history.ContentOf(data), Call: now()}
}

func (w *workload) end(a history.Attempt) {
	a.Return = now()
	if a.Outcome == history.Committed {
		w.acknowledged.Add(1)
	}
	w.write(func(h *history.History) {
		h.Attempts = append(h.Attempts, a)
		w.highest.Store(max(w.highest.Load(), a.Index))
	})
}

// endWith records the Go client's result, and returns the attempt as it ended.
func (w *workload) endWith(a history.Attempt, client uint64, r tidewater.Result) history.Attempt {
	a = w.withResult(a, client, r)
	w.end(a)
	return a
}

func (w *workload) withResult(a history.Attempt, client uint64, r tidewater.Result) history.Attempt {
	lost, isLost := errors.AsType[*tidewater.RejectedError](r.Err)
	a.Name, a.Index = history.Name{Client: client, Seq: r.Seq}, r.Index
	unknown, isUnknown := errors.AsType[*tidewater.UnknownError](r.Err)
	if errors.Is(r.Err, tidewater.ErrForgotten) || errors.Is(r.Err, tidewater.ErrConflict) {
		w.trouble("client %d was ended: %v", client, r.Err)
	}
	switch {
	case r.Err == nil:
		a.Outcome = history.Committed
	case isLost:
		a.Outcome, a.Rejection = history.Rejected, history.Rejection{Reason: reasonsInGo[lost.Reason], Index: lost.ChangedIndex}
	case errors.Is(r.Err, tidewater.ErrRefused):
		a.Outcome = history.Refused
	case errors.Is(r.Err, tidewater.ErrExpired):
		a.Outcome = history.Expired
	case isUnknown:
		a.Outcome, a.Name = history.Unknown, history.Name{Client: unknown.Client, Seq: unknown.Seq}
	default:
		a.Outcome = history.Unknown
		w.trouble("a submit ended in none of the documented ways: %v", r.Err)
	}
	if a.Name.Seq == 0 {
		a.Name = history.Name{}
	}
	return a
}

// dial tries again while the cores are short of space. It returns nil if the run ends first.
func (w *workload) dial(site string, options ...tidewater.ClientOption) *tidewater.Client {
	return w.dialAs(w.operator, site, options...)
}

func (w *workload) dialAs(credentials, site string, options ...tidewater.ClientOption) *tidewater.Client {
	for {
		client, err := tidewater.Dial(w.ctx, credentials, w.addresses(site, w.cores), options...)
		if errors.Is(err, tidewater.ErrRefused) && sleep(w.ctx, 20*time.Millisecond) {
			continue
		}
		if err != nil && w.ctx.Err() == nil {
			w.trouble("dial: %v", err)
		}
		return client
	}
}

// submit waits for one command. Submit does not tell the sequence number, so the
// record knows the command by its bytes.
func (w *workload) submit(ctx context.Context, site string, client *tidewater.Client, number uint64, data []byte) (uint64, error) {
	a := begin(site, number, data)
	index, err := client.Submit(ctx, data)
	w.endWith(a, client.ID(), tidewater.Result{Index: index, Err: err})
	return index, err
}

// send calls done once, also if the client does not take the command.
func (w *workload) send(client *tidewater.Client, data []byte, done func(tidewater.Result)) {
	if err := client.Send(w.ctx, data, done); err != nil {
		done(tidewater.Result{Err: err})
	}
}

// submitOne commits a command, and returns its index, or 0 if the run ends first.
func (w *workload) submitOne() uint64 { return w.submitOfSize(distinctSize) }

func (w *workload) submitOfSize(size int) uint64 {
	client := w.dial(outside)
	if client == nil {
		return 0
	}
	defer client.Close()
	for sleep(w.ctx, time.Millisecond) {
		c := command{w.commands.Add(1), size}
		if index, err := w.submit(w.ctx, outside, client, c.number, c.bytes()); !errors.Is(err, tidewater.ErrRefused) {
			return index
		}
	}
	return 0
}

// pipeline sends a steady stream in one session. If it crashes or is refused, it opens the session
// again, and goes by the number that it is told and nothing else.
func (w *workload) pipeline(random *rand.Rand, site string, crashes bool) {
	const tick = 10 * time.Millisecond
	name := fmt.Sprint("pipeline-", random.Uint64())
	var made []command
	var id uint64
	var committed atomic.Uint64 // the highest seq that was acknowledged
	for w.offering.Err() == nil {
		client := w.dial(site, tidewater.Session(name, id))
		if client == nil {
			return
		}
		id = client.ID()
		next, crash := client.LastSeq(), time.Now().Add(upTo(random, 3*time.Second))
		if next < committed.Load() || next > uint64(len(made)) {
			w.trouble("client %d is told %d, and had sent %d and been acknowledged %d", id, next, len(made), committed.Load())
			client.Close()
			return
		}
		var failed atomic.Bool
		for w.pace(tick) && !failed.Load() && (!crashes || time.Now().Before(crash)) {
			for range max(1, w.Rate/len(sites)/int(time.Second/tick)) {
				made = append(made, w.newCommand(random, 0))
			}
			for ; next < uint64(len(made)) && !failed.Load(); next++ {
				w.sendInSession(client, site, next+1, made[next], &committed, &failed)
			}
		}
		if w.offering.Err() != nil {
			_ = client.Flush(w.ctx) // finish reports a wait that does not end
		}
		client.Close()
	}
}

// sendInSession sends the command that must get some number.
func (w *workload) sendInSession(
	client *tidewater.Client, site string, seq uint64, c command, committed *atomic.Uint64, failed *atomic.Bool,
) {
	id, data := client.ID(), c.bytes()
	a := begin(site, c.number, data)
	w.send(client, data, func(r tidewater.Result) {
		w.endWith(a, id, r)
		if r.Seq != 0 && r.Seq != seq {
			w.trouble("command %d of client %d got the number %d", seq, id, r.Seq)
		}
		if r.Err == nil {
			committed.Store(seq)
		} else {
			failed.Store(true)
		}
	})
}

// submitImpatiently gives up on commands at any stage, and tries some that are too large.
func (w *workload) submitImpatiently(random *rand.Rand) {
	client := w.dial(sites[0])
	if client == nil {
		return
	}
	defer client.Close()
	for i := 0; w.pace(20 * time.Millisecond); i++ {
		c := w.newCommand(random, distinctSize)
		if i%200 < 2 {
			c.size = history.MaxCommandBytes + i%200
		}
		ctx, cancel := context.WithTimeout(w.ctx, time.Microsecond<<random.IntN(19))
		_, _ = w.submit(ctx, sites[0], client, c.number, c.bytes()) // recorded
		cancel()
	}
}

// flood sends one command more than the retry window, all at once, and then repeats the
// first two, which lie on either side of its edge. So even a light load has full pipelines.
func (w *workload) flood(random *rand.Rand) {
	site := sites[len(sites)-1]
	client := w.dial(site)
	if client == nil {
		return
	}
	defer client.Close()
	for more := true; more; more = w.pace(upTo(random, 10*time.Second)) {
		ended := make([]history.Attempt, history.RetryWindow+1)
		var results sync.WaitGroup
		size := distinctSize
		if w.Heavy {
			size = pick(random, []int{0, distinctSize, 16 << 10})
		}
		for i := range ended {
			c := command{w.commands.Add(1), size}
			if size > distinctSize && i < 40 {
				c.size = history.MaxCommandBytes
			}
			data := c.bytes()
			a := begin(site, c.number, data)
			results.Add(1)
			w.send(client, data, func(r tidewater.Result) {
				ended[i] = w.endWith(a, client.ID(), r)
				results.Done()
			})
		}
		stop := context.AfterFunc(w.ctx, client.Close) // which ends what has no result
		results.Wait()
		stop()
		for _, old := range ended[:2] {
			for old.Outcome == history.Committed && sleep(w.ctx, 30*time.Millisecond) {
				if outcome := w.resend(pick(random, w.cores), old); outcome == history.Committed || outcome == history.Expired {
					break
				}
			}
		}
	}
}
