package gossip_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/dissemination/gossip"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/stream"
)

// shareALine has a depot follow a thin stream while a second reader fetches a run, or old blocks. It returns an
// error if the first reader is late.
func shareALine(t *testing.T, mbit int, run bool) error {
	const history, seconds = 10_000, 20
	r := newRig(t, 1, withHistory(history), withBodies(func(number uint64) int {
		if number <= history {
			return blockBytes
		}
		return 200
	}))
	r.source.uplink = mbit * 1e6 / 8
	depot := r.nodes[1]
	live := depot.open(1, firstIndexOf(history+1))
	r.publish(500)
	var second *rigReader
	if run {
		second = depot.openRun(2, gossip.FirstRunNumber, history)
	} else {
		second = depot.open(2, 1)
	}
	var lag time.Duration
	for range seconds * time.Second / blockGap {
		r.publish(1)
		lag = max(lag, time.Duration(int(r.archive.Last-history)-len(live.numbers))*blockGap)
	}
	share := 100 * len(second.numbers) * blockBytes / (seconds * r.source.uplink)
	t.Logf("the live reader waited up to %v, and the other got %d%% of the line", lag, share)
	if share < 50 {
		t.Error("the line is mostly idle")
	}
	if lag > stream.Promise {
		return fmt.Errorf("the live reader waited %v", lag)
	}
	return nil
}

func TestTheLiveStreamGoesBeforeADepotsOtherReaders(t *testing.T) {
	for _, mbit := range []int{5, 10, 100} {
		for name, run := range map[string]bool{"a snapshot": true, "old log": false} {
			t.Run(fmt.Sprint(name, " on ", mbit), func(t *testing.T) {
				if err := shareALine(t, mbit, run); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func TestTheLiveStreamGoesFirstOnALineThatTakesASecondForAPiece(t *testing.T) {
	knownbug.Always(t, "On a thin line, a snapshot or old log makes a depot's other readers late", shareALine(t, 2, true))
}
