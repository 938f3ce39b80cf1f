package core_test

import (
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/virtual"
)

// Each handshake costs both ends processor time. Cores that lack a majority because they are short
// of it must not use up the rest. A slower machine only makes fewer dials.
func TestACoreThatLacksAMajorityDoesNotFloodASlowOneWithHandshakes(t *testing.T) {
	virtual.Test(t, testACoreThatLacksAMajorityDoesNotFloodASlowOneWithHandshakes)
}

func testACoreThatLacksAMajorityDoesNotFloodASlowOneWithHandshakes(t *testing.T) {
	c := newCluster(t, 3)
	c.stop(1, 2)
	slow, err := c.net.Listen(c.addresses[1])
	c.must(err)
	defer func() { _ = slow.Close() }()
	var dials atomic.Int64
	go func() {
		for conn, err := slow.Accept(); err == nil; conn, err = slow.Accept() {
			defer func() { _ = conn.Close() }()
			dials.Add(1)
		}
	}()
	began := time.Now()
	time.Sleep(4 * time.Second)
	// Two sockets dial five times a second. In a hurry they dial eight times as often.
	if count, most := dials.Load(), 30*time.Since(began).Seconds(); count == 0 || float64(count) > most {
		t.Errorf("%d dials in %v", count, time.Since(began))
	}
}
