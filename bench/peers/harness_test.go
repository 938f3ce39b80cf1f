package main

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestLedgerFindsWrongDeliveries(t *testing.T) {
	type delivery struct {
		position uint64
		command  int
	}
	const a, b, altered = 0, 1, 2
	for name, c := range map[string]struct {
		second []delivery // the first receiver gets a, b
		want   string
	}{
		"same order":  {[]delivery{{1, a}, {2, b}}, ""},
		"other order": {[]delivery{{1, b}, {2, a}}, "holds both"},
		"skipped":     {[]delivery{{2, b}}, "from position 0 to 2"},
		"twice":       {[]delivery{{1, a}, {1, a}}, "from position 1 to 1"},
		"lost":        {[]delivery{{1, a}}, "has 1 of 2"},
		"altered":     {[]delivery{{1, a}, {2, altered}}, "nobody sent"},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLedger(func() time.Duration { return 0 }, 1, 2)
			commands := [][]byte{l.issue(0), l.issue(0)}
			commands = append(commands, slices.Clone(commands[b]))
			commands[altered][commandBytes-1]++
			l.readers[0].deliver(1, commands[a])
			l.readers[0].deliver(2, commands[b])
			for _, d := range c.second {
				l.readers[1].deliver(d.position, commands[d.command])
			}
			if err := l.verdict(); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
				t.Fatalf("got %v, want %q", err, c.want)
			}
		})
	}
}

func TestLedgerHoldsAcknowledgmentsToTheOrder(t *testing.T) {
	l := newLedger(func() time.Duration { return 0 }, 1, 1)
	a, b := l.issue(0), l.issue(0)
	l.acknowledge(1, b)
	l.readers[0].deliver(1, a)
	l.readers[0].deliver(2, b)
	if l.verdict() == nil {
		t.Fatal("a command was delivered elsewhere than acknowledged, unnoticed")
	}
}

func TestLedgerChargesAnOutageToThePhaseInWhichItBegan(t *testing.T) {
	var now time.Duration
	l := newLedger(func() time.Duration { return now }, 2, 1)
	a, b := l.issue(0), l.issue(time.Second)
	now = time.Second
	l.acknowledge(1, a)
	l.readers[0].deliver(1, a)
	l.phase.Add(1)
	now = 6 * time.Second
	l.acknowledge(3, b)
	l.readers[0].deliver(2, b)
	now = 9 * time.Second
	l.readers[0].deliver(3, b)

	if err := l.verdict(); err != nil || l.repeats() != 1 {
		t.Errorf("verdict %v and %d repeats, want nil and 1", err, l.repeats())
	}
	if first, second := time.Duration(l.acks[0].gap.Load()), time.Duration(l.acks[1].gap.Load()); first != 5*time.Second || second != 0 {
		t.Errorf("gaps %v and %v, want 5s and 0", first, second)
	}
	if waits := l.deliveries(0); waits.TotalCount() != 2 || !waits.ValuesAreEquivalent(waits.Max(), 5e6) {
		t.Errorf("%d waits of up to %d µs, want 2 of up to 5 s", waits.TotalCount(), waits.Max())
	}
}

// memoryLog is a connection to a server that works.
type memoryLog struct {
	mu       sync.Mutex // guards commands
	commands [][]byte
}

func (m *memoryLog) write(_ context.Context, command []byte) (uint64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.commands = append(m.commands, command)
	return uint64(len(m.commands)), nil
}

func (m *memoryLog) read(ctx context.Context, from uint64, deliver func(uint64, []byte)) error {
	for sleep(ctx, time.Millisecond) {
		m.mu.Lock()
		commands := m.commands
		m.mu.Unlock()
		for ; from <= uint64(len(commands)); from++ {
			deliver(from, commands[from-1])
		}
	}
	return ctx.Err()
}

// silence is a connection to a frozen server.
type silence struct{}

func (silence) write(ctx context.Context, _ []byte) (uint64, error) {
	<-ctx.Done()
	return 0, ctx.Err()
}

func (silence) read(ctx context.Context, _ uint64, _ func(uint64, []byte)) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestTrialGetsPastASilentServer(t *testing.T) {
	log := new(memoryLog)
	servers := map[string]connection{"frozen": silence{}, "working": log}
	s := system{start: func(_ context.Context, r *rig) (cluster, error) {
		return newFailover(r.trial, []endpoint{{public: "frozen"}, {public: "working"}}, func(addr string) (connection, error) { return servers[addr], nil })
	}}
	work := trial{receivers: 2, rate: 2000, patience: 20 * time.Millisecond, phases: []phase{{length: 200 * time.Millisecond}}}
	out, err := work.run(t.Context(), s, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if got := out.phases[0].delivery; got.TotalCount() <= 2 || got.Max() < work.patience.Microseconds() || out.repeats != 0 {
		t.Errorf("%d deliveries of %d commands, the slowest after %d µs, and %d repeats", got.TotalCount(), len(log.commands), got.Max(), out.repeats)
	}
}

func TestSlowLinksDelayByRegion(t *testing.T) {
	r, err := newRig(trial{slowLinks: true}, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	const west = 2
	e, err := r.endpoints(t.Context(), 1, func(int) int { return west })
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", e[0].listen)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	go func() {
		if c, err := listener.Accept(); err == nil {
			_, _ = io.Copy(c, c) // The caller checks the echo.
			_ = c.Close()
		}
	}()
	c, err := net.Dial("tcp", e[0].public)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = c.Close() }()
	for range 2 { // The first also pays for finding the caller's region.
		began, echo := time.Now(), make([]byte, 4)
		if _, err := c.Write([]byte("ping")); err != nil {
			t.Fatal(err)
		}
		_, err := io.ReadFull(c, echo)
		if took := time.Since(began); err != nil || string(echo) != "ping" || took < links[home][west].RTT {
			t.Fatalf("got %q, %v after %v", echo, err, took)
		}
	}
}

func TestTablePadsAFailedRow(t *testing.T) {
	want := "| system | p50    | p99 |\n| ------ | ------ | --- |\n| a      | failed |     |\n"
	if got := table([][]string{{"system", "p50", "p99"}, {"a", "failed"}}); got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}
