package lease_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

type step struct {
	ms   int // of lease time
	data string
	want error
}

// play applies commands from an index on, with the wall's time some milliseconds ahead.
func play(t *testing.T, table *lease.Table, first uint64, ahead int, steps []step) {
	t.Helper()
	for i, s := range steps {
		got := table.Apply(tidewater.Command{Index: first + uint64(i), Time: at(s.ms + ahead), LeaseTime: at(s.ms), Data: []byte(s.data)})
		if _, held := errors.AsType[*lease.HeldError](got); held {
			got = errHeld
		}
		if !errors.Is(got, s.want) {
			t.Errorf("%d, %s: got %v, want %v", first+uint64(i), s.data, got, s.want)
		}
	}
}

func TestRequestsAreRecognizedByARule(t *testing.T) {
	play(t, new(lease.Table), 1, 0, []step{
		{0, `{"lease":"acquire","name":"a","holder":"ada","ttl_ms":"100"}`, nil},
		{0, `{"lease":"renew","name":"a","token":"1","ttl_ms":100}`, nil},
		{0, `{"lease":"renew","name":"a","token":"1800000000000000","ttl_ms":100,"id":null}`, nil},
		{0, `{"lease":"renew","name":"a","token":"2","ttl_ms":100}`, lease.ErrEnded},
		{0, `{"lease":"renew","name":"a","token":"one","ttl_ms":100}`, lease.ErrInvalid},
		{0, `{"lease":"renew","name":"a","token":-1,"ttl_ms":100}`, lease.ErrInvalid},
		{0, `{"Lease":"acquire","name":"b","holder":"ada","ttl_ms":100}`, lease.ErrNotLease},
		{0, `{"Lease":"acquire","name":"b","holder":"lease","ttl_ms":100}`, lease.ErrNotLease},
		{0, `{"order":{"lease":"acquire","name":"b","holder":"ada","ttl_ms":100}}`, lease.ErrNotLease},
		{0, `{"lease":{"months":12}}`, lease.ErrNotLease},
		{0, `{"lease":"acquire","name":"b","holder":"ada","ttl_ms":100} and more`, lease.ErrNotLease},
		{0, `{"lease":"acquire","Name":"b","holder":"ada","ttl_ms":100}`, lease.ErrInvalid},
		{0, "{\"lease\":\"acquire\",\"name\":\"\xff\",\"holder\":\"ada\",\"ttl_ms\":100}", lease.ErrInvalid},
		{0, `{"lease":"acquire","name":"b","holder":"ada","ttl_ms":100,"turn_ms":5}`, lease.ErrInvalid},
		{0, `{"lease":"withdraw","name":"a"}`, lease.ErrInvalid},
		{0, `{"\u006Cease":"acquire","name":"b","holder":"ada","ttl_ms":100}`, nil},
		{0, `{"lea\u0073e":"acquire","name":"c","holder":"ada","ttl_ms":100}`, nil},
		{0, "\ufeff" + `{"lease":"acquire","name":"d","holder":"ada","ttl_ms":100,"id":"x"}` + "\r\n", nil},
		{0, `{"lease":"release","name":"d","token":18}`, lease.ErrEnded}, // with an id, the index is no token
	})
}

func wait(id string) string {
	return fmt.Sprintf(`{"lease":"acquire","name":"a","holder":%q,"id":%[1]q,"ttl_ms":1000,"turn_ms":60}`, id)
}

func withdraw(id string) string { return fmt.Sprintf(`{"lease":"withdraw","name":"a","id":%q}`, id) }

func TestAFreeNameIsKeptForTheLine(t *testing.T) {
	const stranger = `{"lease":"acquire","name":"a","holder":"zoe","ttl_ms":10}`
	var table lease.Table
	play(t, &table, 1, 0, []step{
		{0, wait("a"), nil}, {0, wait("b"), errHeld}, {0, wait("c"), errHeld}, {0, wait("d"), errHeld}, {0, wait("e"), errHeld}, {0, wait("f"), errHeld},
		{0, wait("b"), errHeld}, // keeps its place
		{0, withdraw("c"), nil},
		{5, wait("a"), nil}, // renews
		{1004, wait("b"), errHeld},
		{1005, stranger, errHeld}, {1005, wait("d"), errHeld}, {1005, wait("b"), nil},
		{1010, withdraw("b"), nil},
		// d and e are dead, and cost 60 and 30 ms.
		{1099, wait("f"), errHeld}, {1100, wait("f"), nil},
		{1100, wait("g"), errHeld}, {1100, wait("d"), errHeld}, {1100, withdraw("f"), nil}, {1100, wait("d"), errHeld},
		{1189, stranger, errHeld}, {1190, stranger, nil},
		{1200, withdraw("nobody"), nil},
	})
	if saved, _ := table.MarshalJSON(); !bytes.HasSuffix(saved, []byte(`"leases":[]}`)) {
		t.Errorf("left over: %s", saved)
	}
}

func TestNoTokenComesAgainAfterARestore(t *testing.T) {
	for name, wall := range map[string]func(time.Time) time.Time{
		"right clocks":           func(real time.Time) time.Time { return real },
		"time that stands still": func(time.Time) time.Time { return at(1e9) },
	} {
		var table lease.Table
		random, real, seen := rand.New(rand.NewPCG(1, 2)), at(0), map[uint64]bool{}
		grant := func(command *tidewater.Command) uint64 {
			gap := time.Second + time.Duration(random.IntN(1e6))*time.Microsecond
			real = real.Add(gap)
			*command = tidewater.Command{Index: command.Index + 1, Time: wall(real), LeaseTime: command.LeaseTime.Add(gap), Data: []byte(wait("a"))}
			if err := table.Apply(*command); err != nil {
				t.Fatal(err)
			}
			l, _ := table.Current("a", replica.Progress{LeaseTime: command.LeaseTime})
			if seen[l.Token] || l.Token >= 1<<53 {
				t.Fatalf("%s: token %d", name, l.Token)
			}
			seen[l.Token] = true
			return l.Token
		}
		last := tidewater.Command{LeaseTime: at(0)}
		highest := grant(&last)
		backup, _ := table.MarshalJSON()
		for range 5 {
			command := last
			if err := table.UnmarshalJSON(backup); err != nil {
				t.Fatal(err)
			}
			for range 20 {
				token := grant(&command)
				if token <= highest && name == "right clocks" {
					t.Fatalf("token %d after %d", token, highest)
				}
				highest = token
			}
		}
	}
}

func TestLinesAndTokensSurviveSnapshots(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var tables [2]lease.Table
	var attempts [12]int // an id is not used again once it is withdrawn
	kept := 0
	for index := range 5000 {
		withdraws, caller := random.IntN(3) == 2, random.IntN(12)
		id := fmt.Sprint(caller, "-", attempts[caller])
		data := wait(id)
		if withdraws {
			data = withdraw(id)
			attempts[caller]++
		}
		command := tidewater.Command{Index: uint64(index + 1), Time: at(index / 50), LeaseTime: at(15 * index), Data: []byte(data)}
		a, b := tables[0].Apply(command), tables[1].Apply(command)
		want, _ := tables[0].MarshalJSON()
		got, _ := tables[1].MarshalJSON()
		if fmt.Sprint(a) != fmt.Sprint(b) || !bytes.Equal(got, want) {
			t.Fatalf("command %d: %v and %v\n%s\n%s", index+1, a, b, want, got)
		}
		if held, ok := errors.AsType[*lease.HeldError](a); ok && held.Lease.Token == 0 {
			kept++
		}
		if err := tables[1].UnmarshalJSON(got); err != nil {
			t.Fatal(err)
		}
	}
	if kept == 0 {
		t.Error("the name was never kept for the line")
	}
}
