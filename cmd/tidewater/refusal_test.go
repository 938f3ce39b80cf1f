package main

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
)

func TestATrimIsCalledRefusedOnlyIfNoCoreMayHaveMadeIt(t *testing.T) {
	lagging := admin.Outcome{Err: errors.New("nothing was trimmed"), Code: connect.CodeOutOfRange}
	failed := admin.Outcome{Err: errors.New("the trim is decided, but"), Code: connect.CodeUnavailable}
	down := admin.Client{Credentials: identitytest.New(t, 1).Core(0)}.Trim(t.Context(), []string{"127.0.0.1:0"}, 1, false)[0]
	for name, c := range map[string]struct {
		other   admin.Outcome
		refused bool
	}{"refuses too": {lagging, true}, "is down": {down, true}, "failed": {failed, false}, "has trimmed": {admin.Outcome{}, false}} {
		if err := refusalIn([]admin.Outcome{lagging, c.other}); (err != nil) != c.refused {
			t.Errorf("beside a core that %s: %v", name, err)
		}
	}
}
