package intake_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/submit"
)

// commit submits commands in turn. Those with a question mark time out, and are committed all the same.
func (c *cluster) commit(t *testing.T, client *submit.Client, commands ...string) {
	for _, command := range commands {
		data, late := strings.CutSuffix(command, "?")
		if late {
			expectError(t, client.Submit(within(t, time.Second), []byte(data)).Err, submit.ErrUnknown)
			continue
		}
		stop := c.serve()
		if r := <-c.send(client, data); r.Err != nil {
			t.Fatal(r.Err)
		}
		stop()
	}
}

// The application resumes at one more than the number of its stored commits.
func TestResumingAfterSubmitsThatTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, sequencer.DefaultLimits)
		first := c.registered()
		c.commit(t, first, "A", "B?", "C", "D?", "E", "F?")
		c.serve()
		time.Sleep(time.Second)
		first.Close()
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 4})
		for i, data := range []string{"B", "D", "F"} {
			expectCommit(t, <-c.send(resumed, data), uint64(2*i+2), uint64(2*i+2))
		}
		expectCommit(t, <-c.send(resumed, "E"), 7, 7) // a new command, with an old one's bytes
		c.expectLog("A", "B", "C", "D", "E", "F", "E")
	})
}

func TestACommandThatMayBeOlderThanTheWindowIsNotCalledRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := sequencer.DefaultLimits
		limits.Window = 2
		c := newCluster(t, 1, limits)
		first := c.registered()
		c.commit(t, first, "A?", "B", "C", "D")
		c.serve()
		resumed := c.client(submit.Config{Client: first.ID(), NextSeq: 4})
		expectError(t, (<-c.send(resumed, "A")).Err, submit.ErrUnknown, submit.ErrConflict)
		c.expectLog("A", "B", "C", "D")
	})
}
