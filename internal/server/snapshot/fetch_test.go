package snapshot

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/base/task"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/stream"
)

// linkRate gives a peer's bytes a second at a time. With 0 it hangs, and with less it has no copy.
type linkRate func(time.Duration) float64

func steady(bytesPerSecond float64) linkRate {
	return func(time.Duration) float64 { return bytesPerSecond }
}

func changing(before float64, at time.Duration, after float64) linkRate {
	return func(now time.Duration) float64 {
		return map[bool]float64{true: before, false: after}[now < at]
	}
}

// framedLink delivers whole frames, as HTTP/2 does.
type framedLink struct {
	ctx   context.Context
	rate  func() float64
	rest  []byte
	ready int
}

func (l *framedLink) Read(p []byte) (int, error) {
	const frameBytes, step = 64 << 10, time.Millisecond
	for sent := 0.0; l.ready == 0; {
		if l.rate() < 0 {
			return 0, io.EOF
		}
		if err := wake.After(l.ctx, step); err != nil {
			return 0, err
		}
		if sent += l.rate() * step.Seconds(); sent >= frameBytes {
			l.ready = int(sent)
		}
	}
	n := copy(p[:min(len(p), l.ready)], l.rest)
	l.rest, l.ready = l.rest[n:], l.ready-n
	return n, nil
}

// The clock is a fake one, so these times are exact.
func TestAFetchFindsTheFastPeer(t *testing.T) {
	const slow, fast, modem = 1e6, 20e6, 7e3
	for name, c := range map[string]struct {
		size   int
		peers  []linkRate
		within time.Duration
	}{
		"a slow one first":      {26e6, []linkRate{steady(slow), steady(fast)}, 3 * time.Second},
		"five slow ones first":  {26e6, []linkRate{steady(slow), steady(slow), steady(slow), steady(slow), steady(slow), steady(fast)}, 7 * time.Second},
		"the fast one first":    {40e6, []linkRate{steady(fast), steady(slow)}, 2100 * time.Millisecond},
		"a hung one first":      {26e6, []linkRate{steady(0), steady(fast)}, 3 * time.Second},
		"one that turns slow":   {26e6, []linkRate{changing(fast, trial/2, slow/10), steady(fast)}, 4 * time.Second},
		"one that recovers":     {60e6, []linkRate{changing(0, 3*time.Second, fast), steady(slow)}, 12 * time.Second},
		"only the first has it": {26e6, []linkRate{steady(slow), steady(-1), steady(-1)}, 27 * time.Second},
		"each has a part":       {4e6, []linkRate{changing(slow, time.Second, -1), changing(-1, time.Second, slow)}, 5 * time.Second},
		"all are alike":         {60e6, []linkRate{steady(slow), steady(slow), steady(slow), steady(slow)}, 62 * time.Second},
		"a frame takes 9 s":     {1 << 20, []linkRate{steady(modem), steady(modem), steady(modem)}, 200 * time.Second},
		"one modem has it":      {1 << 20, []linkRate{steady(modem), steady(-1)}, 200 * time.Second},
		"all hang":              {1e6, []linkRate{steady(0), steady(0)}, 0},
		"nobody has it":         {1e6, []linkRate{steady(-1), steady(-1)}, 0},
		"there is nobody":       {1e6, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				state, began := make([]byte, c.size), time.Now()
				_, _ = rand.NewChaCha8([32]byte{}).Read(state)
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				defer cancel()
				f := newFetch(ctx, task.System, stream.Snapshot{Size: int64(c.size)}, len(c.peers), func(ctx context.Context, peer int, offset int64) (io.ReadCloser, error) {
					return io.NopCloser(&framedLink{ctx: ctx, rate: func() float64 { return c.peers[peer](time.Since(began)) }, rest: state[offset:]}), nil
				})
				defer f.hangUp()
				got, err := io.ReadAll(f)
				t.Log(time.Since(began))
				if c.within == 0 && (err == nil || errors.Is(err, io.EOF) || ctx.Err() != nil) || c.within > 0 && (!bytes.Equal(got, state) || time.Since(began) > c.within) {
					t.Errorf("%d bytes after %v: %v", len(got), time.Since(began), err)
				}
			})
		})
	}
}
