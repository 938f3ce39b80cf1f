package control

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

// A block is one frame. Integers are little endian.
//
//	block:    signature | number u64 | first index u64 | packed u8 | commands, compressed if packed is 1
//	commands: (length u32 | bytes)...
const (
	numberAt   = ed25519.SignatureSize
	firstAt    = numberAt + 8
	packedAt   = firstAt + 8
	commandsAt = packedAt + 1
)

// key signs the blocks. It need not be secret: only the cost of the check matters.
var (
	key       = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey = ed25519.PublicKey(key[ed25519.SeedSize:])
)

// block is a frame whose memory is used again once all who hold it have let go.
type block struct {
	bytes   []byte
	holders atomic.Int32
}

var spareBlocks = sync.Pool{New: func() any { return new(block) }}

func newBlock() *block { return spareBlocks.Get().(*block) } //nolint:forcetypeassert // the pool holds nothing else

func (b *block) resize(size int) []byte {
	b.bytes = slices.Grow(b.bytes[:0], size)[:size]
	return b.bytes
}

func (b *block) release() {
	if b.holders.Add(-1) == 0 {
		spareBlocks.Put(b)
	}
}

func (b *block) lane() int     { return int(binary.LittleEndian.Uint64(b.bytes[numberAt:]) % Lanes) }
func (b *block) first() uint64 { return binary.LittleEndian.Uint64(b.bytes[firstAt:]) }

// packer compresses blocks, as the product's cores do.
type packer struct {
	compress.Compressor
	row []byte
}

// pack compresses a block's commands in place, if that pays.
func (p *packer) pack(b *block) {
	b.bytes[packedAt] = 0
	commands := b.bytes[commandsAt:]
	if compress.LooksRandom(commands) {
		return
	}
	p.row = p.Append(p.row[:0], commands, compress.Tight)
	if compress.Pays(len(commands), len(p.row)) {
		b.bytes[packedAt] = 1
		b.bytes = append(b.bytes[:commandsAt], p.row...)
	}
}

// commands returns them as the clients sent them, in room if they were packed.
func (b *block) commands(room *[]byte) (_ []byte, err error) {
	if b.bytes[packedAt] == 0 {
		return b.bytes[commandsAt:], nil
	}
	*room, err = compress.Decompress((*room)[:0], b.bytes[commandsAt:], blockBytes+transport.MaxFrameBytes)
	return *room, err
}

func (b *block) seal(number, first uint64) {
	binary.LittleEndian.PutUint64(b.bytes[numberAt:], number)
	binary.LittleEndian.PutUint64(b.bytes[firstAt:], first)
	hash := stream.HashBody(b.bytes[numberAt:])
	copy(b.bytes, ed25519.Sign(key, hash[:]))
}

func (b *block) check() error {
	if len(b.bytes) >= commandsAt {
		if hash := stream.HashBody(b.bytes[numberAt:]); ed25519.Verify(publicKey, hash[:], b.bytes[:numberAt]) {
			return nil
		}
	}
	return errors.New("a block's signature is wrong")
}

func appendCommand(commands, data []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(commands, uint32(len(data))), data...)
}

// eachCommand yields what appendCommand has put together.
func eachCommand(commands []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(commands) > 0 {
			end := 4 + binary.LittleEndian.Uint32(commands)
			if !yield(commands[4:end]) {
				return
			}
			commands = commands[end:]
		}
	}
}
