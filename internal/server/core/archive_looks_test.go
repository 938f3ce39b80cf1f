package core_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/operator/admin"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/storage/archive/remote"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// newCoreIn returns a cluster of one core, with a format in force.
func newCoreIn(t *testing.T, format stream.Format) *cluster {
	c := newCluster(t, 1)
	c.stop(0)
	c.disks[0].Replace(dataDir, nil)
	c.must(store.FormatIn(format, c.disks[0], dataDir, store.Identity{Cluster: c.authority.Core(0).Cluster(), Cores: 1}, 0))
	c.founding = true
	c.start(0)
	return c
}

func beforeAndAfterFinalize(t *testing.T, test func(*testing.T, *cluster)) {
	for _, format := range []stream.Format{stream.Format5, stream.Format6} {
		virtual.Run(t, fmt.Sprint("format ", format), func(t *testing.T) { test(t, newCoreIn(t, format)) })
	}
}

// wrongExpiry is for a cluster whose registered archive lacks its first command.
func (c *cluster) wrongExpiry() error {
	time.Sleep(5 * time.Second)
	if c.cores[0].Status().GetOldestIndex() > 1 {
		return errors.New("the retention has deleted what a registered archive lacks")
	}
	return nil
}

// outliveRetention leaves all commands due for deletion.
func (c *cluster) outliveRetention() {
	c.retainOnAll(store.Retention{Age: 2 * time.Second})
	time.Sleep(30 * time.Second)
}

func TestNothingThatAnArchiveHasLostIsDeletedBeforeFinalize(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCoreIn(t, stream.Format5), new(archivetest.Store)
		c.archiveOnce(objects)
		earlier := objects.Objects()
		c.submitApart(c.dial(), 6)
		c.archiveOnce(objects)
		whole := objects.Objects()
		objects.SetObjects(earlier)
		if c.trimBeside(objects, 3) == nil || c.trim(3, true) == nil {
			t.Fatal("the cores have trimmed what the registered archive no longer has")
		}
		c.outliveRetention()
		c.must(c.wrongExpiry())

		objects.SetObjects(whole)
		c.must(c.trimBeside(objects, 3))
		c.archiveOnce(objects)
		c.awaitOldest(0, 6)
	})
}

func TestNothingIsDeletedOnTheReportOfAWriterOfTheLastRelease(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c := newCoreIn(t, stream.Format5)
		c.submitApart(c.dial(), 6)
		c.must(c.cores[0].Decide(c.ctx, facts.RegisterArchive{Name: "main", ID: "LOST"}))
		c.must(c.cores[0].Decide(c.ctx, facts.ReportArchive{ID: "LOST", NextIndex: 7, ReadsFormat: stream.Format5, Branch: c.lastBranch()}))
		if c.trim(3, true) == nil {
			failure = errors.New("the cores have trimmed with no look at the archive")
		}
	})
	knownbug.Always(t, "While a core or a writer of v0.4.0 runs, the cores can delete what an archive's store has lost", failure)
}

func (c *cluster) lastBranch() uint64 {
	head, err := c.remoteAs(identity.Operator).Head(c.ctx, true)
	c.must(err)
	return head.Last.Branch.Number
}

func TestNoOldLookAtOneOfTwoArchivesLicensesADeletion(t *testing.T) {
	beforeAndAfterFinalize(t, func(_ *testing.T, c *cluster) {
		near, far := new(archivetest.Store), new(archivetest.Store)
		c.confirmOnlyOneOf(near, far)
		c.await(0, "it says what the retention waits for", func(s *v1.NodeStatus) bool {
			return slices.ContainsFunc(s.GetAgreement().GetRetentionNotes(), func(n string) bool { return strings.Contains(n, "the archive far") })
		})
		whole := near.Objects()
		for range 2 { // The look is a minute old at first, and then only a moment.
			near.SetObjects(nil)
			c.archiveFarBeside(far, near)
			c.must(c.wrongExpiry())
			near.SetObjects(whole)
			c.archiveOnce(near)
		}
	})
}

func TestASlowLookDoesNotReviveAnOldOneAtAnotherArchive(t *testing.T) {
	beforeAndAfterFinalize(t, func(_ *testing.T, c *cluster) {
		near, far := c.startArchiving(), new(archivetest.Store)
		c.submitApart(c.dial(), 6)
		c.archiveFar(far)
		time.Sleep(10 * time.Second)
		c.outliveRetention()
		wakesAt := time.Now().Add(facts.LookLife + 5*time.Second)
		near.Before(func(string, string) error { time.Sleep(time.Until(wakesAt)); return nil })
		c.archiveFar(far)
		whole := far.Objects()
		far.SetObjects(nil)
		time.Sleep(time.Until(wakesAt) + 10*time.Second)
		c.must(c.wrongExpiry())

		far.SetObjects(whole)
		c.archiveFar(far)
		c.awaitOldest(0, 6)
	})
}

// clone is a store that has the stamps of another.
type clone struct {
	archive.Store
	original archive.Store
	host     string
}

func (c clone) Stamp(ctx context.Context, name string) (string, error) {
	return c.original.Stamp(ctx, name)
}

func (c clone) Host() (string, error) { return c.host, nil }

// cloneBehindRetention returns that of a registered archive, which lacks all commands that are due for deletion.
func (c *cluster) cloneBehindRetention(host string) clone {
	original := new(archivetest.Store)
	c.archiveOnce(original)
	c.submitApart(c.dial(), 6)
	c.outliveRetention()
	return clone{copyOf(original), original, host}
}

func (c *cluster) archiveAs(operator, register string, objects archive.Store) error {
	writer := c.archiver(objects)
	cores := remote.New(c.ctx, c.authority.Credentials(identity.Operator, operator), c.net, c.addresses)
	writer.Source, writer.Registry = cores, &remote.Registry{Cluster: cores, Location: "s3://history", Name: register}
	_, err := writer.Once(c.ctx)
	return err
}

func TestACloneOfAnArchivesVolumeReleasesNoCommands(t *testing.T) {
	for operator, host := range map[string]string{"other": "", "archiver": "another machine"} {
		virtual.Run(t, operator, func(t *testing.T) {
			c := newCluster(t, 1)
			cloned := c.cloneBehindRetention(host)
			if err := c.archiveAs(operator, "", cloned); err == nil || !strings.Contains(err.Error(), "may be a clone") {
				t.Errorf("the clone's writer: %v", err)
			}
			c.must(c.wrongExpiry())
			c.must(c.archiveAs(operator, "main", cloned))
			if err := c.archiveAs("archiver", "main", cloned.original); err == nil || !strings.Contains(err.Error(), "has moved on") {
				t.Errorf("the original's writer, after a move to the clone: %v", err)
			}
		})
	}
}

func TestNoTrimBesideACloneAnswersForTheOriginal(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, original := newCluster(t, 1), new(archivetest.Store)
		c.submitApart(c.dial(), 6)
		c.archiveOnce(original)
		cloned := clone{copyOf(original), original, "another machine"}
		original.SetObjects(nil)
		if c.trimBeside(cloned, 3) == nil {
			t.Error("the cores have trimmed what only the clone has")
		}
	})
}

func TestTwoOperatorsShareAnArchiveOnceEachHasRegisteredIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		objects := c.startArchiving()
		time.Sleep(5 * time.Second)
		c.must(c.archiveAs("other", "main", objects))
		c.must(c.archiveAs("other", "", objects))
		c.must(c.archiveAs("archiver", "", objects))
		c.submitApart(c.dial(), 3)
		time.Sleep(15 * time.Second)
		c.must(c.trim(3, true))
	})
}

const cloneIssue = "A clone of an archive passes for the original on a machine that has written it"

func TestACloneOfAWritersWholeMachineReleasesNoCommands(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		_ = c.archiveAs("archiver", "", c.cloneBehindRetention("")) // It may refuse.
		failure = c.wrongExpiry()
	})
	knownbug.Always(t, cloneIssue, failure)
}

func TestAnArchiveOfTheLastReleaseEndsNoLooksAtAnother(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCoreIn(t, stream.Format5), new(archivetest.Store)
		c.submitApart(c.dial(), 6)
		c.archiveOnce(objects)
		c.must(c.cores[0].Decide(c.ctx, facts.RegisterArchive{Name: "old", ID: "OLD"}))
		c.must(c.cores[0].Decide(c.ctx, facts.ReportArchive{ID: "OLD", NextIndex: 6, ReadsFormat: stream.Format5, Branch: c.lastBranch()}))
		whole := objects.Objects()
		objects.SetObjects(nil)
		if c.trim(3, true) == nil {
			t.Error("the cores have trimmed what the new writer's archive no longer has")
		}
		c.outliveRetention()
		c.must(c.wrongExpiry())

		objects.SetObjects(whole) // Nothing waits for the old writer, and its report still holds the rest back.
		c.must(c.trimBeside(objects, 3))
		c.archiveOnce(objects)
		c.awaitOldest(0, 5)
		time.Sleep(5 * time.Second)
		c.check(0, 5)
	})
}

// hung is a store that answers nothing until a channel is closed.
func hung(until <-chan struct{}) *archivetest.Store {
	store := new(archivetest.Store)
	store.Before(func(string, string) error { <-until; return errors.New("no answer") })
	return store
}

// twoArchivesBehindRetention returns two that have all commands, which are due for deletion.
func (c *cluster) twoArchivesBehindRetention() (near, far *archivetest.Store) {
	near, far = new(archivetest.Store), new(archivetest.Store)
	c.submitApart(c.dial(), 6)
	c.archiveOnce(near)
	c.archiveFar(far)
	c.outliveRetention()
	return near, far
}

func TestASingleRunDoesNotWaitForAnotherArchivesHungStore(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c, woken := newCluster(t, 1), make(chan struct{})
		near, far := c.twoArchivesBehindRetention()
		wake := sync.OnceFunc(func() { close(woken) })
		defer wake()
		waking, began := time.AfterFunc(facts.LookLife+5*time.Second, wake), time.Now() // on the virtual clock
		c.archiveFarBeside(far, hung(woken))
		if !waking.Stop() {
			t.Error("the writer waits for as long as the other store hangs")
		}
		if took := time.Since(began); took > facts.LookLife/2 {
			failure = fmt.Errorf("the writer has waited %v for the other store", took)
		}
		c.must(c.wrongExpiry())

		near.Before(func(string, string) error { time.Sleep(time.Second); return nil }) // A slow one still counts.
		c.archiveFarBeside(far, near)
		c.awaitOldest(0, 6)
	})
	knownbug.Always(t, "A single run of `archive` takes 30 s while another archive's store hangs", failure)
}

// sleepUntil has a store answer nothing before a time.
func sleepUntil(objects *archivetest.Store, wakesAt time.Time) {
	objects.Before(func(string, string) error { time.Sleep(time.Until(wakesAt)); return nil })
}

func TestASingleRunLooksAtAStoreThatMustFirstWakeUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		near, far := c.twoArchivesBehindRetention()
		sleepUntil(near, time.Now().Add(facts.LookLife/2))
		c.archiveFarBeside(far, near)
		c.awaitOldest(0, 6)
	})
}

// trimAmong trims on a machine that has stores by their locations. It returns the archives that were called slow.
func (c *cluster) trimAmong(stores map[string]archive.Store, before uint64) (slow []string, _ error) {
	client := admin.Client{Credentials: c.authority.Credentials(identity.Operator, "operator"), Network: c.net}
	return c.lookAmong(stores, before, func(ctx context.Context) error { return client.Trim(ctx, c.addresses, before, true)[0].Err })
}

// lookAmong is trimAmong with a stand-in for the call to the cores.
func (c *cluster) lookAmong(stores map[string]archive.Store, before uint64, trim func(context.Context) error) (slow []string, _ error) {
	open := func(location string) (archive.Store, error) { return stores[location], nil }
	err := c.remoteAs(identity.Operator).ConfirmDuring(c.ctx, before, open, func(a *v1.Archive) { slow = append(slow, a.GetName()) }, trim)
	return slow, err
}

// twoArchivesToTrim returns two that have all commands, and the far one's objects from before it had any.
func (c *cluster) twoArchivesToTrim() (near, far *archivetest.Store, earlier map[string][]byte) {
	near, far = new(archivetest.Store), new(archivetest.Store)
	c.archiveFar(far)
	earlier = far.Objects()
	c.submitApart(c.dial(), 6)
	c.archiveFar(far)
	c.archiveOnce(near)
	return near, far, earlier
}

// The stand-in grants any trim, as a core of v0.4.0 would.
func TestNoCoreIsAskedForATrimOnceALookHasFoundALack(t *testing.T) {
	for name, lostAt := range map[string]time.Duration{"the first": 0, "a later one": 6 * time.Second} {
		t.Run(name, func(t *testing.T) {
			beforeAndAfterFinalize(t, func(t *testing.T, c *cluster) {
				sleepy, quick, earlier := c.twoArchivesToTrim()
				sleepUntil(sleepy, time.Now().Add(20*time.Second))
				if lostAt == 0 {
					quick.SetObjects(earlier)
				} else {
					time.AfterFunc(lostAt, func() { quick.SetObjects(earlier) })
				}
				time.AfterFunc(lostAt+5*time.Second, func() { quick.SetObjects(nil) }) // Later looks fail.
				_, err := c.lookAmong(map[string]archive.Store{"/far": quick, "s3://history": sleepy}, 3,
					func(context.Context) error { t.Error("the cores are asked"); return nil })
				if err == nil || !strings.Contains(err.Error(), "the archive far was just found to have only") {
					t.Errorf("the trim says %v", err)
				}
				time.Sleep(20 * time.Second) // The other look ends.
			})
		})
	}
}

// Beside a silent core a refusal is not known for one, so the trim is not repeated.
func TestNoCoreIsAskedForATrimBeforeASlowLookHasEnded(t *testing.T) {
	beforeAndAfterFinalize(t, func(t *testing.T, c *cluster) {
		sleepy, quick, _ := c.twoArchivesToTrim()
		sleepUntil(sleepy, time.Now().Add(25*time.Second))
		_, err := c.lookAmong(map[string]archive.Store{"/far": quick, "s3://history": sleepy}, 3,
			func(context.Context) error { c.must(c.trim(3, true)); return nil })
		c.must(err)
		c.awaitOldest(0, 3)
	})
}

func TestATrimThatWaitsForAnAnswerEndsWhenAnEarlierOneNoLongerHolds(t *testing.T) {
	for _, fate := range []string{"stays", "is put back", "is emptied", "hangs"} {
		virtual.Run(t, fate, func(t *testing.T) {
			c, ended := newCoreIn(t, stream.Format6), make(chan struct{})
			defer close(ended)
			late, quick, earlier := c.twoArchivesToTrim()
			whole := late.Objects()
			late.SetObjects(nil)
			time.AfterFunc(22*time.Second, func() { late.SetObjects(whole) })
			time.AfterFunc(2*time.Second, func() {
				switch fate {
				case "is put back":
					quick.SetObjects(earlier)
				case "is emptied":
					quick.SetObjects(nil)
				case "hangs":
					quick.Before(func(string, string) error { <-ended; return nil })
				}
			})
			_, err := c.trimAmong(map[string]archive.Store{"/far": quick, "s3://history": late}, 3)
			time.Sleep(facts.LookLife)
			if oldest := c.cores[0].Status().GetOldestIndex(); (err == nil) != (fate == "stays") || (oldest > 1) != (err == nil) {
				t.Errorf("the trim says %v, and the log begins at %d", err, oldest)
			}
		})
	}
}

func TestATrimDoesNotWaitForAHungStoreWhoseFollowerAnswers(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c, woken := newCoreIn(t, stream.Format6), make(chan struct{})
		c.startArchiving()
		c.submitApart(c.dial(), 6)
		time.Sleep(15 * time.Second)
		wake := sync.OnceFunc(func() { close(woken) })
		defer wake()
		waking := time.AfterFunc(time.Minute, wake) // on the virtual clock
		_, err := c.trimAmong(map[string]archive.Store{"s3://history": hung(woken)}, 3)
		c.must(err)
		if !waking.Stop() {
			failure = errors.New("the trim has waited for the store")
		}
	})
	knownbug.Always(t, "`trim` waits for an archive's store that hangs", failure)
}

func TestATrimTakesAFollowersWordOverAnOutdatedCopy(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c, outdated := newCoreIn(t, stream.Format6), new(archivetest.Store)
		outdated.SetObjects(c.startArchiving().Objects())
		deleteObjects(outdated, "places/")
		c.submitApart(c.dial(), 6)
		time.Sleep(15 * time.Second)
		failure = c.trimBeside(outdated, 3)
		c.must(c.trimBeside(new(archivetest.Store), 3))
	})
	knownbug.Always(t, "`trim` refuses beside an outdated copy of an archive", failure)
}

func TestATrimThatWaitsForOneStoreSaysSoAndGoesByNoOldLookAtAnother(t *testing.T) {
	for _, fate := range []string{"stays", "is put back", "hangs"} {
		t.Run(fate, func(t *testing.T) {
			beforeAndAfterFinalize(t, func(t *testing.T, c *cluster) {
				sleepy, quick, earlier := c.twoArchivesToTrim()
				ended := make(chan struct{})
				defer close(ended)
				sleepUntil(sleepy, time.Now().Add(3*facts.LookLife))
				time.AfterFunc(facts.LookLife/2, func() {
					if fate != "stays" {
						quick.SetObjects(earlier)
					}
					if fate == "hangs" {
						quick.Before(func(string, string) error { <-ended; return nil })
					}
				})
				slow, err := c.trimAmong(map[string]archive.Store{"/far": quick, "s3://history": sleepy}, 3)
				if (err == nil) != (fate == "stays") || !slices.Equal(slow, []string{"main"}) {
					t.Errorf("the trim calls %q slow, and says %v", slow, err)
				}
				time.Sleep(3 * facts.LookLife) // The slow look ends.
			})
		})
	}
}

// registerUpToTheLimit returns the store of main, beside which no more archives can be registered.
func (c *cluster) registerUpToTheLimit() *archivetest.Store {
	objects := new(archivetest.Store)
	c.submitApart(c.dial(), 2)
	c.archiveOnce(objects)
	for i := 1; i < facts.MaxArchives; i++ {
		c.must(c.cores[0].Decide(c.ctx, facts.RegisterArchive{Name: fmt.Sprint("other-", i), ID: fmt.Sprint("OTHER", i)}))
	}
	return objects
}

func TestAnArchiveMovesWhileNoMoreCanBeRegistered(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCoreIn(t, stream.Format6)
		objects := c.registerUpToTheLimit()
		c.must(c.archiveAs("other", "main", objects))
		moved := copyOf(objects)
		c.archiveOnce(moved)
		c.must(c.remoteAs(identity.Operator).CheckReach(c.ctx, moved))
		if err := c.archiveAs("other", "main", objects); err == nil || !strings.Contains(err.Error(), "has moved on") {
			t.Errorf("the writer that was left behind: %v", err)
		}
	})
}

func TestNewCredentialsRegisterOneOfEightArchivesBeforeFinalize(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c := newCoreIn(t, stream.Format5)
		objects := c.registerUpToTheLimit()
		failure = c.archiveAs("other", "main", objects)
		if failure != nil && !strings.Contains(failure.Error(), "first release another") {
			t.Error(failure)
		}
		c.must(c.archiveAs("archiver", "", objects))
	})
	knownbug.Always(t, "Until `finalize`, none of eight archives can move or change its writer", failure)
}

func TestATrimLooksAtAFolderThatAnotherMachineWrites(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCluster(t, 1), new(archivetest.Store)
		c.submitApart(c.dial(), 6)
		c.archiveOnce(objects)
		shared := clone{objects, objects, "another machine"}
		failure = c.trimBeside(shared, 3)
		if failure != nil && !strings.Contains(failure.Error(), "--register") {
			t.Error(failure)
		}
		c.must(c.archiveAs("archiver", "main", shared))
		c.must(c.trimBeside(shared, 4))
	})
	knownbug.Always(t, "`trim` refuses an archive that only other machines have written", failure)
}

func TestARetentionGoesOnThoughTwoWritersRunApartAndReadOnlyTheirOwnStores(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c, near, far := newCluster(t, 1), new(archivetest.Store), new(archivetest.Store)
		c.confirmOnlyOneOf(near, far)
		c.archiveFar(far)
		time.Sleep(5 * time.Second)
		if c.cores[0].Status().GetOldestIndex() < 6 {
			failure = errors.New("the cores keep what both archives have")
		}
		c.archiveFarBeside(far, near)
		c.awaitOldest(0, 6)
	})
	knownbug.Always(t, "Two archives with only single runs can stop the retention", failure)
}

func TestACloneBetweenTwoMachinesOfOneArchiveReleasesNoCommands(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c, original := newCluster(t, 1), new(archivetest.Store)
		c.archiveOnce(original)
		c.must(c.archiveAs("other", "main", clone{original, original, "another machine"}))
		c.submitApart(c.dial(), 6)
		c.outliveRetention()
		_ = c.archiveAs("other", "", clone{copyOf(original), original, "another machine"}) // It may refuse.
		failure = c.wrongExpiry()
	})
	knownbug.Always(t, cloneIssue, failure)
}

func TestAFollowerHasAQuietArchiveSignedAnewAfterARevocation(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute))) // A run without commands ends with a minute.
		c := newCluster(t, 3)
		objects := c.startArchiving()
		time.Sleep(5 * time.Second)
		stolen := identity.EffectiveAt(time.Now())
		time.Sleep(5 * time.Second)
		c.submitApart(c.dial(), 2)
		time.Sleep(10 * time.Second)
		before := copyOf(objects)
		revocation, err := c.authority.Revoke("core-1", stolen)
		c.must(err)
		operator := admin.Client{Credentials: c.authority.Credentials(identity.Operator, "operator"), Network: c.net}
		_, err = operator.Credentials.AddRevocations(revocation)
		c.must(errors.Join(err, operator.Revoke(c.ctx, c.addresses[1:], revocation)[0].Err))
		c.stop(0)
		time.Sleep(15 * time.Second)
		if _, err := archive.OpenHistory(c.ctx, before, 0, operator.Credentials); err == nil {
			t.Error("the revoked core had not signed the archive's end")
		}
		_, err = archive.OpenHistory(c.ctx, objects, 0, operator.Credentials)
		c.must(err)
		c.submit(c.dial(), 2, 10)
		time.Sleep(10 * time.Second)
		c.checkArchive(objects, 1)
	})
}
