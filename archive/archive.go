// Package archive reads the commands that "tidewater archive" has kept in a folder or a bucket.
// It needs no cluster, and can go on to the live stream of one.
//
// It is a package of its own so that other applications link no client for S3.
package archive

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/apps/commands"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/s3"
)

// ExpiredError says that what was asked for begins before the archive does. Its field Oldest is the oldest index there.
type ExpiredError = archive.ExpiredError

// GapError says that the archive lacks the commands from After.NextIndex up to, but without, End.NextIndex.
type GapError = archive.GapError

// DamageError says that an object, whose name is in its field Name, is not as the cores signed it.
type DamageError = archive.DamageError

// Config says which archive to read.
type Config struct {
	// Location is a folder, or s3://BUCKET/PREFIX. A bucket's server and keys come from
	// AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
	Location string
	// Credentials is the path of any credentials file of the cluster, whose cores must then have signed
	// all that is read. Without it, signatures are checked against the authority that the archive names.
	Credentials string
}

// Archive is safe for concurrent use. Each read goes as far as the archive does when the read begins.
type Archive struct {
	store       archive.Store
	credentials *identity.Credentials
}

// Open checks a Config. It reads nothing of the archive yet, and there is nothing to close.
func Open(config Config) (*Archive, error) {
	store, err := s3.OrFolder(config.Location)
	a := &Archive{store: store}
	if err == nil && config.Credentials != "" {
		a.credentials, err = identity.Load(config.Credentials)
	}
	if err != nil {
		return nil, err
	}
	return a, nil
}

// Query selects the commands that meet all its fields. The zero Query selects all that the archive has.
type Query struct {
	// From is the first position. One of another history fails with a [*tidewater.EpochError],
	// or with a [*tidewater.UnknownHistoryError] if the archive cannot tell.
	From tidewater.Position
	// Since is the first Time, and Until the one after the last.
	Since, Until time.Time
	// Keys are prefixes, with one of which a command's Key must begin.
	Keys []string
}

// Read yields the commands of a query, in order. It skips none in silence: it ends after an error,
// such as an [*ExpiredError], a [*GapError] or a [*DamageError]. So does a backup of a stopped core,
// before the commands that the core had only accepted, or if its log may end too soon. Each command is the caller's to keep.
func (a *Archive) Read(ctx context.Context, q Query) iter.Seq2[tidewater.Command, error] {
	return func(yield func(tidewater.Command, error) bool) {
		for batch, err := range a.ReadBatches(ctx, q) {
			if err != nil {
				yield(tidewater.Command{}, err)
				return
			}
			for _, c := range batch {
				c.Key, c.Data = bytes.Clone(c.Key), bytes.Clone(c.Data)
				if !yield(c, nil) {
					return
				}
			}
		}
	}
}

// ReadBatches is Read for the highest rates. A batch has at least one command, ends within no group, and is lent
// until the loop's body returns.
func (a *Archive) ReadBatches(ctx context.Context, q Query) iter.Seq2[[]tidewater.Command, error] {
	return func(yield func([]tidewater.Command, error) bool) {
		if err := a.read(ctx, q, func(batch []tidewater.Command) bool { return yield(batch, nil) }); err != nil {
			yield(nil, err)
		}
	}
}

func (a *Archive) read(ctx context.Context, q Query, take func([]tidewater.Command) bool) error {
	at := subscribe.Position(q.From)
	if _, err := at.ReadProof(); err != nil {
		return err
	}
	source, err := a.source(ctx)
	if err != nil {
		return err
	}
	if at.Epoch != 0 {
		if err := subscribe.Check(ctx, source, at); err != nil && !errors.Is(err, subscribe.ErrEnd) {
			return told(err)
		}
	}
	h, blocks := source.history, archive.NewQuery(at.Index, q.Since, q.Until)
	filter := commands.Filter{From: at.Index, Keys: q.Keys}
	for block, err := range source.committed.Read(ctx, blocks) {
		if err != nil {
			return err
		}
		if batch := filter.Of(h.Bootstrap.Epoch, block); len(batch) > 0 && !take(batch) {
			break
		}
	}
	return nil
}

// Subscribe is live.Subscribe, with its keys, name and snapshots, but it does not end at commands that the cluster has
// trimmed or lost. It takes just those from the archive, with no gap and no repeat, once the cluster's next block
// shows that they are of its history. live is the Reader of a [tidewater.Subscriber] or a [tidewater.Receiver].
func (a *Archive) Subscribe(ctx context.Context, live tidewater.Reader, from tidewater.Position,
) iter.Seq2[tidewater.Command, error] {
	ctx = subscribe.OnOpened(ctx, func(s *subscribe.Subscription) {
		s.BridgeGaps(func(ctx context.Context) (subscribe.Past, error) { return a.source(ctx) })
	})
	return func(yield func(tidewater.Command, error) bool) {
		for command, err := range live.Subscribe(ctx, from) {
			if !yield(command, told(err)) {
				return
			}
		}
	}
}
