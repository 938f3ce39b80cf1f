package check

import (
	"errors"
	"math"
	"sync"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/lab/shape"
)

const (
	tagSubscribed tag = iota // index
	tagRun                   // count of consecutive indexes
	tagJump                  // the index that came instead of the next
	tagDigest                // of the runs since the last one
	tagSample                // the growth of each counter
	tagName                  // a string, numbered in order
	tagDescribed             // leading | last index | (name, float32)... | (name, lanes)...
	tagState                 // kind | next index | digest | nanoseconds taken
)

// The counters of a sample.
const (
	payloadIn = iota
	payloadOrdered
	pullsTaken
	switches
	ballotsWon
	wireIn
	wireCrossed
	cpuMicros
	peakKiB
	piecesOut
	counterCount
)

type counters [counterCount]uint64

// Sample is a node's totals at one moment.
type Sample struct {
	Counters *v1.Counters
	// Traffic counts from the first sample; all else from the process's start.
	Traffic shape.Traffic
	CPU     time.Duration
	// PeakRSS is in bytes.
	PeakRSS uint64
}

// NodeLog records one run of a node's process. The application's goroutine
// alone calls Subscribed, Deliver and Delivered; the rest is safe from any.
type NodeLog struct {
	dir string
	id  scenario.ID

	// The application's open run.
	next, count uint64
	sum         uint32

	mu       sync.Mutex // guards the rest
	out      *recorder
	disk     *diskLog
	trace    *traceLog
	position uint64 // next, as of the last run recorded
	state    uint32 // the digest of all before position
	digest   uint32
	unsealed bool
	sampled  bool
	totals   counters
	names    map[string]uint64
}

// NewNodeLog starts the record of a process in dir.
func NewNodeLog(dir string, id scenario.ID) (*NodeLog, error) {
	out, err := newRecorder(dir, id, nodeFile)
	if err != nil {
		return nil, err
	}
	return &NodeLog{dir: dir, id: id, out: out, names: map[string]uint64{}}, nil
}

// Subscribed records that the application asked for the stream from an index.
func (l *NodeLog) Subscribed(from uint64) { l.moveTo(tagSubscribed, from) }

func (l *NodeLog) moveTo(t tag, index uint64) {
	l.Delivered(time.Now())
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seal()
	l.out.add(t, time.Now(), index)
	l.next, l.position = index, index
}

// Deliver takes a command that the application got. It is timed by the next
// call of Delivered, and costs no lock and no look at the clock.
func (l *NodeLog) Deliver(index uint64, data []byte) {
	if index != l.next {
		l.moveTo(tagJump, index)
	}
	l.next++
	l.count++
	l.sum += term(index, fingerprint(data))
}

// Delivered gives the time of the commands taken since it was last called.
func (l *NodeLog) Delivered(now time.Time) {
	if l.count == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.out.add(tagRun, now, l.count)
	l.position, l.digest, l.unsealed = l.next, l.digest+l.sum, true
	l.state += l.sum
	l.count, l.sum = 0, 0
}

func (l *NodeLog) seal() {
	if l.unsealed {
		l.out.add(tagDigest, time.Time{})
		l.out.word(l.digest)
		l.digest, l.unsealed = 0, false
	}
}

// Flush makes the record so far survive a kill, and returns the first index
// that it lacks: where the application must resume. That is 0 before Subscribed.
func (l *NodeLog) Flush() (next uint64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seal()
	return l.position, errors.Join(l.out.flush(), l.trace.flush())
}

// Sample records the node's totals. It is meant for every SamplePeriod on the clock.
func (l *NodeLog) Sample(now time.Time, s Sample) {
	totals := counters{
		payloadIn:      s.Counters.GetPayloadBytesIn(),
		payloadOrdered: s.Counters.GetPayloadBytesDelivered(),
		pullsTaken:     s.Counters.GetPullsServed(),
		switches:       s.Counters.GetSwitches(),
		ballotsWon:     s.Counters.GetBallotsWon(),
		wireIn:         s.Traffic.Received,
		wireCrossed:    s.Traffic.Crossed,
		cpuMicros:      uint64(s.CPU.Microseconds()),
		peakKiB:        s.PeakRSS >> 10,
		piecesOut:      s.Counters.GetSnapshotBytesOut(),
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.sampled {
		l.sampled, l.totals[wireIn], l.totals[wireCrossed] = true, totals[wireIn], totals[wireCrossed]
	}
	l.out.add(tagSample, now)
	for i, total := range totals {
		total = max(total, l.totals[i])
		l.out.more(total - l.totals[i])
		l.totals[i] = total
	}
}

// Describe records what the node has tuned, how far it has got, and who pushes to it.
func (l *NodeLog) Describe(now time.Time, status *v1.NodeStatus) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var readings, parents []uint64
	for _, r := range status.GetReadings() {
		readings = append(readings, l.name(r.GetName()), uint64(math.Float32bits(float32(r.GetValue()))))
	}
	for _, n := range status.GetNeighbors() {
		var lanes uint64
		for _, lane := range n.GetLanesIn() {
			lanes |= 1 << lane
		}
		if lanes != 0 {
			parents = append(parents, l.name(n.GetName()), lanes)
		}
	}
	l.out.add(tagDescribed, now)
	l.out.buf = codec.AppendBool(l.out.buf, status.GetAgreement().GetLeading())
	l.out.more(status.GetLastIndex())
	for _, pairs := range [][]uint64{readings, parents} {
		l.out.more(uint64(len(pairs) / 2))
		l.out.more(pairs...)
	}
}

func (l *NodeLog) name(s string) uint64 {
	n, known := l.names[s]
	if !known {
		n = uint64(len(l.names))
		l.names[s] = n
		l.out.add(tagName, time.Time{})
		l.out.buf = codec.AppendBytes(l.out.buf, s)
	}
	return n
}

// Close ends the record, and reports any failure to write it.
func (l *NodeLog) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seal()
	return errors.Join(l.out.close(), l.disk.close(), l.trace.close())
}
