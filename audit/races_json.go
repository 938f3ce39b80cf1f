package main

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/audit/history"
)

// naming is where a writer's client id and numbers come from.
type naming int

const (
	nameless naming = iota
	registered
	inSession
)

var reasons = map[string]history.Reason{
	"REJECT_REASON_CHANGED": history.Changed, "REJECT_REASON_TOO_OLD": history.TooOld, "REJECT_REASON_OTHER_HISTORY": history.OtherHistory,
}

// jsonRacer makes each call at any of some nodes: the cores, or the depots.
type jsonRacer struct {
	*racer
	nodes  []string
	naming naming
	// next is the name of its next command, and turn that of its session.
	next    history.Name
	session string
	turn    uint64
	// lastRejected is the last number that it knows a loser to have used.
	lastRejected uint64
}

// sent is a change under its name.
type sent struct {
	change
	name history.Name
}

func (r *jsonRacer) race() {
	r.nameless, r.session = r.naming == nameless, fmt.Sprint("racer-", r.random.Uint64())
	var judged []sent
	for r.pace(upTo(r.random, 150*time.Millisecond)) {
		if r.nameless {
			r.post(pick(r.random, r.nodes), tryTime(r.random, 10), sent{change: r.draw()})
			continue
		}
		if r.next.Seq == 0 && !r.takeName() {
			return
		}
		s := sent{r.draw(), r.next}
		if !r.postUntilJudged(s) {
			r.next, judged = history.Name{}, nil
			continue
		}
		r.next.Seq += uint64(len(s.commands))
		if judged = append(judged, s); r.random.IntN(3) == 0 {
			r.post(pick(r.random, r.nodes), 500*time.Millisecond, judged[len(judged)-1-r.random.IntN(min(len(judged), 1<<r.random.IntN(10)))])
		}
		if r.naming == inSession && r.random.IntN(20) == 0 {
			r.open(r.next.Seq - 1)
		}
	}
}

// takeName reports whether the load goes on.
func (r *jsonRacer) takeName() bool {
	if r.next.Seq = 1; r.naming == inSession {
		r.open(0)
	} else {
		r.next.Client = r.registerAt(r.random, r.nodes)
	}
	return r.next.Client != 0
}

// open takes the session over, as after a crash. Its last number must be one of some.
func (r *jsonRacer) open(lastSeqs ...uint64) (lastRejected uint64) {
	var opened struct {
		Client, Turn, LastSeq, LastRejected uint64 `json:",string"`
	}
	for tries := 0; sleep(r.ctx, 30*time.Millisecond); tries++ {
		prepared, request := map[string]any{}, map[string]any{"session": r.session, "client": fmt.Sprint(r.next.Client)}
		node, timeout := pick(r.random, r.nodes), tryTime(r.random, tries)
		if r.api.call(r.ctx, timeout, node, "SubmitService/Prepare", request, &prepared) != "" ||
			r.api.call(r.ctx, timeout, node, "SubmitService/Open", prepared, &opened) != "" {
			continue
		}
		if !slices.Contains(lastSeqs, opened.LastSeq) || r.next.Client != 0 && opened.Client != r.next.Client {
			r.trouble("%s opened the session of client %d as %+v, and its last number must be one of %d", node, r.next.Client, opened, lastSeqs)
		}
		if opened.LastSeq < r.next.Seq && opened.LastRejected != r.lastRejected {
			r.trouble("%s opened the session of client %d as %+v, and its last loser ended at %d", node, r.next.Client, opened, r.lastRejected)
		}
		r.next.Client, r.turn = opened.Client, opened.Turn
		break
	}
	return opened.LastRejected
}

// postUntilJudged sends a change to one or two nodes at once, and again until its numbers are used.
// It gives up if the client is forgotten. Some first tries are too short for an answer.
func (r *jsonRacer) postUntilJudged(s sent) bool {
	last := s.name.Seq + uint64(len(s.commands)) - 1
	for tries := 0; r.ctx.Err() == nil; tries++ {
		ends := make([]history.Outcome, 1+r.random.IntN(2))
		var all sync.WaitGroup
		for i := range ends {
			node, timeout := pick(r.random, r.nodes), tryTime(r.random, tries)
			if tries == 0 && r.random.IntN(4) == 0 {
				timeout = upTo(r.random, 20*time.Millisecond)
			}
			all.Go(func() { ends[i] = r.post(node, timeout, s) })
		}
		all.Wait()
		switch {
		case slices.Contains(ends, history.Committed):
			return true
		case slices.Contains(ends, history.Rejected):
			r.lastRejected = last
			return true
		case slices.Contains(ends, history.Expired) && r.naming == inSession:
			r.lastRejected = r.open(last)
			return true
		case slices.Contains(ends, history.Expired):
			return true
		case slices.Contains(ends, history.Forgotten):
			return false
		case r.naming == inSession && r.random.IntN(4) == 0:
			r.open(s.name.Seq-1, last)
		}
		sleep(r.ctx, 30*time.Millisecond)
	}
	return false
}

// post makes one attempt at one node.
func (r *jsonRacer) post(node string, timeout time.Duration, s sent) history.Outcome {
	method, request := "SubmitGroup", map[string]any{"client": fmt.Sprint(s.name.Client), "seq": s.name.Seq, "turn": fmt.Sprint(r.turn)}
	var commands []jsonCommand
	for _, c := range s.commands {
		commands = append(commands, jsonCommand{Key: c.Key, Data: c.Data})
	}
	if s.plain {
		method, request["key"], request["data"] = "Submit", commands[0].Key, commands[0].Data
	} else if request["commands"] = commands; s.since != nil {
		request["unchangedSince"], request["check"] = jsonPosition{s.since.Index, s.since.Epoch, s.since.Proof}, s.check
	}
	var answer struct {
		jsonCommand
		Rejected *struct {
			Reason       string
			ChangedIndex uint64 `json:",string"`
		}
	}
	a := history.Attempt{Core: node, Name: s.name, Nameless: r.nameless, Call: now()}
	code := r.api.call(r.ctx, timeout, node, "SubmitService/"+method, request, &answer)
	switch a.Outcome = outcomes[code]; {
	case slices.Contains([]string{"invalid_argument", "already_exists", "permission_denied", "unimplemented"}, code):
		r.trouble("%s answered %v, a sound %s of %s, with the code %q at %s", node, s.name, method, s.sender, code, time.Now().UTC().Format(time.StampMilli))
		a.Outcome = history.Refused
	case a.Outcome == "":
		a.Outcome = history.Unknown
	case code == "":
		a.Name, a.Index = history.Name{Client: answer.Client, Seq: answer.Seq}, answer.Index
		if lost := answer.Rejected; lost != nil {
			a.Outcome, a.Rejection = history.Rejected, history.Rejection{Reason: reasons[lost.Reason], Index: lost.ChangedIndex}
		}
	}
	r.endChange(s.change, a)
	return a.Outcome
}
