// Package stream defines the ordered stream: commands, the numbered blocks that
// carry them, and the signatures that let any relay pass a block on without
// being trusted.
package stream

import (
	"math"
	"math/bits"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
)

const (
	// MaxCommandBytes is the size of the largest command.
	MaxCommandBytes = 1 << 20
	// MaxKeyBytes is the size of the longest key.
	MaxKeyBytes = 255
	// MaxEntryBytes is the size of the largest encoded entry.
	MaxEntryBytes = MaxCommandBytes + MaxKeyBytes + 32
	// DeliveryDeadline is the longest wait from commit to delivery.
	DeliveryDeadline = 2 * time.Second
)

// ClientID names a registered client. The log hands out ids from 1.
type ClientID uint64

// Kind says what an entry of format 5 is. Batches and blocks are both rows of entries, so a
// block is made of slices of batches:
//
//	kind uvarint | payload as bytes
//
// A reader of commands skips a kind that it does not know. A core must not.
type Kind uint8

const (
	// KindSender says whose the commands after it are. Its payload begins with a client and a name as bytes.
	KindSender Kind = 1 + iota
	// KindCommand takes an index. Its payload is seq | key as bytes | the command, to the end.
	KindCommand
	// KindSession opens a session.
	KindSession
	// KindMetaChange changes the metadata.
	KindMetaChange
	// KindGroup is a Mark, from format 7 on. Its payload begins with seq | count.
	KindGroup
)

// AppendKind appends an entry.
func AppendKind(b []byte, kind Kind, payload []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(b, kind), payload)
}

// ReadKind reads an entry. The payload aliases the reader's input.
func ReadKind(r *codec.Reader) (kind Kind, payload []byte) {
	return Kind(KindOf(r.Int(math.MaxUint8))), r.Bytes()
}

// AppendSender appends the entry that goes before a run of one client's commands. Only cores read more.
func AppendSender(b []byte, client ClientID, name string, more []byte) []byte {
	return codec.AppendFields(codec.AppendUint(b, KindSender), func(b []byte) []byte {
		return append(codec.AppendBytes(codec.AppendUint(b, client), name), more...)
	})
}

// ReadSender reads the start of a KindSender's payload. The name aliases the reader's input.
func ReadSender(payload *codec.Reader) (client ClientID, name []byte) {
	return ClientID(payload.Uint()), payload.Bytes()
}

// AppendCommand appends the entry of a command.
func AppendCommand(b []byte, seq uint64, key, data []byte) []byte {
	size := uintBytes(seq) + uintBytes(uint64(len(key))) + len(key) + len(data)
	b = codec.AppendUint(codec.AppendUint(b, KindCommand), size)
	return append(codec.AppendBytes(codec.AppendUint(b, seq), key), data...)
}

// ReadCommand reads a KindCommand's payload. The key and the data alias the reader's input.
func ReadCommand(payload *codec.Reader) (seq uint64, key, data []byte) {
	seq, key = payload.Uint(), payload.Take(payload.Int(MaxKeyBytes))
	if payload.Len() > MaxCommandBytes {
		payload.Fail()
	}
	return seq, key, payload.Rest()
}

func uintBytes(v uint64) int { return (bits.Len64(v|1) + 6) / 7 }
