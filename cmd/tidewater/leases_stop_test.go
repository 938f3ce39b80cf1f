package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
)

func TestALeaseServiceOutlivesTheOneCoreThatItWasGiven(t *testing.T) {
	site := newSite(t)
	argv := site.Nodes[3].Argv
	argv[slices.Index(argv, "--cores")+1] = site.Nodes[0].Address()
	s := serveLeases(site)
	ada := must(s.acquire("ada"))(t)
	s.kill(0)
	s.until(func() error {
		_, err := s.api.Renew(s.ctx, connect.NewRequest(&v1.RenewRequest{Name: "dock", Token: ada.GetToken(), Ttl: anHour}))
		return err
	})
}

func TestALeaseServiceThatIsStoppedTakesItsCallersOutOfLine(t *testing.T) {
	const callers = 50
	s := serveLeases(newSite(t))
	must(s.acquire("ada"))(t)
	// requests counts the callers of whom the log has a request of some kind.
	requests := func(kind string) int {
		last := must(s.dial(s.ctx, t).Submit(s.ctx, nil))(t)
		ids := map[string]bool{}
		for line := range strings.Lines(succeeds(t, "", "tail", "--dir", s.Dir, "--node", s.Nodes[0].Name, "--count", fmt.Sprint(last))) {
			var r struct{ Lease, Name, ID string }
			if json.Unmarshal([]byte(line), &r) == nil && r.Lease == kind && r.Name == "dock" && r.ID != "ada" {
				ids[r.ID] = true
			}
		}
		return len(ids)
	}
	var waiting sync.WaitGroup
	for range callers {
		waiting.Go(func() {
			_, err := s.api.Acquire(s.ctx, connect.NewRequest(&v1.AcquireRequest{Name: "dock", Holder: "bob", Ttl: anHour, Wait: anHour}))
			if err == nil {
				t.Error("a name that is held was granted")
			}
		})
	}
	s.until(func() error {
		if inLine := requests("acquire"); inLine < callers {
			return fmt.Errorf("only %d callers are in line", inLine)
		}
		return nil
	})
	sendSignal(t, s.Processes[3].PID(), syscall.SIGTERM)
	waiting.Wait()
	equal(t, "the callers that left the line", requests("withdraw"), callers)
}
