package relay

// A receiver's spool holds only pieces that the machine had, all of its epoch and branch. It is
// cleared whenever the machine starts afresh or drops a signer's pieces.

import (
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/server/relay/spool"
)

// SpoolConfig says where a receiver keeps history for its neighbors.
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
	if c.Dir == "" || c.Bytes <= 0 {
		return
	}
	if c.FS == nil {
		c.FS = vfs.OS{}
	}
	r.spool = spool.Start(spool.Config{FS: c.FS, Dir: c.Dir, Bytes: c.Bytes, Logger: r.config.Node.Logger(), Changed: func() {
		r.lock()
		defer r.unlock()
		r.machine.SetSpooled(r.spool.Span())
	}})
}

// machineSpool returns the spool for a new machine, or nil.
func (r *Relay) machineSpool() gossip.Spool {
	if r.spool == nil {
		return nil
	}
	r.spool.Clear()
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
