package lease_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/lease"
)

func TestARequestIsKnownByItsKeyUnlessItsLogHadNone(t *testing.T) {
	long := strings.Repeat("€", 300)
	if err := stream.CheckKey(lease.Key(long)); err != nil {
		t.Error(err)
	}
	acquire := func(name string) string {
		return fmt.Sprintf(`{"lease":"acquire","name":%q,"holder":"ada","ttl_ms":100}`, name)
	}
	for _, c := range []struct {
		sender, key, data string
		want              error
	}{
		{"", "", acquire("a"), nil},
		{"app", "", acquire("a"), lease.ErrNotLease},
		{"app", "east/a", acquire("a"), lease.ErrNotLease},
		{"app", lease.Key("a"), acquire("a"), nil},
		{"app", lease.Key(long), acquire(long), nil},
		{"app", lease.Key("a"), acquire("ab"), lease.ErrInvalid},
		{"app", lease.Key("a"), "close depot 7", lease.ErrInvalid},
	} {
		at := time.Unix(1, 0)
		got := new(lease.Table).Apply(tidewater.Command{
			Index: 1, Time: at, LeaseTime: at, Sender: c.sender, Key: []byte(c.key), Data: []byte(c.data),
		})
		if !errors.Is(got, c.want) {
			t.Errorf("%.60s from %q under %.30q: got %v, want %v", c.data, c.sender, c.key, got, c.want)
		}
	}
}
