package hosts

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// Progress is what a machine shows to the others.
type Progress struct {
	// Answered is set once the load has ended and every command has its answer.
	Answered bool `json:"answered"`
	// End is the highest index that any client or node here knows of, and
	// Reached the lowest that a node here has got to.
	End     uint64 `json:"end"`
	Reached uint64 `json:"reached"`
	// Done is set once the machine has seen the whole fleet reach the end.
	Done bool `json:"done"`
	// Links has the machine's latest use of the link from each region to each.
	Links [][]Use `json:"links"`
}

// Finished reports whether the fleet has reached the end of the stream, given
// the progress of every machine.
func Finished(all []Progress) bool {
	var end uint64
	for _, p := range all {
		if p.Done {
			return true
		}
		end = max(end, p.End)
	}
	for _, p := range all {
		if !p.Answered || p.Reached < end {
			return false
		}
	}
	return true
}

type answer struct {
	Clock    int64    `json:"clock"`
	Progress Progress `json:"progress"`
}

const (
	maxDatagramBytes = 64 << 10
	// answerWait is longer than any round trip on Earth.
	answerWait = time.Second
)

// Beacon answers one question over UDP: the machine's time and progress. Nothing
// that it receives changes anything.
type Beacon struct {
	conn     net.PacketConn
	progress atomic.Pointer[Progress]
}

// Listen starts h's beacon, on all interfaces. It answers only those who name
// the same run.
func Listen(h Host, run string) (*Beacon, error) {
	conn, err := net.ListenPacket("udp", ":"+strconv.Itoa(h.Port))
	if err != nil {
		return nil, err
	}
	b := &Beacon{conn: conn}
	b.Show(Progress{})
	go b.serve([]byte(run))
	return b, nil
}

func (b *Beacon) serve(run []byte) {
	question := make([]byte, len(run)+1)
	for {
		n, from, err := b.conn.ReadFrom(question)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && bytes.Equal(question[:n], run) {
			text, _ := json.Marshal(answer{time.Now().UnixNano(), *b.progress.Load()})
			_, _ = b.conn.WriteTo(text, from) // The asker asks again.
		}
	}
}

// Show sets the progress that the beacon answers with.
func (b *Beacon) Show(p Progress) { b.progress.Store(&p) }

// Close stops the beacon.
func (b *Beacon) Close() error { return b.conn.Close() }

var datagrams = sync.Pool{New: func() any { return new([maxDatagramBytes]byte) }}

// Ask reads h's beacon once.
func Ask(ctx context.Context, h Host, run string) (Progress, Clock, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "udp", h.Address(0))
	if err != nil {
		return Progress{}, Clock{}, err
	}
	defer func() { _ = conn.Close() }()
	text := datagrams.Get().(*[maxDatagramBytes]byte)
	defer datagrams.Put(text)
	sent := time.Now()
	_ = conn.SetDeadline(sent.Add(answerWait))
	if _, err := conn.Write([]byte(run)); err != nil {
		return Progress{}, Clock{}, err
	}
	n, err := conn.Read(text[:])
	if err != nil {
		return Progress{}, Clock{}, err
	}
	half := time.Since(sent) / 2
	var a answer
	if err := json.Unmarshal(text[:n], &a); err != nil {
		return Progress{}, Clock{}, err
	}
	return a.Progress, Clock{Offset: sent.Add(half).Sub(time.Unix(0, a.Clock)), Error: half, At: sent}, nil
}
