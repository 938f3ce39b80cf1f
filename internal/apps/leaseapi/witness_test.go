package leaseapi

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/lease"
)

// history is a cluster's log, with the table and the position after each command.
type history struct {
	*coretest.Cluster
	tables []string
	next   []tidewater.Position
}

// newHistory commits a lease that expires, a waiter for it, an ordinary command, and a lease on another name.
func newHistory(t *testing.T) history {
	h := history{coretest.Start(t), []string{"[]"}, []tidewater.Position{{}}}
	client := h.Client()
	commands := []struct{ key, data string }{
		{lease.Key("dock"), `{"lease":"acquire","name":"dock","holder":"ada","ttl_ms":1500}`},
		{lease.Key("dock"), `{"lease":"acquire","name":"dock","holder":"bob","ttl_ms":1000,"id":"bob","turn_ms":2000}`},
		{"other", "open north"},
		{lease.Key("gate"), `{"lease":"acquire","name":"gate","holder":"carl","ttl_ms":3600000}`},
	}
	for _, c := range commands {
		if _, err := client.SubmitKeyed(t.Context(), c.key, []byte(c.data)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
	}
	var table lease.Table
	for command, err := range h.Subscriber().Subscribe(t.Context(), tidewater.From(1)) {
		_ = table.Apply(command) // bob is refused
		text, failure := table.MarshalJSON()
		if err := errors.Join(err, failure); err != nil {
			t.Fatal(err)
		}
		if h.tables, h.next = append(h.tables, string(text)), append(h.next, command.Next()); len(h.next) > len(commands) {
			break
		}
	}
	return h
}

func TestATableIsComparedWithTheWholeLog(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		h := newHistory(t)
		for index := uint64(1); index < uint64(len(h.tables)); index++ {
			for of, text := range h.tables[:index+1] {
				// A replica that reads only requests has the table of command 2 at command 3, with a lease that has expired since.
				right := of == int(index) || of == 2 && index == 3
				err := CheckTable(t.Context(), h.Subscriber(), nil, []byte(text), index)
				if (err == nil) != right || errors.Is(err, ErrNoWitness) {
					t.Errorf("the table of command %d, at index %d: %v", of, index, err)
				}
			}
		}
		if err := CheckTable(t.Context(), h.Subscriber(), nil, []byte("{}"), 1); err == nil || errors.Is(err, ErrNoWitness) {
			t.Errorf("what is no table: %v", err)
		}
	})
}

func TestASnapshotIsAWitnessAtAnyIndex(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		h := newHistory(t)
		for application, text := range map[string]string{"locks": h.tables[2], "list": "[]", "stock": `{"last_token":"no"}`} {
			if _, err := h.Client().PublishSnapshotFor(t.Context(), application, h.next[2], strings.NewReader(text)); err != nil {
				t.Fatal(err)
			}
			if _, err := loadWitness(t.Context(), h.Subscriber(), application); (err == nil) != (application == "locks") {
				t.Errorf("the snapshot of %s as a witness: %v", application, err)
			}
		}
		for index := uint64(1); index < uint64(len(h.tables)); index++ {
			for text, want := range map[string]bool{h.tables[index]: true, "[]": false} {
				w, err := loadWitness(t.Context(), h.Subscriber(), "locks")
				if err != nil {
					t.Fatal(err)
				}
				if got, err := w.agrees(t.Context(), h.Subscriber(), []byte(text), index); got != want || err != nil {
					t.Errorf("%s at index %d: agrees %v, %v", text, index, got, err)
				}
			}
		}
	})
}
