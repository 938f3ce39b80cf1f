package core_test

// Until finalize, a cluster keeps the several archives that v0.5.0 has let it register.

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/remote"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/stream"
)

// several has archives' stores by name.
type several map[string]*archivetest.Store

// registerSeveral registers archives as v0.5.0 would, and has each copy all commands.
func (c *cluster) registerSeveral(names ...string) several {
	stores := several{}
	for _, name := range names {
		id := strings.Repeat(strings.ToUpper(name), 26)
		stores[name] = new(archivetest.Store)
		stores[name].SetObjects(map[string][]byte{"archive": []byte("tidewater archive " + id + "\n")})
		c.must(c.cores[0].Decide(c.ctx, metadata.RegisterArchive{Name: name, ID: id, Location: "/" + name}))
		c.must(c.archiveAt(name, false, stores[name]))
	}
	return stores
}

// writerAmong returns the writer of an archive, on a machine that can read some other stores too.
func (c *cluster) writerAmong(stores several, name string, readable ...string) *archive.Writer {
	open := func(location string) (archive.Store, error) {
		if !slices.Contains(readable, location[1:]) {
			return nil, errors.New("not mounted")
		}
		return stores[location[1:]], nil
	}
	w := c.archiver(stores[name])
	w.Registry = &remote.Registry{Cluster: c.remoteAs(identity.Operator), Location: "/" + name, Name: name, Open: open}
	return w
}

func (c *cluster) archiveAmong(stores several, name string, readable ...string) {
	c.t.Helper()
	_, err := c.writerAmong(stores, name, readable...).Once(c.ctx)
	c.must(err)
}

// newCoreWithSeveral returns a cluster with six commands, and archives that have them.
func newCoreWithSeveral(t *testing.T, names ...string) (*cluster, several) {
	c := newCoreIn(t, stream.Format6)
	c.submitApart(c.dial(), 6)
	return c, c.registerSeveral(names...)
}

// forEachWish runs a test for each way in which the cores may wish to delete five of those.
func forEachWish(t *testing.T, names []string, test func(*cluster, several)) {
	for name, wish := range map[string]func(*cluster){
		"retention": (*cluster).outliveRetention,
		"trim":      func(c *cluster) { c.wishToTrim(6, true) },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c, stores := newCoreWithSeveral(t, names...)
			wish(c)
			test(c, stores)
		})
	}
}

func TestNoOldLookAtOneOfTwoArchivesLicensesADeletion(t *testing.T) {
	forEachWish(t, []string{"a", "b"}, func(c *cluster, stores several) {
		c.archiveAmong(stores, "a")
		time.Sleep(time.Minute)
		c.await(0, "it says what the deletion waits for", func(s *v1.NodeStatus) bool {
			return slices.ContainsFunc(s.GetAgreement().GetRetentionNotes(), func(n string) bool { return strings.Contains(n, "the archive b") })
		})
		for range 2 { // The look is a minute old at first, and then only a moment.
			whole := stores["a"].Objects()
			stores["a"].SetObjects(nil)
			c.archiveAmong(stores, "b", "a")
			c.must(c.wrongExpiry())
			stores["a"].SetObjects(whole)
			c.archiveAmong(stores, "a")
		}
	})
}

func TestASlowLookDoesNotReviveAnOldOneAtAnotherArchive(t *testing.T) {
	forEachWish(t, []string{"a", "b"}, func(c *cluster, stores several) {
		defer c.follow(c.writerAmong(stores, "a"))()
		time.Sleep(10 * time.Second)
		wakesAt := time.Now().Add(metadata.LookLife + 5*time.Second)
		stores["a"].Before(func(string, string) error { time.Sleep(time.Until(wakesAt)); return nil })
		c.archiveAmong(stores, "b")
		whole := stores["b"].Objects()
		stores["b"].SetObjects(nil)
		time.Sleep(time.Until(wakesAt) + 10*time.Second)
		c.must(c.wrongExpiry())

		stores["b"].SetObjects(whole)
		c.archiveAmong(stores, "b")
		c.awaitOldest(0, 6)
	})
}

func TestASingleRunThatReadsAllOfThreeArchivesLetsTheCoresDelete(t *testing.T) {
	forEachWish(t, []string{"a", "b", "c"}, func(c *cluster, stores several) {
		c.archiveAmong(stores, "a", "b")
		time.Sleep(time.Minute)
		c.must(c.wrongExpiry())
		stores["b"].Before(func(string, string) error { time.Sleep(time.Second); return nil }) // A slow one still counts.
		c.archiveAmong(stores, "a", "b", "c")
		c.awaitOldest(0, 6)
	})
}

func TestNoSingleRunAnswersForACopyOfAnotherArchive(t *testing.T) {
	forEachWish(t, []string{"a", "b"}, func(c *cluster, stores several) {
		stores["b"] = copyOf(stores["b"])
		c.archiveAmong(stores, "a", "b")
		c.must(c.wrongExpiry())
	})
}

const singleRunsIssue = "Until `finalize`, several archives with only single runs can stop the retention"

func TestARetentionGoesOnThoughTwoWritersRunApartAndReadOnlyTheirOwnStores(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c, stores := newCoreWithSeveral(t, "a", "b")
		c.outliveRetention()
		c.archiveAmong(stores, "a")
		time.Sleep(time.Minute)
		c.archiveAmong(stores, "b")
		if c.wrongExpiry() == nil {
			failure = errors.New("the cores keep what both archives have")
		}
		c.archiveAmong(stores, "b", "a")
		c.awaitOldest(0, 6)
	})
	knownbug.Always(t, singleRunsIssue, "the cores keep what both archives have", failure)
}

func TestASingleRunDoesNotWaitForAnotherArchivesHungStore(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c, stores := newCoreWithSeveral(t, "a", "b")
		c.outliveRetention()
		began := time.Now() // on the virtual clock
		wakesAt := began.Add(metadata.LookLife + 5*time.Second)
		stores["b"].Before(func(string, string) error { time.Sleep(time.Until(wakesAt)); return nil })
		c.archiveAmong(stores, "a", "b")
		if !time.Now().Before(wakesAt) {
			t.Error("the writer waits for as long as the other store hangs")
		}
		if took := time.Since(began); took > metadata.LookLife/2 {
			failure = fmt.Errorf("the writer has waited %v for the other store", took)
		}
		time.Sleep(time.Until(wakesAt))
		c.must(c.wrongExpiry())
	})
	knownbug.Always(t, singleRunsIssue, "the writer has waited <=31s for the other store", failure)
}

func TestOneOfSeveralArchivesMovesAndFinalizeWaitsForTheOthersRelease(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCoreIn(t, stream.Format6)
		c.submitApart(c.dial(), 2)
		stores := c.registerSeveral("a", "b", "c", "d", "e", "f", "g", "h")
		c.must(c.archiveAt("a", false, copyOf(stores["a"])))
		if err := c.archiveAt("a", false, stores["a"]); err == nil || !strings.Contains(err.Error(), "has moved on") {
			t.Errorf("the writer that was left behind: %v", err)
		}
		delete(stores, "a")
		for name := range stores {
			if c.cores[0].Decide(c.ctx, metadata.Finalize{Format: stream.Format7}) == nil {
				t.Fatal("format 7 is in force beside several archives")
			}
			c.must(c.remoteAs(identity.Operator).Release(c.ctx, name))
		}
		c.must(c.cores[0].Decide(c.ctx, metadata.Finalize{Format: stream.Format7}))
	})
}

// That writer takes the name from the earlier id behind a second registration.
func TestAWriterOfTheLastReleaseMovesItsArchiveBeforeFinalize(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, stores := newCoreWithSeveral(t, "a")
		cores, id := c.remoteAs(identity.Operator), strings.Repeat("A", 26)
		client := transport.HTTPClientUntil(c.ctx, c.authority.Credentials(identity.Operator, "archiver"), c.net, identity.Core)
		service := tidewaterv1connect.NewArchiveServiceClient(client, "https://"+c.addresses[0])
		register := func(name, id string) error {
			request := connect.NewRequest(&v1.RegisterArchiveRequest{Name: name, Id: id, Location: "/a"})
			_, err := service.RegisterArchive(c.ctx, request)
			return err
		}
		if other := "moving-" + strings.Repeat("B", 26); register(other, other) == nil {
			t.Error("the guard of an unregistered archive is taken")
		}
		c.must(register("moving-"+id, "moving-"+id))
		c.must(cores.Release(c.ctx, "a"))
		if register("b", strings.Repeat("B", 26)) == nil {
			t.Error("another archive is registered beside the guard")
		}
		moved := id + "AAAAAAIAAAAAAAAA"
		c.must(register("a", moved))
		c.must(cores.Release(c.ctx, "moving-"+id))
		c.must(stores["a"].Put(c.ctx, "archive", strings.NewReader("tidewater archive "+moved+"\n"), 0))
		c.archiveAmong(stores, "a")
		c.wishToTrim(4, true)
		c.archiveAmong(stores, "a")
		c.awaitOldest(0, 4)
	})
}
