package relay_test

import (
	"math/rand/v2"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/compressor"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

// compressAt restarts the cores, each with a level of its own.
func (f *fleet) compressAt(levels ...float64) {
	f.Stop()
	f.Compressors = map[int]*compressor.Compressor{}
	for core, level := range levels {
		settings := forced.Settings{Mode: forced.Fixed, Values: map[string]float64{"pack_blocks_level": level}}
		f.Compressors[core] = compressor.New(forced.Compression(compress.Blocks, settings, rand.New(rand.NewPCG(1, uint64(core)))), 1)
	}
	f.Resume()
}

func TestBlocksArriveWholeHoweverEachCoreCompresses(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 3, stream.MaxPieceBytes/4)
		f.compressAt(2, 0.5, 1.5)
		first, second := f.receiver(), f.receiver()
		var apps []*app
		for _, s := range []subscribable{first, first, f.subscriber(first.Addr()), second, f.subscriber(f.Addresses[0])} {
			apps = append(apps, f.app(s, tidewater.From(1)))
		}
		for _, commands := range []int{1, 4, 1, 1, 1, 7, 0, 31, 3, 5, 9, 1, 0, 0, 0, 0, 16, 1} {
			f.commit(1, commands)
			for _, a := range apps {
				a.readTo(f.last, 1)
			}
		}
		f.compressAt(0.5, 1.5, 0.5) // They now have nothing but their log.
		f.app(f.receiver(), tidewater.From(1)).readTo(f.last, 1)
	})
}

func TestHistoryAndTheLiveStreamTravelCompressed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, stream.MaxPieceBytes/4)
		f.commit(20, 8)
		f.compressAt(2)
		r := f.receiver()
		a := f.app(r, tidewater.From(1))
		a.readTo(f.last, 1)
		f.commit(20, 8)
		a.readTo(f.last, 1)
		if wire, plain := r.Status().GetCounters().GetWireBytesIn(), f.last*uint64(f.size); wire > plain/4 {
			t.Errorf("%d bytes of commands took %d on the wire", plain, wire)
		}
	})
}

func TestABlockThatWaitsToBeSignedIsNotReadFromTheLog(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		f := newFleet(t, 1, 1000)
		a := f.app(f.receiver(), tidewater.From(1))
		f.commit(2*stream.Lanes, 1)
		a.readTo(f.last, 1)
		before := f.BlocksRead()
		const blocks, burst = 200, 20
		for range blocks / burst {
			f.commit(burst, 1)
			a.readTo(f.last, 1)
		}
		// A source may look between a block's write and its publication.
		if read := f.BlocksRead() - before; read > blocks/10 {
			t.Errorf("%d of %d new blocks were read from the log", read, blocks)
		}
	})
}
