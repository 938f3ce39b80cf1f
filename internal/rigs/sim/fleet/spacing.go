package fleet

// The cores space out large commands, as their intakes do. That takes Options.LargeApart: in a scenario each client
// sends all sizes, so a small command follows each large one within moments, and takes it along.

import (
	"math/rand/v2"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"tidewater.example/tidewater/internal/consensus/spacing"
)

// gates are those of all cores.
type gates struct {
	each []gate
	// random is their own, so that a run without large commands is the same with them.
	random *rand.Rand
	waits  *hdr.Histogram
}

type gate struct {
	spacing.Gate
	held      []command
	heldBytes int
}

func newGates(cores int, seed int64) gates {
	return gates{make([]gate, cores), rand.New(rand.NewPCG(uint64(seed), 6)), newHistogram(2)}
}

// space takes the sizes of the commands that have just come. It returns those that go to the leader now, and their sum.
func (f *fleet) space(sizes []int) (going []int, bytes int) {
	going = sizes[:0]
	for _, size := range sizes {
		if size <= spacing.LargeBytes {
			going, bytes = append(going, size), bytes+size
			continue
		}
		g := &f.gates.each[f.gates.random.IntN(len(f.cores))]
		g.held, g.heldBytes = append(g.held, command{size, f.Now()}), g.heldBytes+size
	}
	for i := range f.gates.each {
		g := &f.gates.each[i]
		for len(g.held) > 0 && g.Due(g.held[0].at, g.heldBytes) <= f.Now() {
			c := g.held[0]
			g.held, g.heldBytes = g.held[1:], g.heldBytes-c.bytes
			g.Released(f.Now(), c.bytes)
			going, bytes = append(going, c.bytes), bytes+c.bytes
			_ = f.gates.waits.RecordValue((f.Now() - c.at).Microseconds()) // no run lasts an hour
		}
	}
	return going, bytes
}

// surveyGates tells each gate of the receivers that its core knows. A core that is away has its clients at the leader.
func (f *fleet) surveyGates() {
	for i, c := range f.cores {
		if !c.live {
			c = f.leader
		}
		f.gates.each[i].SetUplinks(f.plainRate(c.life.Uplink()), f.plainRate(c.life.Fleet().Uplink))
	}
}

// tellGates has each gate hear of a large block, once that has gone from its client's core to all.
func (f *fleet) tellGates(block *decided) {
	bytes := block.Size
	if !f.options.LargeApart || bytes <= spacing.LargeBytes {
		return
	}
	transfer := time.Duration(float64(f.compressed(bytes)) * f.leader.up.nanosPerByte)
	f.at(block.at+block.approach[block.Number%approaches]+transfer, func() {
		for i := range f.gates.each {
			f.gates.each[i].Committed(f.Now(), bytes, f.gates.random.Float64())
		}
	})
}
