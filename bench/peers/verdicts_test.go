package main

import (
	"strings"
	"testing"
)

func TestEveryVerdictIsChecked(t *testing.T) {
	const first, second, loser, read = 0, 1, 2, 3
	for name, test := range map[string]struct {
		doctor func(calls []call, writes *[]write)
		want   string
	}{
		"honest":             {func([]call, *[]write) {}, ""},
		"stale winner":       {func(c []call, _ *[]write) { c[second].Seen = 0 }, "follows"},
		"other position":     {func(c []call, _ *[]write) { c[first].Position = 7 }, "follows"},
		"loser delivered":    {func(_ []call, w *[]write) { *w = append(*w, write{"k", 3, 3}) }, "follows"},
		"winner lost":        {func(_ []call, w *[]write) { *w = (*w)[:1] }, "2 calls won"},
		"needless loser":     {func(c []call, _ *[]write) { c[loser].Seen = 2 }, "unchanged"},
		"loser of the later": {func(c []call, _ *[]write) { c[loser].Began, c[loser].Ended = 1, 2 }, "unchanged"},
		"stale read":         {func(c []call, _ *[]write) { c[read].Seen = 1 }, "missed"},
		"invented read":      {func(c []call, _ *[]write) { c[read].Seen = 3 }, "nobody"},
	} {
		t.Run(name, func(t *testing.T) {
			calls := []call{
				first:  {Key: "k", Number: 1, Position: 1, Began: 1, Ended: 2},
				second: {Key: "k", Seen: 1, Number: 2, Position: 2, Began: 3, Ended: 5},
				loser:  {Key: "k", Seen: 1, Number: 3, Began: 4, Ended: 6},
				read:   {Key: "k", Seen: 2, Current: true, Began: 7, Ended: 8},
			}
			writes := []write{{"k", 1, 1}, {"k", 2, 2}}
			test.doctor(calls, &writes)
			if err := checkCalls(calls, writes); (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
				t.Fatalf("got %v, want %q", err, test.want)
			}
		})
	}
}
