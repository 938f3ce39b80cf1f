package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
)

var unshared = onRelease(func() {})

// tapped is TCP that records what is written on the connections that it dials, and may spoil large writes.
type tapped struct {
	TCP
	spoil bool

	mu      sync.Mutex // guards written
	written []byte
}

type tappedConn struct {
	net.Conn
	tap *tapped
}

func (c tappedConn) Write(p []byte) (int, error) {
	p = slices.Clone(p)
	if c.tap.spoil && len(p) > recordBytes {
		p[len(p)/2]++
	}
	c.tap.mu.Lock()
	c.tap.written = append(c.tap.written, p...)
	c.tap.mu.Unlock()
	return c.Conn.Write(p)
}

func (n *tapped) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.TCP.Dial(ctx, addr)
	return tappedConn{c, n}, err
}

func (n *tapped) saw(b []byte) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return bytes.Contains(n.written, b)
}

func expectFrame(t *testing.T, from *Conn, parts ...[]byte) {
	t.Helper()
	frame, err := from.Receive(nil)
	check(t, err)
	if want := slices.Concat(parts...); !bytes.Equal(frame, want) {
		t.Fatalf("a frame of %d bytes is not the %d that were sent", len(frame), len(want))
	}
}

func TestAParcelIsPassedOnAsItCameAndShowsNothing(t *testing.T) {
	var first, second tapped
	source, relayIn := pair(t, &first)
	relayOut, leaf := pair(t, &second)
	head, bulk := []byte("the first head"), noise(100_000)
	source.SendParcel(nil, unshared, new(Parcel), head, bulk)
	frame, parcel, err := relayIn.ReceiveParcel(nil)
	check(t, err)
	key, encrypted := parcel.key, slices.Clone(parcel.encrypted())
	relayOut.SendParcel(nil, unshared, parcel, []byte("another"), frame[len(head):])
	parcel.Release()
	expectFrame(t, leaf, []byte("another"), bulk)
	for i, tap := range []*tapped{&first, &second} {
		if !tap.saw(encrypted) {
			t.Errorf("link %d carried other bytes than the parcel's", i)
		}
		if tap.saw(key[:]) || tap.saw(head) || tap.saw(bulk[:16]) {
			t.Errorf("link %d showed a secret", i)
		}
	}
}

func TestAParcelServesOnlyForItsOwnBytes(t *testing.T) {
	from, to := pair(t, nil)
	from.SendParcel(nil, unshared, new(Parcel), []byte("head"), noise(50_000))
	frame, parcel, err := to.ReceiveParcel(nil)
	check(t, err)
	defer parcel.Release()
	for _, bulk := range [][]byte{frame[:50_000], frame[4:40_000], frame} {
		to.SendParcel(nil, unshared, parcel, nil, bulk)
		expectFrame(t, from, bulk)
	}
}

// Only the race detector sees this fail: a writer reads a full Parcel without its lock.
func TestAnotherUserLeavesAFullParcelAsItIs(t *testing.T) {
	bulk := noise(minParcelBytes)
	parcel := new(Parcel).use(bulk)
	defer parcel.Release()
	parcel.fill()
	var second sync.WaitGroup
	second.Go(func() { parcel.use(bulk).Release() })
	if got, want := len(parcel.encrypted()), len(bulk)+parcelOverheadBytes; got != want {
		t.Errorf("the parcel has %d bytes, want %d", got, want)
	}
	second.Wait()
}

func TestAParcelThatIsFilledAgainHasANewKey(t *testing.T) {
	from, to := pair(t, nil)
	var parcel Parcel
	var keys [2][parcelKeyBytes]byte
	bulk := noise(minParcelBytes)
	for i := range keys {
		bulk[0]++
		sent := make(chan struct{})
		from.SendParcel(nil, onRelease(func() { close(sent) }), &parcel, nil, bulk)
		expectFrame(t, to, bulk)
		<-sent
		keys[i] = parcel.key
	}
	if keys[0] == keys[1] {
		t.Error("one key served for two messages")
	}
}

func TestAParcelThatWasChangedOnItsWayEndsTheConnection(t *testing.T) {
	from, to := pair(t, &tapped{spoil: true})
	from.SendParcel(nil, unshared, new(Parcel), nil, noise(100_000))
	if frame, err := to.Receive(nil); err == nil || frame != nil || to.Err() == nil {
		t.Errorf("got %d bytes and %v", len(frame), err)
	}
}

func TestAParcelOfAnImpossibleSizeIsMalformed(t *testing.T) {
	for _, size := range []struct{ frame, bulk uint32 }{
		{10_000, 0}, {10_000, 10_001}, {MaxFrameBytes, maxParcelBytes + 1}, {10_000, 1 << 31},
	} {
		raw := append(header(kindParcel, int(size.frame)), make([]byte, parcelKeyBytes)...)
		_, err := receiveRaw(t, binary.LittleEndian.AppendUint32(raw, size.bulk))
		if !errors.Is(err, ErrMalformedFrame) {
			t.Errorf("%+v: %v", size, err)
		}
	}
}

func TestParcelsAndOtherFramesKeepTheirOrderWhileKeysAreRenewed(t *testing.T) {
	dialed, accepted := sessions(t, nil)
	accepted.renewAfter = 1 << 20
	renewals := countSessions(accepted)
	from, to := frames(t, dialed), frames(t, accepted)
	go func() { _, _ = from.Receive(nil) }() // it takes part in the renewals, until it is closed
	random, source := rand.New(rand.NewPCG(1, 2)), noise(1<<20)
	sizes := []int{0, 100, minParcelBytes - 1, minParcelBytes, 3 * recordBytes, maxParcelBytes, maxParcelBytes + 1}
	some := func() []byte { return source[random.IntN(1000):][:sizes[random.IntN(len(sizes))]] }
	for round := 0; round < 20 || renewals.Load() < 3; round++ {
		var sent [16][2][]byte
		for i := range sent {
			sent[i] = [2][]byte{some(), some()}
			if random.IntN(3) == 0 {
				from.Send(sent[i][:]...)
			} else {
				from.SendParcel(nil, unshared, new(Parcel), sent[i][0], sent[i][1])
			}
		}
		for _, parts := range sent {
			expectFrame(t, to, parts[:]...)
		}
	}
}

func TestAStuckPeerHoldsFewParcelsAndNoneOnceItIsDropped(t *testing.T) {
	stuck, _ := pair(t, nil)
	from, to := pair(t, nil)
	stuck.Send(noise(MaxFrameBytes))
	stuck.Send(noise(MaxFrameBytes))
	parcels, bulk := make([]Parcel, 4*maxKeptParcels), noise(minParcelBytes)
	var queued sync.WaitGroup
	for i := range parcels {
		queued.Add(2)
		stuck.SendParcel(nil, onRelease(queued.Done), &parcels[i], nil, bulk)
		from.SendParcel(nil, onRelease(queued.Done), &parcels[i], nil, bulk)
		expectFrame(t, to, bulk)
	}
	full := func() (count int) {
		for i := range parcels {
			parcels[i].mu.Lock()
			if parcels[i].burst != nil {
				count++
			}
			parcels[i].mu.Unlock()
		}
		return count
	}
	if full() == 0 || full() > maxKeptParcels {
		t.Errorf("%d parcels hold memory", full())
	}
	stuck.Close()
	queued.Wait()
	if full() != 0 || keptParcels.Load() != 0 {
		t.Errorf("%d parcels still hold memory, and %d are counted", full(), keptParcels.Load())
	}
}
