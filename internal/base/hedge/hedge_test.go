package hedge_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/base/hedge"
)

func TestFirst(t *testing.T) {
	type way struct {
		seconds int
		fails   bool
	}
	for name, c := range map[string]struct {
		ways []way
		want string
	}{
		"none":                     {nil, "0 after 0s: nothing to try; discarded []"},
		"a quick one is alone":     {[]way{{1, false}, {1, false}}, "1 after 1s: <nil>; discarded []"},
		"a slow one is overtaken":  {[]way{{9, false}, {1, false}}, "2 after 3s: <nil>; discarded [1]"},
		"a slow one may still win": {[]way{{5, false}, {1, true}}, "1 after 5s: <nil>; discarded []"},
		"a failure ends the wait":  {[]way{{1, true}, {1, false}}, "2 after 2s: <nil>; discarded []"},
		"all fail":                 {[]way{{5, true}, {1, true}}, "0 after 5s: no 2; no 1; discarded []"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				begun, began, spares := 0, time.Now(), make(chan int, len(c.ways))
				next := func() (hedge.Attempt[int], time.Duration) {
					if begun == len(c.ways) {
						return nil, time.Second
					}
					begun++
					w, number := c.ways[begun-1], begun
					return func(context.Context) (int, error) {
						time.Sleep(time.Duration(w.seconds) * time.Second)
						if w.fails {
							return 0, errors.New(fmt.Sprint("no ", number))
						}
						return number, nil
					}, 2 * time.Second
				}
				winner, err := hedge.First(t.Context(), next, func(spare int) { spares <- spare })
				took := time.Since(began)
				time.Sleep(time.Minute)
				var discarded []int
				for range len(spares) {
					discarded = append(discarded, <-spares)
				}
				if got := fmt.Sprintf("%d after %v: %v; discarded %v", winner, took, err, discarded); got != c.want {
					t.Errorf("got %q, want %q", got, c.want)
				}
			})
		})
	}
}
