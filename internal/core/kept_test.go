package core_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/virtual"
)

func TestNoIndexIsCalledTrimmedWhileACoreKeepsIt(t *testing.T) {
	virtual.Test(t, testNoIndexIsCalledTrimmedWhileACoreKeepsIt)
}

func testNoIndexIsCalledTrimmedWhileACoreKeepsIt(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	for min(c.cores[0].Status().GetOldestIndex(), c.cores[1].Status().GetOldestIndex()) <= 2 {
		c.submit(client, 1, 1)
		for i := range 2 { // Each start begins a segment.
			c.awaitOnDisk(2, 1)
			c.retainOn(i, store.Retention{Bytes: 1})
			c.awaitReady(i)
		}
	}
	c.submit(client, 1, 1)
	c.awaitOnDisk(2, 1)
	readFirst := func(from tidewater.Reader) error {
		_, err := c.first(from, tidewater.From(1))
		return err
	}
	if err := readFirst(c.subscriber(c.addresses...).Reader); err != nil {
		t.Errorf("from all cores: %v", err)
	}
	if _, trimmed := errors.AsType[*tidewater.TrimmedError](readFirst(c.subscriber(c.addresses[:2]...).Reader)); !trimmed {
		t.Error("the cores that have trimmed it did not say so")
	}

	c.stop(2)
	readers := []tidewater.Reader{c.subscriber(c.addresses...).Reader, c.receiver().Reader}
	results := make(chan error, len(readers))
	for _, r := range readers {
		go func() { results <- readFirst(r) }()
	}
	time.Sleep(2 * stream.Promise) // A wrong answer would come within this.
	c.start(2)
	for range readers {
		if err := <-results; err != nil {
			t.Errorf("while the core that keeps it restarted: %v", err)
		}
	}
}
