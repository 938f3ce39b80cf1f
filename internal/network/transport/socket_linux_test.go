package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func socketPair(t *testing.T) (near, far net.Conn) {
	listener, err := TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	near, err = TCP{}.Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err = listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

func TestSocketBehavesLikeAConn(t *testing.T) {
	near, far := socketPair(t)
	_ = far.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("past the deadline: %v", err)
	}
	_ = far.SetReadDeadline(time.Time{})

	sent := make([]byte, 16*maxCallBytes+5) // more than the socket holds
	_, _ = rand.Read(sent)
	go func() {
		if n, err := near.(*socket).WriteBoth(sent[:28], sent[28:]); n != len(sent) || err != nil {
			t.Errorf("wrote %d bytes: %v", n, err)
		}
		_ = near.Close()
	}()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("read %d of %d bytes: %v", len(got), len(sent), err)
	}
	_ = far.Close()
	if _, err := far.Write(sent); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}

func TestSocketTellsWhatIsAcknowledgedAndWhatIsUnsent(t *testing.T) {
	listener, err := TCP{}.Listen("127.0.0.1:0") // which never reads
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	conn, err := TCP{}.Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	go func() { _, _ = conn.Write(make([]byte, 64<<20)) }()
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		if flow := conn.(*socket).Outflow(); flow.Acknowledged > 1000 && flow.Unsent > 1000 {
			return
		} else if time.Since(began) > time.Minute {
			t.Fatalf("%+v", flow)
		}
	}
}

func TestAProbedSocketIsAnsweredUntilTheOtherEndLetsGo(t *testing.T) {
	t.Parallel()
	near, far := socketPair(t)
	probed := far.(*socket)
	probed.Probe()
	// Neither end reads or writes, so only an answer to a probe can make the time fall.
	for longest := time.Duration(0); ; time.Sleep(10 * time.Millisecond) {
		since, open := probed.Unanswered()
		if !open || since > keepAlive.Idle/2 {
			t.Fatalf("after %v without an answer, open is %v", since, open)
		}
		if since < longest {
			break
		}
		longest = since
	}
	_ = near.Close()
	_, _ = io.ReadAll(far)
	if _, open := probed.Unanswered(); open {
		t.Error("it is open after the other end has closed")
	}
}

func TestAMachineThatAnswersWithAClosedWindowIsNotSilent(t *testing.T) {
	t.Parallel()
	_, far := socketPair(t) // The near end never reads.
	probed := far.(*socket)
	probed.Probe()
	go func() { _, _ = far.Write(make([]byte, 64<<20)) }()
	for ; ; time.Sleep(10 * time.Millisecond) {
		before := probed.info()
		since, open := probed.Unanswered()
		after := probed.info()
		if !open {
			t.Fatal("the connection has ended")
		}
		seldom := time.Duration(before.Last_ack_recv)*time.Millisecond > 2*ProbeEvery
		if seldom && after.Probes == 0 && after.Last_ack_recv >= before.Last_ack_recv {
			if since > 2*ProbeEvery {
				t.Errorf("it has answered every probe, and counts as silent for %v", since)
			}
			return
		}
	}
}
