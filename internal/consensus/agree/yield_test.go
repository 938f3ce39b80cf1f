package agree_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

const spareRate = 20e6

// serveHistory sends all that the plans allow, through an uplink that has spareRate left. Some
// peers report its queue, and more, 30 ms later. It returns the means of the second half.
func (s *scene) serveHistory(peers paxos.Set, more time.Duration) (rate float64, queue time.Duration) {
	const steps = 20_000
	reports := make([]time.Duration, 30)
	var queued float64
	for i := range steps {
		sent := s.plan.HistoryRate / 1000
		queued = max(queued+sent-spareRate/1000, 0)
		delay := time.Duration(queued / (2 * spareRate) * float64(time.Second))
		for c := range peers.All() {
			s.view.Peers[c].Opinion.Delay[s.view.Self] = reports[0] + more
		}
		reports, s.view.HistoryBytes = append(reports[1:], delay), s.view.HistoryBytes+uint64(sent)
		if s.run(ms, nil); i >= steps/2 {
			rate, queue = rate+sent*1000/(steps/2), queue+delay/(steps/2)
		}
	}
	return rate, queue
}

func TestHistoryTakesWhatAgreementLeavesOfTheUplink(t *testing.T) {
	for _, c := range []struct{ other, most time.Duration }{{ms, 5 * ms}, {30 * ms, 30 * ms}} {
		rate, queue := newScene(3, 3, 1).serveHistory(east|west, c.other)
		if rate < 0.8*spareRate || queue > c.most {
			t.Errorf("beside other delays of %v, history takes %.2f of the room and makes a queue of %v", c.other, rate/spareRate, queue)
		}
	}
}

func TestHistorysLeastRateGoesByTheStreamOnTheWire(t *testing.T) {
	least := func(compressed []byte) float64 {
		s := newScene(3, 3, 1)
		s.view.Peers[4].Opinion.Delay[3] = ms
		s.view.Saving.Add(record.Batch{Entries: make([]byte, 40_000), Compressed: compressed})
		s.Observe(&s.view, paxos.Sample{Kind: paxos.Trail, Bytes: 100e6})
		s.run(50*ms, nil)
		return s.plan.HistoryRate
	}
	if ratio := least(nil) / least(make([]byte, 10_000)); !(ratio > 3.9 && ratio < 4.1) {
		t.Errorf("a stream that compresses to a quarter lowers it %.2f times", ratio)
	}
}

func TestOnePeersLineDoesNotHoldHistoryBack(t *testing.T) {
	s := newScene(3, 3, 1)
	s.serveHistory(east, ms)
	s.view.Peers[4].Opinion.Delay[3] = 200 * ms
	if rate, _ := s.serveHistory(east, ms); rate < 0.8*spareRate {
		t.Errorf("history takes %.2f of the room", rate/spareRate)
	}
}

func TestHistoryHasNoLimitWhereNoCommitCanSuffer(t *testing.T) {
	idle, stuck := newScene(3, 3, 1), newScene(3, 3, 1)
	stuck.view.Peers[4].Opinion.Delay[3] = ms
	for c := range (east | west).All() {
		stuck.view.Peers[c].Opinion.Late = true
	}
	for name, s := range map[string]*scene{"with no batches": idle, "with most cores late": stuck} {
		if s.run(time.Second, nil); s.plan.HistoryRate != 0 {
			t.Errorf("%s, the limit is %.0f", name, s.plan.HistoryRate)
		}
	}
}

func TestACoreReportsTheDelayOfBatchesWhileTheyCome(t *testing.T) {
	s := newScene(6, 3, 1)
	for i := range 200 {
		s.run(2*ms, nil)
		s.Observe(&s.view, paxos.Sample{Kind: paxos.Transit, Peer: 3, Time: time.Hour + time.Duration(i/100)*20*ms, Bytes: 1000})
	}
	if delay := s.plan.Opinion.Delay[3]; delay < 19*ms || delay > 20*ms {
		t.Errorf("a queue of 20 ms is reported as %v", delay)
	}
	if s.run(time.Second, nil); s.plan.Opinion.Delay[3] != 0 {
		t.Error("it is reported for ever")
	}
}
