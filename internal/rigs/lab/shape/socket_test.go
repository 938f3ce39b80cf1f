package shape

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"
)

// overLoopback connects two endpoints through real sockets.
func overLoopback(t testing.TB, near *Table, from ID, far *Table, to ID) (a, b net.Conn) {
	t.Helper()
	l, err := far.Network(to).Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	accepted := make(chan net.Conn, 1)
	go func() {
		if c, err := l.Accept(); err == nil {
			_ = c.(*conn).greet()
			accepted <- c
		}
	}()
	if a, err = near.Network(from).Dial(t.Context(), l.Addr().String()); err != nil {
		t.Fatal(err)
	}
	b = <-accepted
	t.Cleanup(func() { _, _ = a.Close(), b.Close() })
	return a, b
}

// A loaded machine can only be late, so this test sets no upper bounds.
func TestRealSocketsAreNeverEarlyAndAreCounted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "table")
	table, err := Create(path, 2, []int{0, 1})
	if err != nil {
		t.Fatal(err)
	}
	mappedAgain, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	table.SetLink(0, 1, Link{RTT: 40 * ms, Mbit: 80})
	a, b := overLoopback(t, mappedAgain, 0, table, 1)
	if took := (rig{table, t}).transfer(a, b, 1e6); took < 120*ms {
		t.Errorf("a megabyte took only %v", took)
	}
	if got, want := mappedAgain.Traffic(1), (Traffic{Received: 1e6, Crossed: 1e6}); got != want {
		t.Errorf("counted %+v, want %+v", got, want)
	}
}

// A process that is killed with bytes unread resets its connections at once.
func TestTheWireOutlivesAResetFromItsSender(t *testing.T) {
	const onTheWire = 32 << 10 // small enough for any system's socket buffers
	table := newTable(t)
	peer, victim := overLoopback(t, table, east, table, west)
	table.SetLink(0, 1, Link{RTT: 100 * ms})
	_, _ = peer.Write([]byte("unread"))
	_, _ = victim.Write(make([]byte, onTheWire))
	_ = victim.(*conn).Conn.Close()
	if got, _ := io.ReadAll(peer); len(got) != onTheWire {
		t.Errorf("got %d of %d bytes", len(got), onTheWire)
	}
}

func TestOpenRejectsOtherFiles(t *testing.T) {
	for _, size := range []int{0, 4096} {
		path := filepath.Join(t.TempDir(), "other")
		if err := os.WriteFile(path, make([]byte, size), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(path); err == nil {
			t.Errorf("opened %d zero bytes", size)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(uint32(1), append([]byte{2, stampBytes - 1: 0}, "hi"...))
	f.Add(uint32(99), []byte{})
	table := newTable(f)
	f.Fuzz(func(t *testing.T, id uint32, chunks []byte) {
		a, b := socket()
		c := newConn(&network{table: table, id: east}, b)
		defer func() { _ = c.Close() }()
		go func() {
			greeting := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, magic), id)
			_, _ = a.Write(slices.Concat(greeting, make([]byte, greetingBytes-len(greeting)), chunks))
			_ = a.Close()
		}()
		_ = c.SetReadDeadline(time.Now().Add(10 * ms))
		if got, _ := io.ReadAll(c); len(got) > max(len(chunks)-stampBytes, 0) {
			t.Errorf("read %d bytes out of %d", len(got), len(chunks))
		}
	})
}

// BenchmarkLateness reports how much later than asked real timers deliver.
func BenchmarkLateness(b *testing.B) {
	for _, rtt := range []time.Duration{200 * time.Microsecond, 2 * ms, 5 * ms, 30 * ms} {
		b.Run(rtt.String(), func(b *testing.B) {
			table := newTable(b)
			table.SetLink(0, 1, Link{RTT: rtt})
			near, far := overLoopback(b, table, east, table, west)
			go func() { _, _ = io.Copy(far, far) }()
			var late []time.Duration
			for p := make([]byte, 1); b.Loop(); {
				start := time.Now()
				_, _ = near.Write(p)
				_, _ = near.Read(p)
				late = append(late, (time.Since(start)-rtt)/2)
			}
			slices.Sort(late)
			b.ReportMetric(float64(late[len(late)/2].Microseconds()), "p50-µs-late")
			b.ReportMetric(float64(late[len(late)*99/100].Microseconds()), "p99-µs-late")
		})
	}
}

// BenchmarkBlocks sends a 200 KB block each 5 ms, as at peak, and reports the CPU
// time of both ends. The baseline is the socket below, unshaped.
func BenchmarkBlocks(b *testing.B) {
	for _, name := range []string{"shaped", "plain"} {
		b.Run(name, func(b *testing.B) {
			table := newTable(b)
			table.SetLink(0, 1, Link{RTT: 2 * ms})
			table.SetLine(east, Line{UpMbit: 1000})
			near, far := overLoopback(b, table, east, table, west)
			if name == "plain" {
				near, far = near.(*conn).Conn, far.(*conn).Conn
			}
			block := make([]byte, 200_000)
			go func() {
				for p, err := make([]byte, maxChunkBytes), error(nil); err == nil; {
					_, err = far.Read(p)
				}
			}()
			before := cpuSeconds()
			for ticks := time.Tick(5 * ms); b.Loop(); <-ticks {
				_, _ = near.Write(block)
			}
			b.ReportMetric((cpuSeconds()-before)/float64(b.N*len(block))*1e9, "cpu-s/GB")
		})
	}
}

// BenchmarkRate reports what one connection carries in real time.
func BenchmarkRate(b *testing.B) {
	for name, link := range map[string]Link{
		"50Mbit": {RTT: 2 * ms, Mbit: 50}, "2000Mbit": {RTT: 2 * ms, Mbit: 2000},
		"70ms": {RTT: 70 * ms}, "70ms,0.1%": {RTT: 70 * ms, LossPercent: 0.1},
	} {
		for _, machines := range []int{1, 2} {
			b.Run(fmt.Sprintf("%s/machines=%d", name, machines), func(b *testing.B) {
				tables := []*Table{newTable(b), newTable(b)}[:machines]
				for _, table := range tables {
					table.SetLink(0, 1, link)
				}
				near, far := overLoopback(b, tables[0], east, tables[machines-1], west)
				f := flood(near, far, 128<<10)
				for b.Loop() {
					b.ReportMetric(mbit(3*time.Second, f)[0], "Mbit/s")
				}
			})
		}
	}
}

func cpuSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}
