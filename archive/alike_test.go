package archive_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/archive"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/server/subscriptions"
	writing "tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/stream"
)

// idleLog is a core's stream over a log that gets no more commands.
type idleLog struct {
	*archivetest.Log
	signer *stream.Signer
	oldest uint64
	began  time.Time
}

func (l idleLog) Open() (subscribe.Cursor, error) { return l, nil }
func (idleLog) Close()                            {}

func (l idleLog) Block(ctx context.Context, at subscribe.Position) (*stream.Signed, error) {
	epoch, last := l.Bootstrap().Epoch, l.Last()
	if _, err := at.Admits(epoch, last.Branch); err != nil {
		return nil, err
	}
	if at.Index < l.oldest {
		return nil, &subscribe.TrimmedError{Index: at.Index, Oldest: l.oldest}
	}
	for number := range last.Number {
		if block := l.Log.Block(number + 1); subscribe.Holds(block.Header, at.Index) {
			return stream.Sign(l.signer, epoch, block), nil
		}
	}
	if err := wake.After(ctx, time.Second/4); err != nil {
		return nil, err
	}
	last.Number, last.FirstIndex, last.Count, last.Time = last.Number+1, last.NextIndex(), 0, last.Time.Add(time.Hour+time.Since(l.began))
	return stream.Sign(l.signer, epoch, stream.Block{Header: last}), nil
}

// liveReader reads a log from a core that has trimmed all before an index.
func liveReader(t *testing.T, cluster *identitytest.Cluster, log *archivetest.Log, oldest uint64) tidewater.Reader {
	core := cluster.Core(0)
	n := must(node.New(node.Config{Credentials: core, Listen: "127.0.0.1:0", Network: virtual.Network(t)}))(t)
	t.Cleanup(n.Close)
	source := idleLog{log, core.StreamSigner(), oldest, time.Now()}
	subscriptions.Handler{Source: source, Progress: progress.NewBoard(), Stale: func() bool { return false }}.Mount(n)
	n.Serve()
	config := tidewater.SubscriberConfig{Credentials: cluster.File(identity.Client, "app"), Addresses: []string{n.Address()}}
	subscriber := must(tidewater.NewSubscriber(config, coretest.SubscriberOn(virtual.Network(t))))(t)
	t.Cleanup(func() { _ = subscriber.Close() })
	return subscriber.Reader
}

// outcome is what a reader got, and what ended it, if anything but the last command.
type outcome struct {
	commands []tidewater.Command
	err      error
}

func readTo(last uint64, commands iter.Seq2[tidewater.Command, error]) (o outcome) {
	for c, err := range commands {
		if o.err = err; err == nil {
			o.commands = append(o.commands, c)
		}
		if c.Index == last {
			break
		}
	}
	return o
}

func (o outcome) undoes() bool {
	_, is := errors.AsType[*tidewater.EpochError](o.err)
	return is
}

func (o outcome) equals(other outcome) bool {
	return reflect.DeepEqual(o.commands, other.commands) && (o.err == nil) == (other.err == nil) && o.undoes() == other.undoes()
}

// givesUp reports whether a reader got the start of what it should, and was then told that the rest is trimmed.
func (o outcome) givesUp(whole outcome) bool {
	_, trimmed := errors.AsType[*tidewater.TrimmedError](o.err)
	n := len(o.commands)
	return trimmed && (n == 0 || n < len(whole.commands) && reflect.DeepEqual(o.commands, whole.commands[:n]))
}

// saga is a log that goes through restores and blackouts, and every position that a reader could have stored on the way.
type saga struct {
	random    *rand.Rand
	log       *archivetest.Log
	positions []tidewater.Position
}

func (s *saga) grow() {
	for range 1 + s.random.IntN(4) {
		data := fmt.Append(nil, s.random.Uint64())
		s.log.Append(time.Second, stream.Command{Key: []byte("south"), Data: data}, stream.Command{Key: []byte("north"), Data: data})
		last := s.log.Last()
		at := tidewater.Position{Index: last.NextIndex() - s.random.Uint64N(2)}
		s.positions = append(s.positions, at)
		at.Epoch = s.log.Bootstrap().Epoch.NumberBefore(last.Branch, at.Index)
		s.positions = append(s.positions, at)
		at.Proof = history.Proof{Proof: last.Proof()}.Text()
		s.positions = append(s.positions, at)
	}
}

func (s *saga) fork() {
	last := s.log.Last().Number
	kept := last - s.random.Uint64N(min(last, 4))
	if s.random.IntN(2) == 0 {
		s.log = s.log.Restore(kept)
	} else {
		s.log = s.log.RollBack(kept)
	}
	s.grow()
}

func TestAnArchiveGivesWhatTheLiveStreamWould(t *testing.T) {
	for seed := range uint64(24) {
		virtual.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			cluster, dir := identitytest.New(t, 1), t.TempDir()
			s := saga{random: rand.New(rand.NewPCG(seed, 0)), log: archivetest.NewLog(), positions: make([]tidewater.Position, 1)}
			write := func() {
				must((&writing.Writer{Store: writing.Folder(dir), Source: s.log.Source(cluster.Core(0))}).Once(t.Context()))(t)
			}
			s.grow()
			for range 1 + s.random.IntN(3) {
				write()
				s.fork()
			}
			current := seed%2 == 0 // Otherwise no writer has run since the last fork.
			if current {
				write()
			}
			last := s.log.Last()
			oldest := s.log.Block(1 + s.random.Uint64N(last.Number)).NextIndex()
			whole, trimmed := liveReader(t, cluster, s.log, 1), liveReader(t, cluster, s.log, oldest)
			a, end := must(archive.Open(archive.Config{Location: dir}))(t), last.NextIndex()-1
			for _, at := range s.positions {
				keys := []string{"north"}[:s.random.IntN(2)]
				patiently := func(read func(context.Context) iter.Seq2[tidewater.Command, error]) outcome {
					ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
					defer cancel()
					o := readTo(end, read(ctx))
					if at.Index > end && errors.Is(o.err, context.DeadlineExceeded) {
						o.err = nil
					}
					return o
				}
				want := patiently(func(ctx context.Context) iter.Seq2[tidewater.Command, error] {
					return whole.Keys(keys...).Subscribe(ctx, at)
				})
				got := patiently(func(ctx context.Context) iter.Seq2[tidewater.Command, error] {
					return a.Subscribe(ctx, trimmed.Keys(keys...), at)
				})
				if !got.equals(want) && (current || !got.givesUp(want)) {
					t.Errorf("Subscribe from %+v, trimmed before %d: got %v, want %v", at, oldest, got, want)
				}
				if got := readTo(end, a.Read(t.Context(), archive.Query{From: at, Keys: keys})); current && !got.equals(want) {
					t.Errorf("Read from %+v: got %v, want %v", at, got, want)
				}
			}
		})
	}
}

func (o outcome) String() string {
	return fmt.Sprintf("%d commands and the error %v", len(o.commands), o.err)
}
