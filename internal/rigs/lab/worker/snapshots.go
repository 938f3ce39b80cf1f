package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/shape"
	"tidewater.example/tidewater/internal/stream"
)

// applicationName is that of the lab's line of snapshots.
const applicationName = "lab"

// image is the bytes of a state's snapshot, as an io.ReaderAt: the digest in a word
// of 8 bytes, and then words that follow from it and from their place.
type image check.State

func (s image) word(place int64) uint64 {
	if place == 0 {
		return uint64(s.Digest)
	}
	x := (s.Next<<32 ^ uint64(s.Digest) + uint64(place)) * 0x9e3779b97f4a7c15
	return x ^ x>>29
}

func (s image) ReadAt(p []byte, offset int64) (int, error) {
	var word [8]byte
	for n := 0; n < len(p); {
		at := offset + int64(n)
		binary.LittleEndian.PutUint64(word[:], s.word(at/8))
		n += copy(p[n:], word[at%8:])
	}
	return len(p), nil
}

// restore takes the state from a snapshot, every byte of which it checks.
func (a *application) restore(s tidewater.Snapshot, from io.Reader) error {
	state := image{Next: s.Index + 1}
	buffer := make([]byte, 64<<10)
	for place := int64(0); place < a.snapshots.Bytes()/8; {
		words := buffer[:min(int64(len(buffer)), a.snapshots.Bytes()-8*place)]
		if _, err := io.ReadFull(from, words); err != nil {
			return err
		}
		if place == 0 {
			state.Digest = binary.LittleEndian.Uint32(words)
		}
		for ; len(words) > 0; words, place = words[8:], place+1 {
			if binary.LittleEndian.Uint64(words) != state.word(place) {
				return fmt.Errorf("byte %d is not what was published", 8*place)
			}
		}
	}
	a.log.Loaded(time.Now(), check.State(state), time.Since(a.waitingSince))
	a.waitingSince = time.Now()
	return nil
}

// publish gives the cores the application's state from time to time, and has them trim up to it.
func (a *application) publish(ctx context.Context, env environment) error {
	network := env.table.Network(shape.ID(env.Member.ID))
	client, err := tidewater.Dial(ctx, env.Operator, env.Cores, func(c *submit.Config) { c.Network = network })
	if err != nil {
		return err
	}
	defer client.Close()
	credentials, err := identity.Load(env.Operator)
	if err != nil {
		return err
	}
	cores := transport.HTTPClient(credentials, network, identity.Core)
	for count := 0; wake.After(ctx, a.snapshots.Every) == nil; {
		state, began := a.log.Hold(), time.Now()
		if state.Next < 2 || count == a.snapshots.Times && count > 0 {
			continue
		}
		next := tidewater.Position{Index: state.Next, Epoch: stream.FirstEpoch} // the lab never restores
		_, err := client.PublishSnapshotFor(ctx, applicationName, next, io.NewSectionReader(image(state), 0, a.snapshots.Bytes()))
		if _, trimmed := errors.AsType[*tidewater.TrimmedError](err); trimmed || errors.Is(err, tidewater.ErrSnapshotOutdated) {
			continue // after a restart from an old disk, or under a short retention
		} else if err != nil {
			return fmt.Errorf("publish the snapshot at index %d: %w", state.Next-1, err)
		}
		count++
		a.log.Published(state, time.Since(began))
		a.published.Store(true)
		for _, core := range env.Cores {
			if a.snapshots.Trim {
				go trim(ctx, cores, core, state.Next, env)
			}
		}
	}
	return ctx.Err()
}

// trim lets a core fail, which may be down or behind. The next trim makes up for it.
func trim(ctx context.Context, client connect.HTTPClient, core string, before uint64, env environment) {
	ctx, cancel := context.WithTimeout(ctx, env.Snapshots.Every)
	defer cancel()
	admin := tidewaterv1connect.NewAdminServiceClient(client, "https://"+core)
	if _, err := admin.Trim(ctx, connect.NewRequest(&v1.TrimRequest{BeforeIndex: before, Confirmed: true})); err != nil {
		env.logger.Info("a core did not trim", "core", core, "error", err)
	}
}
