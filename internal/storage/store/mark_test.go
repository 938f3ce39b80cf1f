package store_test

import (
	"testing"

	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
)

func TestARestoredLogDisprovesTheEarlierOneOnlyOnceItIsPledged(t *testing.T) {
	for _, stage := range []record.Stage{record.Drafted, record.Pledged, record.Founded} {
		r := newFoundedRig(t)
		r.appendBlock("kept", 0)
		r.must(r.log.Close())
		_, err := restoretest.Restore(r.fs, "/data", "/restored", identity)
		r.must(err)
		r.config.Dir = "/restored"
		r.open()
		r.must(r.log.Append([]record.Record{record.Sure(false)}))
		charter := r.log.Charter()
		charter.Stage = stage
		r.must(r.log.SetCharter(charter))
		r.must(r.log.Close())

		r.config.Dir = "/data"
		if sure := r.open().Sure; sure != (stage == record.Drafted) {
			t.Errorf("after a restore that came to stage %d, sure is %v", stage, sure)
		}
	}
}

func TestAnEmptyLogThatJoinsNothingLeavesTheEarlierOneSure(t *testing.T) {
	for _, joins := range []bool{false, true} {
		r := newFoundedRig(t)
		charter := r.log.Charter()
		r.must(r.log.Close())
		r.config.Dir = "/empty"
		r.open()
		r.must(r.log.Append([]record.Record{record.Sure(false)}))
		if joins {
			r.must(r.log.SetCharter(charter))
		}
		r.must(r.log.Close())
		r.config.Dir = "/data"
		if sure := r.open().Sure; sure == joins {
			t.Errorf("that the empty log has joined is %v, and so is that the earlier one is sure", joins)
		}
	}
}
