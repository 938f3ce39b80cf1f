package core_test

// What happens to a store around the exchange of a token.

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/stream"
)

var errLostCall = errors.New("the call was lost")

// unheard is a Registry that gets no exchange and no report.
type unheard struct{ archive.Registry }

func (unheard) PassToken(context.Context, string, string, string) error { return errLostCall }

func (unheard) Report(context.Context, string, uint64, stream.Header, string) error {
	return errLostCall
}

func TestAClonesFailedOffersOutrankNoToken(t *testing.T) {
	for name, withoutToken := range map[string]func(*cluster, *archivetest.Store){
		"after finalize": func(*cluster, *archivetest.Store) {},
		"after a new registration": func(c *cluster, original *archivetest.Store) {
			c.archiveOnce(original)
			id := c.cores[0].Status().GetAgreement().GetArchives()[0].GetId()
			c.must(c.remoteAs(identity.Operator).Release(c.ctx, "main"))
			_, err := c.archiver(original).Registry.Admit(c.ctx, id, archive.MarkedHere)
			c.must(err)
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c, original := newCoreIn(t, stream.Format6), new(archivetest.Store)
			c.archiveOnce(original)
			c.must(c.cores[0].Decide(c.ctx, metadata.Finalize{Format: stream.Format7}))
			withoutToken(c, original)
			cloned := clone{copyOf(original), original, ""}
			writer := c.archiver(cloned)
			writer.Registry = unheard{writer.Registry}
			if _, err := writer.Once(c.ctx); !errors.Is(err, errLostCall) {
				t.Fatalf("the clone's first run ends with %v", err)
			}
			c.submitApart(c.dial(), 3)
			c.archiveOnce(original)
			c.submitApart(c.dial(), 3)
			c.outliveRetention()
			if err := c.archiveAs("archiver", "", cloned); !isOutdated(err) {
				t.Errorf("the clone's writer says %v", err)
			}
			c.must(c.wrongExpiry())
			c.archiveOnce(original)
		})
	}
}

func TestACloneThatIsMountedJustBeforeAnOfferWinsNoToken(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, objects := newCluster(t, 1), new(archivetest.Store)
		c.archiveOnce(objects)
		outdated := objects.Objects()
		c.archiveOnce(objects)
		var latest map[string][]byte
		mount := sync.OnceFunc(func() {
			latest = objects.Objects()
			objects.SetObjects(outdated)
		})
		objects.Before(func(call, name string) error {
			if call == "put" && strings.HasPrefix(name, "tokens/") {
				mount()
			}
			return nil
		})
		if _, err := c.archiver(objects).Once(c.ctx); !isOutdated(err) {
			t.Errorf("the writer says %v", err)
		}
		objects.SetObjects(latest)
		c.archiveOnce(objects)
	})
}

// The store has lost its runs, and they come back during the exchange, as by a second writer.
func TestTheCoresDeleteOnlyWhatAStoreHadBeforeItsNewToken(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		objects, _ := c.archiveSix()
		writer := c.archiver(objects)
		gated := &gatedAnswer{Registry: writer.Registry, objects: objects}
		writer.Registry = gated
		c.wishToTrim(4, true)
		_, err := writer.Once(c.ctx)
		c.must(err)
		if time.Sleep(time.Second); !gated.exchanged {
			t.Fatal("the writer has made no exchange for its answer")
		}
		c.must(c.wrongExpiry())
		c.archiveOnce(objects)
		c.awaitOldest(0, 4)
	})
}

// gatedAnswer hides a store's runs from a report until the next exchange.
type gatedAnswer struct {
	archive.Registry
	objects   *archivetest.Store
	hidden    map[string][]byte
	exchanged bool
}

func (g *gatedAnswer) Report(ctx context.Context, id string, epoch uint64, reach stream.Header, problem string) error {
	rest := g.objects.Objects()
	g.hidden = g.objects.Objects()
	maps.DeleteFunc(rest, func(name string, _ []byte) bool { return strings.Contains(name, "/blocks/") })
	g.objects.SetObjects(rest)
	return g.Registry.Report(ctx, id, epoch, reach, problem)
}

func (g *gatedAnswer) PassToken(ctx context.Context, id, from, to string) error {
	if g.hidden != nil {
		all := g.objects.Objects()
		maps.DeleteFunc(g.hidden, func(name string, _ []byte) bool { return !strings.Contains(name, "/blocks/") })
		maps.Copy(all, g.hidden)
		g.objects.SetObjects(all)
		g.exchanged = true
	}
	return g.Registry.PassToken(ctx, id, from, to)
}
