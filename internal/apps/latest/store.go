package latest

// The invariant: the records of the head's generation are exactly the latest commands before the head's position.
// Each change to either is one batch. A crash may lose the last batches, and the stream then brings them again.

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/codec"
)

// A record's key is its generation, 0 or 1, and then the command's key. A snapshot is loaded into the other generation.
// Its value is the command's epoch as a varint, and then the v1.Command without its key.
var (
	headKey = []byte("head")
	// Each batch with a head adds 1 under countKey. Pebble does not notice a log file that is missing, or cut
	// short before another. The sum then falls short of the head's count.
	countKey = []byte("count")
)

// head is the store's own state.
type head struct {
	position   tidewater.Position
	generation byte
	// whole says that the view has once caught up with the cores.
	whole bool
	count uint64
}

func (h head) append(b []byte) []byte {
	b = codec.AppendBytes(codec.AppendUint(codec.AppendUint(b, h.position.Index), h.position.Epoch), h.position.Proof)
	return codec.AppendUint(codec.AppendBool(codec.AppendUint(b, h.generation), h.whole), h.count)
}

func readHead(r *codec.Reader) head {
	position := tidewater.Position{Index: r.Uint(), Epoch: r.Uint(), Proof: string(r.Bytes())}
	return head{position: position, generation: byte(r.Int(1)), whole: r.Bool(), count: r.Uint()}
}

// store is a replica.Store. Only the holder of the replica's turn uses head, or writes.
type store struct {
	db       *pebble.DB
	prefixes prefixes
	head     head
	// next is the head's index, for status.
	next atomic.Uint64
	// unsynced is set by each write, and loading while a snapshot is loaded.
	unsynced, loading atomic.Bool
}

// newStore reads the head, and deletes what a crash has left of a snapshot's load.
func newStore(db *pebble.DB, keys prefixes) (*store, error) {
	s := &store{db: db, prefixes: keys}
	text, err := valueOf(db, headKey)
	if err != nil {
		return nil, err
	}
	if r := codec.NewReader(text); text != nil {
		if s.head = readHead(r); r.Close() != nil {
			return nil, fmt.Errorf("%w: its position cannot be read", errDamaged)
		}
	}
	if text, err = valueOf(db, countKey); err != nil {
		return nil, err
	}
	if count, _ := binary.Uvarint(text); count != s.head.count {
		return nil, fmt.Errorf("%w: they have %d of %d writes", errDamaged, count, s.head.count)
	}
	return s, s.switchTo(s.head)
}

// valueOf returns nil for a key that has none.
func valueOf(from pebble.Reader, key []byte) (value []byte, err error) {
	err = lend(from, key, func(lent []byte) error {
		value = bytes.Clone(lent)
		return nil
	})
	return value, err
}

// lend calls use with a key's value, if it has one.
func lend(from pebble.Reader, key []byte, use func([]byte) error) error {
	value, lent, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return classify(err)
	}
	return errors.Join(use(value), lent.Close())
}

// commit writes a batch together with a head. The methods that fill a batch without an index never fail.
func (s *store) commit(batch *pebble.Batch, h head) error {
	h.count = s.head.count + 1
	_ = batch.Set(headKey, h.append(nil), nil)
	_ = batch.Merge(countKey, []byte{1}, nil)
	if err := errors.Join(batch.Commit(pebble.NoSync), batch.Close()); err != nil {
		return err
	}
	s.head = h
	s.next.Store(max(h.position.Index, 1))
	s.unsynced.Store(true)
	return nil
}

// switchTo writes a head, and deletes the records that are not of its generation.
func (s *store) switchTo(h head) error {
	batch, other := s.db.NewBatch(), h.generation^1
	_ = batch.DeleteRange([]byte{other}, []byte{other + 1}, nil)
	return s.commit(batch, h)
}

// sync makes all writes durable. It needs no turn.
func (s *store) sync() error {
	if !s.unsynced.Swap(false) {
		return nil
	}
	return s.db.LogData(nil, pebble.Sync)
}

func (s *store) markWhole() error {
	h := s.head
	h.whole = true
	return s.commit(s.db.NewBatch(), h)
}

func (s *store) Position(context.Context) (tidewater.Position, error) { return s.head.position, nil }

func (s *store) Advance(_ context.Context, to tidewater.Position) error {
	h := s.head
	h.position = to
	return s.commit(s.db.NewBatch(), h)
}

// Apply gets whole blocks, and so whole groups.
func (s *store) Apply(_ context.Context, commands []tidewater.Command) ([]struct{}, error) {
	batch := s.db.NewBatch()
	var key, value []byte
	message := new(v1.Command)
	for i := range commands {
		c := &commands[i]
		key = append(append(key[:0], s.head.generation), c.Key...)
		switch {
		case len(c.Key) == 0 || !s.prefixes.cover(string(c.Key)): // A replica may read more than it asks for.
		case len(c.Data) == 0:
			_ = batch.Delete(key, nil)
		default:
			var err error
			if value, err = appendRecord(value[:0], c, message); err != nil {
				return nil, errors.Join(err, batch.Close())
			}
			_ = batch.Set(key, value, nil)
		}
	}
	h := s.head
	h.position = commands[len(commands)-1].Next()
	return make([]struct{}, len(commands)), s.commit(batch, h)
}

// appendRecord uses m as its scratch.
func appendRecord(b []byte, c *tidewater.Command, m *v1.Command) ([]byte, error) {
	m.Index, m.Client, m.Seq, m.Sender, m.Data, m.Proof, m.Restores = c.Index, c.Client, c.Seq, c.Sender, c.Data, c.Proof, c.Restores
	m.Time, m.LeaseTimeUs = timestamppb.New(c.Time), uint64(c.LeaseTime.UnixMicro()) // every command with a key has both
	m.GroupEnd = c.GroupEnd
	return proto.MarshalOptions{}.MarshalAppend(binary.AppendUvarint(b, c.Epoch), m)
}

func readRecord(key string, value []byte) (command *v1.Command, epoch uint64, err error) {
	r := codec.NewReader(value)
	epoch, command = r.Uint(), new(v1.Command)
	if err := errors.Join(proto.Unmarshal(r.Rest(), command), r.Err()); err != nil {
		return nil, 0, fmt.Errorf("the record of %q cannot be read: %w", key, err)
	}
	command.Key = key
	return command, epoch, nil
}

// frozen is the store at one position. It needs no turn, and must be closed.
type frozen struct {
	*pebble.Snapshot
	generation byte
	prefixes   prefixes
}

func (s *store) freeze() frozen { return frozen{s.db.NewSnapshot(), s.head.generation, s.prefixes} }

func (f frozen) close() { _ = f.Close() } // it never fails

func (f frozen) key(key string) []byte { return append([]byte{f.generation}, key...) }

// scan lends visit the records under a prefix that come after a key, in order, until it returns false.
func (f frozen) scan(prefix, after string, visit func(key, value []byte) bool) error {
	// No key has the byte 0xff, since keys are UTF-8.
	records, err := f.NewIter(&pebble.IterOptions{LowerBound: f.key(prefix), UpperBound: f.key(prefix + "\xff")})
	if err != nil {
		return classify(err)
	}
	for more := records.SeekGE(f.key(after + "\x00")); more; more = records.Next() {
		if value, err := records.ValueAndErr(); err != nil || !visit(records.Key()[1:], value) {
			break // Close has the error
		}
	}
	return classify(records.Close())
}
