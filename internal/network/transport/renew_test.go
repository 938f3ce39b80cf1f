package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
)

// countSessions counts the TLS sessions that s makes from now on.
func countSessions(s *Session) *atomic.Int64 {
	count, secure := new(atomic.Int64), s.secure
	s.secure = func(below net.Conn) *tls.Conn {
		count.Add(1)
		return secure(below)
	}
	return count
}

func TestFramesFlowBothWaysWhileKeysAreRenewed(t *testing.T) {
	dialed, accepted := sessions(t, nil)
	if accepted.renewAfter != renewAfterBytes || dialed.renewAfter != 0 {
		t.Fatalf("the ends would renew after %d and %d bytes", accepted.renewAfter, dialed.renewAfter)
	}
	accepted.renewAfter = 100 << 10
	renewals, source := countSessions(dialed), noise(2*burstBytes)
	frameOf := func(random *rand.Rand) []byte {
		return source[random.IntN(burstBytes):][:random.IntN(1<<random.IntN(19))]
	}
	var ends sync.WaitGroup
	for _, c := range []*Conn{frames(t, dialed), frames(t, accepted)} {
		ends.Go(func() {
			for random := rand.New(rand.NewPCG(1, 2)); renewals.Load() < 20 && c.Write(frameOf(random)) == nil; {
			}
			c.Send([]byte("the end"))
		})
		ends.Go(func() {
			for random := rand.New(rand.NewPCG(1, 2)); ; {
				got, err := c.Receive(nil)
				if string(got) == "the end" {
					return
				}
				if err != nil || !bytes.Equal(got, frameOf(random)) {
					t.Errorf("after %d renewals a frame of %d bytes is wrong: %v", renewals.Load(), len(got), err)
					c.Close()
					return
				}
			}
		})
	}
	ends.Wait()
}

func TestARenewedConnectionUsesOtherKeysAndEndsCleanly(t *testing.T) {
	dialed, accepted := sessions(t, nil)
	accepted.renewAfter = 1
	from, to := frames(t, dialed), frames(t, accepted)
	go func() { _, _ = from.Receive(nil) }()
	for to.in == accepted.TLS {
		from.Send([]byte("more"))
		_, err := to.Receive(nil)
		check(t, err)
	}
	secret := func(c *tls.Conn) []byte {
		state := c.ConnectionState()
		b, err := state.ExportKeyingMaterial("test", nil, 32)
		check(t, err)
		return b
	}
	if bytes.Equal(secret(to.in), secret(accepted.TLS)) {
		t.Error("the new session has the old one's secret")
	}
	go from.Finish(t.Context())
	if _, err := to.Receive(nil); !errors.Is(err, io.EOF) {
		t.Errorf("the stream ended with %v", err)
	}
}

func TestARenewalOutOfTurnEndsTheConnection(t *testing.T) {
	for name, kinds := range map[string][]kind{
		"new keys without a request":   {kindRenewed},
		"new keys without a handshake": {kindRenew, kindRenewed},
	} {
		t.Run(name, func(t *testing.T) {
			to, from := pair(t, nil)
			for _, k := range kinds {
				from.enqueue(frame{kind: k, next: from.out})
			}
			if _, err := to.Receive(nil); err == nil {
				t.Error("the connection went on")
			}
		})
	}
	from, to := pair(t, nil)
	from.enqueue(frame{kind: kindRenew})
	if _, err := to.Receive(nil); !errors.Is(err, ErrMalformedFrame) {
		t.Errorf("a dialer's request ended with %v", err)
	}
}

func TestAConnectionThatCannotRenewItsKeysEndsBeforeTheyAreUnsafe(t *testing.T) {
	const safeBytes = 390e9
	dialed, accepted := sessions(t, nil)
	accepted.wire.carried.Store(safeBytes - 1)
	if _, err := accepted.TLS.Write([]byte("too much")); err == nil {
		t.Fatal("the keys sealed more than is safe")
	}
	if n, err := dialed.TLS.Read(make([]byte, 16)); err == nil {
		t.Errorf("the other end read %d bytes, and does not know that the connection is over", n)
	}
}
