package lease_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/lease"
)

const hour, day = 3_600_000, 24 * 3_600_000

// dated returns the n-th UUID of version 7 of a time.
func dated(ms, n int) string {
	date := at(ms).UnixMilli()
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", date>>16, date&0xffff, n)
}

func apply7(table *lease.Table, ms int, data string) error {
	return table.Apply(tidewater.Command{Index: 1, Time: at(ms), LeaseTime: at(ms), Format: 7, Data: []byte(data)})
}

func TestForgettingAnAttemptRefusesIt(t *testing.T) {
	const long = `{"lease":"acquire","name":"a","holder":"ada","ttl_ms":172800000}`
	for name, steps := range map[string][]step{
		"after a day": {
			{0, withdraw(dated(0, 1)), nil}, {2 * day, wait(dated(0, 1)), lease.ErrEnded}, {2 * day, wait(dated(0, 2)), lease.ErrEnded},
			{2 * day, wait(dated(1, 1)), nil},
		},
		"after its lease":      {{0, wait("x"), nil}, {1000, wait("x"), lease.ErrEnded}, {9 * day, wait("x"), lease.ErrEnded}},
		"but no other kind":    {{0, withdraw(dated(0, 1)), nil}, {2 * day, wait("x"), nil}},
		"but none that waits":  {{0, long, nil}, {0, wait(dated(0, 1)), errHeld}, {5, withdraw(dated(5, 1)), nil}, {2 * day, wait(dated(0, 1)), nil}},
		"and none from afar":   {{0, wait(dated(hour+1, 1)), lease.ErrInvalid}, {0, withdraw(dated(hour+1, 1)), lease.ErrInvalid}},
		"but for a fast clock": {{0, wait(dated(hour, 1)), nil}},
	} {
		table := new(lease.Table)
		for _, s := range steps {
			got := apply7(table, s.ms, s.data)
			if _, held := errors.AsType[*lease.HeldError](got); held {
				got = errHeld
			}
			if !errors.Is(got, s.want) {
				t.Errorf("%s, %s: got %v, want %v", name, s.data, got, s.want)
			}
			table = reloaded(t, table.Clone())
		}
	}
}

// The tables are loaded full, since a request for each attempt would take seconds.
func TestAFullTableRefusesWhatItForgets(t *testing.T) {
	for kind, c := range map[string]struct {
		date         int64
		ended, fresh string
		want         error
	}{
		"dated":   {at(0).UnixMilli(), dated(0, 1), "x", lease.ErrEnded},
		"undated": {0, "x", dated(0, 1), lease.ErrInvalid},
	} {
		text := fmt.Appendf(nil, `{"format7":true,"leases":[],"ended":{%q:{"attempts":[{"date":%d,"id":0}`, kind, c.date)
		for i := 1; i < lease.MaxEnded; i++ {
			text = fmt.Appendf(text, `,{"date":%d,"id":%d}`, c.date, i)
		}
		table := new(lease.Table)
		if err := errors.Join(table.UnmarshalJSON(append(text, "]}}}"...)), apply7(table, 0, withdraw(c.ended))); err != nil {
			t.Fatal(err)
		}
		if saved, _ := table.MarshalJSON(); len(saved) > 200 {
			t.Errorf("%s: the table has %d bytes", kind, len(saved))
		}
		table = reloaded(t, table)
		if got := apply7(table, 0, wait(c.ended)); !errors.Is(got, c.want) {
			t.Errorf("%s: the withdrawn attempt got %v", kind, got)
		}
		if got := apply7(table, 0, wait(c.fresh)); got != nil {
			t.Errorf("%s: an attempt of the other kind got %v", kind, got)
		}
	}
}

func TestAnAttemptThatEndedBeforeFinalizeStaysEnded(t *testing.T) {
	var table lease.Table
	if err := table.Apply(tidewater.Command{Index: 1, Time: at(0), LeaseTime: at(0), Format: 6, Data: []byte(withdraw("x"))}); err != nil {
		t.Fatal(err)
	}
	for i := range 4200 {
		if err := apply7(&table, i*hour, withdraw(dated(i*hour, 1))); err != nil {
			t.Fatal(err)
		}
	}
	if saved, _ := table.MarshalJSON(); len(saved) > 2000 {
		t.Errorf("the table has %d bytes", len(saved))
	}
	if got := apply7(reloaded(t, &table), 4200*hour, wait("x")); !errors.Is(got, lease.ErrEnded) {
		t.Errorf("got %v", got)
	}
}

func TestNoCallerChoosesAnIDThatTheTableWouldNotRemember(t *testing.T) {
	simulate(t, func(t *testing.T, _ *simulated, client *lease.Client) {
		_, err := client.Claim(t.Context(), lease.Claim{Name: "route", Holder: "ada", TTL: time.Hour, ID: "tidewater/1"})
		if !errors.Is(err, lease.ErrInvalid) {
			t.Errorf("got %v", err)
		}
	})
}
