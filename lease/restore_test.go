package lease_test

import (
	"bytes"
	"errors"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/lease"
)

func TestALeaseFromBeforeARestoreOnlyKeepsOthersOut(t *testing.T) {
	const (
		ada   = `{"lease":"acquire","name":"a","holder":"ada","ttl_ms":100,"id":"1"}`
		bob   = `{"lease":"acquire","name":"a","holder":"bob","ttl_ms":100}`
		token = `"token":"1800000000000000"`
	)
	afterwards := map[string][]step{
		"renewed":     {{10, `{"lease":"renew","name":"a","ttl_ms":900,` + token + `}`, lease.ErrEnded}, {99, bob, errHeld}, {100, bob, nil}},
		"extended":    {{10, `{"lease":"extend","name":"a","ttl_ms":900,` + token + `}`, lease.ErrEnded}, {100, bob, nil}},
		"asked again": {{10, ada, errHeld}, {100, bob, nil}},
		"released":    {{10, `{"lease":"release","name":"a",` + token + `}`, lease.ErrEnded}, {11, bob, nil}},
		"granted anew": {
			{100, bob, nil}, {110, `{"lease":"renew","name":"a","ttl_ms":900,"token":"1800000000100000"}`, nil}, {300, bob, errHeld},
		},
	}
	for name, steps := range afterwards {
		table := new(lease.Table)
		play(t, table, 1, 0, []step{{0, ada, nil}})
		for i, s := range steps {
			got := table.Apply(tidewater.Command{
				Index: uint64(2 + i), Time: at(s.ms), LeaseTime: at(s.ms), Restores: 1, Data: []byte(s.data),
			})
			if _, held := errors.AsType[*lease.HeldError](got); held {
				got = errHeld
			}
			if !errors.Is(got, s.want) || table.Holds("a", 1800000000000000) {
				t.Errorf("%s, %s: got %v, want %v, and the old token not to hold", name, s.data, got, s.want)
			}
			table = reloaded(t, table.Clone())
		}
	}
}

func reloaded(t *testing.T, table *lease.Table) *lease.Table {
	t.Helper()
	var saved bytes.Buffer
	loaded := new(lease.Table)
	if err := errors.Join(table.Snapshot(&saved), loaded.Restore(&saved)); err != nil {
		t.Fatal(err)
	}
	return loaded
}

func TestNobodyIsNamedAsTheHolderOfAVoidLease(t *testing.T) {
	const ada = `{"lease":"acquire","name":"a","holder":"ada","ttl_ms":100}`
	table := new(lease.Table)
	play(t, table, 1, 0, []step{{0, ada, nil}})
	err := table.Apply(tidewater.Command{Index: 2, Time: at(10), LeaseTime: at(10), Restores: 1, Data: []byte(ada)})
	want := lease.Lease{Name: "a", Expires: at(100), Deadline: at(100)}
	if held, ok := errors.AsType[*lease.HeldError](err); !ok || held.Lease != want {
		t.Errorf("got %v, want the name to be kept until %v", err, want.Expires)
	}
	if l, held := table.Get("a", at(10)); held {
		t.Errorf("Get returns %+v", l)
	}
}
