package agreement_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/sim/agreement"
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

func TestOnlyALargeFleetWaitsForBlocks(t *testing.T) {
	t.Parallel()
	if small := timingsOf(t, agreement.Timed{Receivers: 6}); small.Block != small.Commit {
		t.Error("blocks for six receivers end after their commands are decided")
	}
	if large := timingsOf(t, agreement.Timed{Receivers: 1000}); large.Blocks > 50 || large.Block.P99 > large.Commit.P99+20*time.Millisecond {
		t.Error("a thousand receivers get over 50 blocks a second, or wait over 20 ms for one")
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
