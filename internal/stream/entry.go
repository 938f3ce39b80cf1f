// Package stream defines the ordered stream: commands, the numbered blocks that
// carry them, and the signatures that let any relay pass a block on without
// being trusted.
package stream

import (
	"time"

	"tidewater.example/tidewater/internal/codec"
)

const (
	// MaxCommandBytes is the size of the largest command.
	MaxCommandBytes = 1 << 20
	// MaxEntryBytes is the size of the largest encoded entry.
	MaxEntryBytes = MaxCommandBytes + 32
	// Promise is the longest wait from commit to delivery.
	Promise = 2 * time.Second
)

// ClientID names a registered client. The log hands out ids from 1.
type ClientID uint64

// Entry is one command with its identity. Batches and blocks are both plain
// concatenations of entries, so a block is made of slices of batches.
//
//	client uvarint | seq uvarint | length uvarint | data
type Entry struct {
	// Client is 0 for what is no command, such as a request to register.
	Client ClientID
	// Seq counts a client's commands from 1. In a request to register it is a
	// random number by which the asker knows its answer.
	Seq  uint64
	Data []byte
}

// AppendEntry appends the encoding of e.
func AppendEntry(b []byte, e Entry) []byte {
	return codec.AppendBytes(codec.AppendUint(codec.AppendUint(b, e.Client), e.Seq), e.Data)
}

// ReadEntry reads one entry. Its Data aliases the reader's input.
func ReadEntry(r *codec.Reader) Entry {
	return Entry{Client: ClientID(r.Uint()), Seq: r.Uint(), Data: r.Take(r.Int(MaxCommandBytes))}
}
