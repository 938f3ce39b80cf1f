package subscriptions

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

// A response is closed at either bound, but not within a group.
const (
	responseCommands = 1024
	responseBytes    = 1 << 20
)

// timestamp returns nil for no time.
func timestamp(t stream.Time) *timestamppb.Timestamp {
	if t == 0 {
		return nil
	}
	return timestamppb.New(t.UTC())
}

// page gathers the commands of one response. The next one reuses their messages.
type page struct {
	limit    int
	commands []*v1.Command
	bytes    int
	// These are those of the commands that are being added.
	time      *timestamppb.Timestamp
	leaseTime uint64
	restores  uint64
	senders   subscribe.Senders
}

func (p *page) setTimes(run subscribe.Run) {
	p.time, p.leaseTime, p.restores = timestamp(run.Time), uint64(run.Lease.Time), run.Restores
}

func (p *page) add(index uint64, e stream.Command) {
	n := len(p.commands)
	if p.commands = slices.Grow(p.commands, 1)[:n+1]; p.commands[n] == nil {
		p.commands[n] = &v1.Command{}
	}
	c := p.commands[n]
	c.Index, c.Client, c.Seq, c.Data = index, uint64(e.Client), e.Seq, e.Data
	c.Time, c.LeaseTimeUs, c.Restores = p.time, p.leaseTime, p.restores
	c.Key, c.Sender, c.GroupEnd = string(e.Key), p.senders.Name(e.Client, e.Sender), e.GroupEnd
	p.bytes += len(e.Key) + len(e.Data)
}

// keep adds copies of a run's commands until the page is full, and returns the index to go on from.
func (p *page) keep(run subscribe.Run) (next uint64) {
	for index, e := range run.Commands {
		if p.endsBefore(index) {
			break
		}
		e.Data = bytes.Clone(e.Data) // the block is only lent
		p.add(index, e)
		p.commands[len(p.commands)-1].Proof = run.Proof
	}
	if !p.full() {
		return run.NextIndex()
	}
	return p.next()
}

// next returns the index after a full page. The last commands of its last group may have other keys.
func (p *page) next() uint64 {
	last := p.commands[len(p.commands)-1]
	return max(last.Index, last.GroupEnd) + 1
}

// omitProof leaves only the proofs that differ from the response's own.
func (p *page) omitProof(shared string) {
	for _, c := range p.commands {
		if c.Proof == shared {
			c.Proof = ""
		}
	}
}

func (p *page) full() bool { return len(p.commands) >= p.limit || p.bytes >= responseBytes }

// endsBefore reports whether the command at an index is for the next page.
func (p *page) endsBefore(index uint64) bool {
	return p.full() && p.commands[len(p.commands)-1].GroupEnd < index
}

func (p *page) reset() {
	for _, c := range p.commands {
		c.Data = nil // or it would pin its block
	}
	p.commands, p.bytes = p.commands[:0], 0
}
