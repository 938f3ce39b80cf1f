package threads

import (
	"context"
	"runtime"
	"testing"
	"time"
)

func TestThreadsFollowTheWork(t *testing.T) {
	const all = 32
	var recent history
	threads := all
	for i, step := range []struct {
		looks int
		busy  float64
		turn  time.Duration
		want  int
	}{
		{calmLooks - 1, 0.1, 0, all},
		{1, 0.1, 0, 1},
		{100, 0.55, 0, 1},
		{1, 0.65, 0, all},
		{calmLooks, 1, 0, 3},
		{calmLooks - 1, 0.1, 0, 3},
		{1, 0.1, 0, 1},
		{1, 0.1, 2 * longestTurn, all}, // A machine that withholds time hides the work.
		{100, 20, 0, all},
	} {
		for range step.looks {
			threads = min(recent.wanted(threads, step.busy, step.turn), all)
		}
		if threads != step.want {
			t.Fatalf("after step %d there are %d threads, want %d", i, threads, step.want)
		}
	}
}

func TestAProcessGivesUpThreadsAndGetsThemBack(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	runtime.SetDefaultGOMAXPROCS()
	all := runtime.GOMAXPROCS(0)
	if all == 1 {
		t.Skip("there is one processor")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	ended := make(chan struct{})
	defer func() { cancel(); <-ended }()
	go func() { Fit(ctx); close(ended) }()
	await := func(threads int) {
		for ; runtime.GOMAXPROCS(0) != threads; time.Sleep(lookEvery / 10) {
			if ctx.Err() != nil {
				t.Fatalf("there are %d threads, want %d", runtime.GOMAXPROCS(0), threads)
			}
		}
	}
	await(1)
	for range 4 {
		go func() {
			for ctx.Err() == nil {
				continue
			}
		}()
	}
	await(all)
}
