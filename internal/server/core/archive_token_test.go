package core_test

// Of two copies of an archive that nothing else tells apart, only one goes on.

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/client/remote"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/stream"
)

func isOutdated(err error) bool {
	return isRefusal(err) && strings.Contains(err.Error(), "another copy of this archive has been written")
}

// followAside runs a writer until the test ends, and sends its error if it ends sooner.
func (c *cluster) followAside(objects archive.Store, ended chan<- error) {
	ctx, stop := context.WithCancel(c.ctx)
	writer, done := c.archiver(objects), make(chan struct{})
	go func() {
		defer close(done)
		if err := writer.Follow(ctx); err != nil {
			ended <- err
		}
	}()
	c.t.Cleanup(func() {
		stop()
		<-done
	})
}

func TestACloneWhoseOriginalHasBeenWrittenSinceReleasesNoCommands(t *testing.T) {
	between := map[string]func(*cluster){"at once": func(*cluster) {}, "after a blackout": func(c *cluster) { c.blackout() }}
	for name, event := range between {
		for _, host := range []string{"", "another machine"} {
			virtual.Run(t, name+" "+host, func(t *testing.T) {
				c, original := newCluster(t, 1), new(archivetest.Store)
				c.archiveOnce(original)
				cloned := clone{copyOf(original), original, host}
				c.archiveOnce(original)
				event(c)
				c.submitApart(c.dial(), 6)
				c.outliveRetention()
				for _, register := range []string{"", "main"} {
					if err := c.archiveAs("archiver", register, cloned); !isOutdated(err) {
						t.Errorf("with --register %q, the clone's writer says %v", register, err)
					}
				}
				c.must(c.wrongExpiry())
				c.archiveOnce(original)
				if c.wrongExpiry() == nil {
					t.Error("the original's writer releases nothing")
				}
			})
		}
	}
}

func TestACloneThatLacksReportedCommandsReleasesNone(t *testing.T) {
	beforeAndAfterFinalize(t, func(t *testing.T, c *cluster) {
		original := new(archivetest.Store)
		c.archiveOnce(original)
		cloned := clone{copyOf(original), original, ""}
		c.submitApart(c.dial(), 3)
		c.archiveOnce(original)
		c.submitApart(c.dial(), 3)
		c.outliveRetention()
		for _, register := range []string{"", "main"} {
			if err := c.archiveAs("archiver", register, cloned); !isOutdated(err) {
				t.Errorf("with --register %q, the clone's writer says %v", register, err)
			}
		}
		c.must(c.wrongExpiry())
	})
}

func TestTheLastReportCountsUntilTheFirstToken(t *testing.T) {
	between := map[string]func(*cluster){
		"blackout": func(c *cluster) { c.blackout() },
		"finalize": func(c *cluster) { c.must(c.cores[0].Decide(c.ctx, metadata.Finalize{Format: stream.Format7})) },
	}
	for name, event := range between {
		virtual.Run(t, name, func(t *testing.T) {
			c, original := newCoreIn(t, stream.Format6), new(archivetest.Store)
			c.archiveOnce(original)
			cloned := clone{copyOf(original), original, ""}
			c.submitApart(c.dial(), 3)
			c.archiveOnce(original)
			event(c)
			c.submitApart(c.dial(), 3)
			c.outliveRetention()
			if err := c.archiveAs("archiver", "main", cloned); !isOutdated(err) {
				t.Errorf("the clone's writer says %v", err)
			}
			c.must(c.wrongExpiry())
			c.archiveOnce(original)
		})
	}
}

func TestACloneThatLacksWhatTheBackupReportsReleasesNoCommands(t *testing.T) {
	beforeAndAfterFinalize(t, func(t *testing.T, c *cluster) {
		original := new(archivetest.Store)
		c.archiveOnce(original)
		cloned := clone{copyOf(original), original, ""}
		c.submitApart(c.dial(), 3)
		c.archiveOnce(original)
		c.restoreAndGoOn(c.backUp())
		c.outliveRetention()
		if err := c.archiveAs("archiver", "", cloned); !isOutdated(err) {
			t.Errorf("the clone's writer says %v", err)
		}
		c.must(c.wrongExpiry())
		c.archiveOnce(original)
	})
}

func TestACloneOfAnIdleArchiveReleasesNoCommandsBeforeFinalize(t *testing.T) {
	for host, register := range map[string]string{"": "", "another machine": "main"} {
		virtual.Run(t, host, func(t *testing.T) {
			c, original := newCoreIn(t, stream.Format6), new(archivetest.Store)
			c.archiveOnce(original)
			cloned := clone{copyOf(original), original, host}
			c.archiveOnce(original)
			c.submitApart(c.dial(), 6)
			c.outliveRetention()
			if err := c.archiveAs("archiver", register, cloned); !isOutdated(err) {
				t.Errorf("the clone's writer says %v", err)
			}
			c.must(c.wrongExpiry())
			c.must(c.archiveAs("archiver", register, clone{original, original, host}))
		})
	}
}

// mountCloneUnderFollower returns an error if the cores then delete commands.
func (c *cluster) mountCloneUnderFollower(objects *archivetest.Store) error {
	c.followAside(objects, make(chan error, 1)) // It may refuse.
	time.Sleep(5 * time.Second)
	cloned := objects.Objects()
	time.Sleep(20 * time.Second)
	objects.SetObjects(cloned)
	c.submitApart(c.dial(), 6)
	c.outliveRetention()
	return c.wrongExpiry()
}

func TestACloneThatIsMountedUnderAFollowerReleasesNoCommands(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCluster(t, 1), new(archivetest.Store)
		c.must(c.mountCloneUnderFollower(objects))
		c.checkOnlyReplaceReleases(objects)
	})
}

func (c *cluster) checkOnlyReplaceReleases(objects *archivetest.Store) {
	if problem := c.cores[0].Status().GetAgreement().GetArchives()[0].GetProblem(); !strings.Contains(problem, "--replace") {
		c.t.Errorf("status has the problem %q", problem)
	}
	writer := c.archiver(objects)
	writer.Registry = &remote.Registry{Cluster: c.remoteAs(identity.Operator), Location: "s3://history", Name: "main", Replace: true}
	_, err := writer.Once(c.ctx)
	c.must(err)
	time.Sleep(10 * time.Second)
	if c.wrongExpiry() == nil {
		c.t.Error("the operator's word releases nothing")
	}
	c.checkArchive(objects, 1)
}

func TestACloneThatIsMountedUnderAFollowerReleasesNoCommandsBeforeFinalize(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCoreIn(t, stream.Format6), new(archivetest.Store)
		c.must(c.mountCloneUnderFollower(objects))
		c.checkOnlyReplaceReleases(objects)
	})
}

// The follower's runs make the clone as new as the last report, and the next writer has no token of its own.
func TestACloneReleasesNoCommandsAfterTheFollowerThatItWasMountedUnderHasEnded(t *testing.T) {
	for _, lives := range []time.Duration{0, time.Second, time.Minute} {
		t.Run(lives.String(), func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				c, objects := newCoreIn(t, stream.Format6), new(archivetest.Store)
				stop := c.follow(c.archiver(objects))
				time.Sleep(5 * time.Second)
				cloned := objects.Objects()
				c.submitApart(c.dial(), 2)
				time.Sleep(20 * time.Second)
				objects.SetObjects(cloned)
				c.submitApart(c.dial(), 4)
				time.Sleep(lives)
				stop()
				c.followAside(objects, make(chan error, 1))
				c.outliveRetention()
				c.must(c.wrongExpiry())
			})
		})
	}
}

func TestACloneOfAnIdleFollowersArchiveReleasesNoCommandsBeforeFinalize(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, original := newCoreIn(t, stream.Format6), new(archivetest.Store)
		stop := c.follow(c.archiver(original))
		time.Sleep(2 * time.Minute)
		cloned := clone{copyOf(original), original, ""}
		time.Sleep(3 * time.Minute)
		stop()
		c.submitApart(c.dial(), 6)
		c.outliveRetention()
		if err := c.archiveAs("archiver", "", cloned); !isOutdated(err) {
			t.Errorf("the clone's writer says %v", err)
		}
		c.must(c.wrongExpiry())
		c.archiveOnce(original)
	})
}

// A copy that has the same token may lack what was stored after that, and may yet be the one that goes on.
func TestAStoreThatTakesNoTokenReleasesWhatItHadBeforeItsLast(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCluster(t, 1), new(archivetest.Store)
		c.submitApart(c.dial(), 3)
		c.archiveOnce(objects)
		refuse := func(prefix string) {
			objects.Before(func(call, name string) error {
				if call == "put" && strings.HasPrefix(name, prefix) {
					return errors.New("read-only file system")
				}
				return nil
			})
		}
		refuse("tokens/")
		c.followAside(objects, make(chan error, 1))
		c.submitApart(c.dial(), 3)
		time.Sleep(15 * time.Second)
		refuse("")
		c.submitApart(c.dial(), 1) // From here on the follower fails at once, each time it begins.
		time.Sleep(10 * time.Second)
		for _, step := range []struct{ before, oldest uint64 }{{3, 3}, {6, 4}} {
			_ = c.trim(step.before, true) // It may have to wait.
			time.Sleep(15 * time.Second)
			if oldest := c.cores[0].Status().GetOldestIndex(); oldest < 3 || oldest > step.oldest {
				t.Errorf("after a trim before %d, the log begins at %d", step.before, oldest)
			}
		}
		objects.Before(nil)
		time.Sleep(15 * time.Second)
		if oldest := c.cores[0].Status().GetOldestIndex(); oldest != 6 {
			t.Errorf("once the store is mended, the log begins at %d", oldest)
		}
	})
}

// The cluster was restored elsewhere, and nobody can tell these cores.
func TestTheFollowerOfAReplacedHistoryLeavesTheTokenAlone(t *testing.T) {
	const receipt, token = "00000000000000000002-00009000000000000000.receipt", "tokens/00009000000000000000-00000000000000000002_NEW"
	virtual.Test(t, func(t *testing.T) {
		c, objects, ended := newCluster(t, 1), new(archivetest.Store), make(chan error, 1)
		c.followAside(objects, ended)
		time.Sleep(5 * time.Second)
		stored := objects.Objects()
		stored[receipt], stored[token] = nil, nil
		objects.SetObjects(stored)
		time.Sleep(20 * time.Second)
		if _, kept := objects.Objects()[token]; !kept {
			t.Error("it has deleted the new history's token")
		}
		if len(ended) == 0 || !isRefusal(<-ended) {
			t.Error("it is not refused")
		}
	})
}

func TestAFollowerOfAnIdleStreamOutdatesAClone(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		original := c.startArchiving()
		time.Sleep(time.Minute)
		cloned := clone{copyOf(original), original, ""}
		time.Sleep(13 * time.Second)
		if err := c.archiveAs("archiver", "main", cloned); !isOutdated(err) {
			t.Errorf("the clone's writer says %v", err)
		}
	})
}

func TestOfFollowersAtEqualCopiesOnlyThoseOfOneGoOn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, original := newCluster(t, 1), new(archivetest.Store)
		c.archiveOnce(original)
		copies := []archive.Store{original, clone{copyOf(original), original, ""}}
		ended := []chan error{make(chan error, 2), make(chan error, 2)}
		for i := range 4 {
			c.followAside(copies[i%2], ended[i%2])
		}
		c.submitApart(c.dial(), 6)
		c.outliveRetention()
		winner := min(len(ended[0]), 1)
		if len(ended[winner]) != 0 || len(ended[1-winner]) != 2 {
			t.Fatalf("%d writers of the original have ended, and %d of the clone", len(ended[0]), len(ended[1]))
		}
		if err := <-ended[1-winner]; !isOutdated(err) {
			t.Error(err)
		}
		if c.wrongExpiry() == nil {
			t.Error("the others release nothing")
		}
		c.checkArchive(copies[winner], 1)
	})
}

func TestAnOutdatedCopyGoesOnOnlyIfItReplacesTheOther(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, original := newCluster(t, 1), new(archivetest.Store)
		c.archiveOnce(original)
		cloned := clone{copyOf(original), original, ""}
		c.submitApart(c.dial(), 3)
		c.archiveOnce(original)
		writer := c.archiver(cloned)
		writer.Registry = &remote.Registry{Cluster: c.remoteAs(identity.Operator), Location: "s3://history", Name: "main", Replace: true}
		_, err := writer.Once(c.ctx)
		c.must(err)
		c.must(c.archiveAs("archiver", "", cloned))
		c.checkArchive(cloned, 1)
		if err := c.archiveAs("archiver", "main", original); !isOutdated(err) {
			t.Errorf("the original's writer says %v", err)
		}
	})
}

func TestAnArchiveKeepsItsPlaceWhenRestoresTakeItsTokenBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCluster(t, 1), new(archivetest.Store)
		c.archiveOnce(objects)
		early := c.backUp()
		for range 3 {
			c.archiveOnce(objects)
		}
		late := c.backUp()
		c.restoreAndGoOn(early)
		c.archiveOnce(objects)
		c.restoreAndGoOn(late)
		c.archiveOnce(objects)
	})
}
