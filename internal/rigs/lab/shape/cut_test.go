package shape

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

// silentFor fails unless c yields neither bytes nor an end for the given time.
func silentFor(t *testing.T, c net.Conn, d time.Duration) {
	t.Helper()
	_ = c.SetReadDeadline(time.Now().Add(d))
	if n, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes and %v through a cut", n, err)
	}
	_ = c.SetReadDeadline(time.Time{})
}

func TestACutLosesNothingAndHealsAtARetransmission(t *testing.T) {
	for _, knows := range []string{"the one machine", "the writer's machine", "the reader's machine"} {
		t.Run(knows, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T, r rig) {
				far, cutter := r.Table, r.Table
				if knows != "the one machine" {
					far = newTable(t)
				}
				if knows == "the reader's machine" {
					cutter = far
				}
				a, b := r.connectAcross(east, far, west)
				cutter.SetCut(east, west, true)
				sent := make([]byte, 2<<20)
				_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
				heardBack := make(chan struct{})
				go func() {
					_, _ = a.Write(sent)
					<-heardBack // the write may finish at once, and a must still be read
					_ = a.Close()
				}()
				near(t, "the other way", r.transfer(b, a, 1), 0, 0)
				close(heardBack)
				start := time.Now()
				silentFor(t, b, 2*time.Second)
				cutter.SetCut(east, west, false)
				if got, err := io.ReadAll(b); err != nil || !bytes.Equal(got, sent) {
					t.Errorf("got %d of %d bytes, and %v", len(got), len(sent), err)
				}
				near(t, "resumed", time.Since(start), (200+400+800+1600)*ms, 0.01)
			})
		})
	}
}

func TestWhatACutHoldsBackOutlivesACloseButNotAReset(t *testing.T) {
	for linger, want := range map[int]string{-1: "stale", 0: ""} {
		inVirtualTime(t, func(t *testing.T, r rig) {
			a, b := r.connect(east, west)
			r.SetCut(east, west, true)
			_, _ = a.Write([]byte("stale"))
			_, _ = a.(*conn).SetLinger(linger), a.Close()
			silentFor(t, b, time.Second)
			r.SetCut(east, west, false)
			if got, err := io.ReadAll(b); err != nil || string(got) != want {
				t.Errorf("with a linger of %d, got %q and %v", linger, got, err)
			}
		})
	}
}

func TestAWriterNoticesACutOnlyOnceItsBufferIsFull(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		a, _ := r.connect(east, west)
		r.SetCut(east, west, true)
		_ = a.SetWriteDeadline(time.Now().Add(time.Second))
		if n, err := a.Write(make([]byte, 2*heldBytes)); n != heldBytes || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("wrote %d bytes, and %v", n, err)
		}
	})
}

func TestADialHangsWhileEitherWayIsCut(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		r.SetCut(west, east, true)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, _, err := r.dialAcross(ctx, east, r.Table, west); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
		start := time.Now()
		time.AfterFunc(1500*ms, func() { r.SetCut(west, east, false) })
		r.connect(east, west)
		near(t, "connected", time.Since(start), 2*dialRetry, 0)
	})
}

func TestAnEndpointThatCannotBeDialedCanStillCall(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		r.SetDialable(west, false)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, _, err := r.dialAcross(ctx, east, r.Table, west); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
		r.connect(west, east)
		r.SetDialable(west, true)
		r.connect(east, west)
	})
}

func TestADialThatACutSwallowsLeavesNothingAtTheListener(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		r.SetCut(west, east, true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, accepted, _ := r.dialAcross(ctx, east, r.Table, west)
		start := time.Now()
		if _, err := accepted.Read(make([]byte, 1)); !errors.Is(err, io.EOF) || time.Since(start) > 0 {
			t.Errorf("the listener's end got %v after %v", err, time.Since(start))
		}
		_ = accepted.Close()
		if err := accepted.Conn.SetDeadline(time.Time{}); err == nil {
			t.Error("its socket is still open")
		}
	})
}

func TestDeathBehindACutIsSilentButSparesWhatIsOnTheWire(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		r.SetLink(0, 1, Link{RTT: 100 * ms})
		r.SetLine(west, Line{UpMbit: 8}) // a kilobyte each millisecond
		peer, victim := r.connect(east, west)
		if _, err := victim.Write(make([]byte, 4*minChunkBytes)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(20 * ms)
		setCuts := func(cut bool) {
			r.SetCut(east, west, cut)
			r.SetCut(west, east, cut)
		}
		setCuts(true)
		_ = victim.Conn.Close()
		if _, err := io.ReadFull(peer, make([]byte, minChunkBytes)); err != nil {
			t.Fatal(err)
		}
		if _, err := peer.Write([]byte("anyone?")); err != nil {
			t.Fatal(err)
		}
		silentFor(t, peer, 10*time.Second)
		setCuts(false)
		_, _ = io.Copy(io.Discard, peer)
		_, _ = peer.Write([]byte("anyone?"))
		time.Sleep(time.Second) // for the reset to come back
		if _, err := peer.Write([]byte("anyone?")); err == nil {
			t.Error("no reset, although the node is back")
		}
	})
}

func TestTheEndOfAStreamTravelsLikeData(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		r.SetLink(0, 1, Link{RTT: 100 * ms})
		a, b := r.connect(east, west)
		_ = a.Close()
		silentFor(t, b, 49*ms)
		if _, err := b.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("got %v", err)
		}
	})
}

func TestCloseEndsWaitingCalls(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, r rig) {
		r.SetLine(east, Line{UpMbit: 0.01})
		a, b := r.connect(east, west)
		errs := make(chan error)
		go func() { _, err := a.Write(make([]byte, 1<<20)); errs <- err }()
		go func() { _, err := b.Read(make([]byte, 1)); errs <- err }()
		time.Sleep(ms)
		_, _ = a.Close(), b.Close()
		start := time.Now()
		if first, second := <-errs, <-errs; !errors.Is(first, net.ErrClosed) || !errors.Is(second, net.ErrClosed) || time.Since(start) > 0 {
			t.Errorf("got %v and %v after %v", first, second, time.Since(start))
		}
	})
}
