package core_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/storage/archive/remote"
	"tidewater.example/tidewater/internal/stream"
)

func TestATrimThatIsRunAgainGoesByNoLookOfAnEarlierRun(t *testing.T) {
	for _, pause := range []time.Duration{0, 2 * time.Second} {
		virtual.Run(t, fmt.Sprint("after ", pause), func(t *testing.T) {
			c := newCoreIn(t, stream.Format6)
			away, lost, _ := c.twoArchivesToTrim()
			stores, whole := map[string]archive.Store{"/far": lost, "s3://history": away}, away.Objects()
			away.SetObjects(nil)
			time.AfterFunc(2*time.Second, func() { lost.SetObjects(nil) })
			for range 2 {
				if _, err := c.trimAmong(stores, 3); err == nil || !strings.Contains(err.Error(), "the archive far, as seen from here") {
					t.Fatalf("with both stores empty, the trim says %v", err)
				}
				time.Sleep(pause)
			}
			away.SetObjects(whole)
			_, err := c.trimAmong(stores, 3)
			if oldest := c.cores[0].Status().GetOldestIndex(); err == nil || oldest > 1 {
				t.Errorf("with one store empty, the trim succeeds: %t, and the log begins at %d", err == nil, oldest)
			}
		})
	}
}

// The first run ends after one call, as if interrupted, so its question is still young.
func TestATrimGoesByNoLookOfARunThatHasJustEnded(t *testing.T) {
	beforeAndAfterFinalize(t, func(_ *testing.T, c *cluster) {
		away, lost, _ := c.twoArchivesToTrim()
		stores, whole := map[string]archive.Store{"/far": lost, "s3://history": away}, away.Objects()
		away.SetObjects(nil)
		_, err := c.lookAmong(stores, 3, func(context.Context) error { c.mustBeUnseen(c.trim(3, true)); return nil })
		c.must(err)
		lost.SetObjects(nil)
		away.SetObjects(whole)
		_, err = c.trimAmong(stores, 3)
		c.mustBeUnseen(err)
	})
}

func TestNoRepeatsOfATrimKeepALookBeyondItsLife(t *testing.T) {
	beforeAndAfterFinalize(t, func(_ *testing.T, c *cluster) {
		away, lost, _ := c.twoArchivesToTrim()
		whole := lost.Objects()
		_, err := c.lookAmong(map[string]archive.Store{"/far": lost, "s3://history": new(archivetest.Store)}, 3,
			func(context.Context) error { c.mustBeUnseen(c.trim(3, true)); return nil })
		c.must(err)
		lost.SetObjects(nil)
		for due := time.Now().Add(facts.LookLife); time.Now().Before(due); {
			c.mustBeUnseen(c.trim(3, true))
		}
		ran := make(chan error, 1)
		time.AfterFunc(time.Second, func() { _, err := c.archiver(away).Once(c.ctx); ran <- err })
		c.mustBeUnseen(c.trim(3, true))
		c.must(<-ran)

		lost.SetObjects(whole)
		_, err = c.trimAmong(map[string]archive.Store{"/far": lost, "s3://history": away}, 3)
		c.must(err)
	})
}

func (c *cluster) mustBeUnseen(err error) {
	c.t.Helper()
	if err == nil || !strings.Contains(err.Error(), facts.UnseenText) {
		c.t.Fatalf("without a look at each archive, the trim says %v", err)
	}
}

// The stand-in grants any trim, as a core of v0.4.0 would.
func TestNoCoreIsAskedForATrimOnceAStoreHasStoppedAnswering(t *testing.T) {
	beforeAndAfterFinalize(t, func(t *testing.T, c *cluster) {
		sleepy, quick, _ := c.twoArchivesToTrim()
		ended := make(chan struct{})
		defer close(ended)
		sleepUntil(sleepy, time.Now().Add(20*time.Second))
		time.AfterFunc(3*time.Second, func() { quick.Before(func(string, string) error { <-ended; return nil }) })
		_, err := c.lookAmong(map[string]archive.Store{"/far": quick, "s3://history": sleepy}, 3,
			func(context.Context) error { t.Error("the cores are asked"); return nil })
		if err == nil || !strings.Contains(err.Error(), "the archive far, as seen from here: its store has stopped answering") {
			t.Errorf("the trim says %v", err)
		}
	})
}

func TestALookThatFindsALackCallsOffATrimThatIsUnderWay(t *testing.T) {
	beforeAndAfterFinalize(t, func(t *testing.T, c *cluster) {
		near, far, earlier := c.twoArchivesToTrim()
		_, err := c.lookAmong(map[string]archive.Store{"/far": far, "s3://history": near}, 3, func(ctx context.Context) error {
			far.SetObjects(earlier)
			select {
			case <-ctx.Done():
			case <-time.After(facts.LookLife): // on the virtual clock
				t.Error("the call goes on")
			}
			return ctx.Err()
		})
		if err == nil || !strings.Contains(err.Error(), "called off, but a core may just have made it: the archive far lacks") {
			t.Errorf("the trim says %v", err)
		}
	})
}

func TestATrimThatWaitsForAFollowerOutlastsOneBadRequestToAnotherStore(t *testing.T) {
	for name, request := range map[string]func() error{
		"none":   func() error { return nil },
		"slow":   func() error { time.Sleep(12 * time.Second); return nil },
		"denied": func() error { return errors.New("access denied") },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCoreIn(t, stream.Format6)
			followed, healthy := c.startArchiving(), new(archivetest.Store)
			c.submitApart(c.dial(), 6)
			c.archiveFar(healthy)
			time.Sleep(15 * time.Second)
			began := time.Now()
			sleepUntil(followed, began.Add(20*time.Second))
			var happened atomic.Bool
			healthy.Before(func(string, string) error {
				if time.Since(began) > 2*time.Second && !happened.Swap(true) { // The second look begins.
					return request()
				}
				return nil
			})
			stores := map[string]archive.Store{"/far": healthy, "s3://history": new(archivetest.Store)}
			_, failure := c.trimAmong(stores, 3)
			if failure != nil && (name == "none" || !strings.Contains(failure.Error(), facts.UnseenText)) {
				t.Error(failure)
			}
			time.Sleep(facts.LookLife) // The slow requests end.
			_, err := c.trimAmong(stores, 4)
			c.must(err)
			if name != "none" {
				knownbug.Always(t, "One slow or failed request can fail a `trim` that waits for another archive", failure)
			}
		})
	}
}

// archiveAmong makes a single run on a machine that has stores by their locations, which are also the archives' names.
func (c *cluster) archiveAmong(stores map[string]archive.Store, name string) error {
	w := c.archiver(stores[name])
	open := func(location string) (archive.Store, error) { return stores[location], nil }
	w.Registry = &remote.Registry{Cluster: c.remoteAs(identity.Operator), Location: name, Name: name, Open: open}
	_, err := w.Once(c.ctx)
	return err
}

func TestASingleRunThatReadsAllOfThreeArchivesMovesTheRetention(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c, away := newCoreIn(t, stream.Format6), new(archivetest.Store)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute) // The cluster's own ends before the last run.
		defer cancel()
		c.ctx = ctx
		stores := map[string]archive.Store{"a": new(archivetest.Store), "b": new(archivetest.Store), "c": away}
		c.submitApart(c.dial(), 6)
		for _, name := range []string{"a", "b", "c"} {
			c.must(c.archiveAmong(stores, name))
		}
		c.outliveRetention()
		whole := away.Objects()
		away.SetObjects(nil)
		c.must(c.archiveAmong(stores, "a"))
		c.must(c.wrongExpiry())
		away.SetObjects(whole)
		for range 3 {
			time.Sleep(facts.LookLife + 5*time.Second)
			c.must(c.archiveAmong(stores, "a"))
		}
		time.Sleep(5 * time.Second)
		if c.cores[0].Status().GetOldestIndex() < 6 {
			failure = errors.New("after three runs, the cores keep what all archives have")
		}
		c.must(c.archiveAmong(stores, "a")) // The last run's looks still count.
		c.awaitOldest(0, 6)
	})
	knownbug.Always(t, "With three archives, single runs can stop moving the retention", failure)
}

func TestARefusedFirstWriterLetsNoHalfCopyPassForANewArchive(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCoreIn(t, stream.Format6), new(archivetest.Store)
		c.submitApart(c.dial(), 6)
		var isLate atomic.Bool
		objects.Before(func(call, name string) error {
			if call == "put" && name == ".new" && !isLate.Swap(true) {
				time.Sleep(15 * time.Second)
			}
			return nil
		})
		followed := make(chan error, 1)
		follower := c.archiver(objects)
		time.AfterFunc(5*time.Second, func() { followed <- follower.Follow(c.ctx) })
		t.Cleanup(func() {
			if err := <-followed; err != nil {
				t.Error(err)
			}
		})
		if err := c.archiveAs("archiver", "other", objects); !isRefusal(err) {
			t.Fatalf("the late writer says %v", err)
		}
		c.submitApart(c.dial(), 1)
		time.Sleep(15 * time.Second)
		c.must(c.trim(3, true))

		writeHalfCopy := func(name string) error {
			rest, half := objects.Objects(), new(archivetest.Store)
			maps.DeleteFunc(rest, func(object string, _ []byte) bool { return object == "archive" || strings.HasPrefix(object, "0") })
			half.SetObjects(rest)
			return c.archiveAmong(map[string]archive.Store{name: half}, name)
		}
		if err := writeHalfCopy("early"); err == nil {
			t.Error("a copy without the epoch and the id passes for a new archive")
		} else if !strings.Contains(err.Error(), "lacks the commands 1 to 2") {
			t.Error(err)
		}
		c.archiveOnce(objects)
		if err := writeHalfCopy("late"); err == nil || !strings.Contains(err.Error(), "lacks the commands 1 to 2") {
			t.Errorf("after another run, the writer of such a copy says %v", err)
		}
	})
}

func isRefusal(err error) bool {
	_, is := errors.AsType[*archive.RefusedError](err)
	return is
}
