package core_test

// Cores whose addresses the log and the configuration disagree on.

import (
	"log/slog"
	"testing"

	"tidewater.example/tidewater/internal/core"
	"tidewater.example/tidewater/internal/facts"
)

// listAddresses has the log name the cores' addresses, as after any change of them.
func (c *cluster) listAddresses() {
	list := c.cores[0].Seats()
	list.Generation++
	for i, address := range c.addresses {
		list.Seats[i].Address = address
	}
	c.must(c.cores[0].Decide(c.ctx, facts.Reseat{Cores: list}))
	c.submit(c.dial(), 1, 10)
}

// firstLine is a log that tells when it is first written to.
type firstLine chan struct{}

func (l firstLine) Write(line []byte) (int, error) {
	select {
	case l <- struct{}{}:
	default:
	}
	return len(line), nil
}

func TestAnEmptiedFounderWaitsToBeToldItsAddress(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.listAddresses()
	for i := range c.cores {
		c.check(i, 1)
	}
	c.stop(0, 1, 2)
	c.disks[2].Replace(dataDir, nil)
	config, logged, started := c.config(2), make(firstLine, 1), make(chan error, 1)
	config.Cores, config.Node.Logger = c.addresses[:2], slog.New(slog.NewTextHandler(logged, nil))
	var emptied *core.Core
	go func() {
		var err error
		emptied, err = core.Start(c.ctx, config)
		started <- err
	}()
	select {
	case err := <-started:
		t.Fatalf("with no core in reach, its start has ended with %v", err)
	case <-logged:
	}
	c.start(0)
	c.start(1)
	c.must(<-started)
	c.cores[2] = emptied
	c.awaitReady(2)
	c.check(2, 1)
}
