package agreement_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/sim/agreement"
)

func timingsOf(t *testing.T, timed agreement.Timed) agreement.Timings {
	t.Helper()
	timed.Seed = *firstSeed
	timings, err := agreement.RunTimed(timed)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%+v", timings)
	return timings
}

func TestBlocksWaitLongOnlyForShortHosts(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const thin, wide = 1 << 20, 100 << 20
	for uplink, every := range map[int]time.Duration{thin: 20 * time.Millisecond, wide: 10 * time.Millisecond} {
		usual := timingsOf(t, agreement.Timed{Fleet: paxos.Fleet{Uplink: uplink}})
		if usual.Blocks > int(time.Second/every) || usual.Block.P99 > usual.Commit.P99+20*time.Millisecond {
			t.Errorf("on lines of %d bytes a second, blocks are under %v apart, or a wait for one is over 20 ms", uplink, every)
		}
	}
	if short := timingsOf(t, agreement.Timed{Fleet: paxos.Fleet{Uplink: thin, HostDelay: 6 * time.Millisecond}}); short.Blocks > 21 {
		t.Error("hosts that wait 6 ms for a processor get over 21 blocks a second")
	}
}

func TestATakeoverCostsLittle(t *testing.T) {
	t.Parallel()
	const majorityTrip = 30 * time.Millisecond
	if failed := timingsOf(t, agreement.Timed{Stall: 800 * time.Millisecond}); failed.Takeovers != 1 || failed.LongestGap > 2*majorityTrip {
		t.Error("a failed leader holds up decisions for more than two round trips")
	}
	if needless := timingsOf(t, agreement.Timed{Stall: majorityTrip}); needless.Takeovers > 1 || needless.LongestGap > majorityTrip+5*time.Millisecond {
		t.Error("a leader that is replaced as it wakes holds up decisions for more than a round trip")
	}
}
