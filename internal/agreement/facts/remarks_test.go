package facts

import (
	"bytes"
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/stream"
)

func TestACoreThatForgetsRemarksStoresAndJudgesAsTheOthersDo(t *testing.T) {
	// A writer of v0.4.0 hears no question, so its report counts, and the look sets no limit.
	for reads, expirable := range map[stream.Format]uint64{stream.Format6: 50, stream.Format5: 55} {
		t.Run(fmt.Sprint("the writer reads format ", reads), func(t *testing.T) { compareWithDeafCore(t, reads, expirable) })
	}
}

func compareWithDeafCore(t *testing.T, reads stream.Format, expirable uint64) {
	var hearing, deaf Docket
	both := func(m Motion) {
		if (decide(t, &hearing, m) == nil) != (decide(t, &deaf, m) == nil) {
			t.Fatalf("the verdicts on %+v differ", m)
		}
	}
	both(RegisterArchive{Name: "main", ID: "A"})
	both(ReportArchive{ID: "A", NextIndex: 60, ReadsFormat: reads})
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
	if before, err := hearing.State.Rehearse(Expire{Before: 55}, end); before != expirable || err != nil {
		t.Errorf("the look lets a retention delete before %d: %v", before, err)
	}
	both(Finalize{Format: stream.Format6})
	both(Remark{Inquire: &Inquire{Before: 50}}.Motion())
	if !bytes.Equal(hearing.Encode(), deaf.Encode()) || hearing.State.Inquiry != (Inquiry{}) {
		t.Errorf("after finalize, a core stores %s, and not %s", hearing.Encode(), deaf.Encode())
	}
}
