package facts

import (
	"bytes"
	"testing"

	"tidewater.example/tidewater/internal/stream"
)

func TestACoreThatForgetsRemarksStoresAndJudgesAsTheOthersDo(t *testing.T) {
	var hearing, deaf Docket
	both := func(m Motion) {
		if (decide(t, &hearing, m) == nil) != (decide(t, &deaf, m) == nil) {
			t.Fatalf("the verdicts on %+v differ", m)
		}
	}
	both(RegisterArchive{Name: "main", ID: "A"})
	both(ReportArchive{ID: "A", NextIndex: 60, ReadsFormat: stream.Format6})
	for _, r := range []Remark{
		{Expire: &Expire{Before: 50}},
		{Inquire: &Inquire{Before: 50}},
		{Confirm: &ConfirmArchive{ID: "A", Look: Look{AskedIn: end.Number, Expiring: 50, NextIndex: 60}}},
		{Expire: &Expire{Before: 50}},
	} {
		if decide(t, &hearing, r.Motion()) != nil || decide(t, &deaf, Barrier{}) != nil || !bytes.Equal(hearing.Encode(), deaf.Encode()) {
			t.Fatalf("after a remark, a core stores %s, and not %s", hearing.Encode(), deaf.Encode())
		}
	}
	if before, err := hearing.State.Rehearse(Expire{Before: 55}, end); before != 50 || err != nil {
		t.Errorf("the look lets a retention delete before %d: %v", before, err)
	}
	both(Finalize{Format: stream.Format6})
	both(Remark{Inquire: &Inquire{Before: 50}}.Motion())
	if !bytes.Equal(hearing.Encode(), deaf.Encode()) || hearing.State.Inquiry != (Inquiry{}) {
		t.Errorf("after finalize, a core stores %s, and not %s", hearing.Encode(), deaf.Encode())
	}
}
