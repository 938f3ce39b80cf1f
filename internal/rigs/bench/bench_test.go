package bench_test

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/bench"
)

// memory is a cluster that commits at once, and delivers 10 ms later.
type memory struct {
	mu      sync.Mutex // guards log and clients
	log     []tidewater.Command
	clients uint64
	// spoil changes the 100th and 101st commands on their way to the reader.
	spoil func([]tidewater.Command) []tidewater.Command
}

type sender struct {
	*memory
	id, seq uint64
}

func (m *memory) dial(context.Context) (bench.Sender, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.clients++
	return &sender{memory: m, id: m.clients}, nil
}

func (s *sender) ID() uint64                  { return s.id }
func (s *sender) Flush(context.Context) error { return nil }
func (s *sender) Close()                      {}

func (s *sender) Send(_ context.Context, data []byte, done func(tidewater.Result)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seq++
	index := uint64(len(s.log) + 1)
	s.log = append(s.log, tidewater.Command{Index: index, Client: s.id, Seq: s.seq, Data: bytes.Clone(data)})
	done(tidewater.Result{Seq: s.seq, Index: index, At: time.Now()})
	return nil
}

func (m *memory) SubscribeBatches(ctx context.Context, _ tidewater.Position) iter.Seq2[[]tidewater.Command, error] {
	return func(yield func([]tidewater.Command, error) bool) {
		for next := 0; ctx.Err() == nil; {
			m.mu.Lock()
			batch := slices.Clone(m.log[next:])
			m.mu.Unlock()
			if next == 1 && len(batch) < 101 {
				batch = nil // the spoiled commands go in one batch
			}
			if next += len(batch); len(batch) > 100 && next == len(batch)+1 {
				batch = slices.Concat(batch[:99], m.spoil(batch[99:101]), batch[101:])
			}
			if time.Sleep(10 * time.Millisecond); !yield(batch, nil) {
				return
			}
		}
	}
}

func TestReportsWhatWasDelivered(t *testing.T) {
	type commands = []tidewater.Command
	for failure, spoil := range map[string]func(commands) commands{
		"":                     func(c commands) commands { return c },
		"came in place of 101": func(c commands) commands { return c[1:] },
		"came in place of 102": func(c commands) commands { return commands{c[0], c[0], c[1]} },
		"nobody submitted":     func(c commands) commands { c[0].Data[20]++; return c },
		"after its command":    func(c commands) commands { c[0].Seq, c[1].Seq = c[1].Seq, c[0].Seq; return c },
		"acknowledged":         func(c commands) commands { c[0].Data, c[1].Data = c[1].Data, c[0].Data; return c },
	} {
		synctest.Test(t, func(t *testing.T) {
			m := &memory{spoil: spoil}
			report, err := bench.Run(t.Context(), bench.Config{
				Dial: m.dial, Clients: 1, Sources: map[string]bench.Source{"depot": m},
				Rate: 2000, InFlight: 1, Bytes: 32, Warmup: time.Second, Duration: 5 * time.Second,
			})
			if err != nil {
				t.Fatal(err)
			}
			if got := strings.Join(report.Failures, "; "); !strings.Contains(got, failure) || (failure == "") != (got == "") {
				t.Errorf("got the failures %q, want %q", got, failure)
			}
			// The reader looks every 10 ms, and then takes 10 ms.
			rate, wait := report.CommittedPerSecond, report.EndToEnd
			if failure == "" && (rate < 1850 || rate > 2150 || wait.P50 < 14 || wait.P50 > 16 || wait.Max > 20.5) {
				t.Errorf("got %v", report)
			}
		})
	}
}
