package relay

// A receiver's spool holds only pieces that the node has taken in, all of one history. It is cleared whenever the
// machine starts afresh or drops a signer's pieces, and when what an earlier process has left turns out to be of another.

import (
	"path/filepath"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/server/relay/spool"
	"tidewater.example/tidewater/internal/stream"
)

// SpoolConfig says where a receiver keeps the stream for its neighbors and its applications.
type SpoolConfig struct {
	// Without a Dir, or without Bytes, there is no spool.
	Dir string
	// Bytes bounds the files.
	Bytes int64
	// FS is nil for the operating system's.
	FS vfs.FS
}

func (r *Relay) startSpool() {
	c := r.config.Spool
	if c.Dir == "" {
		return
	}
	if c.FS == nil {
		c.FS = vfs.OS{}
	}
	dir := filepath.Join(c.Dir, "spool")
	if c.Bytes <= 0 {
		go spool.Remove(c.FS, dir)
		return
	}
	r.spoolReads = make(chan struct{}, spoolReaders)
	r.spool = spool.Start(spool.Config{
		FS: c.FS, Dir: dir, Bytes: c.Bytes, Logger: r.config.Node.Logger(), Workers: r.progress.Slowest, Warrants: r.credentials(),
		Loaded: r.offerInherited,
		Changed: func() {
			r.lock()
			defer r.unlock()
			r.machine.SetSpooled(r.spool.Span())
		},
	})
	time.AfterFunc(stream.DeliveryDeadline+timerSlack, r.offerInherited) // see mayRecall
}

// offerInherited has the readers look for an earlier process's blocks.
func (r *Relay) offerInherited() {
	r.lock()
	defer r.unlock()
	r.vetInherited()
	r.signalCursors()
}

// vetInherited makes way for the node's own history. The caller holds the mutex, as for offerToSpool.
func (r *Relay) vetInherited() {
	if r.spool == nil {
		return
	}
	if last := r.spool.Inherited(); last != nil && r.disowns(last) {
		r.clearSpool()
	}
}

func (r *Relay) offerToSpool(p gossip.Piece) {
	if r.spool != nil && !stream.IsChunk(p.Number) {
		r.vetInherited()
		piece := p.Data.(*held)
		piece.retain()
		r.spool.Offer(spool.Entry{Piece: piece.Piece, Release: piece.release})
	}
}

// machineSpool returns the spool for a new machine, or nil.
func (r *Relay) machineSpool() gossip.Spool {
	if r.spool == nil {
		return nil
	}
	return spooler{r}
}

// spooler does what the machine asks of its spool, under the relay's mutex.
type spooler struct{ *Relay }

func (s spooler) Append(p gossip.Piece) {
	piece := p.Data.(*held)
	piece.retain()
	s.spool.Append(spool.Entry{Piece: piece.Piece, Span: p.Span(), Release: piece.release})
}

// Read is no task of the relay's, so that a disk that hangs does not hold up Close.
func (s spooler) Read(ticket uint64, from gossip.Position) {
	asker := s.machine
	go func() {
		var memory *lease
		pieces, _ := s.spool.Read(from, func(bytes int) (buffer []byte) { // the spool reports what it cannot read
			buffer, memory = s.allocate(bytes)
			return buffer
		})
		s.report(asker, func(now time.Duration) { asker.Unspooled(now, ticket, holdAll(pieces, memory)) })
		memory.release()
	}()
}

// clearSpool drops all that the spool has. The caller holds the mutex, as for trimSpool.
func (r *Relay) clearSpool() {
	if r.spool != nil {
		r.spool.Clear()
		r.machine.ForgetSpool()
	}
}

func (r *Relay) trimSpool() {
	if r.spool != nil {
		r.spool.Trim(r.trim.Oldest)
		r.machine.SetSpooled(r.spool.Span())
	}
}
