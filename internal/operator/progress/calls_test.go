package progress

import (
	"context"
	"fmt"
	"testing"
	"time"
)

// line is a connection whose machine answers until it is switched off.
type line struct {
	closed bool
	offAt  time.Time
}

func (l *line) Unanswered() (time.Duration, bool) {
	if l.offAt.IsZero() {
		return 0, !l.closed
	}
	return time.Since(l.offAt), !l.closed
}

func (r *rig) call(instance uint64, on *line, from uint64, keys ...string) *Reader {
	return r.OpenCall(worker(instance), Position{from, 7}, Call{Life: context.Background(), Line: on, Keys: keys})
}

// read gives a worker a page, and returns the index after it.
func (r *rig) read(instance uint64, on *line, from uint64, keys ...string) uint64 {
	reader := r.call(instance, on, from, keys...)
	reader.Answered(r.last+1, r.last+1)
	reader.Close()
	return r.last + 1
}

// poll has a worker read from the start, on a line for each call, for longer than it takes to miss another.
func (r *rig) poll(instance uint64, keys ...string) {
	next := uint64(1)
	r.flow(2*MissedAfter, func() { next = r.read(instance, &line{closed: true}, next, keys...) })
}

// follow is poll for a worker that subscribes and reports.
func (r *rig) follow(instance uint64) {
	on := &line{}
	r.call(instance, on, 1)
	r.flow(2*MissedAfter, func() { r.ReportFrom(on, worker(instance), Position{r.last + 1, 7}) })
}

func TestASecondWorkerIsToldFromARestartWhateverTheInstances(t *testing.T) {
	one, short := Crew{Workers: 1, Most: 1}, Crew{Workers: 1, Most: 2}
	for name, scene := range map[string]struct {
		play func(r *rig, first, second uint64)
		want Crew
	}{
		"a stuck stream ends after the second has begun": {func(r *rig, first, second uint64) {
			stuck := r.call(first, &line{}, 1)
			r.follow(second)
			stuck.Close()
			time.Sleep(MissedAfter)
		}, short},
		"a stream's machine is switched off before": {func(r *rig, first, second uint64) {
			dead := r.call(first, &line{offAt: time.Now()}, 1)
			r.follow(second)
			dead.Close()
			time.Sleep(MissedAfter)
		}, one},
		"word of a stream's end comes a moment late": {func(r *rig, first, second uint64) {
			time.AfterFunc(endTakes/2, r.call(first, &line{}, 1).Close)
			r.follow(second)
		}, one},
		"a poller is stuck in a page, and holds its line": {func(r *rig, first, second uint64) {
			held := &line{}
			r.read(first, held, 1)
			time.Sleep(time.Minute)
			r.poll(second)
			held.closed = true
		}, short},
		"a poller hangs up in a page": {func(r *rig, first, second uint64) {
			held := &line{}
			r.read(first, held, r.read(first, held, 1))
			held.closed = true
			r.poll(second)
		}, one},
		"a poller that dials for each call has long been silent": {func(r *rig, first, second uint64) {
			r.poll(first)
			time.Sleep(MissedAfter)
			r.poll(second)
		}, one},
		"such a poller had other keys": {func(r *rig, first, second uint64) {
			r.poll(first, "west/")
			time.Sleep(MissedAfter)
			r.poll(second, "east/")
		}, short},
	} {
		for _, instances := range [][2]uint64{{1, 2}, {7, 7}, {0, 0}} {
			t.Run(fmt.Sprint(name, instances), func(t *testing.T) {
				run(t, func(r *rig) {
					r.flow(time.Second)
					scene.play(r, instances[0], instances[1])
					r.wantCrew(scene.want)
				})
			})
		}
	}
}

func TestAWorkerMayGoOnFromItsLastCommandOrPastThoseOfOtherKeys(t *testing.T) {
	for from, most := range map[uint64]uint32{2: 2, 3: 1, 9: 1, 10: 2} {
		run(t, func(r *rig) {
			first := r.call(7, &line{closed: true}, 1, "west/")
			first.Answered(3, 9)
			first.Close()
			r.call(7, &line{}, from, "west/")
			r.wantCrew(Crew{Workers: 1, Most: most})
		})
	}
}

func TestAReportThatFitsTwoWorkersCountsForNeither(t *testing.T) {
	run(t, func(r *rig) {
		r.call(7, &line{}, 1)
		r.call(7, &line{}, 1)
		r.ReportFrom(&line{}, worker(7), Position{9, 7})
		if p := r.status(0).GetProgress(); p[0].GetSubscribers() != 1 {
			t.Errorf("status has %v", p)
		}
		if s := r.Standing("billing"); s.Index != 1 || !s.Anonymous {
			t.Errorf("the name stands at %+v", s)
		}
	})
}

func TestCallersWithEverNewInstancesLeaveNothingBehind(t *testing.T) {
	run(t, func(r *rig) {
		r.flow(10*time.Minute, func() { r.read(r.last, &line{closed: true}, r.last) })
		if n := len(r.readers); n > 60 {
			t.Errorf("the board has %d readers", n)
		}
		if r.readers[0].call.Line != nil {
			t.Error("a reader keeps a closed line")
		}
	})
}

func TestARetryStandsInForNoWorker(t *testing.T) {
	for name, retry := range map[string]func(*rig){
		"on a line for each call": func(r *rig) { r.read(1, &line{closed: true}, r.last) },
		"on two lines of a pool":  func(r *rig) { r.read(1, &line{}, r.last+1); r.read(1, &line{}, r.last) },
		"anew, with other keys":   func(r *rig) { r.read(2, &line{closed: true}, r.last, "east/") },
	} {
		run(t, func(r *rig) {
			r.Recall("billing", Roll{Most: 2})
			r.poll(1)
			retry(r)
			time.Sleep(2 * endTakes)
			if s := r.Standing("billing"); s.Workers != 1 {
				t.Errorf("%s: the name stands at %+v", name, s)
			}
		})
	}
}

func TestWorkersOfSeveralKeysRestartAsThemselves(t *testing.T) {
	run(t, func(r *rig) {
		for start := range uint64(3) {
			next := []uint64{1, 1, 1}
			r.flow(time.Second, func() {
				for i, key := range []string{"north/", "south/", "west/"} {
					next[i] = r.read(10*start+uint64(i)+1, &line{closed: true}, next[i], key)
				}
			})
			r.wantCrew(Crew{Workers: 3, Most: 3})
		}
	})
}
