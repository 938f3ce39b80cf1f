package check

import (
	"sync"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/node/trace"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

const (
	tagTraceName tag = iota // a string, numbered in order
	tagEvent                // the fields of a trace.Event
)

// Sampling says how many batches, and how many blocks, there are for each that is traced.
type Sampling struct{ Batches, Blocks uint64 }

// SamplingFor keeps the traces of a large run small. Blocks is odd, so that all lanes get their turn.
func SamplingFor(s *scenario.Scenario) Sampling {
	const enoughCommands, mostBatches, enoughReceiverSeconds = 10_000, 8, 5000
	receivers, seconds := 0, s.Duration.Seconds()
	for _, region := range s.Regions {
		receivers += region.Receivers
	}
	return Sampling{
		Batches: min(1+uint64(s.Load.PeakRate()*seconds/enoughCommands), mostBatches),
		Blocks:  uint64(float64(receivers)*seconds/enoughReceiverSeconds) | 1,
	}
}

// traceLog records a sample of a node's events.
type traceLog struct {
	sampling Sampling

	mu    sync.Mutex // guards the rest
	out   *recorder
	names map[string]uint64
}

// Trace starts the node's trace, and returns what is to be told of its events.
func (l *NodeLog) Trace(sampling Sampling) (trace.Func, error) {
	out, err := newRecorder(l.dir, l.id, traceFile)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.trace = &traceLog{sampling: sampling, out: out, names: map[string]uint64{}}
	return l.trace.add, nil
}

// batchKey is short, and tells apart all batches that are under way together.
type batchKey uint64

func keyOf(id record.BatchID) batchKey {
	const runBits = 24
	return batchKey(id.Seq<<runBits | uint64(id.Run)%(1<<runBits))
}

func (l *traceLog) add(e trace.Event) {
	if e.Batch.Seq%l.sampling.Batches == 0 && e.Block%l.sampling.Blocks == 0 {
		l.record(time.Now(), e)
	}
}

func (l *traceLog) record(at time.Time, e trace.Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	from, known := l.names[e.From]
	if !known {
		from = uint64(len(l.names))
		l.names[e.From] = from
		l.out.add(tagTraceName, time.Time{})
		l.out.buf = codec.AppendBytes(l.out.buf, e.From)
	}
	l.out.add(tagEvent, at, uint64(e.Kind), from, uint64(keyOf(e.Batch)), e.Slot, e.Block, e.Index, e.Count,
		uint64(e.Part), uint64(e.Held.Microseconds()), uint64(e.Check.Microseconds()))
}

func (l *traceLog) flush() error { return l.locked((*recorder).flush) }

func (l *traceLog) close() error { return l.locked((*recorder).close) }

func (l *traceLog) locked(do func(*recorder) error) error {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return do(l.out)
}

// event is a trace.Event as it was recorded.
type event struct {
	trace.Event
	at    time.Duration
	batch batchKey
}

// events yields those of a trace file, up to its first torn record.
func (s *scanner) events(yield func(event) bool) {
	var names []string
	micros := func() time.Duration { return time.Duration(s.Uint()) * time.Microsecond }
	for s.Len() > 0 {
		t, at := s.next()
		if t == tagTraceName {
			names = append(names, string(s.Bytes()))
			continue
		}
		kind, from, batch := trace.Kind(s.Uint()), s.Uint(), batchKey(s.Uint())
		e := trace.Event{
			Kind: kind, Slot: s.Uint(), Block: s.Uint(), Index: s.Uint(), Count: s.Uint(),
			Part: int(s.Uint()), Held: micros(), Check: micros(),
		}
		if !s.whole() || from >= uint64(len(names)) {
			return
		}
		e.From = names[from]
		if !yield(event{e, at, batch}) {
			return
		}
	}
}
