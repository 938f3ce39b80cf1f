package core_test

import (
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/virtual"
)

// strandThird leaves the third core with the only copy of the first commands, and none of the next.
func (c *cluster) strandThird() {
	client := c.dial()
	c.submitApart(client, 1)
	c.submit(client, 1, stream.MaxCommandBytes/2) // so that all lanes of gossip have pieces of it
	_, err := store.AwaitCurrent(c.ctx, c.disks[2], dataDir)
	c.must(err)
	c.stop(2)
	for range 6 { // Each start begins a segment.
		c.submit(client, 2, 1)
		for i := range 2 {
			_, err := store.AwaitCurrent(c.ctx, c.disks[i], dataDir)
			c.must(err)
			c.retainOn(i, store.Retention{Bytes: 1})
		}
	}
	for i := range 2 {
		c.await(i, "it has trimmed", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() > 6 })
	}
	c.start(2)
	c.await(2, "it says why it waits", func(s *v1.NodeStatus) bool { return strings.Contains(s.GetWaitingFor(), "keep more than they do") })
}

func TestAReaderGetsTheCommandsThatOnlyAStrandedCoreHas(t *testing.T) {
	virtual.Test(t, testAReaderGetsTheCommandsThatOnlyAStrandedCoreHas)
}

func testAReaderGetsTheCommandsThatOnlyAStrandedCoreHas(t *testing.T) {
	c := newCluster(t, 3)
	c.strandThird()
	for name, reader := range map[string]tidewater.Reader{"cores": c.subscriber(c.addresses...).Reader, "receiver": c.receiver().Reader} {
		for _, from := range []uint64{2, 1, 3} {
			next, end := from, error(nil)
			for command, err := range reader.Subscribe(c.ctx, tidewater.From(from)) {
				if end = err; err != nil || string(command.Data) != c.committed[next] {
					break
				}
				next++
			}
			if trimmed, ok := errors.AsType[*tidewater.TrimmedError](end); next != 3 || !ok || trimmed.Index != 3 {
				t.Errorf("%s, from %d: got the commands before %d and then %v, want word that the third is trimmed", name, from, next, end)
			}
		}
	}
}

func TestACoreThatCannotCatchUpKeepsItsLogAndHoldsUpNoReader(t *testing.T) {
	virtual.Test(t, testACoreThatCannotCatchUpKeepsItsLogAndHoldsUpNoReader)
}

func testACoreThatCannotCatchUpKeepsItsLogAndHoldsUpNoReader(t *testing.T) {
	c := newCluster(t, 3)
	c.strandThird()
	if err := c.readFrom(2, 3); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("reading past its log gave %v", err)
	}
	if oldest := c.cores[2].Status().GetOldestIndex(); oldest != 1 {
		t.Errorf("its log begins at %d", oldest)
	}
}
