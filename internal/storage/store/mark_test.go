package store_test

import (
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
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
		r.must(r.log.Append([]record.Record{record.Recovered(false)}))
		bootstrap := r.log.Bootstrap()
		bootstrap.Stage = stage
		r.must(r.log.SetBootstrap(bootstrap))
		r.must(r.log.Close())

		r.config.Dir = "/data"
		if recovered := r.open().Recovered; recovered != (stage == record.Drafted) {
			t.Errorf("after a restore that came to stage %d, sure is %v", stage, recovered)
		}
	}
}

func TestAnEmptyLogThatJoinsNothingLeavesTheEarlierOneRecovered(t *testing.T) {
	for _, joins := range []bool{false, true} {
		r := newFoundedRig(t)
		bootstrap := r.log.Bootstrap()
		r.must(r.log.Close())
		r.config.Dir = "/empty"
		r.open()
		r.must(r.log.Append([]record.Record{record.Recovered(false)}))
		if joins {
			r.must(r.log.SetBootstrap(bootstrap))
		}
		r.must(r.log.Close())
		r.config.Dir = "/data"
		if recovered := r.open().Recovered; recovered == joins {
			t.Errorf("that the empty log has joined is %v, and so is that the earlier one is sure", joins)
		}
	}
}
