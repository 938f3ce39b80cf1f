package relay_test

import (
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestOldBlocksGoThroughTheCoresPacer(t *testing.T) {
	virtual.Test(t, testOldBlocksGoThroughTheCoresPacer)
}

func testOldBlocksGoThroughTheCoresPacer(t *testing.T) {
	const blocks, commandBytes = 200, 1000
	f := newFleet(t, 1, commandBytes)
	f.commit(blocks, 1)
	f.Stop() // so that the core has nothing but its log
	f.Resume()
	f.app(f.receiver(), tidewater.From(1)).readTo(f.last, 1)
	if paced := f.Pacer.SetRate(0); paced < blocks*commandBytes/2 {
		t.Errorf("%d bytes were paced", paced)
	}
}
