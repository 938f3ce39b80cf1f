package intake_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/intake"
	"tidewater.example/tidewater/internal/knownbug"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/submit"
)

var lowDisks = intake.Refusing("too little disk")

// dialed returns a client that is ready, with the cores in some state, in which they stay.
func (c *cluster) dialed(t *testing.T, state intake.State, config submit.Config) *submit.Client {
	c.setState(state)
	defer c.serve()()
	client := c.client(config)
	if err := client.Ready(within(t, time.Minute)); err != nil {
		t.Fatal(err)
	}
	return client
}

// A process that has resumed hangs before its first new command, and wakes after its successor's.
func TestAResumedProcessThatHasSentNothingIsShutOut(t *testing.T) {
	for variant := range 16 {
		state := func(bit int) intake.State { return []intake.State{intake.Serving, lowDisks}[variant>>bit&1] }
		asked := variant&8 != 0
		t.Run(fmt.Sprintf("%04b", variant), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 1, sequencer.DefaultLimits)
				first := c.registered()
				c.commit(t, first, "A", "Z")
				config := submit.Config{Client: first.ID(), NextSeq: 3}
				earlier := config
				if asked {
					earlier.NextSeq--
				}
				hung := c.dialed(t, state(0), earlier)
				if asked {
					c.commit(t, hung, "Z")
				}
				successor := c.dialed(t, state(1), config)
				c.setState(intake.Serving)
				c.commit(t, successor, "B")
				c.setState(state(2))
				stop := c.serve()
				for _, data := range []string{"A", "C"} {
					expectError(t, hung.Submit(within(t, time.Minute), []byte(data)).Err, submit.ErrUnknown, submit.ErrConflict)
				}
				stop()
				c.setState(intake.Serving)
				synctest.Wait()
				c.commit(t, successor, "D")
				c.expectLog("A", "Z", "B", "D")
			})
		})
	}
}

// withoutBlocks is a call to a core of a release that does not say where a probe was ordered.
type withoutBlocks struct{ submit.Stream }

func (s withoutBlocks) Receive() (*v1.PipelineResponse, error) {
	response, err := s.Stream.Receive()
	for _, answer := range response.GetAnswers() {
		answer.Block = 0
	}
	return response, err
}

func (c *cluster) openWithoutBlocks(ctx context.Context, address string) (submit.Stream, error) {
	call, err := c.open(ctx, address)
	return withoutBlocks{call}, err
}

func TestAResumedProcessIsShutOutAtCoresThatNameNoBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		first := c.registered()
		c.commit(t, first, "A")
		config := submit.Config{Client: first.ID(), NextSeq: 2, Open: c.openWithoutBlocks}
		hung, successor := c.dialed(t, intake.Serving, config), c.dialed(t, intake.Serving, config)
		c.commit(t, successor, "B")
		c.serve()
		expectError(t, (<-c.send(hung, "A")).Err, submit.ErrUnknown, submit.ErrConflict)
		expectCommit(t, <-c.send(successor, "C"), 3, 3)
	})
}

// The probe by which a dead process took over is ordered after its successor is ready.
func TestALateTakeoverDoesNotEndASuccessor(t *testing.T) {
	for _, olderCores := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1, sequencer.DefaultLimits)
			first := c.registered()
			c.commit(t, first, "A")
			config := submit.Config{Client: first.ID(), NextSeq: 2}
			if olderCores {
				config.Open = c.openWithoutBlocks
			}
			dead := c.dialed(t, intake.Serving, config)
			c.send(dead, "B")
			c.order(c.takeAll())
			takeover := c.takeAll()
			dead.Close()
			successor := c.dialed(t, intake.Serving, config)
			config.NextSeq = 1
			asker := c.dialed(t, intake.Serving, config)
			answer := c.send(asker, "A")
			probe := c.takeAll()
			c.order(takeover)
			c.order(probe)
			expectCommit(t, <-answer, 1, 1)
			c.commit(t, successor, "B")
			c.expectLog("A", "B")
		})
	}
}

func TestAResumedClientIsReadyAndLearnsItsCommitsWhileDisksAreLow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, sequencer.DefaultLimits)
		first := c.registered()
		c.commit(t, first, "A", "B")
		resumed := c.dialed(t, lowDisks, submit.Config{Client: first.ID(), NextSeq: 2})
		expectCommit(t, <-c.send(resumed, "B"), 2, 2)
	})
}

func TestAForgottenClientIsReadyAndItsCommandsEndUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		resumed := c.dialed(t, intake.Serving, submit.Config{Client: 7, NextSeq: 1})
		c.serve()
		expectError(t, (<-c.send(resumed, "A")).Err, submit.ErrUnknown, submit.ErrForgotten)
	})
}

// The earlier process dials while disks are low, and wakes after its successor is ready but before that has sent anything.
func TestAProcessThatDialedOnLowDisksDoesNotEndItsSuccessor(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		first := c.registered()
		c.commit(t, first, "A")
		config := submit.Config{Client: first.ID(), NextSeq: 2}
		hung := c.dialed(t, lowDisks, config)
		synctest.Wait()
		successor := c.dialed(t, intake.Serving, config)
		c.commit(t, hung, "B")
		c.serve()
		if failure = (<-c.send(successor, "B")).Err; failure != nil {
			expectError(t, failure, submit.ErrUnknown, submit.ErrConflict)
		}
		c.expectLog("A", "B")
	})
	knownbug.Always(t, "A process that resumed on low disks can end its successor", failure)
}
