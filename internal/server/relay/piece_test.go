package relay_test

import (
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

// Three cores cut the same blocks, as they are published and again from their logs.
func TestBlocksOfEverySizeArriveWholeWhicheverCoreCutThem(t *testing.T) {
	virtual.Test(t, testBlocksOfEverySizeArriveWholeWhicheverCoreCutThem)
}

func testBlocksOfEverySizeArriveWholeWhicheverCoreCutThem(t *testing.T) {
	f := newFleet(t, 3, stream.MaxPieceBytes/4)
	live := []*app{f.app(f.receiver(), tidewater.From(1)), f.app(f.receiver(), tidewater.From(1))}
	for _, commands := range []int{1, 4, 1, 1, 1, 7, 0, 31, 3, 5, 9, 1, 0, 0, 0, 0, 16, 1} {
		f.commit(1, commands)
		for _, a := range live {
			a.readTo(f.last, 1)
		}
	}
	f.Trim(2)
	f.Stop() // so that the cores have nothing but their log
	f.Resume()
	for _, from := range []uint64{6, 12, 47, f.last - 1} {
		f.app(f.receiver(), tidewater.From(from)).readTo(f.last, 1)
	}
}
