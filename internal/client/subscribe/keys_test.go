package subscribe_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/server/subscriptions"
	"tidewater.example/tidewater/internal/stream"
)

// listed is a Source of blocks with one command each.
type listed []*stream.Signed

func (l listed) Open() (subscribe.Cursor, error) { return l, nil }

func (listed) Close() {}

func (l listed) Block(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	if at.Index > uint64(len(l)) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return l[at.Index-1], nil
}

func TestAReceiverCannotHideACommandFromAReaderOfItsKey(t *testing.T) {
	for name, c := range map[string]struct {
		key  string
		edit func(*stream.Signed)
		want error
	}{
		"another key":    {"west", func(*stream.Signed) {}, nil},
		"its true list":  {"east", func(*stream.Signed) {}, context.DeadlineExceeded},
		"no list":        {"east", func(s *stream.Signed) { s.Keys = "" }, context.DeadlineExceeded},
		"another list":   {"east", func(s *stream.Signed) { s.Keys = "\x00\x00\x00\x02w" }, context.DeadlineExceeded},
		"no sign of one": {"east", func(s *stream.Signed) { s.Keys, s.Additions = "", "" }, context.DeadlineExceeded},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			cluster, network := identitytest.New(t, 1), virtual.Network(t)
			core := cluster.Core(0)
			piece := func(index uint64, key string) *stream.Piece {
				block := stream.Block{
					Header: stream.Header{Format: stream.Format5, Number: index, FirstIndex: index, Count: 1},
					Body:   stream.AppendCommand(stream.AppendSender(nil, 1, "app", nil), index, []byte(key), nil),
				}
				_, pieces := stream.Cut(core.StreamSigner(), stream.Epoch{Number: 1}, block, stream.Layout{Parts: 1})
				return pieces[0]
			}
			outline := piece(1, c.key).Outline()
			c.edit(outline)
			n, err := node.New(node.Config{Credentials: core, Listen: "127.0.0.1:0", Network: network})
			if err != nil {
				t.Fatal(err)
			}
			defer n.Close()
			source := listed{outline, &piece(2, "east").Signed}
			subscriptions.Handler{Source: source, Stale: func() bool { return false }, Progress: progress.NewBoard()}.Mount(n)
			n.Serve()
			subscriber, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{
				Credentials: cluster.File(identity.Client, "app"), Addresses: []string{n.Address()},
			}, coretest.SubscriberOn(network))
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = subscriber.Close() }()
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			for command, err := range subscriber.Keys("east").Subscribe(ctx, tidewater.From(1)) {
				if !errors.Is(err, c.want) {
					t.Errorf("got index %d and %v, want %v", command.Index, err, c.want)
				}
				break
			}
		})
	}
}
