package admin

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/operator/progress"
	"tidewater.example/tidewater/internal/rigs/knownbug"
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

func TestWorkersWithoutAnInstanceNeedNothingForTheNextFormat(t *testing.T) {
	if said := objections(&v1.Progress{Name: "billing", NextIndex: 7, Subscribers: 1, Short: true}); said != "" {
		t.Errorf("the check says %q", said)
	}
}

func TestAWorkerInJSONHidesNoStoppedOldWorkerFromTheCheck(t *testing.T) {
	var before, after v1.NodeStatus
	synctest.Test(t, func(*testing.T) {
		board := progress.NewBoard()
		old := board.Open(progress.Subscriber{Name: "billing", Holder: "app", Instance: 1, ReadsFormat: 5}, progress.Position{Index: 7})
		board.Open(progress.Subscriber{Name: "billing", Holder: "app", Instance: 2}, progress.Position{Index: 7})
		board.Describe(&before, progress.Stream{})
		old.Close()
		time.Sleep(time.Minute)
		board.Describe(&after, progress.Stream{})
	})
	if said := objections(before.GetProgress()...); !strings.Contains(said, "reads up to format 5") {
		t.Errorf("while the old worker runs, the check says %q", said)
	}
	var failure error
	if objections(after.GetProgress()...) == "" {
		failure = errors.New("the check passes, although the name lacks its worker of v0.4.0")
	}
	knownbug.Always(t, "`finalize --check` can miss an old program that is stopped", failure)
}

// liveLine is a connection whose other end always answers.
type liveLine int

func (liveLine) Unanswered() (time.Duration, bool) { return 0, true }

func TestWorkersWithoutAnInstanceNeedNothingBesideANewWorkerInGo(t *testing.T) {
	said := func(instances ...uint64) string {
		var status v1.NodeStatus
		synctest.Test(t, func(t *testing.T) {
			board := progress.NewBoard()
			workers := []progress.Subscriber{{Name: "billing", Holder: "app", Instance: 1, ReadsFormat: 6}}
			for _, instance := range instances {
				workers = append(workers, progress.Subscriber{Name: "billing", Holder: "app", Instance: instance})
			}
			for i, who := range workers {
				board.OpenCall(who, progress.Position{Index: 7}, progress.Call{Life: t.Context(), Line: liveLine(i)})
			}
			time.Sleep(3 * time.Second)
			board.Describe(&status, progress.Stream{})
		})
		return objections(status.GetProgress()...)
	}
	if said := said(2, 3); said != "" {
		t.Errorf("with instances, the check says %q", said)
	}
	var failure error
	if said := said(0, 0); said != "" {
		failure = errors.New("all workers run, and the check says: " + said)
	}
	knownbug.Always(t, "`finalize --check` objects to workers without an `instance` beside one in Go", failure)
}
