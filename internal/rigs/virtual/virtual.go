// Package virtual runs tests of real nodes in virtual time, on a network in memory.
//
// The clock moves only while every goroutine of the test waits, and then jumps to the next timer. So waiting costs
// nothing, computing takes no time, and no verdict depends on the machine's load. The price is that the clock stands
// still, and the test hangs, while any goroutine spins or waits for a real socket, a process or a sync.Mutex.
// Sleep in a loop that polls, give every node and client the test's [Network], and hold up a fake with a [Gate].
//
//	func TestACoreReturns(t *testing.T) {
//		virtual.Test(t, func(t *testing.T) { // For a subtest, virtual.Run.
//			c := newCluster(t, 3)
//			c.stop(2)
//			time.Sleep(time.Minute)
//			c.start(2)
//			c.awaitReady(2)
//		})
//	}
//
// If a test hangs, run it with -timeout 20s, and look for a goroutine in a "synctest bubble" that is not marked
// "(durable)". That one is stopping the clock. If it waits for a mutex and no Gate helps, use real time.
//
// The reasons are in journal/decisions: 0950.
package virtual

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/network/transport/memnet"
)

// windDown outlasts every timeout of a call. A goroutine that is left after it has leaked, and synctest panics.
const windDown = 5 * time.Minute

// networks has the network of each running test, by its *testing.T.
var networks sync.Map

// Test runs a test in virtual time, in parallel with others. It can have no subtests: see [Run].
func Test(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	now := time.Now().Round(0)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now)) // A bubble begins in 2000, long before the times of the files that it writes.
		network := new(memnet.Network)
		networks.Store(t, network)
		t.Cleanup(func() {
			networks.Delete(t)
			network.Close()
			time.Sleep(windDown)
		})
		test(t)
	})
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
