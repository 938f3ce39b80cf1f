package admin

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/node/progress"
)

func TestOnlyCoresThatVoteTellTheFormatInForce(t *testing.T) {
	r := Report{Nodes: make([]Node, 2)}
	r.Nodes[0].Detail.NodeStatus = &v1.NodeStatus{Format: 5, ReadsFormat: 6, Agreement: &v1.Agreement{Voting: true}}
	r.Nodes[1].Detail.NodeStatus = &v1.NodeStatus{Format: 6, ReadsFormat: 6, Agreement: &v1.Agreement{}} // formatted by mistake
	if r.addFormat(); r.Format != 5 || len(r.Warnings) != 1 {
		t.Errorf("the format is %d, with the warnings %q", r.Format, r.Warnings)
	}
}

// objections returns what the check of format 6 says of a depot's subscriptions.
func objections(names ...*v1.Progress) string {
	r := Report{Nodes: []Node{{Name: "depot", Detail: Detail{NodeStatus: &v1.NodeStatus{ReadsFormat: 6}}}}}
	others := len(r.CannotRead(6))
	r.Nodes[0].Detail.Progress = names
	return strings.Join(r.CannotRead(6)[others:], "\n")
}

func TestAMissingWorkerMayNotReadTheNextFormat(t *testing.T) {
	whole := objections(&v1.Progress{Name: "billing", NextIndex: 7, ReadsFormat: 6})
	short := objections(&v1.Progress{Name: "billing", NextIndex: 7, ReadsFormat: 6, Short: true})
	if whole != "" || !strings.Contains(short, "tidewater retire depot/billing") {
		t.Errorf("the check says %q with all workers, and %q without one", whole, short)
	}
}

// objectionsTo returns what the check says of some workers of one name, while all run and once the first has stopped.
func objectionsTo(t *testing.T, workers ...progress.Subscriber) (running, stopped string) {
	var before, after v1.NodeStatus
	synctest.Test(t, func(t *testing.T) {
		board := progress.NewBoard()
		var readers []*progress.Reader
		for i, who := range workers {
			who.Name, who.Holder, who.Instance = "billing", "app", uint64(i+1)
			reader, err := board.Open(who, progress.Position{Index: 7})
			if err != nil {
				t.Fatal(err)
			}
			_, _ = board.Report(who, progress.Position{Index: 8}, false)
			readers, workers[i] = append(readers, reader), who
		}
		time.Sleep(3 * time.Second)
		for _, who := range workers {
			_, _ = board.Report(who, progress.Position{Index: 8}, false)
		}
		board.Describe(&before, progress.Stream{})
		readers[0].Close()
		time.Sleep(time.Minute)
		board.Describe(&after, progress.Stream{})
	})
	return objections(before.GetProgress()...), objections(after.GetProgress()...)
}

func TestAWorkerInJSONHidesNoStoppedOldWorkerFromTheCheck(t *testing.T) {
	for id, want := range map[string]string{"json": "reads up to format 5", "": "give each an id"} {
		running, stopped := objectionsTo(t, progress.Subscriber{ReadsFormat: 5}, progress.Subscriber{Worker: id})
		if !strings.Contains(running, "reads up to format 5") || !strings.Contains(stopped, want) {
			t.Errorf("beside the worker %q, the check says %q while the old one runs, and then %q", id, running, stopped)
		}
	}
}

func TestWorkersInJSONNeedNothingBesideANewWorkerInGo(t *testing.T) {
	running, stopped := objectionsTo(t, progress.Subscriber{ReadsFormat: 6}, progress.Subscriber{Worker: "a"}, progress.Subscriber{Worker: "b"})
	if running+stopped != "" {
		t.Errorf("the check says %q, and then %q", running, stopped)
	}
}

func TestTheCheckDoubtsADeclaredWorkerThatItsDepotDoesNotShow(t *testing.T) {
	r := Report{Nodes: []Node{{Name: "Depot", Detail: Detail{NodeStatus: &v1.NodeStatus{ReadsFormat: 6}}}}}
	r.subscriptions = map[string][]string{"depot": {"billing/north"}}
	if said := strings.Join(r.CannotRead(6), "\n"); !strings.Contains(said, "Depot/billing/north may not") {
		t.Errorf("the check says %q", said)
	}
}
