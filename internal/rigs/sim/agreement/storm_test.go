package agreement_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/sim/agreement"
)

func waitsOf(t *testing.T, storm agreement.Storm) agreement.Waits {
	t.Helper()
	storm.Seed = *firstSeed
	waits, err := agreement.RunStorm(storm)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%+v", waits)
	return waits
}

// Each of seven cores sends each other a batch and a status in a round, and the leader three statuses.
func TestAThinStreamTakesFewMessagesAndWaitsLittle(t *testing.T) {
	t.Parallel()
	const rounds, least = 100, 6 * (7*2 + 2)
	const links, round = 51 * time.Millisecond, time.Second / rounds
	calm := waitsOf(t, agreement.Storm{Length: 2 * time.Second})
	if calm.Messages > rounds*least*9/8 || calm.P99 > links+round*3/2 {
		t.Error("batches do not keep in step with the rounds")
	}
}

func TestIdleCoresRestAndStillReplaceTheirLeader(t *testing.T) {
	t.Parallel()
	const wakeAt = 2 * time.Second
	idle := agreement.Storm{Length: wakeAt + time.Second/2, IdleUntil: wakeAt}
	if woken := waitsOf(t, idle); woken.Messages > 800 || woken.Takeovers > 0 || woken.P50 > 50*time.Millisecond {
		t.Error("idle cores do not rest, or are slow to get going")
	}
	idle.DeathAt = wakeAt
	if failed := waitsOf(t, idle); failed.Takeovers != 1 || failed.P99 > 250*time.Millisecond {
		t.Error("a leader that dies at rest holds up the first commands for long")
	}
}

// BenchmarkStorm reports simulated waits on hosts that stall for some least time.
func BenchmarkStorm(b *testing.B) {
	for _, least := range []time.Duration{0, 3 * time.Millisecond, 8 * time.Millisecond} {
		b.Run(least.String(), func(b *testing.B) {
			storm := agreement.Storm{Length: 18 * time.Second, PauseAt: 3 * time.Second, DeathAt: 12 * time.Second}
			storm.Seed, storm.LeastStall = *firstSeed, least
			for b.Loop() {
				waits, err := agreement.RunStorm(storm)
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(waits.Mean.Seconds()*1000, "mean-ms")
				b.ReportMetric(waits.P99.Seconds()*1000, "p99-ms")
				b.ReportMetric(waits.LongestGap.Seconds()*1000, "gap-ms")
				b.ReportMetric(float64(waits.Takeovers), "takeovers")
			}
		})
	}
}
