package paxos

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const evenBytes = 10 << 10

// evenLog has blocks that cost evenBytes, after its base and up to last.
type evenLog struct {
	base record.Rebase
	last uint64
}

func (evenLog) Epoch() stream.Epoch    { return stream.Epoch{} }
func (evenLog) Holes() record.Holes    { return nil }
func (l evenLog) First() stream.Header { return stream.Header{Number: l.base.Gone() + 1} }
func (l evenLog) Last() stream.Header  { return stream.Header{Number: l.last} }

func (l evenLog) CheckpointFrom(uint64) (record.Rebase, error) { return l.base, nil }

func (evenLog) ReadBlock(number uint64) (stream.Block, error) {
	return stream.Block{Header: stream.Header{Number: number}, Body: make([]byte, evenBytes-recordCostBytes)}, nil
}

// drain returns the numbers of the blocks that a feed sends, with 0 for a piece of a checkpoint.
func drain(t *testing.T, f *Feed, log evenLog) (numbers []uint64) {
	t.Helper()
	for {
		m, err := f.Next(log, 0)
		if err != nil {
			t.Fatal(err)
		}
		if m == nil {
			return numbers
		}
		block, _ := m.(Block)
		numbers = append(numbers, block.Number)
	}
}

func TestAFeedKeepsItsWindowFullAndSendsNoBlockTwice(t *testing.T) {
	const window = 3 * evenBytes
	var f Feed
	for _, step := range []struct {
		name    string
		request FetchBlocks
		last    uint64
		want    []uint64
	}{
		{"a new cursor", FetchBlocks{Cursor: 1, From: 2, WindowBytes: window}, 8, []uint64{2, 3, 4}},
		{"a repeat", FetchBlocks{Cursor: 1, From: 2, WindowBytes: window}, 8, nil},
		{"an acknowledgment", FetchBlocks{Cursor: 1, From: 4, WindowBytes: window}, 8, []uint64{5, 6}},
		{"an older one", FetchBlocks{Cursor: 1, From: 2, EarlyBytes: evenBytes, WindowBytes: window}, 8, nil},
		{"a block that came early", FetchBlocks{Cursor: 1, From: 4, EarlyBytes: evenBytes, WindowBytes: window}, 8, []uint64{7}},
		{"the log's end", FetchBlocks{Cursor: 1, From: 8, WindowBytes: window}, 8, []uint64{8}},
		{"a log that has grown", FetchBlocks{Cursor: 1, From: 8, WindowBytes: window}, 9, []uint64{9}},
		{"blocks from elsewhere, and a tiny window", FetchBlocks{Cursor: 1, From: 20, WindowBytes: 1}, 30, []uint64{20, 21}},
		{"another cursor", FetchBlocks{Cursor: 2, From: 20, WindowBytes: window}, 30, []uint64{20, 21, 22}},
		{"its end", FetchBlocks{Cursor: 2, From: 23}, 30, nil},
	} {
		f.Move(step.request)
		if got := drain(t, &f, evenLog{last: step.last}); !slices.Equal(got, step.want) {
			t.Errorf("after %s: sent %v, want %v", step.name, got, step.want)
		}
	}
}

func TestACheckpointTakesThePlaceOfTrimmedBlocks(t *testing.T) {
	var f Feed
	log := evenLog{base: record.Rebase{Header: stream.Header{Number: 5}, Table: make([]byte, pieceBytes+1)}, last: 9}
	request := FetchBlocks{From: 2, WindowBytes: 1}
	f.Move(request)
	got := drain(t, &f, log)
	f.Move(request)
	if got = append(got, drain(t, &f, log)...); !slices.Equal(got, []uint64{0, 0, 6, 7}) {
		t.Errorf("sent %v", got)
	}
}

func TestLagCountsFromWhenTheOthersAppliedTheNextSlot(t *testing.T) {
	l := lagMeter{{slot: 100, at: time.Second}}
	l.add(mark{slot: 300, at: 3 * time.Second}) // the first news after a cut
	for i := range 10 * maxMarks {
		l.add(mark{slot: 301 + uint64(i), at: 3*time.Second + time.Duration(i+1)*10*time.Millisecond})
	}
	if len(l) > maxMarks {
		t.Errorf("%d marks are kept", len(l))
	}
	head, now := l[len(l)-1].slot, l[len(l)-1].at
	for _, applied := range []uint64{100, 199, 1000, head - 1, head} {
		want := max(now-time.Duration(applied+1)*10*time.Millisecond, 0)
		if got := l.read(applied, now); (got - want).Abs() > time.Microsecond {
			t.Errorf("at slot %d the lag is %v, want %v", applied, got, want)
		}
	}
}

func TestAFeedKeepsItsPaceWithinABound(t *testing.T) {
	for rate, want := range map[uint64]int{100 * evenBytes: 100, 1: int(time.Second / maxBlockGap)} {
		var f Feed
		f.Move(FetchBlocks{From: 1, WindowBytes: maxWindowBytes, BytesPerSecond: rate})
		for now := time.Duration(0); now < time.Second; now += time.Millisecond {
			if _, err := f.Next(evenLog{last: 1000}, now); err != nil {
				t.Fatal(err)
			}
		}
		if len(f.unacked) != want {
			t.Errorf("at %d bytes a second it sent %d blocks in one, want %d", rate, len(f.unacked), want)
		}
	}
}

func TestAFeedMakesUpForLateTimersButNotForAnIdleLog(t *testing.T) {
	const perSecond, wakeEvery = 1000, 10 * time.Millisecond
	var f Feed
	f.Move(FetchBlocks{From: 1, WindowBytes: maxWindowBytes, BytesPerSecond: perSecond * evenBytes})
	burst := func(log evenLog, now time.Duration) (blocks int) {
		for m, _ := f.Next(log, now); m != nil; m, _ = f.Next(log, now) {
			blocks++
		}
		return blocks
	}
	sent := 0
	for now := time.Duration(0); now < time.Second; now += wakeEvery {
		sent += burst(evenLog{last: 2 * perSecond}, now)
	}
	if sent < perSecond*98/100 || sent > perSecond {
		t.Errorf("woken every %v, it sent %d blocks of %d", wakeEvery, sent, perSecond)
	}
	burst(evenLog{last: uint64(sent)}, time.Second)
	if got := burst(evenLog{last: 2 * perSecond}, 2*time.Second); got > 3 {
		t.Errorf("after an idle second it sent %d blocks at once", got)
	}
}
