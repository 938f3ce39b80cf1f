package store_test

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/rigs/knownbug"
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
	r := newFoundedRig(t)
	r.must(r.log.Close())
	r.config.Dir = "/empty"
	r.open()
	r.must(r.log.Close())
	r.config.Dir = "/data"
	var failure error
	if !r.open().Sure {
		failure = errors.New("its mark is gone")
	}
	knownbug.Always(t, "A core that was started empty cannot vote at once when its folder is put back", failure)
}
