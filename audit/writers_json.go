package main

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/audit/history"
)

// outcomes is the table of codes in submit.proto. Any other code is unknown.
var outcomes = map[string]history.Outcome{
	"":                    history.Committed,
	"invalid_argument":    history.Refused,
	"resource_exhausted":  history.Refused,
	"already_exists":      history.Refused,
	"aborted":             history.Refused,
	"failed_precondition": history.Early,
	"not_found":           history.Forgotten,
	"out_of_range":        history.Expired,
}

// post makes one attempt at one core.
func (w *workload) post(core string, timeout time.Duration, name history.Name, c command) history.Outcome {
	request := jsonCommand{Client: name.Client, Seq: name.Seq, Data: c.bytes()}
	a := begin(outside, c.number, request.Data)
	var answer jsonCommand
	outcome, ok := outcomes[w.api.call(w.ctx, timeout, core, "SubmitService/Submit", request, &answer)]
	a.Core, a.Name, a.Nameless, a.Outcome = core, name, name == history.Name{}, outcome
	// Earlier releases may give one attempt the "early" of another, and say so in their docs.
	if !ok || w.mixed && outcome == history.Early {
		a.Outcome = history.Unknown
	} else if outcome == history.Committed {
		a.Name, a.Index = history.Name{Client: answer.Client, Seq: answer.Seq}, answer.Index
	}
	w.end(a)
	return a.Outcome
}

// register returns a new client id, or 0 if the load ends first.
func (w *workload) register(random *rand.Rand) uint64 { return w.registerAt(random, w.cores) }

func (w *workload) registerAt(random *rand.Rand, nodes []string) uint64 {
	var registered jsonCommand
	for w.api.call(w.ctx, time.Second, pick(random, nodes), "SubmitService/Register", struct{}{}, &registered) != "" {
		if !sleep(w.offering, 50*time.Millisecond) {
			return 0
		}
	}
	return registered.Client
}

// tryTime draws how long to wait for an answer, and grows with the tries so far.
func tryTime(random *rand.Rand, tries int) time.Duration {
	return upTo(random, time.Duration(3+min(tries, 20))*100*time.Millisecond)
}

func (w *workload) submitNamed(random *rand.Rand) {
	for name := (history.Name{Client: w.register(random), Seq: 1}); w.pace(0); name.Seq++ {
		w.postUntilCommitted(random, name, w.newCommand(random, 0))
	}
}

// postUntilCommitted sends a command to two cores at once, and again until one commits it.
func (w *workload) postUntilCommitted(random *rand.Rand, name history.Name, c command) {
	var ends [2]history.Outcome
	for tries := 0; !slices.Contains(ends[:], history.Committed) && sleep(w.ctx, 30*time.Millisecond); tries++ {
		var both sync.WaitGroup
		for i := range ends {
			core, timeout := pick(random, w.cores), tryTime(random, tries)
			both.Go(func() { ends[i] = w.post(core, timeout, name, c) })
		}
		both.Wait()
	}
}

// crowd registers more clients than the cores remember. Then it submits as those who are
// about to be forgotten: cores that forgot in different orders would deliver different commands.
func (w *workload) crowd(random *rand.Rand) {
	const workers = 128
	first := w.register(random)
	for range workers {
		own := rand.New(rand.NewPCG(random.Uint64(), 0))
		w.writers.Go(func() {
			var clients []uint64
			for w.pace(0) {
				id := w.register(own)
				clients = append(clients, id)
				if id > first+history.RememberedClients*9/10 { // ids are handed out in turn
					w.write(func(h *history.History) { h.CrowdedAt = cmp.Or(h.CrowdedAt, now()) })
				}
				if edge := id - history.RememberedClients + 200 - own.Uint64N(400); id > first+history.RememberedClients && clients[0] <= edge {
					if own.IntN(4) == 0 {
						w.post(pick(own, w.cores), time.Second, history.Name{Client: clients[0], Seq: 1}, w.newCommand(own, distinctSize))
					}
					clients = clients[1:]
				}
			}
		})
	}
}

// submitAhead sends two commands at once, so that the second may come ahead of its turn. If
// that is refused, its number goes to other bytes.
func (w *workload) submitAhead(random *rand.Rand) {
	name := history.Name{Client: w.register(random), Seq: 1}
	for ; w.pace(50 * time.Millisecond); name.Seq += 2 {
		first, second := w.newCommand(random, distinctSize), w.newCommand(random, distinctSize)
		next, core := history.Name{Client: name.Client, Seq: name.Seq + 1}, pick(random, w.cores)
		ahead := make(chan history.Outcome)
		go func() { ahead <- w.post(core, time.Second, next, second) }()
		sleep(w.ctx, upTo(random, 30*time.Millisecond))
		w.postUntilCommitted(random, name, first)
		if outcome := <-ahead; outcome == history.Early || outcome == history.Refused {
			second = w.newCommand(random, distinctSize)
		}
		w.postUntilCommitted(random, next, second)
	}
}

// submitNameless asks each core in turn, once for each command, and waits for none.
func (w *workload) submitNameless(random *rand.Rand) {
	for i := 0; w.pace(30 * time.Millisecond); i++ {
		c := w.newCommand(random, distinctSize)
		w.writers.Go(func() { w.post(w.cores[i%len(w.cores)], 2*time.Second, history.Name{}, c) })
	}
}

// resendOld sends committed commands of any writer and any age again.
func (w *workload) resendOld(random *rand.Rand) {
	for w.pace(30 * time.Millisecond) {
		w.resendAny(random, pick(random, w.cores))
	}
}

// resendOther sends other bytes under the names of committed or rejected commands. They are not recorded,
// so their delivery would count as an invention.
func (w *workload) resendOther(random *rand.Rand) {
	for w.pace(50 * time.Millisecond) {
		old, core := w.anyAttempt(random), pick(random, w.cores)
		if old.Outcome != history.Committed && old.Outcome != history.Rejected || old.Name == (history.Name{}) {
			continue
		}
		request := jsonCommand{Client: old.Name.Client, Seq: old.Name.Seq, Data: command{w.commands.Add(1), max(distinctSize, old.Content.Size)}.bytes()}
		switch w.api.call(w.ctx, 500*time.Millisecond, core, "SubmitService/Submit", request, &jsonCommand{}) {
		case "":
			w.trouble("%s acknowledged other bytes under the name %v of index %d", core, old.Name, old.Index)
		case "already_exists":
			w.write(func(h *history.History) { h.Conflicts++ })
		}
	}
}

// anyAttempt draws an earlier attempt, of any age.
func (w *workload) anyAttempt(random *rand.Rand) (old history.Attempt) {
	w.write(func(h *history.History) {
		if n := len(h.Attempts); n > 0 {
			old = h.Attempts[n-1-random.IntN(min(n, 1<<random.IntN(18)))]
		}
	})
	return old
}

// resendAny draws an earlier attempt, and repeats it at core if it was committed or lost.
func (w *workload) resendAny(random *rand.Rand, core string) {
	old := w.anyAttempt(random)
	if (old.Outcome == history.Committed || old.Outcome == history.Lost) && old.Name != (history.Name{}) {
		w.resend(core, old)
	}
}

func (w *workload) resend(core string, old history.Attempt) history.Outcome {
	return w.post(core, 500*time.Millisecond, old.Name, command{old.Command, old.Content.Size})
}

// trim deletes up to what all lock holders have applied, and the views have published. Other readers and
// cores may still need that.
func (w *workload) trim(random *rand.Rand) {
	for sleep(w.offering, time.Second+upTo(random, 6*time.Second)) {
		var published uint64
		for _, core := range shuffled(random, w.cores) { // One that is down tells of none.
			if published = w.viewsCanStartAt(core); published > 0 {
				break
			}
		}
		before := min(w.applied(), published)
		before -= min(before, 1<<random.IntN(14))
		trim := history.Trim{Before: before, Call: now(), Guarded: random.IntN(2) == 0}
		w.write(func(h *history.History) { h.Trims = append(h.Trims, trim) })
		for _, core := range w.cores {
			w.writers.Go(func() {
				w.api.call(w.offering, time.Second, core, "AdminService/Trim", map[string]any{"beforeIndex": before, "pastSnapshot": !trim.Guarded}, &struct{}{})
			})
		}
	}
}
