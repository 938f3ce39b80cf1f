package rolling

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

// event is an acknowledgment or a delivery.
type event struct {
	index, client, seq uint64
	// at counts from began. It holds no pointer, so that the collector has no record to scan.
	at time.Duration
}

var began = time.Now()

// newRecord has room for a whole run. Growing copies it, which has stalled the recorder for half a second.
func newRecord() []event { return make([]event, 0, 1<<21) }

func payload(client, seq uint64) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%d/%d,", client, seq), 1+int(seq%97))
}

// load is clients, and a reader over gRPC at each receiver. None of them is ever restarted.
type load struct {
	*cluster
	stopSending, stopReading context.CancelFunc
	sending, reading         sync.WaitGroup
	readers                  []*reader
	// first is the index after which it begins. Commands with a key are not of the load.
	first uint64

	mu    sync.Mutex // guards the fields below
	acked []event
	// highest is the last index that was acknowledged.
	highest uint64
	// longestWait is from a submit to its acknowledgment.
	longestWait time.Duration
}

type reader struct {
	name      string
	lastIndex atomic.Uint64
	delivered []event
}

func (c *cluster) startLoad(clients, perSecond int, first uint64) *load {
	l := &load{cluster: c, first: first, highest: first, acked: newRecord()}
	var sending, reading context.Context
	sending, l.stopSending = context.WithCancel(c.ctx)
	reading, l.stopReading = context.WithCancel(c.ctx)
	c.Cleanup(l.sending.Wait)
	c.Cleanup(l.reading.Wait)
	for _, n := range c.Nodes {
		if n.Role == identity.Receiver && n.Name != c.dead {
			r := &reader{name: n.Name, delivered: newRecord()}
			r.lastIndex.Store(first)
			l.readers = append(l.readers, r)
			l.reading.Go(func() { l.read(reading, r, n.API) })
		}
	}
	for range clients {
		client, err := tidewater.Dial(c.ctx, c.credentials(devcluster.Client), c.Nodes.Addresses(identity.Core))
		c.must(err)
		l.sending.Go(func() { l.send(sending, client, time.Duration(clients)*time.Second/time.Duration(perSecond)) })
	}
	return l
}

func (l *load) send(ctx context.Context, client *tidewater.Client, every time.Duration) {
	defer client.Close()
	due, id := time.Now(), client.ID()
	for seq := uint64(1); wake.After(ctx, time.Until(due)) == nil; seq++ {
		sentAt := due
		err := client.Send(l.ctx, payload(id, seq), func(r tidewater.Result) {
			l.fail(r.Err)
			l.mu.Lock()
			defer l.mu.Unlock()
			l.acked = append(l.acked, event{r.Index, id, seq, time.Since(began)})
			l.highest = max(l.highest, r.Index)
			l.longestWait = max(l.longestWait, time.Since(sentAt))
		})
		l.fail(err)
		due = due.Add(every)
		if *timedRate == 0 && l.unread() > mostUnread {
			l.letReadersCatchUp(ctx)
			due = time.Now()
		}
	}
	l.fail(client.Flush(l.ctx))
}

// mostUnread is two seconds of the untimed load. On a busy machine the test's own readers may be slower
// than its clients, and their receivers would then lag for good.
const mostUnread = 400

// unread counts the acknowledged commands that the slowest reader lacks.
func (l *load) unread() uint64 {
	read := l.lastRead()
	return l.lastAcked() - read
}

// lastRead returns an acknowledged index that every reader has.
func (l *load) lastRead() uint64 {
	read := l.lastAcked()
	for _, r := range l.readers {
		read = min(read, r.lastIndex.Load())
	}
	return read
}

func (l *load) letReadersCatchUp(ctx context.Context) {
	for l.unread() > 0 && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
}

func (l *load) fail(err error) {
	if err != nil && !l.Failed() {
		l.Error(err)
	}
}

func (l *load) read(ctx context.Context, r *reader, url string) {
	http := transport.HTTPClient(l.administrator.Credentials, nil, identity.Receiver)
	defer http.CloseIdleConnections()
	service := tidewaterv1connect.NewSubscribeServiceClient(http, url, connect.WithGRPC())
	for wake.After(ctx, 20*time.Millisecond) == nil {
		call, err := service.Subscribe(ctx, connect.NewRequest(&v1.SubscribeRequest{FromIndex: r.lastIndex.Load() + 1}))
		if err != nil {
			continue
		}
		for call.Receive() {
			for _, c := range call.Msg().GetCommands() {
				l.fail(r.take(c))
			}
		}
		_ = call.Close() // Its receiver has stopped, or the load has.
	}
}

func (r *reader) take(c *v1.Command) error {
	if last := r.lastIndex.Load(); c.GetIndex() != last+1 {
		return fmt.Errorf("%s delivered index %d after %d", r.name, c.GetIndex(), last)
	}
	defer r.lastIndex.Store(c.GetIndex())
	if c.GetKey() != "" {
		return nil
	}
	r.delivered = append(r.delivered, event{c.GetIndex(), c.GetClient(), c.GetSeq(), time.Since(began)})
	if !bytes.Equal(c.GetData(), payload(c.GetClient(), c.GetSeq())) {
		return fmt.Errorf("%s delivered other bytes at index %d", r.name, c.GetIndex())
	}
	return nil
}

func (l *load) lastAcked() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.highest
}

// awaitMore waits until every reader has all that is acknowledged now, and so many more commands.
func (l *load) awaitMore(commands uint64) {
	l.Helper()
	index := l.lastAcked() + commands
	l.await(func() (behind []string) {
		for _, r := range l.readers {
			if r.lastIndex.Load() < index {
				behind = append(behind, fmt.Sprint(r.name, " lacks index ", index))
			}
		}
		l.checkRunning()
		return behind
	})
}

// finish ends the load, and checks that every reader got just what was acknowledged. It returns the longest time
// between two acknowledgments, and from one to a delivery of its command.
func (l *load) finish() (gap, lag time.Duration) {
	l.Helper()
	l.stopSending()
	l.sending.Wait()
	l.awaitMore(0)
	l.stopReading()
	l.reading.Wait()
	for i, ack := range l.acked[1:] {
		gap = max(gap, ack.at-l.acked[i].at)
	}
	slices.SortFunc(l.acked, func(a, b event) int { return cmp.Compare(a.index, b.index) })
	for _, r := range l.readers {
		l.compare(r.name, r.delivered)
		for i, ack := range l.acked {
			lag = max(lag, r.delivered[i].at-ack.at)
		}
	}
	return gap, lag
}

// compare needs the load to be finished.
func (l *load) compare(who string, delivered []event) {
	l.Helper()
	if len(delivered) != len(l.acked) {
		l.Fatalf("%s has %d commands, and %d were acknowledged", who, len(delivered), len(l.acked))
	}
	lastSeq := map[uint64]uint64{}
	for i, ack := range l.acked {
		got := delivered[i]
		got.at = ack.at
		if got != ack || ack.seq != lastSeq[ack.client]+1 {
			l.Fatalf("as command %d, %s has %+v, and %+v was acknowledged", i+1, who, got, ack)
		}
		lastSeq[ack.client] = ack.seq
	}
}
