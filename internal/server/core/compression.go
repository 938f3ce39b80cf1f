package core

import (
	"math"
	"runtime"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/server/compressor"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

const (
	// compressedPerTurn bounds the time, about 2 ms, for which compression holds up the machine's other work.
	compressedPerTurn = 512 << 10
	// batchRunBytes is the least in a run of a longer batch. Runs of 16 KiB take 40% longer to decompress than a
	// block in one run, and these 5%. Longer ones would seldom lie within one part of a large block.
	batchRunBytes = 64 << 10
	// historyProcessors is how many readers of the log compress at once, as a rule.
	historyProcessors = 2
	// relayCopies is how much of the stream a relay should be able to send.
	relayCopies = 2
)

// presses do a core's compression.
type compressors struct{ batches, blocks, history *compressor.Compressor }

func newCompressors(policy func(compress.Site) compress.Policy) compressors {
	p := compressors{
		batches: compressor.New(policy(compress.Batches), 1),
		blocks:  compressor.New(policy(compress.Blocks), 1),
		history: compressor.New(policy(compress.History), min(runtime.GOMAXPROCS(0), historyProcessors)),
	}
	p.history.SetBacklog(math.MaxInt32) // Whoever is behind wants more.
	return p
}

// compressBatch returns a batch's entries compressed, or nil. The head, which gets into no block, is a run of its own.
func (p compressors) compressBatch(entries []byte) []byte {
	r := codec.NewReader(entries)
	stream.ReadBatchHead(r)
	cuts := make([]int, max(r.Len()/batchRunBytes, 1))
	for i := range cuts {
		cuts[i] = len(entries) - r.Len() + r.Len()/len(cuts)*i
	}
	return p.batches.Compress(entries, nil, cuts...)
}

// measure takes the core's uplink, the number of other cores, and what is known of the receivers. It returns the
// last with the uplink in plain bytes, which is what blocks and their parts are sized by.
func (p compressors) measure(uplink, others int, fleet paxos.Fleet) paxos.Fleet {
	p.batches.SetLine(float64(uplink / max(others, 1)))
	p.blocks.SetLine(float64(min(uplink, fleet.Uplink) / relayCopies))
	p.history.SetLine(float64(uplink))
	fleet.Uplink = int(min(float64(fleet.Uplink)*p.blocks.Ratio(), math.MaxInt32))
	return fleet
}

func (p compressors) readings() []estimate.Reading {
	return []estimate.Reading{p.batches.Reading(), p.blocks.Reading(), p.history.Reading()}
}
