package store_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/storage/store"
)

func TestResendsPushNoCommandPastTheRetention(t *testing.T) {
	r := newRig(t, 1)
	a := newAgreement(r)
	command := sequencer.Submitted{Origin: &sequencer.Origin{Client: a.client}, Seq: 1, Data: make([]byte, 1000)}
	for range 50 {
		a.decide([]sequencer.Submitted{command}, true, true)
		r.must(r.log.Append([]record.Record{record.Release{IDs: []record.BatchID{{Run: 1, Seq: a.slot}}}}))
	}
	limit := store.Retention{Bytes: 20_000}
	for range 2 {
		before, err := r.log.Passed(limit, time.Time{})
		if r.must(err); before > 1 {
			t.Errorf("all before index %d is past the retention, of %d commands", before, a.acknowledged)
		}
		if before, err = r.log.PassedOnDisk(limit, time.Time{}); before != 2 {
			t.Errorf("by the files, all before index %d is past the retention (%v)", before, err)
		}
		r.must(r.log.Close())
		r.open()
	}
}

func TestCommandsAmongResendsCountForTheRetention(t *testing.T) {
	r := newRig(t, 1)
	a := newAgreement(r)
	for i := range uint64(150) {
		command := sequencer.Submitted{Origin: &sequencer.Origin{Client: a.client}, Seq: 1 + i/3, Data: make([]byte, 1000)}
		a.decide([]sequencer.Submitted{command}, true, true)
		r.must(r.log.Append([]record.Record{record.Release{IDs: []record.BatchID{{Run: 1, Seq: a.slot}}}}))
		if i%20 == 0 {
			r.config.SegmentBytes = 12_000
			r.must(r.log.Close())
			r.open()
		}
	}
	before, err := r.log.Passed(store.Retention{Bytes: 20_000}, time.Time{})
	if kept := 51 - before; err != nil || kept < 14 || kept > 25 {
		t.Errorf("20 KB of log keep %d commands of 1 KB (%v)", kept, err)
	}
}
