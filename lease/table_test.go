package lease_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/lease"
)

func at(ms int) time.Time { return time.UnixMilli(1_800_000_000_000 + int64(ms)).UTC() }

var errHeld = errors.New("any HeldError")

func TestVerdictsOnLeases(t *testing.T) {
	var expired []uint64
	table := lease.Table{OnExpire: func(l lease.Lease) { expired = append(expired, l.Token) }}
	for i, step := range []struct {
		ms   int
		data string
		want error
	}{
		{0, `{"lease":"acquire","name":"a","holder":"ada","ttl_ms":100}`, nil},
		{99, `{"lease":"acquire","name":"a","holder":"bob","ttl_ms":100}`, errHeld},
		{99, `{"lease":"acquire","name":"a","holder":"ada","ttl_ms":100}`, errHeld},
		{99, `{"lease":"renew","name":"a","token":2,"ttl_ms":100}`, lease.ErrEnded},
		{99, "{ \"ttl_ms\": 100, \"token\": 1, \"name\": \"a\",\r\n \"lease\": \"renew\", \"note\": 1 }", nil},
		{198, `{"lease":"acquire","name":"a","holder":"bob","ttl_ms":100}`, errHeld},
		{199, `{"lease":"renew","name":"a","token":1,"ttl_ms":100}`, lease.ErrEnded},
		{199, `{"lease":"acquire","name":"a","holder":"bob","ttl_ms":100}`, nil},
		{199, `{"lease":"release","name":"a","token":1}`, lease.ErrEnded},
		{199, `{"lease":"release","name":"a","token":8}`, nil},
		{199, `{"lease":"release","name":"a","token":8}`, lease.ErrEnded},
		{199, `{"lease":"acquire","name":"a","holder":"ada","ttl_ms":1}`, nil},
		{200, `close depot 7`, lease.ErrNotLease},
		{200, `{"op":"lease"}`, lease.ErrNotLease},
		{200, `{"lease":7}`, lease.ErrNotLease},
		{200, `{"lease":"steal","name":"a"}`, lease.ErrInvalid},
		{200, `{"lease":"acquire","name":"a","holder":"ada"}`, lease.ErrInvalid},
		{200, `{"lease":"acquire","name":"a","holder":"ada","ttl_ms":"1s"}`, lease.ErrInvalid},
		{200, `{"lease":"acquire","name":"a","holder":"ada","ttl_ms":9223372036854775807}`, lease.ErrInvalid},
		{200, `{"lease":"acquire","name":"a","ttl_ms":1}`, lease.ErrInvalid},
		{200, `{"lease":"acquire","holder":"ada","ttl_ms":1}`, lease.ErrInvalid},
		{200, `{"lease":"release","name":"a"}`, lease.ErrInvalid},
	} {
		got := table.Apply(tidewater.Command{Index: uint64(i + 1), Time: at(step.ms), Data: []byte(step.data)})
		if _, held := errors.AsType[*lease.HeldError](got); held {
			got = errHeld
		}
		if !errors.Is(got, step.want) {
			t.Errorf("%d, %s: got %v, want %v", i+1, step.data, got, step.want)
		}
	}
	if !slices.Equal(expired, []uint64{1, 12}) {
		t.Errorf("expired: %v", expired)
	}
	untimed := tidewater.Command{Index: 99, Data: []byte(`{"lease":"acquire","name":"a","holder":"ada","ttl_ms":100}`)}
	if got := table.Apply(untimed); !errors.Is(got, lease.ErrInvalid) {
		t.Errorf("a command without a time: %v", got)
	}
}

func TestATableFromASnapshotGoesOnAlike(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var logs [2]strings.Builder
	var tables [2]lease.Table
	for i := range tables {
		tables[i].OnExpire = func(l lease.Lease) { fmt.Fprintln(&logs[i], "expired", l) }
	}
	for index := range 5000 {
		name := fmt.Sprint(random.IntN(40))
		held, _ := tables[0].Get(name, time.Time{})
		data := fmt.Appendf(nil, `{"lease":%q,"name":%q,"holder":"h","token":%d,"ttl_ms":%d}`,
			[]string{"acquire", "acquire", "renew", "release"}[random.IntN(4)], name, held.Token, 1+random.IntN(5))
		for i := range tables {
			fmt.Fprintln(&logs[i], tables[i].Apply(tidewater.Command{Index: uint64(index + 1), Time: at(index / 20), Data: data}))
		}
		if index%7 == 0 {
			var saved bytes.Buffer
			if err := errors.Join(tables[1].Snapshot(&saved), tables[1].Restore(&saved)); err != nil {
				t.Fatal(err)
			}
		}
		for _, bad := range []string{`[{"name":"a","token":1}`, `{"routes":{}}`, `[{"other":1}]`, `null`, `{}`, `{"last_token":7}`, `{"last_token":7,"leases":null}`} {
			if tables[1].Restore(strings.NewReader(bad)) == nil {
				t.Fatalf("%s is restored", bad)
			}
		}
	}
	if log := logs[0].String(); log != logs[1].String() || !strings.Contains(log, "expired") {
		t.Error("the tables differ, or nothing expired")
	}
}

func BenchmarkTable(b *testing.B) {
	for _, size := range []int{10, 1_000_000} {
		var table lease.Table
		for i := range size {
			_ = table.Apply(tidewater.Command{Index: uint64(i + 1), Time: at(0), LeaseTime: at(0), Data: fmt.Appendf(nil, `{"lease":"acquire","name":"%d","holder":"h","ttl_ms":1000}`, i)})
		}
		apply := func(data string) func(*testing.B) {
			return func(b *testing.B) {
				for command := (tidewater.Command{Time: at(1), LeaseTime: at(1), Data: []byte(data)}); b.Loop(); {
					_ = table.Apply(command)
				}
			}
		}
		b.Run(fmt.Sprint("renew/", size), apply(`{"lease":"renew","name":"0","token":1,"ttl_ms":1000}`))
		b.Run(fmt.Sprint("other/", size), apply(`{`+strings.Repeat(`"route":"north-17",`, 53)+`"op":"x"}`))
		b.Run(fmt.Sprint("snapshot and restore/", size), func(b *testing.B) {
			for b.Loop() {
				var saved bytes.Buffer
				if err := errors.Join(table.Snapshot(&saved), table.Restore(&saved)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
