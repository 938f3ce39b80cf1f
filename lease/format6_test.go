package lease_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/lease"
)

// onlyInFormat6 expects a failure with a symptom in that format, and none in a later one.
func onlyInFormat6(t *testing.T, symptom string, failureIn func(format int) error) {
	t.Helper()
	knownbug.Always(t, "Until `finalize`, leases keep the faults of format 6", symptom, failureIn(6))
	if err := failureIn(7); err != nil {
		t.Error("in format 7:", err)
	}
}

// simulateKnownIn6 is onlyInFormat6 for a test with a simulated replica.
func simulateKnownIn6(t *testing.T, symptom string, test func(*testing.T, *simulated, *lease.Client) error) {
	t.Helper()
	onlyInFormat6(t, symptom, func(format int) (failure error) {
		simulateIn(t, format, func(t *testing.T, s *simulated, client *lease.Client) { failure = test(t, s, client) })
		return failure
	})
}

// The file has commands of formats 5 and 6, with the verdicts, the expiries and the snapshots' sums that v0.5.0 made of them.
func TestALogOfFormats5And6ReplaysAsBefore(t *testing.T) {
	text, err := os.ReadFile("testdata/format-6.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	for _, fromSnapshots := range []bool{false, true} {
		var expired []uint64
		table := lease.Table{OnExpire: func(l lease.Lease) { expired = append(expired, l.Token) }}
		var index uint64
		for line := range bytes.Lines(text) {
			var step struct {
				MS, Format         int
				Restores           uint64
				Data, Verdict, Sum string
				Expired            []uint64
			}
			if err := json.Unmarshal(line, &step); err != nil {
				t.Fatal(err)
			}
			index, expired = index+1, nil
			verdict := recordOf(step.MS, table.Apply(tidewater.Command{
				Index: index, Time: at(step.MS + 5000), LeaseTime: at(step.MS), Format: step.Format, Restores: step.Restores, Data: []byte(step.Data),
			}))
			saved, _ := table.MarshalJSON()
			sum := sha256.Sum256(saved)
			if verdict != step.Verdict || !slices.Equal(expired, step.Expired) || fmt.Sprintf("%x", sum[:4]) != step.Sum {
				t.Fatalf("command %d: got %q, %v and %s for %s", index, verdict, expired, saved, line)
			}
			if fromSnapshots {
				if err := table.UnmarshalJSON(saved); err != nil {
					t.Fatal(err)
				}
			}
		}
		if index != 1500 {
			t.Errorf("%d commands", index)
		}
	}
}

func recordOf(ms int, verdict error) string {
	if held, ok := errors.AsType[*lease.HeldError](verdict); ok {
		return fmt.Sprint("held ", held.Lease.Token, " ", held.Lease.Deadline.Sub(at(ms)))
	}
	for _, kind := range []error{lease.ErrEnded, lease.ErrInvalid, lease.ErrNotLease} {
		if errors.Is(verdict, kind) {
			return kind.Error()
		}
	}
	return ""
}
