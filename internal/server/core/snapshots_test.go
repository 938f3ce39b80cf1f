package core_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/storage/restore/restoretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func randomState(size int) []byte {
	state := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(state)
	return state
}

// after returns the position after an index.
func (c *cluster) after(index uint64) tidewater.Position {
	return tidewater.Position{Index: index + 1, Epoch: c.cores[0].Status().GetEpoch()}
}

func (c *cluster) publish(client *tidewater.Client, index uint64, state []byte) {
	c.t.Helper()
	s, err := client.PublishSnapshot(c.ctx, c.after(index), bytes.NewReader(state))
	if c.must(err); s.Index != index || s.Epoch != c.after(index).Epoch || s.Size != int64(len(state)) || s.Hash != sha256.Sum256(state) {
		c.t.Fatalf("published %+v", s)
	}
}

func (c *cluster) subscriber(addresses ...string) *tidewater.Subscriber {
	subscriber, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: c.authority.File(identity.Operator, "reader"), Addresses: addresses}, coretest.SubscriberOn(c.net))
	c.must(err)
	c.t.Cleanup(func() { c.must(subscriber.Close()) })
	return subscriber
}

// firstCommand returns the state that a subscription loads, if any, and its first command's index.
func (c *cluster) firstCommand(address string, from tidewater.Position, use func(tidewater.Reader, tidewater.RestoreFunc) tidewater.Reader) (state []byte, index uint64, err error) {
	source := use(c.subscriber(address).Reader, func(_ tidewater.Snapshot, r io.Reader) (err error) {
		state, err = io.ReadAll(r)
		return err
	})
	for command, err := range source.Subscribe(c.ctx, from) {
		return state, command.Index, err
	}
	return nil, 0, nil
}

func (c *cluster) wantSnapshot(address string, index uint64, want []byte) {
	c.t.Helper()
	state, first, err := c.firstCommand(address, tidewater.Position{}, tidewater.Reader.FromSnapshot)
	if c.must(err); first != index+1 || !bytes.Equal(state, want) {
		c.t.Fatalf("got %d bytes and then index %d, want the %d published and then %d", len(state), first, len(want), index+1)
	}
}

func (c *cluster) trim(before uint64, pastSnapshot bool) (err error) {
	client := admin.Client{Credentials: c.authority.Credentials(identity.Operator, "operator"), Network: c.net}
	for _, outcome := range client.Trim(c.ctx, c.addresses, before, pastSnapshot) {
		err = errors.Join(err, outcome.Err)
	}
	return err
}

func (c *cluster) awaitSnapshot(index uint64) {
	for i := range c.cores {
		c.await(i, "it has the snapshot", func(s *v1.NodeStatus) bool { return s.GetSnapshotIndex() == index })
	}
}

// submitApart commits commands in blocks of their own, so that a trim can end at any.
func (c *cluster) submitApart(client *tidewater.Client, count int) {
	for range count {
		c.submit(client, 1, findableBytes)
		for i := range c.cores {
			c.check(i, uint64(len(c.committed)))
		}
	}
}

func TestSnapshotsOfAnySizeComeBackWhole(t *testing.T) {
	virtual.Test(t, testSnapshotsOfAnySizeComeBackWhole)
}

func testSnapshotsOfAnySizeComeBackWhole(t *testing.T) {
	c := newCluster(t, 3)
	client := c.dial()
	c.submit(client, 20, 10)
	c.wantSnapshot(c.addresses[0], 0, nil)
	for i, size := range []int{0, 1, stream.ChunkBytes - 1, stream.ChunkBytes, stream.ChunkBytes + 1, 20 * stream.ChunkBytes} {
		index := uint64(i + 1)
		c.publish(client, index, randomState(size))
		c.publish(client, index, randomState(size))
		c.awaitSnapshot(index)
		c.wantSnapshot(c.addresses[i%3], index, randomState(size))
	}
}

func TestTrimStopsAtTheSnapshotAndReadersFallBackOnIt(t *testing.T) {
	virtual.Test(t, testTrimStopsAtTheSnapshotAndReadersFallBackOnIt)
}

func testTrimStopsAtTheSnapshotAndReadersFallBackOnIt(t *testing.T) {
	c := newCluster(t, 3)
	client, state := c.dial(), randomState(700<<10)
	c.submitApart(client, 8)
	c.publish(client, 4, state)
	if got, first, err := c.firstCommand(c.addresses[0], tidewater.From(2), tidewater.Reader.SnapshotIfTrimmed); got != nil || first != 2 || err != nil {
		t.Fatalf("before any trim: %d bytes, index %d, %v", len(got), first, err)
	}
	if err := c.trim(6, false); err == nil || strings.Count(err.Error(), "snapshot here is at index 4") != 3 {
		t.Fatalf("trimming past the snapshot: %v", err)
	}
	c.must(c.trim(5, false))
	for i := range c.cores {
		c.must(c.cores[i].Close()) // or gossip's memory would still have the commands
	}
	for i := range c.cores {
		c.start(i)
	}
	receiver := c.receiver()
	for _, address := range []string{c.addresses[1], receiver.Addr()} {
		for _, err := range c.subscriber(address).Subscribe(c.ctx, tidewater.From(2)) {
			if _, ok := errors.AsType[*tidewater.TrimmedError](err); !ok {
				t.Fatalf("a reader that asked for no snapshot got %v", err)
			}
		}
		if got, first, err := c.firstCommand(address, c.after(1), tidewater.Reader.SnapshotIfTrimmed); !bytes.Equal(got, state) || first != 5 || err != nil {
			t.Fatalf("after the trim: %d bytes, index %d, %v", len(got), first, err)
		}
		if got, first, err := c.firstCommand(address, c.after(4), tidewater.Reader.FromSnapshot); got != nil || first != 5 || err != nil {
			t.Fatalf("past the snapshot: %d bytes, index %d, %v", len(got), first, err)
		}
	}
	c.must(c.trim(7, true))
	_, _, err := c.firstCommand(c.addresses[2], tidewater.From(2), tidewater.Reader.SnapshotIfTrimmed)
	if e, ok := errors.AsType[*tidewater.TrimmedError](err); !ok || e.Index != 2 {
		t.Fatalf("with a gap after the snapshot: %v", err)
	}
	_, err = client.PublishSnapshot(c.ctx, c.after(5), bytes.NewReader(state))
	if _, ok := errors.AsType[*tidewater.TrimmedError](err); !ok {
		t.Fatalf("publishing behind the log: %v", err)
	}
}

// zeros is a state of any size that takes no memory.
type zeros struct{}

func (zeros) ReadAt(p []byte, _ int64) (int, error) { clear(p); return len(p), nil }

func TestBadSnapshotsAreRefusedAndChangeNothing(t *testing.T) {
	virtual.Test(t, testBadSnapshotsAreRefusedAndChangeNothing)
}

func testBadSnapshotsAreRefusedAndChangeNothing(t *testing.T) {
	c := newCluster(t, 1)
	client, state := c.dial(), randomState(300<<10)
	c.submit(client, 9, 1)
	c.publish(client, 5, state)
	broken := errors.New("the application failed")
	for name, bad := range map[string]struct {
		next  tidewater.Position
		state io.Reader
		want  error
	}{
		"older":       {c.after(4), strings.NewReader("x"), tidewater.ErrSnapshotOutdated},
		"other bytes": {c.after(5), strings.NewReader("x"), tidewater.ErrSnapshotOutdated},
		"ahead":       {c.after(10), strings.NewReader("x"), tidewater.ErrSnapshotAhead},
		"too large":   {c.after(6), io.NewSectionReader(zeros{}, 0, tidewater.MaxSnapshotBytes+1), tidewater.ErrSnapshotTooLarge},
		"cut short":   {c.after(6), io.MultiReader(bytes.NewReader(state), iotest.ErrReader(broken)), broken},
	} {
		if _, err := client.PublishSnapshot(c.ctx, bad.next, bad.state); !errors.Is(err, bad.want) {
			t.Errorf("%s: got %v, want %v", name, err, bad.want)
		}
	}
	// An earlier epoch than the cluster's first is another cluster's. Of a later one, nothing is known.
	for epoch, want := range map[uint64]any{c.after(6).Epoch - 1: new(*tidewater.EpochError), c.after(6).Epoch + 1: new(*tidewater.UnknownHistoryError)} {
		_, err := client.PublishSnapshot(c.ctx, tidewater.Position{Index: 7, Epoch: epoch}, strings.NewReader("x"))
		if !errors.As(err, want) {
			t.Errorf("of another history: got %v", err)
		}
	}
	if _, err := client.PublishSnapshot(c.ctx, tidewater.From(7), strings.NewReader("x")); err == nil {
		t.Error("took a snapshot without an epoch")
	}
	c.disks[0].SetCapacity(8 << 20)
	if _, err := client.PublishSnapshot(c.ctx, c.after(6), io.NewSectionReader(zeros{}, 0, 9<<20)); err == nil || !strings.Contains(err.Error(), "too little disk") {
		t.Errorf("larger than the disk: got %v", err)
	}
	c.wantSnapshot(c.addresses[0], 5, state)
	for name := range c.disks[0].Snapshot(dataDir) {
		if strings.Contains(name, ".snapshot") && !strings.HasPrefix(name, "5-") {
			t.Errorf("%s is left over", name)
		}
	}
}

func TestSnapshotNeedsAMajorityAndOutlivesAllItsFirstDisks(t *testing.T) {
	virtual.Test(t, testSnapshotNeedsAMajorityAndOutlivesAllItsFirstDisks)
}

func testSnapshotNeedsAMajorityAndOutlivesAllItsFirstDisks(t *testing.T) {
	c := newCluster(t, 3)
	client, state := c.dial(), randomState(1<<20)
	c.submit(client, 5, 1)
	c.check(0, 1)
	c.must(errors.Join(c.cores[1].Close(), c.cores[2].Close()))
	brief, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if _, err := client.PublishSnapshot(brief, c.after(3), bytes.NewReader(state)); err == nil || c.cores[0].Status().GetSnapshotIndex() != 0 {
		t.Fatalf("a minority has taken a snapshot: %v", err)
	}
	c.start(1)
	c.publish(client, 3, state)
	for i := range 2 {
		c.must(c.cores[i].Close())
		c.disks[i].PowerCut()
	}
	c.disks[0].Replace(dataDir, nil)
	for i := range 3 {
		c.start(i)
	}
	c.awaitReady(0)
	c.awaitSnapshot(3)
	c.must(c.cores[1].Close())
	c.disks[1].Replace(dataDir, nil)
	c.start(1)
	c.awaitReady(1)
	c.wantSnapshot(c.addresses[1], 3, state)
}

func TestDamagedSnapshotIsMendedFromPeersThatAreDamagedElsewhere(t *testing.T) {
	virtual.Test(t, testDamagedSnapshotIsMendedFromPeersThatAreDamagedElsewhere)
}

func testDamagedSnapshotIsMendedFromPeersThatAreDamagedElsewhere(t *testing.T) {
	c := newCluster(t, 3)
	state := randomState(3 * stream.ChunkBytes)
	client := c.dial()
	c.submit(client, 5, 1)
	c.publishToAll(client, 3, state)
	c.awaitSnapshot(3)
	for i := range 3 {
		c.must(c.cores[i].Close())
		files := c.disks[i].Snapshot(dataDir)
		for name, data := range files {
			if strings.HasSuffix(name, ".snapshot") {
				data[i*stream.ChunkBytes+100]++
			}
		}
		c.disks[i].Replace(dataDir, files)
		if report, err := store.Verify(c.disks[i], dataDir); err != nil || !errors.Is(report.Err(), store.ErrDamaged) {
			t.Fatalf("verify says %v, %v", report.Err(), err)
		}
	}
	for i := range 3 {
		c.start(i)
	}
	for _, address := range c.addresses {
		c.wantSnapshot(address, 3, state)
	}
}

func TestRestoreCarriesTheSnapshotOfItsBackupAndNoLaterOne(t *testing.T) {
	virtual.Test(t, testRestoreCarriesTheSnapshotOfItsBackupAndNoLaterOne)
}

func testRestoreCarriesTheSnapshotOfItsBackupAndNoLaterOne(t *testing.T) {
	c := newCluster(t, 1)
	client, state := c.dial(), randomState(300<<10)
	c.submit(client, 5, 1)
	c.publish(client, 5, state)
	_, err := restoretest.Backup(c.disks[0], dataDir, "/backup")
	c.must(err)
	c.submit(client, 5, 1)
	c.publish(client, 8, []byte("undone"))
	undone := c.after(8)
	c.must(c.cores[0].Close())
	// A careless operator leaves the later snapshot's files in place.
	files := c.disks[0].Snapshot(dataDir)
	for name := range files {
		if !strings.Contains(name, "snapshot") {
			delete(files, name)
		}
	}
	c.disks[0].Replace(dataDir, files)
	_, err = restoretest.Restore(c.disks[0], "/backup", dataDir, store.Identity{Cluster: c.authority.Core(0).Cluster(), Core: record.Core(0), Cores: 1})
	c.must(err)
	c.founding = true
	c.start(0)
	c.awaitReady(0)
	client = c.dial()
	for range 9 {
		_, err := client.Submit(c.ctx, nil)
		c.must(err)
	}
	c.wantSnapshot(c.addresses[0], 5, state)
	_, err = client.PublishSnapshot(c.ctx, undone, strings.NewReader("undone"))
	if _, ok := errors.AsType[*tidewater.EpochError](err); !ok {
		t.Fatalf("publishing the undone state: %v", err)
	}
	c.publish(client, 12, nil)
	_, _, err = c.firstCommand(c.addresses[0], undone, tidewater.Reader.FromSnapshot)
	if _, ok := errors.AsType[*tidewater.EpochError](err); !ok {
		t.Fatalf("a reader of the undone history got %v", err)
	}
}

func TestRetentionStopsAtTheSnapshotAndSaysSo(t *testing.T) {
	virtual.Test(t, testRetentionStopsAtTheSnapshotAndSaysSo)
}

func testRetentionStopsAtTheSnapshotAndSaysSo(t *testing.T) {
	c := newCluster(t, 1)
	restart := func(retain store.Retention, past bool) {
		c.must(c.cores[0].Close())
		config := c.config(0)
		config.Retain, config.RetainPastSnapshot = retain, past
		var err error
		c.cores[0], err = core.Start(c.ctx, config)
		c.must(err)
		c.awaitReady(0)
	}
	client := c.dial()
	for range 4 { // Each start begins a segment.
		c.submitApart(client, 2)
		c.backUp() // A block that was delivered may not be in the log yet, and would be cut again into the next segment.
		restart(store.Retention{}, false)
	}
	c.publish(client, 3, []byte("state"))
	restart(store.Retention{Bytes: 1}, false)
	held := func(s *v1.NodeStatus) bool {
		return strings.Contains(strings.Join(s.GetWarnings(), ""), "snapshot is only at index")
	}
	c.await(0, "it warns", func(s *v1.NodeStatus) bool { return held(s) && s.GetSnapshotLines()[0].GetHoldsRetention() })
	if oldest := c.cores[0].Status().GetOldestIndex(); oldest != 1 {
		t.Fatalf("the log begins at %d, and nothing could stand in for the only snapshot", oldest)
	}
	c.wantSnapshot(c.addresses[0], 3, []byte("state"))
	c.publish(client, 6, nil)
	c.await(0, "it follows the one before", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() == 4 })
	c.disks[0].SetCapacity(8 << 20)
	c.await(0, "a full disk gives that up", func(s *v1.NodeStatus) bool { return s.GetOldestIndex() == 7 })
	c.disks[0].SetCapacity(1 << 40)
	restart(store.Retention{Bytes: 1}, true)
	c.await(0, "it passes the snapshot", func(s *v1.NodeStatus) bool { return !held(s) && s.GetOldestIndex() == 9 })
}

func TestAReaderLeavesASnapshotThatIsReplacedMidway(t *testing.T) {
	t.Parallel()
	virtual.Run(t, "at a core", func(t *testing.T) {
		c := newCluster(t, 1)
		c.replaceMidway(c.subscriber(c.addresses...).Reader)
	})
	virtual.Run(t, "in a receiver", func(t *testing.T) {
		c := newCluster(t, 1)
		c.replaceMidway(c.receiver().Reader)
	})
}

func (c *cluster) receiver() *tidewater.Receiver {
	receiver, err := tidewater.StartReceiver(c.ctx, tidewater.ReceiverConfig{
		Credentials: c.authority.File(identity.Receiver, "depot"), Seeds: c.addresses, Listen: "127.0.0.1:0",
	}, coretest.ReceiverOn(c.net))
	c.must(err)
	c.t.Cleanup(func() { c.must(receiver.Close()) })
	return receiver
}

func (c *cluster) replaceMidway(from tidewater.Reader) {
	t := c.t
	client := c.dial()
	c.submit(client, 9, 1)
	c.publish(client, 2, randomState(40<<20)) // more than the connection's buffers take
	// A receiver hears of a snapshot a moment after its publisher does.
	refuse := func(tidewater.Snapshot, io.Reader) error { return errors.ErrUnsupported }
	for err := error(nil); !errors.Is(err, errors.ErrUnsupported); time.Sleep(time.Millisecond) {
		c.must(c.ctx.Err())
		_, err = c.first(from.FromSnapshot(refuse), tidewater.Position{})
	}
	var seen []uint64
	source := from.FromSnapshot(func(s tidewater.Snapshot, state io.Reader) error {
		if seen = append(seen, s.Index); s.Index == 2 {
			c.publish(client, 6, []byte("new"))
			c.publish(client, 7, []byte("newer"))
			c.must(c.cores[0].Close()) // A start serves only the last two.
			c.start(0)
		}
		_, err := io.Copy(io.Discard, state)
		if (err != nil) != (s.Index == 2) {
			t.Errorf("reading the snapshot at index %d: %v", s.Index, err)
		}
		return err
	})
	for command, err := range source.Subscribe(c.ctx, tidewater.Position{}) {
		if err != nil || command.Index != 8 || !slices.Equal(seen, []uint64{2, 7}) {
			t.Fatalf("got index %d after the snapshots %v: %v", command.Index, seen, err)
		}
		break
	}
}

func TestASubscriptionEndsIfItsRestoreFuncIgnoresAnError(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client := c.dial()
		c.submit(client, 9, 1)
		c.publish(client, 2, randomState(40<<20)) // more than the connection's buffers take
		source := c.subscriber(c.addresses[0]).FromSnapshot(func(s tidewater.Snapshot, state io.Reader) error {
			if s.Index == 2 {
				c.publish(client, 6, []byte("new"))
				c.publish(client, 7, []byte("newer"))
				c.must(c.cores[0].Close()) // A start serves only the last two.
				c.start(0)
			}
			_, _ = io.Copy(io.Discard, state)
			return nil
		})
		if command, err := c.first(source, tidewater.Position{}); err == nil || !strings.Contains(err.Error(), "ignored an error") {
			t.Errorf("got index %d, %v", command.Index, err)
		}
	})
}
