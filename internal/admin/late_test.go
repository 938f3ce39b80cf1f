package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// stuck describes a depot that applies nothing for a while.
func stuck(from time.Time, length time.Duration, cause string) func(*v1.NodeStatus) {
	return func(s *v1.NodeStatus) {
		healthy(s)
		if lag := time.Since(from); lag > 0 && lag < length {
			behind(lag.Seconds(), cause)(s)
		}
	}
}

func (f *fleetRig) fleet() *Fleet { return f.client.Survey(f.t.Context(), f.targets(), true).Fleet }

// wantSpell allows for the time between two reports, and for the roster's whole seconds.
func wantSpell(t *testing.T, late LateReceiver, name string, from time.Time, length time.Duration, cause string) {
	t.Helper()
	s := late.Spells[0]
	worst := time.Duration(float64(s.WorstLagSeconds) * float64(time.Second))
	off := max(s.From.Sub(from).Abs(), s.Until.Sub(from.Add(length)).Abs(), (worst - length).Abs())
	if late.Name != name || len(late.Spells) != 1 || s.Cause != cause || off > 3*time.Second {
		t.Errorf("want %s late from %v by %v for cause %q, got %+v", name, from, length, cause, late)
	}
}

func TestWhoWasLateOutlastsTheCoresAndTheDepots(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f, from := newFleetRig(t, 3), time.Now().Add(time.Minute)
		f.depot("prompt", healthy)
		f.depot("Narrow", stuck(from, 60*time.Second, "line"))
		busy, crashed := f.depot("busy", stuck(from, 40*time.Second, "application")), f.depot("crashed", healthy)
		time.Sleep(time.Until(from))
		crashed.stop()
		time.Sleep(87 * time.Second)
		if down := f.fleet().Late[0]; down.Name != "crashed" || !down.Spells[0].Ongoing {
			t.Errorf("while one is down, the worst is %+v", down)
		}
		f.depot("crashed", healthy)
		time.Sleep(time.Minute)
		before := f.fleet()
		if len(before.Late) != 3 {
			t.Fatalf("the late ones are %+v", before.Late)
		}
		wantSpell(t, before.Late[0], "crashed", from, 87*time.Second, "silent")
		wantSpell(t, before.Late[1], "Narrow", from, 60*time.Second, "line")
		wantSpell(t, before.Late[2], "busy", from, 40*time.Second, "application")
		wantText(t, table(t, f.await("All is well.")), "late in the last hour: 3", "LATE IN THE LAST HOUR")
		busy.stop()
		f.change(&v1.ChangeRosterRequest{Retire: []string{"busy"}})

		wantSame := func(when string) {
			t.Helper()
			time.Sleep(20 * time.Second)
			now := f.fleet()
			if !reflect.DeepEqual(now.Late, before.Late) {
				t.Errorf("%s, the late ones are\n%+v, and were\n%+v", when, now.Late, before.Late)
			}
			i := slices.IndexFunc(now.History, func(s LagSample) bool { return !s.From.After(from.Add(20 * time.Second)) })
			if i < 0 || now.History[i].Late != 3 || now.History[i].Reporting != 3 {
				t.Errorf("%s, the samples are %+v", when, now.History)
			}
		}
		for place := range f.cores {
			f.cores[place].stop()
			wantSame("while a core is down")
			f.dirs[place] = t.TempDir()
			f.restart(place)
			wantSame("after a core has lost its disk")
		}
		for _, core := range f.cores {
			core.stop()
		}
		for place := range f.cores {
			f.restart(place)
		}
		wantSame("after all cores have restarted")
	})
}

func TestADepotTellsOfALagThatNoCoreSawAndAnHourEndsIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f, from := newFleetRig(t, 1), time.Now().Add(time.Minute)
		f.depot("cut-off", stuck(from, 30*time.Second, "line"))
		f.await("1 ready")
		f.cores[0].stop()
		time.Sleep(2 * time.Minute)
		f.restart(0)
		wantSpell(t, f.await("late in the last hour: 1").Fleet.Late[0], "cut-off", from, 30*time.Second, "line")
		time.Sleep(time.Until(from.Add(time.Hour)))
		f.await("late in the last hour: 1")
		time.Sleep(time.Minute)
		f.await("late in the last hour: 0")
	})
}

func get(ctx context.Context, viewer http.Handler, path string) *httptest.ResponseRecorder {
	answer := httptest.NewRecorder()
	viewer.ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodGet, "http://localhost"+path, nil))
	return answer
}

func TestADepotsPageOpensFromABookmarkAndAfterARefreshIsCutShort(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleetRig(t, 1)
		var address atomic.Value
		address.Store("")
		address.Store(f.depot("depot", func(s *v1.NodeStatus) { s.Address = address.Load().(string) }).Address())
		f.await(address.Load().(string))
		viewer := f.client.FleetViewer(t.Context(), f.targets())
		left, leave := context.WithCancel(t.Context())
		leave()
		for range 2 {
			answer := get(t.Context(), viewer, "/node/depot"+tidewaterv1connect.StatusServiceStatusProcedure)
			if answer.Code != http.StatusOK {
				t.Errorf("got %d: %s", answer.Code, answer.Body)
			}
			get(left, viewer, "/fleet.json")
		}
	})
}

func TestTabsDoNotQueueBehindAHungCore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleetRig(t, 3)
		viewer := f.client.FleetViewer(t.Context(), f.targets())
		var hang virtual.Gate
		hang.Shut()
		defer hang.Open()
		f.cores[2].Describe(func(*v1.NodeStatus) { hang.Pass() })
		began := time.Now()
		var tabs sync.WaitGroup
		for range 8 {
			tabs.Go(func() { wantText(t, get(t.Context(), viewer, "/fleet.json").Body.String(), `"voting":2`) })
		}
		tabs.Wait()
		if took := time.Since(began); took > fleetTimeout {
			t.Errorf("the last tab waited for %v", took)
		}
	})
}

func TestADepotThatHungAndWasRestartedIsListedWhicheverCoreItTurnsTo(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f, names := newFleetRig(t, 3), []string{"stays", "turns"}
		var hang virtual.Gate
		defer hang.Open()
		for _, name := range names {
			f.depot(name, func(s *v1.NodeStatus) { hang.Pass(); healthy(s) })
		}
		time.Sleep(time.Minute)
		hang.Shut()
		from := time.Now()
		time.Sleep(5 * time.Second)
		for place, name := range names {
			f.depot(name, healthy, f.addresses[place])
		}
		time.Sleep(time.Minute)
		for _, late := range f.await("late in the last hour: 2").Fleet.Late {
			wantSpell(t, late, late.Name, from, 5*time.Second, "silent")
		}
	})
}

func TestACoreWithAnOldRosterInventsNoSilence(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleetRig(t, 3)
		depot := f.depot("depot", healthy)
		time.Sleep(time.Minute)
		depot.stop()
		from := time.Now()
		time.Sleep(20 * time.Second)
		old, _ := f.log.metadata()
		f.lagging[2].Store(&old)
		depot = f.depot("depot", healthy)
		time.Sleep(10 * time.Minute)
		depot.stop()
		f.depot("depot", healthy, f.addresses[2])
		time.Sleep(time.Minute)
		wantSpell(t, f.await("late in the last hour: 1").Fleet.Late[0], "depot", from, 20*time.Second, "silent")
	})
}

func TestQuickRestartsAreNotListed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleetRig(t, 3)
		for i := range 40 { // at every moment between two reports
			depot := f.depot("depot", healthy, f.addresses[i/2%3])
			time.Sleep(10*time.Second + time.Duration(i)*50*time.Millisecond)
			depot.stop()
			time.Sleep(1900 * time.Millisecond)
		}
		if late := f.fleet().Late; len(late) > 0 {
			t.Errorf("the late ones are %+v", late)
		}
	})
}
