package progress

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/node/health"
	"tidewater.example/tidewater/internal/stream"
)

// rig is a board under a stream of ten commands a second, one to a block, in made-up time.
type rig struct {
	*Board
	t    *testing.T
	last uint64
}

func run(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) { test(&rig{Board: NewBoard(), t: t}) })
}

func (r *rig) open(who Subscriber, next Position, keys ...string) *Reader {
	r.t.Helper()
	reader, err := r.Open(who, next, keys...)
	if err != nil {
		r.t.Fatal(err)
	}
	return reader
}

func (r *rig) report(who Subscriber, next Position) {
	r.t.Helper()
	if _, err := r.Report(who, next, false); err != nil {
		r.t.Fatal(err)
	}
}

// flow commits for a while, and calls each after every command.
func (r *rig) flow(d time.Duration, each ...func()) {
	for range d / (100 * time.Millisecond) {
		r.last++
		r.Reach(r.last + 1)
		for _, f := range each {
			f()
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func block(index uint64) *stream.Signed {
	return &stream.Signed{Block: stream.Block{Header: stream.Header{Number: index, FirstIndex: index, Count: 1}}}
}

// take has a reader get and apply one command, and wait for the next.
func take(reader *Reader, index uint64) {
	reader.Handed(block(index))
	reader.Applied(Position{Index: index + 1})
	reader.Waiting()
}

func (r *rig) status(silence time.Duration) *v1.NodeStatus {
	s := &v1.NodeStatus{}
	r.Describe(s, Stream{Head: r.last, Silence: silence})
	return s
}

// want checks the node's state, and its worst subscription to within 1%.
func (r *rig) want(state health.State, name string, lag time.Duration, commands uint64, cause string) {
	r.t.Helper()
	s := r.status(0)
	p := s.GetProgress()[0]
	if health.StateOf(s) != state || p.GetName() != name || p.GetLagCommands() != commands || p.GetCause() != cause ||
		math.Abs(p.GetLagSeconds()-lag.Seconds()) > lag.Seconds()/100 || s.GetLagSeconds() != p.GetLagSeconds() {
		r.t.Errorf("want %s with %q behind by %v and %d commands for cause %q, got %s: %v", state, name, lag, commands, cause, health.StateOf(s), s)
	}
}

func TestLagGoesOnGrowingAndAFastReaderDoesNotHideIt(t *testing.T) {
	run(t, func(r *rig) {
		r.flow(time.Minute)
		stuck, tail := r.open(Subscriber{}, Position{Index: r.last + 1}), r.open(Subscriber{}, Position{Index: r.last + 1})
		stuck.Handed(block(r.last + 1))
		follow := func() { take(tail, r.last) }
		r.flow(10*time.Minute, follow)
		r.want(health.Lagging, "", 10*time.Minute, 6000, health.Application)
		r.flow(24*time.Hour-10*time.Minute, follow)
		r.want(health.Lagging, "", 24*time.Hour, 864_000, health.Application)
		if n := len(r.known.marks); n > 4000 {
			t.Errorf("a day takes %d marks", n)
		}
		stuck.Close()
		r.want(health.Ready, "", 0, 0, "")
	})
}

func TestABacklogFromBeforeTheNodesStartHasItsRealAge(t *testing.T) {
	run(t, func(r *rig) {
		streamNow := time.Now().Add(1000 * time.Hour) // the node's clock is wrong
		r.last = 1000
		r.Reach(r.last + 1)
		r.SetTime(stream.TimeOf(streamNow))
		app := r.open(Subscriber{Name: "app"}, Position{Index: 1})
		for index, age := range []time.Duration{3 * time.Hour, 2 * time.Hour, time.Hour} {
			old := block(uint64(index + 1))
			old.Time = stream.TimeOf(streamNow.Add(-age))
			app.Handed(old)
		}
		app.Applied(Position{Index: 2})
		app.Waiting()
		time.Sleep(time.Minute)
		r.want(health.Lagging, "app", 2*time.Hour+time.Minute, 999, health.Application)
		app.Applied(Position{Index: 4})
		r.want(health.Lagging, "app", time.Hour+time.Minute, 997, health.Line)
	})
}

func TestTheCauseFollowsWhoWaitsForWhom(t *testing.T) {
	run(t, func(r *rig) {
		app, next := r.open(Subscriber{Name: "app"}, Position{Index: 1}), uint64(1)
		everyOther := func(step func()) func() {
			return func() {
				if r.last%2 == 0 {
					step()
					next++
				}
			}
		}
		r.flow(time.Minute, everyOther(func() { take(app, next) }))
		r.want(health.Lagging, "app", 30*time.Second, 300, health.Line)

		r.flow(10*time.Second, everyOther(func() { app.Applied(Position{Index: next}); app.Waiting(); app.Handed(block(next)) }))
		r.want(health.Lagging, "app", 35100*time.Millisecond, 351, health.Application)

		// All was sent to another process, and lies in its buffers.
		app.Handed(block(r.last))
		app.Waiting()
		r.flow(10*time.Second, func() { app.Handed(block(r.last)); app.Waiting() })
		r.want(health.Lagging, "app", 45100*time.Millisecond, 451, health.Application)

		take(app, r.last)
		if p := r.status(time.Minute).GetProgress()[0]; p.GetCause() != health.Line || p.GetLagSeconds() != 60 {
			t.Errorf("a minute after it was cut off: %v", p)
		}
	})
}

func TestANameIsMissedUntilItReturnsOrIsForgotten(t *testing.T) {
	run(t, func(r *rig) {
		r.open(Subscriber{Name: "app", Instance: 1}, Position{Index: 1}).Close()
		r.open(Subscriber{Name: "passing", Guest: true}, Position{Index: 1}).Close()
		r.want(health.Ready, "app", 0, 0, "")
		time.Sleep(time.Minute) // with an idle stream
		r.want(health.Unattended, "app", 0, 0, health.Application)

		again := r.open(Subscriber{Name: "app", Instance: 2}, Position{Index: 1})
		r.flow(time.Minute, func() { take(again, r.last) })
		r.Forget("app")
		r.want(health.Ready, "app", 0, 0, "")

		r.Recall("other", Roll{})
		r.want(health.Unattended, "other", 0, 0, health.Application)
		r.Forget("other")
		r.want(health.Ready, "app", 0, 0, "")
	})
}

func TestAWorkerThatStaysAwayAfterARestartIsLate(t *testing.T) {
	run(t, func(r *rig) {
		r.Recall("app", Roll{Generation: 1, Holder: "ada", Held: true})
		r.flow(time.Second)
		time.Sleep(59 * time.Second)
		r.want(health.Unattended, "app", time.Minute, 0, health.Application)
	})
}

func TestANameCanBeForgottenAMomentAfterItsApplicationStops(t *testing.T) {
	run(t, func(r *rig) {
		r.open(Subscriber{Name: "app", Instance: 1}, Position{Index: 1}).Close()
		time.Sleep(time.Second)
		r.Forget("app")
		if time.Sleep(time.Minute); len(r.status(0).GetProgress()) > 0 {
			t.Errorf("status has %v", r.status(0))
		}
	})
}

func TestANameCanBeForgottenWhileItsDeadConnectionLingers(t *testing.T) {
	run(t, func(r *rig) {
		who := Subscriber{Name: "app", Holder: "ada", Instance: 1}
		reader, missed := r.open(who, Position{Index: 1}), func() bool { return !r.status(0).GetProgress()[0].GetGuest() }
		r.report(who, Position{Index: 1})
		r.Forget("app")
		if r.report(who, Position{Index: 1}); !missed() {
			t.Error("one that runs is forgotten")
		}
		if r.Forget("app"); missed() {
			t.Error("one that is silent is still missed")
		}
		if reader.Close(); len(r.status(0).GetProgress()) > 0 {
			t.Errorf("status has %v", r.status(0))
		}
	})
}

func TestAHungApplicationIsNotSaidToHaveGone(t *testing.T) {
	for silence, want := range map[time.Duration]string{
		ReportEvery:      "has gone",
		4 * time.Second:  "has gone", // It was slow, and then ended the call itself.
		30 * time.Second: "has stopped answering",
	} {
		run(t, func(r *rig) {
			who := Subscriber{Name: "app", Instance: 1}
			reader := r.open(who, Position{Index: 1})
			r.report(who, Position{Index: 1})
			reader.Close()
			reader = r.open(who, Position{Index: 1})
			time.Sleep(silence)
			reader.Close()
			time.Sleep(time.Minute)
			if advice := health.Advice(r.status(0)); len(advice) != 1 || !strings.Contains(advice[0], want) {
				t.Errorf("after a silence of %v, the advice is %q", silence, advice)
			}
		})
	}
}

func TestAReaderOfOldCommandsIsNoLagUntilItHasCaughtUp(t *testing.T) {
	run(t, func(r *rig) {
		r.flow(time.Minute)
		tail := r.open(Subscriber{Holder: "operator"}, Position{Index: 1})
		r.flow(time.Minute)
		if s := r.status(0); health.StateOf(s) != health.Ready || len(health.Advice(s)) > 0 {
			t.Errorf("beside a slow tail from the start, the status is %v", s)
		}
		app := r.open(Subscriber{Holder: "depot"}, Position{Index: r.last + 1})
		r.flow(time.Minute)
		r.want(health.Lagging, "", time.Minute, 600, health.Application)
		app.Close()
		take(tail, r.last)
		r.want(health.Ready, "", 0, 0, "")
		tail.Handed(block(r.last + 1))
		r.flow(time.Minute)
		r.want(health.Lagging, "", time.Minute, 600, health.Application)
	})
}

func TestAReaderThatSitsOnACommandWhichCameOnTimeIsLag(t *testing.T) {
	run(t, func(r *rig) {
		r.flow(100 * time.Millisecond) // The node first hears of the stream with this command in it.
		app := r.open(Subscriber{Holder: "depot"}, Position{Index: 1})
		app.Handed(block(1))
		r.flow(time.Minute)
		r.want(health.Lagging, "", time.Minute, 601, health.Application)
	})
}

func TestNamesPastTheLimitStillCount(t *testing.T) {
	run(t, func(r *rig) {
		r.flow(time.Minute)
		for i := range MaxWorkers {
			r.report(Subscriber{Name: fmt.Sprint("app-", i)}, Position{Index: r.last + 1})
		}
		extra := Subscriber{Name: "extra", Instance: 7}
		r.open(extra, Position{Index: 1})
		r.report(extra, Position{Index: 301})
		r.want(health.Lagging, queuedKey, 30*time.Second, 300, health.Application)
		if s := r.status(0); len(s.GetProgress()) != MaxWorkers+1 || len(s.GetWarnings()) != 1 {
			t.Errorf("%d entries, and the warnings %q", len(s.GetProgress()), s.GetWarnings())
		}
	})
}

// BenchmarkBlock is what one block costs a node with one subscription.
func BenchmarkBlock(b *testing.B) {
	board, next := NewBoard(), block(0)
	reader, _ := board.Open(Subscriber{Name: "app"}, Position{Index: 1})
	for b.Loop() {
		next.FirstIndex++
		board.Reach(next.NextIndex())
		board.SetTime(1)
		reader.Waiting()
		reader.Handed(next)
		reader.Applied(Position{Index: next.NextIndex()})
	}
}

func TestAWorkerThatComesLateDoesNotBlameTheLine(t *testing.T) {
	run(t, func(r *rig) {
		r.Reach(1)
		r.flow(time.Minute)
		reader := r.open(Subscriber{Name: "app"}, Position{Index: 1})
		reader.Waiting()
		r.flow(3 * time.Second)
		if p := r.status(0).GetProgress()[0]; p.GetCause() != health.Application {
			t.Errorf("its progress is %v", p)
		}
	})
}
