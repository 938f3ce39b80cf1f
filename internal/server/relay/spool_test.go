package relay_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/spread"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/receiver"
	"tidewater.example/tidewater/internal/server/relay"
)

// forgetful holds pieces in memory for as short a time as it can, and never takes its uplink for weak.
type forgetful struct{ *spread.Policy }

// forgottenAfter is when a forgetful receiver holds nothing in memory, even of its home lane.
const forgottenAfter = time.Second

func (p forgetful) Tune(v *gossip.View) gossip.Tuning {
	t := p.Policy.Tune(v)
	t.Retain, t.Share = 0, 400
	return t
}

// gatedNetwork dials nobody until open is closed.
type gatedNetwork struct {
	transport.Network
	open chan struct{}
}

func (n gatedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	select {
	case <-n.open:
		return n.Network.Dial(ctx, address)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// keeper starts a forgetful receiver with a data folder, and has it read the stream so far.
func (f *fleet) keeper(options ...tidewater.ReceiverOption) *tidewater.Receiver {
	f.t.Helper()
	// One that hears of the stream before it has a reader begins at the head, and so does its spool.
	network := gatedNetwork{Network: f.Network, open: make(chan struct{})}
	options = append(options, func(c *receiver.Config) { c.Node.Network = network })
	r := f.receiverWith(tidewater.ReceiverConfig{Seeds: f.Addresses, DataDir: f.t.TempDir()}, forgetful{spread.New()}, options...)
	go func() {
		defer close(network.open)
		for f.ctx.Err() == nil && r.Status().GetSubscriptions() == 0 {
			time.Sleep(time.Millisecond)
		}
	}()
	f.app(r, tidewater.From(1)).readTo(f.last, f.epoch)
	return r
}

// firstLanes returns the lanes that a receiver offers to a new neighbor from their first piece on.
func (f *fleet) firstLanes(r *tidewater.Receiver) (lanes []int) {
	f.t.Helper()
	n := f.neighbor()
	defer n.Close()
	conn, err := n.Dial(f.ctx, r.Addr(), node.Gossip)
	for err == nil {
		var frame []byte
		frame, err = conn.Receive(nil)
		if status, ok := relay.MessageIn(frame).(*gossip.Status); ok {
			for lane := range gossip.Lanes {
				if slices.ContainsFunc(status.Offers, func(o gossip.Offer) bool { return o[lane].From <= gossip.BlockStart(1) }) {
					lanes = append(lanes, lane)
				}
			}
			return lanes
		}
	}
	if f.ctx.Err() != nil {
		f.t.Fatal(err)
	}
	return f.firstLanes(r) // it has just started afresh
}

// wholeLaneKeeper returns a keeper that offers the first pieces of one lane alone, and that lane. A keeper
// can still begin at the head, in the moment between two calls of its reader. Another then takes its place.
func (f *fleet) wholeLaneKeeper(options ...tidewater.ReceiverOption) (*tidewater.Receiver, int) {
	f.t.Helper()
	for {
		r := f.keeper(options...)
		for range 4 {
			time.Sleep(forgottenAfter)
			if lanes := f.firstLanes(r); len(lanes) == 1 {
				return r, lanes[0]
			}
		}
		_ = r.Close()
	}
}

func TestReceiversServeHistoryFromTheirSpoolsWithNoCoreLeft(t *testing.T) {
	virtual.Test(t, testReceiversServeHistoryFromTheirSpoolsWithNoCoreLeft)
}

func testReceiversServeHistoryFromTheirSpoolsWithNoCoreLeft(t *testing.T) {
	f := newFleet(t, 1, 16<<10)
	for blocks := range 30 { // of one part up to a dozen
		f.commit(2, 1+blocks%12)
	}
	var seeds [gossip.Lanes]string
	for slices.Contains(seeds[:], "") {
		if r, lane := f.wholeLaneKeeper(); seeds[lane] == "" {
			seeds[lane] = r.Addr()
		} else {
			_ = r.Close()
		}
	}
	f.Stop()
	time.Sleep(forgottenAfter)
	f.app(f.receiver(seeds[:]...), tidewater.From(1)).readTo(f.last, 1)
}

func TestASpoolOffersNothingThatIsUndone(t *testing.T) {
	t.Parallel()
	for name, undo := range map[string]func(*fleet){
		"a restore":  func(f *fleet) { f.Restore(20); f.last, f.epoch = 20, 2 },
		"a rollback": func(f *fleet) { f.Blackout(20, 5); f.last, f.epoch = 20, 5 },
		"a trim":     func(f *fleet) { f.Trim(20) },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			f := newFleet(t, 1, 8)
			f.commit(40, 1)
			r, _ := f.wholeLaneKeeper()
			undo(f)
			f.await("the offer to end", func() bool { return len(f.firstLanes(r)) == 0 })
			f.commit(1, 1)
			f.await("the stream to go on", func() bool { return r.Status().GetLastIndex() == f.last })
			time.Sleep(forgottenAfter)
			if lanes := f.firstLanes(r); len(lanes) > 0 {
				t.Errorf("it offers lanes %v again", lanes)
			}
		})
	}
}

func TestASpoolOffersNothingThatARevokedCoreSigned(t *testing.T) {
	virtual.Test(t, testASpoolOffersNothingThatARevokedCoreSigned)
}

func testASpoolOffersNothingThatARevokedCoreSigned(t *testing.T) {
	f := newFleet(t, 3, 8)
	f.Stop()
	f.commit(40, 1)
	f.Resume()
	f.LeaveHistoryToFirst()
	r, _ := f.wholeLaneKeeper()
	f.revoke("core-1", r)
	f.await("the offer to end", func() bool { return len(f.firstLanes(r)) == 0 })
}

// badDisk garbles all that is read. With hung, it holds up every write until that is closed.
type badDisk struct {
	vfs.OS
	hung chan struct{}
	used wake.Signal
}

type badFile struct {
	vfs.File
	badDisk
}

func (d badDisk) Create(name string) (vfs.File, error) {
	f, err := d.OS.Create(name)
	return badFile{f, d}, err
}

func (f badFile) WriteAt(offset int64, parts ...[]byte) error {
	if f.hung != nil {
		f.used.Raise()
		<-f.hung
	}
	return f.File.WriteAt(offset, parts...)
}

func (f badFile) ReadAt(p []byte, offset int64) (int, error) {
	f.used.Raise()
	n, err := f.File.ReadAt(p, offset)
	p[len(p)-1] ^= 1
	return n, err
}

func (d badDisk) mount(c *receiver.Config) { c.Spool.FS = d }

func TestADiskThatGarblesHistoryGetsNobodyBlamed(t *testing.T) {
	virtual.Test(t, testADiskThatGarblesHistoryGetsNobodyBlamed)
}

func testADiskThatGarblesHistoryGetsNobodyBlamed(t *testing.T) {
	f := newFleet(t, 1, 16<<10)
	f.commit(40, 2)
	disk := badDisk{used: wake.New()}
	keeper, _ := f.wholeLaneKeeper(disk.mount)
	f.Stop()
	late := f.receiver(keeper.Addr(), f.Addresses[0])
	var first sync.WaitGroup
	first.Go(func() { // so that it asks for history
		for _, err := range late.Subscribe(f.ctx, tidewater.From(1)) {
			if err != nil {
				t.Error(err)
			}
			break
		}
	})
	f.await("a read of the spool", func() bool { return len(disk.used) > 0 })
	f.await("the offer to end", func() bool { return len(f.firstLanes(keeper)) == 0 })
	f.Resume()
	first.Wait()
	f.app(late, tidewater.From(1)).readTo(f.last, 1)
	if late.Status().GetCounters().GetRefusals() > 0 {
		t.Error("it refused what a neighbor sent")
	}
}

func TestADiskThatHangsHoldsUpNeitherTheStreamNorClose(t *testing.T) {
	virtual.Test(t, testADiskThatHangsHoldsUpNeitherTheStreamNorClose)
}

func testADiskThatHangsHoldsUpNeitherTheStreamNorClose(t *testing.T) {
	f := newFleet(t, 1, 16<<10)
	f.commit(8, 1)
	disk := badDisk{hung: make(chan struct{}), used: wake.New()}
	defer close(disk.hung)
	r := f.keeper(disk.mount)
	f.await("a write to the spool", func() bool { return len(disk.used) > 0 })
	a := f.app(r, tidewater.From(f.last+1))
	f.commit(400, 8) // more than may wait for the disk
	a.readTo(f.last, 1)
	_ = r.Close()
}
