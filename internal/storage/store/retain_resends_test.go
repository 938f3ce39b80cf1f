package store_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/agreement/sequencer"
	"tidewater.example/tidewater/internal/rigs/knownbug"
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
	before, err := r.log.Passed(store.Retention{Bytes: 20_000}, time.Time{})
	if r.must(err); before > 1 {
		err = fmt.Errorf("all before index %d is past the retention, of %d commands", before, a.acknowledged)
	}
	knownbug.Always(t, "Resent commands count against `--retain-size`", err)
}
