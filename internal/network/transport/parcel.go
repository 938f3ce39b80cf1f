package transport

// A relay sends the same bytes to several neighbors, and TLS would encrypt and copy them again for
// each. So the bulk of such a frame is a parcel: it is encrypted once, with AES-GCM under a random
// key that serves for nothing else, and goes on the socket between two TLS records. Only its key and
// the frame's head go through TLS:
//
//	in TLS, ending a record:  header | key, 16 bytes | length of the bulk, 4 bytes | head
//	after that record:        nonce, 12 bytes | encrypted bulk | tag, 16 bytes
//
// Whoever has opened a parcel can pass it on as it came. The key reaches only peers who are sent the
// bulk anyway, and nobody else can read a parcel or change it unnoticed. But each of those could change it
// on another's link. So the caller must check the bulk by other means, and not blame the sender for a bad one.

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
)

const (
	parcelKeyBytes      = 16
	parcelLabelBytes    = parcelKeyBytes + 4
	parcelOverheadBytes = 12 + 16
	// Below minParcelBytes, setting up a key costs more than it saves.
	minParcelBytes = 4 << 10
	maxParcelBytes = burstBytes - parcelOverheadBytes
	// maxKeptParcels bounds the memory of those that wait in queues. Past it, each writer encrypts for itself.
	maxKeptParcels = 48
)

// keptParcels counts the process's parcels that have users and can get more.
var keptParcels atomic.Int32

// A Parcel keeps the encrypted copy of some bytes for as long as it has users. The zero Parcel is empty,
// and the first connection that sends it fills it. It is safe for concurrent use.
type Parcel struct {
	mu    sync.Mutex // guards the fields below, which stay as they are while it is full
	users int
	// single says that it serves one frame, and so is full only while that is written.
	single bool
	plain  []byte
	key    [parcelKeyBytes]byte
	burst  *[burstBytes]byte // nil while empty
}

// use adds a user who wants to send bulk. It returns another Parcel if p cannot serve.
func (p *Parcel) use(bulk []byte) *Parcel {
	p.mu.Lock()
	defer p.mu.Unlock()
	same := p.users == 0 || (len(p.plain) == len(bulk) && &p.plain[0] == &bulk[0])
	if !same || keptParcels.Load() >= maxKeptParcels {
		return &Parcel{users: 1, single: true, plain: bulk}
	}
	if p.users == 0 {
		keptParcels.Add(1)
		p.plain = bulk
	}
	p.users++
	return p
}

// Release ends the use that ReceiveParcel began. It may be called on nil.
func (p *Parcel) Release() {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.users--
	if p.users < 0 {
		panic("transport: a parcel was released twice")
	}
	if p.users == 0 && !p.single {
		keptParcels.Add(-1)
	}
	if p.users == 0 && p.burst != nil {
		returnBurst(p.burst)
		p.burst = nil
	}
}

func (p *Parcel) encrypted() []byte { return p.burst[:len(p.plain)+parcelOverheadBytes] }

func (p *Parcel) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(p.key[:])            // the key has a valid size
	aead, _ := cipher.NewGCMWithRandomNonce(block) // and the block is AES
	return aead
}

// fill encrypts, unless that is done. The caller is a user.
func (p *Parcel) fill() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.burst == nil {
		p.burst = takeBurst()
		_, _ = rand.Read(p.key[:]) // it never fails
		p.cipher().Seal(p.burst[:0], nil, p.plain, nil)
	}
}

// SendParcel is SendPaced for a frame whose bulk goes to several peers, always with the same Parcel.
func (c *Conn) SendParcel(pacer *Pacer, shared Shared, parcel *Parcel, head, bulk []byte) bool {
	if len(bulk) < minParcelBytes || len(bulk) > maxParcelBytes {
		return c.SendPaced(pacer, shared, head, bulk)
	}
	f := frame{kind: kindParcel, shared: shared, pacer: pacer, parcel: parcel.use(bulk)}
	queued := c.enqueue(f, head, bulk)
	if !queued {
		f.release()
	}
	return queued
}

// addParcel writes all of a frame that follows its header.
func (p *compressor) addParcel(below *wire, head []byte, parcel *Parcel) {
	parcel.fill()
	binary.LittleEndian.PutUint32(p.header[:], uint32(len(parcel.plain)))
	p.add(parcel.key[:], p.header[:], head)
	p.flush()
	if p.err == nil {
		p.err = below.writeBetween(parcel.encrypted())
	}
}

// readParcel reads all of a frame that follows its header.
func (c *Conn) readParcel(frame []byte) (*Parcel, error) {
	if err := c.readBody(c.label[:]); err != nil {
		return nil, err
	}
	bytes := binary.LittleEndian.Uint32(c.label[parcelKeyBytes:])
	if bytes < minParcelBytes || bytes > uint32(min(len(frame), maxParcelBytes)) {
		return nil, fmt.Errorf("%w: a parcel of %d bytes in a frame of %d", ErrMalformedFrame, bytes, len(frame))
	}
	headBytes := len(frame) - int(bytes)
	if err := c.readBody(frame[:headBytes]); err != nil {
		return nil, err
	}
	p := &Parcel{users: 1, plain: frame[headBytes:], key: [parcelKeyBytes]byte(c.label[:]), burst: takeBurst()}
	keptParcels.Add(1)
	err := c.session.wire.readBetween(p.encrypted())
	if err == nil {
		_, err = p.cipher().Open(p.plain[:0], nil, p.encrypted(), nil)
	}
	if err != nil {
		p.Release()
		return nil, fmt.Errorf("read a parcel: %w", err)
	}
	return p, nil
}
