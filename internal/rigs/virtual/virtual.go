// Package virtual runs tests of real nodes in virtual time, on a network in memory.
//
// The clock moves only while every goroutine of the test waits, and then jumps to the next timer. So waiting costs
// nothing, computing takes no time, and no verdict depends on the machine's load. The price is that the clock stands
// still, and the test hangs, while any goroutine spins or waits for a real socket, a process or a sync.Mutex.
// Sleep in a loop that polls, give every node and client the test's [Network], and hold up a fake with a [Gate].
//
// The reasons are in journal/decisions: 0950.
package virtual

import (
	"cmp"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/network/transport/memnet"
)

// windDown outlasts every timeout of a call. A goroutine that is left after it has leaked, and synctest panics.
const windDown = 5 * time.Minute

const seedVariable = "TIDEWATER_SEED"

var (
	// networks has the network of each running test, by its *testing.T.
	networks sync.Map
	// runs counts those of each test, by its name.
	runs sync.Map
)

// Test runs a test in virtual time, in parallel with others. It can have no subtests: see [Run].
func Test(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	seed := nextSeed(t)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the network had the delays of %s=%d", seedVariable, seed)
		}
	})
	now := time.Now().Round(0)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now)) // A bubble begins in 2000, long before the times of the files that it writes.
		network := &memnet.Network{Seed: seed}
		networks.Store(t, network)
		t.Cleanup(func() {
			networks.Delete(t)
			network.Close()
			time.Sleep(windDown)
		})
		test(t)
	})
}

// nextSeed returns the one in the environment, or else 0, at a test's first run, and one more at each repeat by -count.
func nextSeed(t *testing.T) uint64 {
	first, err := strconv.ParseUint(cmp.Or(os.Getenv(seedVariable), "0"), 10, 64)
	if err != nil {
		t.Fatalf("%s: %v", seedVariable, err)
	}
	count, _ := runs.LoadOrStore(t.Name(), new(atomic.Uint64))
	return first + count.(*atomic.Uint64).Add(1) - 1
}

// Run is t.Run for a subtest in virtual time. The parent runs in real time, and starts no nodes.
func Run(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { Test(t, test) })
}

// Network returns a test's network: its own in memory if it runs in virtual time, and else TCP.
func Network(t testing.TB) transport.Network {
	network, ok := networks.Load(t)
	if !ok {
		return transport.TCP{}
	}
	return network.(transport.Network)
}
