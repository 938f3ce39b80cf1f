package fleet

// In a scenario with snapshots, a receiver that starts empty after the warm-up loads one. Like a replica, it
// fetches the log meanwhile. All load the same run, and nobody publishes it.

import (
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

const (
	chunkBytes = 256 << 10
	// snapshotReader is beside the application's, which is 1.
	snapshotReader gossip.Reader = 2
)

// loading is a receiver's load of the snapshot.
type loading struct {
	chunksLeft uint64
	beganAt    time.Duration
	// restores says that the application waits for it.
	restores bool
}

// Loads describes those of the snapshot.
type Loads struct {
	Finished       int     `json:"finished"`
	LongestSeconds float64 `json:"longest_s"`
	// CoreCopies is how often all cores together sent it.
	CoreCopies float64 `json:"core_copies"`
}

func (f *fleet) chunks() uint64 { return uint64(f.scenario.Snapshots.Bytes() / chunkBytes) }

// piecesOf returns a block of the stream, or a chunk of the snapshot.
func (f *fleet) piecesOf(number uint64) gossip.Block {
	if number < gossip.FirstRunNumber {
		return f.blocks[number-1].pieces
	}
	return gossip.Block{{Number: number, FirstIndex: number, Count: 1, Parts: 1, Skips: gossip.Lanes - 1, Size: chunkBytes}}
}

func (n *node) loadSnapshot(restores bool) {
	l := n.life
	l.loading = loading{chunksLeft: n.fleet.chunks(), beganAt: n.fleet.Now(), restores: restores}
	l.OpenRun(n.clock(), snapshotReader, gossip.FirstRunNumber, l.chunksLeft)
	l.woken = true
}

func (n *node) readSnapshot() {
	f, l := n.fleet, n.life
	for l.chunksLeft > 0 {
		pieces, err := l.Next(n.clock(), snapshotReader, f.pieces[:0])
		if err != nil {
			f.violate("%s: %v", n.Name, err)
		}
		if len(pieces) == 0 {
			return
		}
		if got, want := pieces[0].Number-gossip.FirstRunNumber, f.chunks()-l.chunksLeft; got != want {
			f.violate("%s got chunk %d in place of %d", n.Name, got, want)
		}
		if l.chunksLeft--; l.chunksLeft == 0 {
			n.finishLoad()
		}
	}
}

func (n *node) finishLoad() {
	f, l := n.fleet, n.life
	f.loads.Finished++
	f.loads.LongestSeconds = max(f.loads.LongestSeconds, (f.Now() - l.beganAt).Seconds())
	l.CloseReader(snapshotReader)
	n.conformExcuse()
}

// awaitsSnapshot reports an application that is owed nothing yet.
func (n *node) awaitsSnapshot() bool {
	return n.life != nil && n.life.restores && n.life.chunksLeft > 0
}

func (f *fleet) countChunk(from *node, piece *gossip.Piece) {
	if from.Kind == scenario.Core && piece.Number >= gossip.FirstRunNumber {
		f.loads.CoreCopies += 1 / float64(f.chunks())
	}
}
