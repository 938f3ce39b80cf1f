package quota

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
)

// door is a node on one processor, in virtual time. A handshake there is one step of work.
type door struct {
	*Connections
	all sync.WaitGroup

	mu     sync.Mutex
	served []Kind
	failed []error
}

const step = time.Millisecond

func newDoor(limit int) *door { return newDoorOf(identity.Core, limit) }

func newDoorOf(role identity.Role, limit int) *door {
	d := &door{Connections: NewConnections(Limits{Handshakes: limit}, role)}
	d.handshakes.freeTurns = 1
	return d
}

// call returns the caller's end, once the handshake waits or works.
func (d *door) call(kind Kind) net.Conn {
	near, far := net.Pipe()
	h := d.Greet(near, func([]string) Kind { return kind })
	d.all.Go(func() {
		defer func() { _ = h.Close() }()
		defer h.Finished()
		err := h.Hello(nil)
		if err == nil {
			time.Sleep(step)
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		if err == nil {
			d.served = append(d.served, kind)
		} else {
			d.failed = append(d.failed, err)
		}
	})
	synctest.Wait()
	return far
}

func TestHandshakesLeaveHalfOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, began := newDoor(1000), time.Now()
		for range 100 {
			d.call(KindGoClient)
		}
		d.all.Wait()
		if took := time.Since(began); len(d.served) != 100 || took != 199*step-mostRest {
			t.Errorf("%d handshakes took %v", len(d.served), took)
		}
	})
}

func TestAHubTakesDepotsInWithoutARest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, began := newDoorOf(identity.Receiver, 1000), time.Now()
		for range 100 {
			d.call(KindReceiver)
		}
		d.all.Wait()
		if took := time.Since(began); len(d.served) != 100 || took != 100*step {
			t.Errorf("%d handshakes took %v", len(d.served), took)
		}
	})
}

func TestACallerThatIsDroppedFromTheQueueCanBeToldSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDoor(1)
		d.handshakes.freeTurns = 0
		near, far := net.Pipe()
		h := d.Greet(near, func([]string) Kind { return KindGoClient })
		go func() {
			defer func() { _ = h.Close() }()
			if errors.Is(h.Hello(nil), ErrFull) {
				_, _ = io.WriteString(h, "alert")
			}
		}()
		synctest.Wait()
		d.Greet(nil, nil)
		if told, _ := io.ReadAll(far); string(told) != "alert" {
			t.Errorf("it was told %q", told)
		}
	})
}

func TestACrowdNeitherDelaysNorDropsAnotherKind(t *testing.T) {
	for crowd := range kinds {
		synctest.Test(t, func(t *testing.T) {
			d := newDoor(50)
			for i := range 500 {
				d.call(crowd)
				if kind := Kind(i - 100); kind >= 0 && kind < kinds && kind != crowd {
					d.call(kind)
				}
			}
			d.all.Wait()
			for kind := range kinds {
				if place := slices.Index(d.served, kind); place < 0 || place > int(kinds) {
					t.Errorf("in a crowd of kind %d, kind %d had turn %d", crowd, kind, place)
				}
			}
			if len(d.served) != 50 || !errors.Is(d.failed[0], ErrFull) {
				t.Errorf("%d were served, and the first that was not got %v", len(d.served), d.failed[0])
			}
		})
	}
}

func TestTheNewestCallerOfAKindGoesFirst(t *testing.T) {
	var l lane
	all := new(handshakes)
	older, newer := &Handshake{all: all}, &Handshake{all: all}
	older.moveTo(&l.fresh)
	newer.moveTo(&l.fresh)
	if l.next() != newer || l.next() != older {
		t.Error("the caller that is nearest to giving up went first")
	}
}

func TestNoTurnGoesToACallerThatHasHungUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDoor(50)
		d.call(KindGoClient)
		for range 10 {
			_ = d.call(KindGoClient).Close()
		}
		d.all.Wait()
		if len(d.served) != 1 || !errors.Is(d.failed[0], io.EOF) || d.handshakes.count != 0 {
			t.Errorf("%d were served, %d are left, and the failures are %v", len(d.served), d.handshakes.count, d.failed)
		}
	})
}

func TestASlowCallerHoldsNoTurn(t *testing.T) {
	for name, stall := range map[string]func(*Handshake, []byte) (int, error){"read": (*Handshake).Read, "write": (*Handshake).Write} {
		synctest.Test(t, func(t *testing.T) {
			d := newDoor(50)
			near, _ := net.Pipe()
			slow := d.Greet(near, func([]string) Kind { return KindCore })
			defer func() { _ = slow.Close() }()
			if err := slow.Hello(nil); err != nil {
				t.Fatal(err)
			}
			go func() { _, _ = stall(slow, make([]byte, 1)) }()
			d.call(KindCore)
			if d.all.Wait(); len(d.served) != 1 {
				t.Errorf("a stalled %s let %d through", name, len(d.served))
			}
		})
	}
}
