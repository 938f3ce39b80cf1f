package store_test

import (
	"testing"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

func TestASalvagedBlockThatWasNeverSyncedOutlastsAPowerCut(t *testing.T) {
	eachSeed(t, 20, func(r *rig) {
		r.useOneSegment()
		spoiled := r.appendBlock("spoiled", 1)
		proven := r.appendBlock("proven", 2)
		unsynced := stream.Block{Header: proven.Header, Body: []byte("unsynced")}
		unsynced.Number, unsynced.FirstIndex, unsynced.LastSlot = proven.Number+1, proven.NextIndex(), proven.LastSlot+1
		r.fs.SetHook(faultfs.FailSync(0, true))
		if r.log.Append([]record.Record{record.Block{Header: unsynced.Header, Body: unsynced.Body}}) == nil {
			r.t.Fatal("the sync has not failed")
		}
		r.fs.Kill()
		r.fs.SetHook(nil)
		r.spoilBlock("spoiled", 0)

		r.open()
		for _, b := range []stream.Block{spoiled, proven, unsynced} {
			r.must(r.log.Append([]record.Record{record.Block{Header: b.Header, Body: b.Body}}))
		}
		r.must(r.log.Append([]record.Record{record.Voter{Whole: true}, record.Recovered(true)}))
		r.fs.PowerCut()
		if state := r.open(); !state.Voter.Whole || state.Last != unsynced.Header {
			r.t.Fatalf("the log ends at %+v, and whole is %v: %v", state.Last, state.Voter.Whole, r.log.Damage())
		}
	})
}
