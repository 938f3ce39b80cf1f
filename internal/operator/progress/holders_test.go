package progress

import (
	"slices"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/operator/health"
)

var ada, bob = Subscriber{Name: "billing", Holder: "ada"}, Subscriber{Name: "billing", Holder: "bob"}

func (r *rig) wantStanding(want Standing) {
	r.t.Helper()
	got := r.Standing("billing")
	got.Crew = Crew{} // which has tests of its own
	if got != want {
		r.t.Errorf("the name stands at %+v, want %+v", got, want)
	}
}

func TestAnotherHolderCannotReportForAnApplicationThatHasGone(t *testing.T) {
	run(t, func(r *rig) {
		r.Open(ada, Position{Index: 1}).Close()
		r.flow(10*time.Second, func() { r.Report(bob, Position{Index: r.last + 1}) })
		if !slices.ContainsFunc(r.status(0).GetProgress(), health.Gone) {
			t.Error("ada's application is not missed")
		}
		r.wantStanding(Standing{Position: Position{Index: 1}, Holder: "ada", Present: false})
	})
}

func TestTheCoresSayWhoseANameIsUntilItIsRetired(t *testing.T) {
	run(t, func(r *rig) {
		r.Report(bob, Position{9, 7}) // the first after a restart
		r.Assign("billing", "ada")
		r.Report(bob, Position{9, 7})
		r.wantStanding(Standing{Holder: "ada"})
		r.Report(Subscriber{Name: "billing", Holder: "ADA"}, Position{3, 7})
		r.wantStanding(Standing{Position: Position{3, 7}, Holder: "ada", Present: true})
		r.Forget("billing")
		r.Report(bob, Position{9, 7})
		r.wantStanding(Standing{Position: Position{9, 7}, Holder: "bob", Present: true})
	})
}

func TestANameStandsWhereItsSlowestSubscriberDoes(t *testing.T) {
	run(t, func(r *rig) {
		twin, guest := ada, ada
		twin.Instance, guest.Guest = 2, true
		r.Open(guest, Position{1, 7})
		r.Open(ada, Position{5, 7})
		other := r.Open(twin, Position{4, 7})
		r.wantStanding(Standing{Position: Position{4, 7}, Holder: "ada", Present: true})
		other.Applied(Position{90, 6})
		r.wantStanding(Standing{Position: Position{Index: 5}, Holder: "ada", Present: true})
	})
}

func TestANameNeedsWhatItsSlowestWorkerDoesWhicheverIsShown(t *testing.T) {
	twin := ada
	twin.Instance = 2
	for name, c := range map[string]struct {
		slow Subscriber
		at   Position
	}{
		"a twin":                        {twin, Position{23, 7}},
		"other credentials":             {bob, Position{23, 7}},
		"other credentials, and undone": {bob, Position{900, 6}},
	} {
		run(t, func(r *rig) {
			r.flow(time.Minute)
			r.ReportFrom(new(line), ada, Position{501, 7}) // and then it is busy
			r.flow(2*MissedAfter, func() { r.Report(c.slow, c.at) })
			s := &v1.NodeStatus{}
			r.Describe(s, Stream{UndoneFrom: func(at Position) uint64 { return map[uint64]uint64{6: 23}[at.Epoch] }})
			if p := s.GetProgress()[0]; p.GetNeededIndex() != 23 || c.slow == twin && p.GetNextIndex() != 23 {
				t.Errorf("%s: %v", name, p)
			}
		})
	}
}

func TestANamedGuestNeedsCommandsUntilItHasGoneBack(t *testing.T) {
	run(t, func(r *rig) {
		guest := Subscriber{Name: "billing", Holder: "ada", Instance: 1, Guest: true}
		reader := r.Open(guest, Position{Index: 3})
		r.flow(time.Second)
		if p := r.status(0).GetSlowestGuest(); p.GetNeededIndex() != 3 {
			t.Errorf("the slowest guest is %v", p)
		}
		reader.Close()
		r.flow(2 * MissedAfter)
		if p := r.status(0).GetSlowestGuest(); p != nil {
			t.Errorf("the slowest guest is %v", p)
		}
	})
}

func TestEveryStatusShowsADeadWorkerOrMissesIt(t *testing.T) {
	run(t, func(r *rig) {
		twin := ada
		twin.Instance = 2
		r.Open(ada, Position{Index: 1})
		dead := r.Open(twin, Position{Index: 1})
		r.flow(time.Second, func() { r.Report(twin, Position{Index: 1}) }, func() { r.Report(ada, Position{Index: 1}) })
		dead.Close()
		r.flow(3*MissedAfter, func() {
			r.Report(ada, Position{Index: r.last + 1})
			if p := r.status(0).GetProgress()[0]; p.GetNeededIndex() > 1 && !p.GetShort() {
				t.Fatal(p)
			}
		})
	})
}

func TestAPositionWithoutAnEpochHasThatOfWhatWasHandedOver(t *testing.T) {
	run(t, func(r *rig) {
		reader, handed := r.Open(ada, Position{Index: 5}), block(5)
		r.wantStanding(Standing{Position: Position{Index: 5}, Holder: "ada", Present: true})
		handed.Epoch.Number = 7
		reader.Handed(handed)
		r.Report(ada, Position{Index: 6})
		r.wantStanding(Standing{Position: Position{6, 7}, Holder: "ada", Present: true})
		r.Report(ada, Position{Index: 60})
		r.wantStanding(Standing{Position: Position{Index: 60}, Holder: "ada", Present: true})
	})
}

func TestAStandbyIsNotLateForAnotherDepotsApplication(t *testing.T) {
	visitor := Subscriber{Name: "billing", Holder: "bob", Guest: true}
	for name, arrive := range map[string]func(*rig){
		"it hangs":                        func(r *rig) { r.Open(visitor, Position{Index: 1}) },
		"it has left":                     func(r *rig) { r.Open(visitor, Position{Index: 1}).Close() },
		"it has left, under another name": func(r *rig) { r.Open(Subscriber{Name: "x", Guest: true}, Position{Index: 1}).Close() },
	} {
		run(t, func(r *rig) {
			own := r.Open(ada, Position{Index: 1})
			arrive(r)
			r.flow(4*time.Second, func() { take(own, r.last) })
			if s := r.status(0); health.StateOf(s) != health.Ready || health.Late(s.GetLagSeconds()) {
				t.Errorf("%s: %v", name, s)
			}
		})
	}
}
