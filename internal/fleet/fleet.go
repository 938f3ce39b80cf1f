// Package fleet lets operators see every receiver, without a connection into any.
//
// Each receiver dials one core, and answers that core's polls with its status. The
// cores keep the reports in memory, and agree on a roster of whom to expect. Whoever
// wants the whole picture asks every core, and merges the answers. All of it only
// observes: nothing is tuned from it, and no delivery waits for it.
//
// The reasons are in journal/decisions: 0069, 0173 and 4100.
package fleet

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/stream"
)

const (
	pollEvery = stream.DeliveryDeadline
	// promptEvery is the least time between two polls, and between two rounds of changes to the roster.
	promptEvery = pollEvery / 16
	// patience is the silence after which either end gives a connection up.
	patience = 4 * pollEvery
	// maxFrameBytes bounds a report, and any poll.
	maxFrameBytes = 64 << 10
)

var errSilent = errors.New("it has gone silent")

// line is a connection whose frames are Protobuf messages. One goroutine receives from it.
type line struct {
	*transport.Conn
	watchdog *time.Timer
}

func newLine(conn *transport.Conn) line {
	conn.SetQueueLimit(4 * maxFrameBytes)
	return line{conn, time.AfterFunc(patience, func() { conn.Abort(errSilent) })}
}

func dial(ctx context.Context, from *node.Node, address string) (line, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := from.Dial(ctx, address, node.Fleet)
	if err != nil {
		return line{}, err
	}
	return newLine(conn), nil
}

func (l line) close() {
	l.watchdog.Stop()
	l.Close()
}

// send returns once the socket has taken the message, or the connection has ended.
func (l line) send(m proto.Message) error {
	frame, err := proto.Marshal(m)
	if err != nil {
		l.Abort(err)
		return err
	}
	return l.Write(frame)
}

// post is send for a caller that must not wait.
func (l line) post(m proto.Message) {
	frame, err := proto.Marshal(m)
	if err != nil || !l.Send(frame) {
		l.Abort(cmp.Or(err, errSilent))
	}
}

func (l line) receive(m proto.Message) error {
	frame, err := l.Receive(func(n int) []byte { return make([]byte, min(n, maxFrameBytes)) })
	if err != nil {
		return err
	}
	l.watchdog.Reset(patience)
	return proto.Unmarshal(frame, m)
}
