package lease_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/lease"
)

const hour, day = 3_600_000, 24 * 3_600_000

// dated returns the n-th UUID of version 7 of a time.
func dated(ms, n int) string {
	date := at(ms).UnixMilli()
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", date>>16, date&0xffff, n)
}

// waitSince is wait in a call that began at some time.
func waitSince(ms int, id string) string {
	return fmt.Sprintf(`%s,"began_ms":%d}`, strings.TrimSuffix(wait(id), "}"), at(ms).UnixMilli())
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
		ended, repeat, fresh string
	}{
		"dated":   {dated(0, 1), wait(dated(0, 1)), "x"},
		"undated": {"x", waitSince(0, "x"), dated(0, 1)},
	} {
		table := full(t, kind, at(0).UnixMilli(), lease.MaxEnded)
		if err := apply7(table, 0, withdraw(c.ended)); err != nil {
			t.Fatal(err)
		}
		if saved, _ := table.MarshalJSON(); len(saved) > 200 {
			t.Errorf("%s: the table has %d bytes", kind, len(saved))
		}
		table = reloaded(t, table)
		if got := apply7(table, 0, c.repeat); !errors.Is(got, lease.ErrEnded) {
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

// full returns a table that remembers so many ended attempts of a kind, all of one date.
func full(t *testing.T, kind string, date int64, count int) *lease.Table {
	text := fmt.Appendf(nil, `{"format7":true,"leases":[],"ended":{%q:{"attempts":[{"date":%d,"id":0}`, kind, date)
	for i := 1; i < count; i++ {
		text = fmt.Appendf(text, `,{"date":%d,"id":%d}`, date, i)
	}
	table := new(lease.Table)
	if err := table.UnmarshalJSON(append(text, "]}}}"...)); err != nil {
		t.Fatal(err)
	}
	return table
}

// One in 64 ids of random bytes, written as a GUID, looks like a UUID of version 7 from the far future.
func TestAnIDFromTheFutureIsGrantedOnce(t *testing.T) {
	const id = "7cc2a1f4-5c1e-7b3a-9d42-6f0e8a71c2b5"
	table := new(lease.Table)
	for _, s := range []step{{0, wait(id), nil}, {0, withdraw(id), nil}, {1, wait(id), lease.ErrEnded}, {9 * day, wait(id), lease.ErrEnded}} {
		if got := apply7(table, s.ms, s.data); !errors.Is(got, s.want) {
			t.Errorf("%s: got %v, want %v", s.data, got, s.want)
		}
	}
}

// To forget an id from the future would refuse all of the present, so those get only half of the table.
func TestAFastClockHasNoOtherCallerRefused(t *testing.T) {
	const ahead = hour / 2
	table := full(t, "dated", at(ahead).UnixMilli(), lease.MaxEnded/2-1)
	if err := apply7(table, 0, withdraw(dated(ahead, 0))); err != nil {
		t.Fatal(err)
	}
	for _, s := range []step{
		{0, wait(dated(ahead, 1)), lease.ErrInvalid}, {0, withdraw(dated(ahead, 1)), lease.ErrInvalid}, {0, wait(dated(ahead, 0)), lease.ErrEnded},
		{0, wait(dated(0, 1)), nil}, {hour / 60, wait(dated(2*hour/60, 1)), nil}, {ahead, wait(dated(2*ahead, 1)), nil},
	} {
		if got := apply7(table, s.ms, s.data); !errors.Is(got, s.want) {
			t.Errorf("%s: got %v, want %v", s.data, got, s.want)
		}
	}
}

func TestAFreshIDOfAnyFormIsGranted(t *testing.T) {
	table := full(t, "undated", at(0).UnixMilli(), lease.MaxEnded)
	for _, s := range []step{
		{5, withdraw("the last"), nil}, {5, waitSince(1, "the last"), lease.ErrEnded}, {5, wait("the last"), lease.ErrEnded},
		{5, waitSince(0, "held up"), lease.ErrEnded},
		{5, wait("fresh"), nil}, {5, waitSince(0, "fresh"), nil}, {5, withdraw("fresh"), nil},
		{5, waitSince(1, "another"), nil},
	} {
		if got := apply7(table, s.ms, s.data); !errors.Is(got, s.want) {
			t.Errorf("%s: got %v, want %v", s.data, got, s.want)
		}
		table = reloaded(t, table)
	}
}

// The table is loaded with the attempts that end after this one.
func TestAnAttemptWithoutADateIsNeverGrantedAfterItsEnd(t *testing.T) {
	ended := full(t, "undated", at(10).UnixMilli(), lease.MaxEnded-1)
	if err := errors.Join(apply7(ended, 0, withdraw("x")), apply7(ended, 10, withdraw("the last"))); err != nil {
		t.Fatal(err)
	}
	for kind, repeat := range map[string]string{"a new call": waitSince(20, "x"), "a request without began_ms": wait("x")} {
		var failure error
		if got := apply7(ended.Clone(), 20, repeat); got == nil {
			failure = fmt.Errorf("%s is granted", kind)
		} else if !errors.Is(got, lease.ErrEnded) {
			t.Errorf("%s gets %v", kind, got)
		}
		knownbug.Always(t, "An attempt to get a lease can be granted after its end, if its id is no UUID of version 7", kind+" is granted", failure)
	}
}

func TestAnUnreadableStartOfACallIsIgnored(t *testing.T) {
	const request = `{"lease":"acquire","name":"a","holder":"ada","ttl_ms":1000,"began_ms":"noon"}`
	if err := new(lease.Table).Apply(tidewater.Command{Index: 1, Time: at(0), LeaseTime: at(0), Format: 6, Data: []byte(request)}); err != nil {
		t.Error(err)
	}
}

func TestAClaimThatIsHeldUpUntilItsAttemptIsForgottenTakesNothing(t *testing.T) {
	simulateIn(t, 7, func(t *testing.T, s *simulated, client *lease.Client) {
		claim := lease.Claim{Name: "route", Holder: "ada", TTL: time.Hour, ID: "5c1e"}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		s.cut.Store(true)
		_, _ = client.Claim(ctx, claim)

		// The attempt is withdrawn at another replica, and so many end after it that the table forgets.
		forgotten := fmt.Appendf(nil, `{"format7":true,"leases":[],"ended":{"undated":{"horizon":%d}}}`, time.Now().UnixMilli())
		if err := s.table.UnmarshalJSON(forgotten); err != nil {
			t.Fatal(err)
		}
		s.resume()
		if l, held := s.lease(); held {
			t.Errorf("it has got %+v", l)
		}
		claim.ID = "5c1f"
		if _, err := client.Claim(t.Context(), claim); err != nil {
			t.Errorf("a new attempt gets %v", err)
		}
	})
}

func TestAHeldUpClaimFromAFastClockTakesNothing(t *testing.T) {
	simulateIn(t, 7, func(t *testing.T, s *simulated, client *lease.Client) {
		s.progress.Time = time.Now().Add(-time.Minute) // by the cores' clocks
		endedAt := s.progress.Time.Add(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		s.cut.Store(true)
		_, _ = client.Claim(ctx, lease.Claim{Name: "route", Holder: "ada", TTL: time.Hour, ID: "5c1e"})

		forgotten := fmt.Appendf(nil, `{"format7":true,"leases":[],"ended":{"undated":{"horizon":%d}}}`, endedAt.UnixMilli()+1)
		if err := s.table.UnmarshalJSON(forgotten); err != nil {
			t.Fatal(err)
		}
		s.resume()
		if l, held := s.lease(); held {
			t.Errorf("it has got %+v", l)
		}
	})
}

func TestAClaimThroughAReplicaThatIsFarBehindIsRefusedOnce(t *testing.T) {
	simulateIn(t, 7, func(t *testing.T, s *simulated, client *lease.Client) {
		s.progress.Time = time.Now().Add(-time.Hour)
		horizon := time.Now().Add(-time.Minute).UnixMilli()
		forgotten := fmt.Appendf(nil, `{"format7":true,"leases":[],"ended":{"undated":{"horizon":%d}}}`, horizon)
		if err := s.table.UnmarshalJSON(forgotten); err != nil {
			t.Fatal(err)
		}
		for _, want := range []error{lease.ErrEnded, nil} {
			_, err := client.Claim(t.Context(), lease.Claim{Name: "route", Holder: "ada", TTL: time.Hour, ID: "5c1e"})
			if !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}
