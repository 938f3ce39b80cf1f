package fleet

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
)

func TestSpellsAreBoundedAndLoseNoLateMoment(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var added, kept []*v1.Spell
		for range 50 {
			from := random.Int64N(3600_000)
			added = append(added, silence("depot", from, from+random.Int64N(30_000)))
			kept = addSpell(kept, added[len(added)-1])
		}
		for _, s := range added {
			covers := func(k *v1.Spell) bool {
				return k.FromMs <= s.FromMs && s.UntilMs <= k.UntilMs && s.WorstLagSeconds <= k.WorstLagSeconds
			}
			if len(kept) > maxSpells || !slices.ContainsFunc(kept, covers) || !slices.Equal(addSpell(kept, s), kept) {
				t.Fatalf("seed %d: %v was added, and the spells are %v", seed, s, kept)
			}
		}
	}
}

func TestCatchingUpDoesNotPutTheBlameOnTheLine(t *testing.T) {
	stuck := &v1.Spell{UntilMs: 20_000, WorstLagSeconds: 20, Cause: "application"}
	spells := addSpell([]*v1.Spell{stuck}, &v1.Spell{FromMs: 20_000, UntilMs: 22_000, WorstLagSeconds: 22, Cause: "line"})
	if len(spells) != 1 || spells[0].GetCause() != "application" || spells[0].GetWorstLagSeconds() != 22 {
		t.Errorf("the spells are %v", spells)
	}
}

func TestTheLagOfAWorkerThatStaysAwayGoesOnFromItsDepotsSilence(t *testing.T) {
	spells := []*v1.Spell{silence("depot", 0, 30_000)}
	for uptime := int64(4000); uptime <= 60_000; uptime += 2000 {
		lag := float64(uptime) / 1000
		status := &v1.NodeStatus{LagSeconds: lag, Progress: []*v1.Progress{{Name: "billing", LagSeconds: lag, Cause: "application"}}}
		spells = addSpell(spells, spellOf(status, 28_000+uptime, 30_000+uptime))
	}
	if len(spells) != 1 || spells[0].GetWorstLagSeconds() != 90 {
		t.Errorf("the spells are %v", spells)
	}
}

func TestAReceiverTellsOfItsHangUntilACoreHasHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &vigil{started: time.Now(), status: func() *v1.NodeStatus { return &v1.NodeStatus{LagSeconds: 88.5} }}
		g.report()
		g.look()
		time.Sleep(beatEvery + 87*time.Second)
		g.look()
		time.Sleep(beatEvery)
		g.look()
		g.report() // which is lost
		told := g.report()
		if len(told) != 1 || told[0].GetCause() != causeHung || told[0].GetWorstLagSeconds() != 88.5 {
			t.Errorf("it tells of %v", told)
		}
		g.arrived(told)
		if again := g.report(); len(again) > 0 {
			t.Errorf("it tells again of %v", again)
		}
	})
}

func TestTheSamplesOfACoreThatHungKeepTheirTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		steady, hung := testView("steady", &metadata.State{}), testView("hung", &metadata.State{})
		src := &source{unrecorded: generations{}}
		for _, lag := range []float64{30, 0} {
			hung.take(src, &v1.Sighting{Status: &v1.NodeStatus{Name: "depot", LagSeconds: lag}})
		}
		for range 6 {
			time.Sleep(SampleEvery)
			steady.sample()
		}
		hung.sample()
		var answers []*v1.FleetResponse
		for _, v := range []*View{steady, hung} {
			answer, err := v.Fleet(t.Context(), nil)
			if err != nil {
				t.Fatal(err)
			}
			answers = append(answers, answer.Msg)
		}
		history := Merge(answers).History
		if slices.IndexFunc(history, func(s *v1.LagSample) bool { return s.GetWorstLagSeconds() == 30 }) != 6 {
			t.Errorf("the depot was late a minute ago, and the samples are %v", history)
		}
	})
}

func TestASpellNamesTheWorkerThatCausedIt(t *testing.T) {
	for cause, want := range map[string]string{"application": "billing/north", "line": ""} {
		status := &v1.NodeStatus{LagSeconds: 9, Progress: []*v1.Progress{
			{Name: "billing/north", NextIndex: 1, LagSeconds: 9, Cause: cause}, {Name: "dispatch", NextIndex: 5},
		}}
		spells := addSpell([]*v1.Spell{spellOf(status, 0, 9000)}, &v1.Spell{FromMs: 9000, UntilMs: 11_000, WorstLagSeconds: 10, Cause: "line"})
		if len(spells) != 1 || spells[0].GetWorker() != want {
			t.Errorf("the spells are %v", spells)
		}
	}
}
