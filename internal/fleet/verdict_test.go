package fleet

import (
	"math/rand/v2"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/node/progress"
)

// The roster and the board each know of any of the workers. A yes needs all that either knows of to be in both, and past the index.
func TestAVerdictMatchesAModel(t *testing.T) {
	const index = 5
	yeses := 0
	for seed := range uint64(5000) {
		random, board := rand.New(rand.NewPCG(seed, 0)), progress.NewBoard()
		m := metadata.Member{Subscriptions: map[string]metadata.Generation{"apple/a": 1}, Holders: map[string]string{}, Workers: map[string]uint32{}}
		seldom := func() bool { return random.IntN(8) == 0 }
		workers, allApplied := 0, true
		for _, id := range []string{"", "a", "b"} {
			if random.IntN(2) == 0 {
				continue
			}
			key, holder, next := keyOf("app", id), "ada", uint64(index+1)
			declared, runs := !seldom(), !seldom()
			if declared {
				m.Subscriptions["app"], m.Subscriptions[key], m.Holders[key] = 1, 1, holder
			}
			if declared && seldom() {
				m.Workers[key] = 2
			}
			if seldom() {
				holder = "bob"
			}
			if seldom() {
				next = index
			}
			if runs {
				_, _ = board.Open(progress.Subscriber{Name: "app", Worker: id, Holder: holder, Instance: 1}, progress.Position{Index: next, Epoch: 1})
			}
			if declared || runs {
				workers++
				allApplied = allApplied && declared && runs && holder == "ada" && next > index && m.Workers[key] == 0
			}
		}
		s := board.Standing("app")
		s.Answered = true
		reason := verdict(m, "app", index, s, false)
		if (reason == "") != (workers > 0 && allApplied) {
			t.Fatalf("seed %d: the roster has %+v, the answer is %v, and the verdict %q", seed, m, s, reason)
		}
		if reason == "" {
			yeses++
		}
	}
	if yeses == 0 {
		t.Error("no case was a yes")
	}
}

// Such a receiver lists no workers, and tells the most processes that it has had.
func TestAReceiverWithoutIDsSpeaksForOneWorker(t *testing.T) {
	lone := metadata.Member{Subscriptions: map[string]metadata.Generation{"app": 1}, Holders: map[string]string{"app": "ada"}}
	withID := metadata.Member{Subscriptions: map[string]metadata.Generation{"app": 1, "app/a": 1}, Holders: map[string]string{"app/a": "ada"}}
	for want, c := range map[string]struct {
		m         metadata.Member
		processes uint32
	}{"": {lone, 1}, reasonShared: {lone, 2}, reasonUnattended: {withID, 1}} {
		s := &v1.Standing{Answered: true, NextIndex: 9, Epoch: 1, Holder: "ada", Present: true, Processes: c.processes}
		if got := verdict(c.m, "app", 5, s, false); got != want {
			t.Errorf("the verdict is %q, want %q", got, want)
		}
	}
}
