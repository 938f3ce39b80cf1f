// Package shape puts the lab's connections under set link conditions, below
// TLS and without any privilege.
//
// Bytes still travel over real sockets. The writer works out when each chunk
// would arrive, stamps it with that time and sends it at once; the reader holds
// it until then. So what is on the wire outlives its sender, and shaping needs
// no goroutine and no copy of its own. The conditions, and the queues of the
// capped lines, live in one [Table] that all processes of a machine map.
//
// Between machines each end applies what its own table says: the writer the
// link, its delay and its uplink; the reader its delay and its downlink; both
// the cuts. Stamps then go by one clock for the whole run, so the real network's
// delay shows only where it is the longer. A table with no conditions set only counts bytes.
package shape

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ID numbers a node or a client, from 0, alike on every machine.
type ID int

// Link is the conditions between two regions, the same each way.
type Link struct {
	// RTT and Jitter are round trip.
	RTT, Jitter time.Duration
	// LossPercent is per 1,500-byte packet.
	LossPercent float64
	// Mbit caps all traffic from one region to the other; 0 is no cap.
	Mbit float64
	// ProbeRTT makes every connection all but stop each 10 s, as BBR's do to
	// measure the round trip.
	ProbeRTT bool
	// Cubic gives every connection the window of CUBIC, which each loss cuts.
	Cubic bool
}

// Line is the conditions of one endpoint, shared by all its connections.
type Line struct {
	// UpMbit and DownMbit are 0 for no cap.
	UpMbit, DownMbit float64
	// Delay is added each way.
	Delay time.Duration
}

// Traffic counts the bytes on an endpoint's sockets since the table was made.
type Traffic struct {
	Sent, Received uint64
	// Crossed is the part of Received that came from another region.
	Crossed uint64
}

// LinkTraffic counts what a machine has sent from one region to another.
type LinkTraffic struct {
	Sent uint64
	// Waited adds up, over all connections, the time for which each had bytes
	// waiting for the link's cap.
	Waited time.Duration
}

// Abroad counts a machine's traffic with the other machines.
type Abroad struct {
	Sent uint64
	// Overdue adds up how long after its arrival was due each of so many Chunks was
	// first read. It is what the real network and a busy reader add to the model.
	Chunks  uint64
	Overdue time.Duration
}

// The file is a header, one linkState for each ordered pair of regions, one
// endpoint for each ID, and one bit for each ordered pair of IDs.
type header struct {
	machine            uint64 // random: tells whether a peer maps this table
	regions, endpoints int64
	lastCut            atomic.Int64 // when a cut was last made
	offset             atomic.Int64 // from this machine's clock to the run's
	// These count for Abroad.
	sent, chunks atomic.Uint64
	overdue      atomic.Int64
}

type linkState struct {
	rtt, jitter   atomic.Int64
	loss          atomic.Uint64 // a probability, as float64 bits
	queue         queue
	sent          atomic.Uint64
	waited        atomic.Int64
	probes, cubic atomic.Bool
}

type endpoint struct {
	region                  int64
	delay                   atomic.Int64
	up, down                queue
	sent, received, crossed atomic.Uint64
	// head is the endpoint that holds the queues of the line that this one shares.
	// It is the endpoint itself if it shares none.
	head                 ID
	sharedUp, sharedDown queue
	undialable           atomic.Bool
	_                    [5]uint64 // fills the last cache line
}

// Table holds the conditions on one machine. It is safe for concurrent use, by
// any number of processes, and takes no lock that a stopped one could hold.
type Table struct {
	mapped    []byte
	header    *header
	links     []linkState
	endpoints []endpoint
	cuts      []atomic.Uint64
}

// Create makes a table with no conditions set. regionOf gives each ID's
// region, and regions are numbered from 0. The file is best kept on a tmpfs.
func Create(path string, regions int, regionOf []int) (*Table, error) {
	for id, region := range regionOf {
		if region < 0 || region >= regions {
			return nil, fmt.Errorf("endpoint %d is in region %d of %d", id, region, regions)
		}
	}
	h := header{machine: rand.Uint64(), regions: int64(regions), endpoints: int64(len(regionOf))}
	image := make([]byte, h.fileBytes())
	copy(image, unsafe.Slice((*byte)(unsafe.Pointer(&h)), unsafe.Sizeof(h)))
	if err := os.WriteFile(path, image, 0o600); err != nil {
		return nil, err
	}
	t, err := Open(path)
	if err != nil {
		return nil, err
	}
	for id, region := range regionOf {
		t.endpoints[id].region, t.endpoints[id].head = int64(region), ID(id)
	}
	return t, nil
}

// Open maps a table that Create made.
func Open(path string) (*Table, error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	notTable := fmt.Errorf("%s is not a table of link conditions", path)
	if info.Size() < int64(unsafe.Sizeof(header{})) {
		return nil, notTable
	}
	mapped, err := unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	rest := mapped
	t := &Table{mapped: mapped, header: &carve[header](&rest, 1)[0]}
	if t.header.fileBytes() != info.Size() {
		return nil, errors.Join(notTable, t.Close())
	}
	t.links = carve[linkState](&rest, t.header.regions*t.header.regions)
	t.endpoints = carve[endpoint](&rest, t.header.endpoints)
	t.cuts = carve[atomic.Uint64](&rest, t.header.cutWords())
	return t, nil
}

func (h *header) cutWords() int64 { return h.endpoints*h.endpoints/64 + 1 }

func (h *header) fileBytes() int64 {
	return int64(unsafe.Sizeof(header{})) + h.regions*h.regions*int64(unsafe.Sizeof(linkState{})) +
		h.endpoints*int64(unsafe.Sizeof(endpoint{})) + h.cutWords()*8
}

// carve takes n values off the front of mapped memory.
func carve[T any](rest *[]byte, n int64) []T {
	values := unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(*rest))), n)
	*rest = (*rest)[n*int64(unsafe.Sizeof(values[0])):]
	return values
}

// Close unmaps the table. Nothing that came from it may be in use any more, so
// a process that cannot be sure of that should leave it to its exit.
func (t *Table) Close() error { return unix.Munmap(t.mapped) }

// SetLink sets the conditions between regions a and b, both ways.
func (t *Table) SetLink(a, b int, l Link) {
	for _, s := range []*linkState{t.link(int64(a), int64(b)), t.link(int64(b), int64(a))} {
		s.rtt.Store(int64(l.RTT))
		s.jitter.Store(int64(l.Jitter))
		s.loss.Store(math.Float64bits(l.LossPercent / 100))
		s.queue.setMbit(l.Mbit)
		s.probes.Store(l.ProbeRTT)
		s.cubic.Store(l.Cubic)
	}
}

// SetLinkMbit replaces the cap of one direction of a link, for a machine that
// has only a share of it.
func (t *Table) SetLinkMbit(from, to int, mbit float64) {
	t.link(int64(from), int64(to)).queue.setMbit(mbit)
}

// SetOffset gives what must be added to this machine's clock to get the run's.
func (t *Table) SetOffset(offset time.Duration) { t.header.offset.Store(int64(offset)) }

// LinkTraffic returns the counts of one direction of a link.
func (t *Table) LinkTraffic(from, to int) LinkTraffic {
	l := t.link(int64(from), int64(to))
	return LinkTraffic{Sent: l.sent.Load(), Waited: time.Duration(l.waited.Load())}
}

// Abroad returns the counts since the table was made.
func (t *Table) Abroad() Abroad {
	h := t.header
	return Abroad{Sent: h.sent.Load(), Chunks: h.chunks.Load(), Overdue: time.Duration(h.overdue.Load())}
}

// SetLine sets the conditions of one endpoint.
func (t *Table) SetLine(id ID, l Line) {
	e := &t.endpoints[id]
	e.delay.Store(int64(l.Delay))
	e.up.setMbit(l.UpMbit)
	e.down.setMbit(l.DownMbit)
}

// SetDialable says whether new calls to an endpoint get an answer. Its own calls always do.
func (t *Table) SetDialable(id ID, dialable bool) { t.endpoints[id].undialable.Store(!dialable) }

// ShareLine puts endpoints of this machine behind one more line, which what they
// send each other does not cross. Call it before any of them connects.
func (t *Table) ShareLine(ids []ID, upMbit, downMbit float64) {
	for _, id := range ids {
		t.endpoints[id].head = ids[0]
	}
	t.endpoints[ids[0]].sharedUp.setMbit(upMbit)
	t.endpoints[ids[0]].sharedDown.setMbit(downMbit)
}

// SetCut starts or ends the silent loss of all that from sends to to, resets
// and answers to dials included. What has left from by then still arrives.
// After a cut each connection resumes at its next retransmission, as in TCP.
func (t *Table) SetCut(from, to ID, cut bool) {
	switch word, bit := t.cutBit(from, to); {
	case cut == (word.Load()&bit != 0):
	case cut:
		t.header.lastCut.Store(int64(now()))
		word.Or(bit)
	default:
		word.And(^bit)
	}
}

// Traffic returns the counts of an endpoint that runs on this machine.
func (t *Table) Traffic(id ID) Traffic {
	e := &t.endpoints[id]
	return Traffic{Sent: e.sent.Load(), Received: e.received.Load(), Crossed: e.crossed.Load()}
}

func (t *Table) link(from, to int64) *linkState { return &t.links[from*t.header.regions+to] }

func (t *Table) cutBit(from, to ID) (*atomic.Uint64, uint64) {
	n := int(from)*len(t.endpoints) + int(to)
	return &t.cuts[n/64], 1 << (n % 64)
}

func (t *Table) isCut(from, to ID) bool {
	word, bit := t.cutBit(from, to)
	return word.Load()&bit != 0
}

// now reads the one clock that the processes of a machine share.
func now() time.Duration { return time.Duration(time.Now().UnixNano()) }
