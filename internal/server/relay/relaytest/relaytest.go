// Package relaytest stands in for the cores in tests of dissemination: real
// nodes and relays on the test's network, over a log in memory that the test writes.
package relaytest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/fleet"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/compressor"
	"tidewater.example/tidewater/internal/server/relay"
	"tidewater.example/tidewater/internal/stream"
)

// Cores is a set of sources that share one log. One goroutine changes it.
type Cores struct {
	*identitytest.Cluster
	// Addresses are the sources', for use as seeds.
	Addresses []string
	// Network is the test's, for all who talk to the sources.
	Network transport.Network
	// Pacer is that of all sources.
	Pacer transport.Pacer
	// Compressors has that of each source, from the next Resume on. Without one it compresses nothing.
	Compressors map[int]*compressor.Compressor
	// Lease is that of a block that begins a branch. Unless it is set, the branch recalls no earlier one, as in format 2.
	Lease stream.LeaseClock
	// Proves has the blocks of Commit come with proofs.
	Proves bool
	// Dates has them come with the present time.
	Dates bool
	// Key, unless empty, is that of their commands.
	Key string
	// With a Key, KeyOf may give each command another, and GroupSize makes groups of so many of a block's commands.
	KeyOf     func(index uint64) string
	GroupSize int

	t       testing.TB
	log     history
	sources []source
}

type source struct {
	node  *node.Node
	relay *relay.Relay
	hung  *virtual.Gate
}

// disk is one source's way to the log. Its reads wait while hung is shut.
type disk struct {
	*history
	hung *virtual.Gate
}

func (d disk) ReadBlock(number uint64) (stream.Block, error) {
	d.hung.Pass()
	d.reads.Add(1)
	return d.history.ReadBlock(number)
}

// BlocksRead returns how often the sources have read a block from the log.
func (c *Cores) BlocksRead() int { return int(c.log.reads.Load()) }

// HangFirstDisk has the first source's reads of blocks wait, until resume is called.
func (c *Cores) HangFirstDisk() (resume func()) {
	hung := c.sources[0].hung
	hung.Shut()
	return hung.Open
}

// Start starts that many sources, with an empty log, until the test ends.
func Start(t testing.TB, count int) *Cores {
	t.Helper()
	// On an address of their own, nobody takes their ports between Stop and Resume.
	anyPort := fmt.Sprintf("127.%d.%d.2:0", rand.IntN(256), rand.IntN(256))
	c := &Cores{Cluster: identitytest.New(t, count), t: t, Addresses: slices.Repeat([]string{anyPort}, count)}
	c.Network = virtual.Network(t)
	c.log.epoch = stream.Epoch{Number: 1, FirstIndex: 1}
	t.Cleanup(c.Stop)
	c.Resume()
	return c
}

// Resume starts the sources after Stop, at the same addresses.
func (c *Cores) Resume() {
	c.t.Helper()
	nodes := make([]*node.Node, len(c.Addresses))
	for i, address := range c.Addresses {
		n, err := node.New(node.Config{Credentials: c.Core(i), Listen: address, Network: c.Network})
		if err != nil {
			c.t.Fatal(err)
		}
		nodes[i], c.Addresses[i] = n, n.Address()
	}
	for i, n := range nodes {
		s := source{node: n, hung: new(virtual.Gate)}
		r, err := relay.Start(c.t.Context(), relay.Config{
			Node: n, Seeds: slices.Clone(c.Addresses), History: disk{&c.log, s.hung}, Pacer: &c.Pacer,
			BlockCompressor: c.Compressors[i], HistoryCompressor: c.Compressors[i],
		})
		if err != nil {
			c.t.Fatal(err)
		}
		n.Describe(r.Describe)
		fleet.NewView(n, fleet.ViewConfig{DataDir: c.t.TempDir(), Progress: r.Progress(), Metadata: noMetadata}) // or receivers' reports would count as refusals
		r.SetLive(true)
		n.Serve()
		s.relay = r
		c.sources = append(c.sources, s)
	}
}

func noMetadata() (metadata.State, <-chan struct{}) { return metadata.State{}, nil }

// Stop ends the sources without a handover.
func (c *Cores) Stop() {
	for _, s := range c.sources {
		s.node.Close()
	}
	for _, s := range c.sources {
		s.relay.Close()
	}
	c.sources = nil
}

// Commit adds one block of commands, which may be none, and returns the last
// index of the stream. Each command's Seq is its index.
func (c *Cores) Commit(commands ...[]byte) uint64 {
	last := c.log.Last()
	block := stream.Block{Header: stream.Header{Number: last.Number + 1, FirstIndex: last.NextIndex(), Count: uint64(len(commands)), LastClient: 1, Branch: last.Branch}}
	block.Grain = stream.Grain(block.Number/3) % (stream.FinestGrain + 1) // as a leader that keeps changing its mind
	if c.Proves {
		block.Lease.Trail = block.Number
	}
	if c.Dates {
		block.Time = stream.Time(time.Now().UnixMicro())
	}
	if c.Key != "" {
		block.Format, block.Body = stream.Format6, stream.AppendSender(nil, 1, "app", nil)
	}
	for i, data := range commands {
		if seq := block.FirstIndex + uint64(i); c.Key != "" {
			if c.GroupSize > 1 && i%c.GroupSize == 0 {
				block.Body = stream.AppendMark(block.Body, stream.Mark{Seq: seq, Count: uint64(min(c.GroupSize, len(commands)-i))}, nil)
			}
			key := c.Key
			if c.KeyOf != nil {
				key = c.KeyOf(seq)
			}
			block.Body = stream.AppendCommand(block.Body, seq, []byte(key), data)
		} else {
			block.Body = stream.AppendEntry(block.Body, stream.Entry{Client: 1, Seq: seq, Data: data})
		}
	}
	c.log.mu.Lock()
	c.log.blocks = append(c.log.blocks, block)
	c.log.mu.Unlock()
	for _, s := range c.sources {
		s.relay.Publish(block)
	}
	return block.NextIndex() - 1
}

// Revoke voids what was issued to a name, and tells the last source.
func (c *Cores) Revoke(name string) {
	c.t.Helper()
	pem, err := c.Authority.Revoke(name, time.Now())
	if err == nil {
		client := admin.Client{Credentials: c.Credentials(identity.Operator, "operator"), Network: c.Network}
		err = client.Revoke(c.t.Context(), c.Addresses[len(c.Addresses)-1:], pem)[0].Err
	}
	if err != nil {
		c.t.Fatal(err)
	}
}

// LeaveHistoryToFirst has the other sources refuse to read the log, until they are stopped.
func (c *Cores) LeaveHistoryToFirst() {
	for _, s := range c.sources[1:] {
		s.relay.Withhold(errAbsent)
	}
}

// SetLive says whether the sources are in touch with a majority, until they are stopped.
func (c *Cores) SetLive(live bool) {
	for _, s := range c.sources {
		s.relay.SetLive(live)
	}
}

// Trim deletes the first blocks of the log.
func (c *Cores) Trim(blocks int) {
	c.log.mu.Lock()
	defer c.log.mu.Unlock()
	c.log.trimmed = blocks
}

// TellOfTrim has the ticks name a trim point.
func (c *Cores) TellOfTrim(before uint64) {
	for _, s := range c.sources {
		s.relay.SetTrimmed(before)
	}
}

// PutBack restarts the sources in an epoch that may be an earlier one, with an empty log.
func (c *Cores) PutBack(epoch stream.Epoch) {
	c.t.Helper()
	c.Stop()
	c.log.mu.Lock()
	c.log.blocks, c.log.epoch = nil, epoch
	c.log.mu.Unlock()
	c.Resume()
}

// Blackout restarts the sources with the first blocks, at least one, and begins a branch with an empty block.
func (c *Cores) Blackout(blocks int, branch uint64) {
	c.t.Helper()
	c.Stop()
	c.log.mu.Lock()
	last := c.log.blocks[blocks-1].Header
	next := stream.Header{Number: last.Number + 1, FirstIndex: last.NextIndex(), LastClient: 1, Lease: c.Lease}
	next.Branch = last.Branch.Next(branch, next)
	c.log.blocks = append(c.log.blocks[:blocks:blocks], stream.Block{Header: next})
	c.log.mu.Unlock()
	c.Resume()
}

// Restore restarts the sources in a new epoch, from a backup of the first
// blocks, at least one.
func (c *Cores) Restore(blocks int) {
	c.t.Helper()
	c.RestoreAs(blocks, c.log.Epoch().Number+1)
}

// RestoreAs is Restore with the new epoch's number.
func (c *Cores) RestoreAs(blocks int, number uint64) {
	c.t.Helper()
	c.Stop()
	c.log.mu.Lock()
	c.log.blocks = c.log.blocks[:blocks:blocks]
	c.log.epoch = c.log.epoch.Restored(c.log.blocks[blocks-1].NextIndex())
	c.log.epoch.Number = number
	c.log.mu.Unlock()
	c.Commit()
	c.Resume()
}

// history is a relay.History in memory.
type history struct {
	reads atomic.Int64

	mu      sync.Mutex // guards all below
	blocks  []stream.Block
	trimmed int
	epoch   stream.Epoch
}

var errAbsent = errors.New("not in the log")

func (h *history) ReadBlock(number uint64) (stream.Block, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if number <= uint64(h.trimmed) || number > uint64(len(h.blocks)) {
		return stream.Block{}, fmt.Errorf("block %d is %w", number, errAbsent)
	}
	return h.blocks[number-1], nil
}

func (h *history) Parts(number uint64) (int, error) {
	block, err := h.ReadBlock(number)
	return block.Grain.PartsOf(len(block.Body)), err
}

func (h *history) FindBlock(index uint64) (uint64, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	i := sort.Search(len(h.blocks), func(i int) bool { return h.blocks[i].NextIndex() > index })
	if i < h.trimmed || i == len(h.blocks) {
		return 0, fmt.Errorf("index %d is %w", index, errAbsent)
	}
	return h.blocks[i].Number, nil
}

func (h *history) Last() stream.Header {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.blocks) == 0 {
		return stream.Header{}
	}
	return h.blocks[len(h.blocks)-1].Header
}

func (h *history) Oldest() stream.Header {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.blocks) == 0 {
		return stream.Header{}
	}
	return h.blocks[h.trimmed].Header
}

func (h *history) Epoch() stream.Epoch {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.epoch
}

// First returns the first source's relay.
func (c *Cores) First() *relay.Relay { return c.sources[0].relay }
