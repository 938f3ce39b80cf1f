package shape

import (
	"io"
	"slices"
	"testing"
	"time"
)

func TestDelayIsHalfTheRoundTripPlusBothLines(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		r.SetLink(0, 1, Link{RTT: 70 * ms})
		r.SetLine(east, Line{Delay: 10 * ms})
		r.SetLine(west, Line{Delay: 3 * ms})
		start := time.Now()
		a, b := r.connect(east, west)
		near(t, "dial", time.Since(start), 96*ms, 0)
		near(t, "there", r.transfer(a, b, 100), 48*ms, 0)
		near(t, "back", r.transfer(b, a, 100), 48*ms, 0)
		r.SetLink(1, 0, Link{RTT: 10 * ms})
		near(t, "after a change", r.transfer(a, b, 100), 18*ms, 0)
	})
}

func TestJitterIsARoundTripFigure(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		r.SetLink(0, 1, Link{RTT: 30 * ms, Jitter: 10 * ms})
		a, b := r.connect(east, west)
		var trips []time.Duration
		for range 2000 {
			trips = append(trips, r.transfer(a, b, 1)+r.transfer(b, a, 1))
		}
		slices.Sort(trips)
		if least, most := trips[0], trips[len(trips)-1]; least < 30*ms || least > 32*ms || most < 38*ms || most > 40*ms {
			t.Errorf("round trips run from %v to %v", least, most)
		}
		near(t, "median", trips[len(trips)/2], 35*ms, 0.02)
	})
}

func TestLossIsPerPacketAndCostsARoundTrip(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		r.SetLink(0, 1, Link{RTT: 40 * ms, LossPercent: 2})
		a, b := r.connect(east, west)
		const messages = 5000
		waits := map[time.Duration]float64{}
		for range messages {
			waits[r.transfer(a, b, 10*packetBytes)] += 1.0 / messages
		}
		near(t, "share stalled", waits[60*ms], 0.183, 0.17) // 1 - 0.98^10, within 5.5 sigma
		near(t, "share stalled or on time", waits[20*ms]+waits[60*ms], 1, 1e-9)
	})
}

func TestBytesWaitBehindALostPacket(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		r.SetLink(0, 1, Link{RTT: 40 * ms, LossPercent: 100})
		a, b := r.connect(east, west)
		other, otherEnd := r.connect(east, west)
		if _, err := a.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		r.SetLink(0, 1, Link{RTT: 40 * ms})
		near(t, "another connection", r.transfer(other, otherEnd, 1), 20*ms, 0)
		near(t, "the rest of the stall", r.transfer(a, b, 2), 40*ms, 0)
	})
}

func TestAConnectionCarries3MBForEachRoundTrip(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		const want = 3 * 8 / 0.7
		r.SetLink(0, 1, Link{RTT: 700 * ms})
		for _, rate := range mbit(7*time.Second, r.flood(east, west), r.flood(east, west)) {
			if rate > want || rate < 0.95*want {
				t.Errorf("got %.1f Mbit/s, want just under %.1f", rate, want)
			}
		}
	})
}

func TestCubicCarriesWhatItsLossesLeave(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		const realMbit = 4.3 // of Linux's own, between two network namespaces
		r.SetLink(0, 1, Link{RTT: 70 * ms, LossPercent: 0.2, Cubic: true})
		near(t, "rate", mbit(5*time.Minute, r.flood(east, west))[0], realMbit, 0.25)
	})
}

func TestAProbeOfTheRoundTripStallsOnlyBulk(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		r.SetLink(0, 1, Link{RTT: 70 * ms, ProbeRTT: true})
		start := time.Now()
		a, b := r.connect(east, west)
		near(t, "at first", r.transfer(a, b, 100_000), 35*ms, 0)
		time.Sleep(time.Until(start.Add(2 * probeEvery)))
		near(t, "a small message in a probe", r.transfer(a, b, 100), 35*ms, 0)
		near(t, "a block in a probe", r.transfer(a, b, 100_000), 270*ms, 0)
		near(t, "afterwards", r.transfer(a, b, 100_000), 35*ms, 0)
	})
}

func TestACapIsSharedEvenly(t *testing.T) {
	for name, c := range map[string]struct {
		set   func(rig)
		pairs [][2]ID
	}{
		"uplink":          {func(r rig) { r.SetLine(east, Line{UpMbit: 60}) }, [][2]ID{{east, 1}, {east, 2}, {east, west}}},
		"downlink":        {func(r rig) { r.SetLine(east, Line{DownMbit: 60}) }, [][2]ID{{1, east}, {2, east}, {west, east}}},
		"shared uplink":   {func(r rig) { r.ShareLine([]ID{0, 1, 2}, 60, 0) }, [][2]ID{{0, 3}, {1, 4}, {2, 5}}},
		"shared downlink": {func(r rig) { r.ShareLine([]ID{0, 1, 2}, 0, 60) }, [][2]ID{{3, 0}, {4, 1}, {5, 2}}},
		"link":            {func(r rig) { r.SetLink(0, 1, Link{RTT: 70 * ms, Mbit: 60}) }, [][2]ID{{0, 4}, {1, 5}, {2, 6}}},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T, r rig) {
				c.set(r)
				for id := range ID(8) {
					if id != east {
						r.SetLine(id, Line{UpMbit: 1000, DownMbit: 1000})
					}
				}
				var flows []*flow
				for _, p := range c.pairs {
					flows = append(flows, r.flood(p[0], p[1]))
				}
				var total float64
				for _, rate := range mbit(3*time.Second, flows...) {
					near(t, "one connection", rate, 20, 0.05)
					total += rate
				}
				near(t, "all", total, 60, 0.005)
			})
		})
	}
}

func TestASlowSenderLeavesTheRestOfACapToOthers(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		r.SetLine(west, Line{DownMbit: 100})
		r.SetLine(east, Line{UpMbit: 10})
		r.SetLine(1, Line{DownMbit: 10}) // the other direction
		rates := mbit(2*time.Second, r.flood(east, west), r.flood(1, west))
		near(t, "slow", rates[0], 10, 0.02)
		near(t, "fast", rates[1], 90, 0.02)
	})
}

func TestSmallMessagesPassAQueueButNotTheCap(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		r.SetLine(east, Line{UpMbit: 20})
		bulk := r.flood(east, 1)
		a, b := r.connect(east, west)
		time.Sleep(time.Second)
		if wait := r.transfer(a, b, 100); wait > ms {
			t.Errorf("a small message waited %v behind another connection", wait)
		}
		rates := mbit(4*time.Second, bulk, flood(a, b, 1000))
		near(t, "both", rates[0]+rates[1], 20, 0.02)
		near(t, "bulk", rates[0], 10, 0.1)
	})
}

func TestAFullLinePushesBack(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		r.SetLine(west, Line{DownMbit: 10})
		f := r.flood(east, west)
		time.Sleep(3 * time.Second)
		near(t, "bytes taken but not delivered", f.written.Load()-f.read.Load(), unsentBytes, 0.55)
	})
}

func TestAWriterThatStopsLeavesWhatItsSocketMayHold(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		const limit = 4 * unsentBytes
		r.SetLine(west, Line{UpMbit: 100})
		to, from := r.connect(east, west)
		from.HoldUnsent(limit)
		f := flood(from, to, 16<<10)
		time.Sleep(time.Second)
		near(t, "bytes taken but not delivered", f.written.Load()-f.read.Load(), limit, 0.2)
	})
}

func TestALiftedCapFreesTheLink(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		r.SetLink(0, 1, Link{Mbit: 10})
		var flows []*flow
		for range 30 {
			a, b := r.connect(east, west)
			flows = append(flows, flood(a, b, minChunkBytes))
		}
		var total float64
		for _, rate := range mbit(10*time.Second, flows...) {
			near(t, "one connection under the cap", rate, 10.0/30, 0.1)
			total += rate
		}
		near(t, "all under the cap", total, 10, 0.005)

		r.SetLink(0, 1, Link{Mbit: 100}) // with no cap at all, a new connection would skip the queue
		a, b := r.connect(east, west)
		// What is booked is a quarter of a second, and a chunk of 13 ms for each connection.
		if wait := r.transfer(a, b, minChunkBytes); wait > 700*ms {
			t.Errorf("a new connection waited %v for what was booked under the old cap", wait)
		}
		total = 0
		for _, rate := range mbit(time.Second, flows...) {
			total += rate
		}
		near(t, "all afterwards", total, 100, 0.01)
	})
}

func TestEachMachineAppliesItsOwnLines(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		far := newTable(t)
		for _, table := range []*Table{r.Table, far} {
			table.SetLink(0, 1, Link{RTT: 40 * ms})
			table.SetLine(east, Line{Delay: 5 * ms})
		}
		far.SetLine(west, Line{Delay: 7 * ms})
		a, b := r.connectAcross(east, far, west)
		near(t, "there", r.transfer(a, b, 1), 32*ms, 0)
		near(t, "back", r.transfer(b, a, 1), 32*ms, 0)
		far.SetLine(west, Line{DownMbit: 8})
		near(t, "a megabyte", r.transfer(a, b, 1e6), time.Second, 0.25)
		near(t, "the next two", r.transfer(a, b, 2e6), 2*time.Second, 0.15)
	})
}

func TestASharedLineHoldsBetweenMachinesButNotBehindIt(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		far := newTable(t)
		r.ShareLine([]ID{0, 1}, 40, 20)
		r.SetLine(1, Line{DownMbit: 200})
		across := func(from ID, out bool) *flow {
			a, b := r.connectAcross(from, far, west)
			if out {
				return flood(a, b, 128<<10)
			}
			return flood(b, a, 128<<10)
		}
		far.SetLine(west, Line{UpMbit: 100}) // or the flood would fill the memory
		rates := mbit(3*time.Second, across(0, true), across(1, true), across(0, false), across(1, false), r.flood(0, 1))
		near(t, "out", rates[0]+rates[1], 40, 0.03)
		near(t, "in", rates[2]+rates[3], 20, 0.15)
		near(t, "behind the line", rates[4], 190, 0.06)
	})
}

func TestABusyConnectionBetweenMachinesKeepsItsDelay(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		far := newTable(t)
		r.SetLink(0, 1, Link{RTT: 400 * ms})
		a, b := r.connectAcross(east, far, west)
		const messages, gap = 3000, 100 * ms // so the reader always holds the one before
		start := time.Now()
		go func() {
			for range messages {
				_, _ = a.Write([]byte{0})
				time.Sleep(gap)
			}
		}()
		if _, err := io.ReadFull(b, make([]byte, messages)); err != nil {
			t.Fatal(err)
		}
		near(t, "the last delay", time.Since(start)-(messages-1)*gap, 200*ms, 0)
	})
}

func TestMachinesStampByTheRunsClock(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		far := newTable(t)
		r.SetLink(0, 1, Link{RTT: 40 * ms})
		a, b := r.connectAcross(east, far, west)
		r.SetOffset(time.Second)
		far.SetOffset(time.Second + 3*ms) // so the real network seems to take 3 ms
		near(t, "within the model's delay", r.transfer(a, b, 1), 17*ms, 0)
		far.SetOffset(time.Second + 50*ms)
		time.Sleep(time.Second)
		near(t, "beyond it", r.transfer(a, b, 1), 0, 0)
		far.SetOffset(0)
		near(t, "a stamp from the future", r.transfer(a, b, 1), 20*ms, 0)
		if got, want := far.Abroad(), (Abroad{Chunks: 3, Overdue: 30 * ms}); got != want || r.Abroad().Sent != 3 {
			t.Errorf("counted %+v and %+v, want %+v", r.Abroad(), got, want)
		}
	})
}

func TestALinkCountsTheConnectionsThatWaitForIt(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		r.SetLink(0, 1, Link{Mbit: 60})
		mbit(time.Second, r.flood(0, 4), r.flood(1, 5), r.flood(2, 6))
		before := r.LinkTraffic(0, 1).Waited
		time.Sleep(4 * time.Second)
		near(t, "waited", r.LinkTraffic(0, 1).Waited-before, 3*4*time.Second, 0.02)
	})
}
