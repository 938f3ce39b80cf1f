package lease_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/lease"
)

// The file has commands, with the verdicts, expiries and snapshots that f31d17d made of them.
func TestAStoredLogReplaysAsBefore(t *testing.T) {
	text, err := os.ReadFile("testdata/format-2.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	for _, fromSnapshots := range []bool{false, true} {
		var expired []uint64
		table := lease.Table{OnExpire: func(l lease.Lease) { expired = append(expired, l.Token) }}
		var command tidewater.Command
		for line := range bytes.Lines(text) {
			var step struct {
				MS            int
				Data, Verdict string
				Expired       []uint64
				Table         json.RawMessage
			}
			if err := json.Unmarshal(line, &step); err != nil {
				t.Fatal(err)
			}
			if command.Index, command.Data, expired = command.Index+1, []byte(step.Data), nil; step.MS > 0 {
				command.Time = at(step.MS)
			}
			verdict := ""
			if err := table.Apply(command); errors.Is(err, lease.ErrInvalid) {
				verdict = lease.ErrInvalid.Error()
			} else if err != nil {
				verdict = err.Error()
			}
			if verdict != step.Verdict || !slices.Equal(expired, step.Expired) {
				t.Fatalf("command %d: got %q and %v for %s", command.Index, verdict, expired, line)
			}
			if saved, _ := table.MarshalJSON(); step.Table != nil && !bytes.Equal(saved, step.Table) {
				t.Fatalf("command %d: the table is %s, and was %s", command.Index, saved, step.Table)
			}
			if step.Table != nil && fromSnapshots {
				if err := table.Restore(bytes.NewReader(step.Table)); err != nil {
					t.Fatal(err)
				}
			}
		}
		if command.Index != 400 {
			t.Errorf("%d commands", command.Index)
		}
	}
}

func TestALeaseOutlivesTheUpgrade(t *testing.T) {
	var table lease.Table
	old := fmt.Sprintf(`[{"name":"a","holder":"ada","token":7,"expires":%q}]`, at(100).Format("2006-01-02T15:04:05.999Z"))
	if err := table.Restore(strings.NewReader(old)); err != nil {
		t.Fatal(err)
	}
	// The wall's time is far ahead of the lease time, as after the cores were down.
	play(t, &table, 10, 5000, []step{
		{99, `{"lease":"acquire","name":"a","holder":"bob","ttl_ms":100}`, errHeld},
		{99, `{"lease":"renew","name":"a","token":7,"ttl_ms":100}`, nil},
		{198, `{"lease":"acquire","name":"a","holder":"bob","ttl_ms":100}`, errHeld},
		{199, `{"lease":"acquire","name":"a","holder":"bob","ttl_ms":100}`, nil},
		{199, `{"lease":"release","name":"a","token":7}`, lease.ErrEnded},
	})
}
