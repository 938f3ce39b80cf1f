package paxos_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/stream"
)

// founders is five cores that wait for a history, and their authority.
type founders struct {
	*script
	past record.Past
	rank uint64
}

func newFounders(t *testing.T) *founders {
	f := &founders{script: &script{t: t, cores: make([]*member, 5)}}
	for _, c := range f.all() {
		f.format(c)
	}
	return f
}

func (f *founders) format(c record.Core) { f.bootWith(c, draftOf(c, 1+uint64(f.runs))) }

func (f *founders) bootWith(c record.Core, bootstrap record.Bootstrap) {
	state := record.State{Voter: record.Voter{Whole: bootstrap.Stage != record.Blank}}
	f.bootListening(c, paxos.Config{Cores: metadata.Founders("scripted", "a", "b", "c", "d", "e"), Bootstrap: bootstrap, State: state})
}

// sign returns the zero bootstrap record if the authority signs none.
func (f *founders) sign() record.Bootstrap {
	var offers []record.Offer
	for c, m := range f.cores {
		offer := m.Offer(0)
		offer.Name = offer.Cores[c].Name
		offers = append(offers, offer)
	}
	next, _ := f.past.Next(offers, f.rank)
	if next.Manifest.Rank > f.rank {
		f.past, f.rank = f.past.With(next), next.Manifest.Rank
	}
	return next
}

// expectEpoch lets all cores talk for long enough to found one.
func (f *founders) expectEpoch(when string, want uint64) {
	f.t.Helper()
	for range 4 {
		f.talk(f.all()...)
	}
	for c, m := range f.cores {
		if got := m.View().Me().Epoch.Number; got != want || m.Ended() {
			f.t.Fatalf("%s, core %d is at %+v in epoch %d, want %d", when, c, m.Founding(), got, want)
		}
	}
}

// say has a core send a status, which only some hear.
func (s *script) say(c record.Core, heardBy ...record.Core) {
	s.now += stream.DeliveryDeadline / 100
	s.step(c, heardBy...)
}

func TestDraftsAreFoundedOnlyWithABootstrapThatNamesThem(t *testing.T) {
	f := newFounders(t)
	f.expectEpoch("with no bootstrap record", 0)
	spent := f.sign()
	for _, c := range f.all() {
		f.format(c)
		f.cores[c].Pledge(spent)
	}
	f.expectEpoch("with that of earlier drafts", 0)
	own := f.sign()
	foreign := own
	foreign.Epoch.FirstIndex++
	f.cores[0].Pledge(foreign)
	f.expectEpoch("with that of another backup", 0)
	f.cores[0].Pledge(own)
	f.expectEpoch("with their own", own.Epoch.Number)
}

func TestABootstrapIsAboveEveryHistoryThatACoreHasHeardOf(t *testing.T) {
	const latestEpoch = 1 << 50 // far ahead of the cores' clocks
	f := newFounders(t)
	f.cores[3].LearnHistory(historyOf(9, latestEpoch))
	next := f.sign()
	f.cores[0].Pledge(next)
	f.expectEpoch("after it was signed", next.Epoch.Number)
	if next.Epoch.Number <= latestEpoch {
		t.Errorf("its epoch is %d", next.Epoch.Number)
	}
}

func TestADraftLeftFromAnEarlierFoundingFoundsNoOthers(t *testing.T) {
	f := newFounders(t)
	f.cores[4].Pledge(f.sign())
	for c := range record.Core(4) {
		f.format(c)
	}
	f.expectEpoch("beside a pledge to an earlier bootstrap record", 0)
	next := f.sign()
	f.cores[0].Pledge(next)
	f.expectEpoch("once the authority has met all", next.Epoch.Number)
}

// Runs of the authority take turns and are interrupted, and cores restart or lose up to two disks.
func TestAnInterruptedFoundingEndsInOneHistory(t *testing.T) {
	long.Test(t)
	for seed := range uint64(300) {
		f, random := newFounders(t), rand.New(rand.NewPCG(seed, 0))
		bootstrap := f.sign()
		for range 40 {
			c := record.Core(random.IntN(5))
			switch own := f.cores[c].Bootstrap(); random.IntN(10) {
			case 0:
				bootstrap = f.sign()
			case 1, 2:
				f.cores[c].Pledge(bootstrap)
			case 3:
				f.bootWith(c, own)
			case 4:
				if c < 2 {
					f.bootWith(c, record.Bootstrap{})
				}
			default:
				f.say(c, record.Core(random.IntN(5)))
			}
		}
		f.cores[4].Pledge(f.sign())
		f.expectEpoch(fmt.Sprint("with seed ", seed), f.past[len(f.past)-1].Epoch.Number)
	}
}

func TestNoBootstrapIsFoundedUntilAllCoresHearEachOther(t *testing.T) {
	f := newFounders(t)
	f.loses = func(to record.Core, _ paxos.Message) bool { return to == 4 }
	bootstrap := f.sign()
	for _, m := range f.cores {
		m.Pledge(bootstrap)
	}
	f.expectEpoch("while nothing reaches one core", 0)
	f.loses = nil
	f.expectEpoch("once all have met", bootstrap.Epoch.Number)
}

// The disks are copies from a moment at which only the first had the bootstrap record.
func TestOneStoredPledgeAmongDraftsBeginsWithABranch(t *testing.T) {
	for _, lossy := range []bool{false, true} {
		f := newFounders(t)
		bootstrap := f.sign()
		f.bootWith(0, bootstrap)
		f.loses = func(to record.Core, m paxos.Message) bool {
			status, is := m.(*paxos.Status)
			return lossy && to == 0 && is && status.From == 4 && status.Promise != nil
		}
		f.expectEpoch("once the copies have met", bootstrap.Epoch.Number)
		if me := f.cores[1].View().Me(); me.Branch == 0 {
			t.Errorf("with lost promises %t, a core awaits no branch", lossy)
		}
	}
}
