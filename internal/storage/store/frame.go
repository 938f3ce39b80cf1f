package store

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/stream"
)

// A frame is what one write adds to a segment:
//
//	salt 8 | offset 4 | length 4 | checksum of payload 4 | checksum of these 20 bytes 4 | payload
//
// The salt is the segment's own random number and the offset is the frame's, so
// neither a command's bytes nor a misplaced sector can pass for a frame.
const frameHeaderBytes = 24

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian

	errBadFrame = errors.New("a frame is cut short or fails its checksum")
)

func checksum(parts ...[]byte) (sum uint32) {
	for _, p := range parts {
		sum = crc32.Update(sum, castagnoli, p)
	}
	return sum
}

// sealed returns b followed by its checksum.
func sealed(b []byte) []byte { return le.AppendUint32(b, checksum(b)) }

// unseal returns a reader of what sealed was given, failed if the checksum is wrong.
func unseal(b []byte) *codec.Reader {
	n := max(len(b)-4, 0)
	r := codec.NewReader(b[:n])
	if n == 0 || le.Uint32(b[n:]) != checksum(b[:n]) {
		r.Fail()
	}
	return r
}

func randomID() uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // It never fails.
	return le.Uint64(b[:])
}

// span is a range of bytes in a segment.
type span struct{ offset, length uint32 }

func (s span) end() int64 { return int64(s.offset) + int64(s.length) }

// frame gathers the parts of a frame without copying commands.
type frame struct {
	start int64    // The frame's offset in its segment.
	end   int64    // The offset of the next byte to be added.
	parts [][]byte // The first is left for the header.
}

func (f *frame) reset(start int64) {
	clear(f.parts)
	f.start, f.end, f.parts = start, start+frameHeaderBytes, append(f.parts[:0], nil)
}

func (f *frame) empty() bool { return len(f.parts) == 1 }

// add adds an item, and returns where its data lies:
//
//	kind 1 | length of fields uvarint | fields | length of data uvarint | data
func (f *frame) add(k kind, fields []byte, data ...[]byte) span {
	length := 0
	for _, d := range data {
		length += len(d)
	}
	head := append(make([]byte, 0, len(fields)+12), byte(k))
	head = codec.AppendUint(codec.AppendBytes(head, fields), length)
	f.parts = append(append(f.parts, head), data...)
	f.end += int64(len(head) + length)
	return span{offset: uint32(f.end) - uint32(length), length: uint32(length)}
}

func (f *frame) writeTo(file vfs.File, salt uint64) error {
	h := le.AppendUint64(make([]byte, 0, frameHeaderBytes), salt)
	h = le.AppendUint32(h, uint32(f.start))
	h = le.AppendUint32(h, uint32(f.end-f.start-frameHeaderBytes))
	f.parts[0] = sealed(le.AppendUint32(h, checksum(f.parts[1:]...)))
	return file.WriteAt(f.start, f.parts...)
}

type frameHeader struct {
	salt    uint64
	payload span
	sum     uint32
}

func parseFrameHeader(b []byte) (h frameHeader, ok bool) {
	if len(b) < frameHeaderBytes || unseal(b[:frameHeaderBytes]).Err() != nil {
		return h, false
	}
	payload := span{offset: le.Uint32(b[8:]) + frameHeaderBytes, length: le.Uint32(b[12:])}
	return frameHeader{salt: le.Uint64(b), payload: payload, sum: le.Uint32(b[16:])}, true
}

// item is an item of a frame, as read.
type item struct {
	kind   kind
	fields *codec.Reader
	data   []byte
	at     span // Of data.
}

// eachItem calls visit for each item of a payload that lies at offset.
func eachItem(payload []byte, offset uint32, visit func(item) error) error {
	for r := codec.NewReader(payload); r.Len() > 0; {
		it := item{kind: kind(stream.KindOf(r.Int(math.MaxInt8))), fields: codec.NewReader(r.Bytes()), data: r.Bytes()}
		if it.kind > lastKind {
			r.Fail()
		}
		if r.Err() != nil {
			return r.Err()
		}
		it.at = span{offset: offset + uint32(len(payload)-r.Len()-len(it.data)), length: uint32(len(it.data))}
		if err := visit(it); err != nil {
			return err
		}
	}
	return nil
}

// frameScanner reads a segment's frames in order.
type frameScanner struct {
	file vfs.File
	size int64
	salt uint64 // Known after the first frame.
	end  int64  // Of the last good frame.
	buf  []byte
}

func newFrameScanner(file vfs.File) (*frameScanner, error) {
	size, err := file.Size()
	return &frameScanner{file: file, size: size}, err
}

// read returns bytes that are valid until the next call.
func (s *frameScanner) read(offset, length int64) ([]byte, error) {
	if offset+length > s.size {
		return nil, errBadFrame
	}
	if int64(cap(s.buf)) < length {
		s.buf = make([]byte, length)
	}
	_, err := s.file.ReadAt(s.buf[:length], offset)
	return s.buf[:length], err
}

// next visits the items of the next frame, if all of it is good. It returns
// io.EOF at the end of the file, and errBadFrame for a frame that is not.
func (s *frameScanner) next(visit func(item) error) error {
	h, payload, err := s.peek()
	if err != nil {
		return err
	}
	if checksum(payload) != h.sum {
		return errBadFrame
	}
	s.pass(h)
	return eachItem(payload, h.payload.offset, visit)
}

// peek reads the next frame, and checks only its header.
func (s *frameScanner) peek() (h frameHeader, payload []byte, _ error) {
	if s.end == s.size && s.end > 0 {
		return h, nil, io.EOF
	}
	b, err := s.read(s.end, frameHeaderBytes)
	if err != nil {
		return h, nil, err
	}
	h, ok := parseFrameHeader(b)
	if !ok || int64(h.payload.offset) != s.end+frameHeaderBytes || s.end > 0 && h.salt != s.salt {
		return h, nil, errBadFrame
	}
	payload, err = s.read(int64(h.payload.offset), int64(h.payload.length))
	return h, payload, err
}

func (s *frameScanner) pass(h frameHeader) { s.salt, s.end = h.salt, h.payload.end() }

// badEnd returns where the frame at which next stopped was to end, or 0 if its header is spoiled.
func (s *frameScanner) badEnd() int64 {
	b, err := s.read(s.end, frameHeaderBytes)
	if errors.Is(err, errBadFrame) {
		return s.end + frameHeaderBytes
	}
	if h, ok := parseFrameHeader(b); ok && h.salt == s.salt {
		return h.payload.end()
	}
	return 0
}

// followed reports whether any frame may begin after the bad one at which next stopped.
func (s *frameScanner) followed() (bool, error) {
	const chunkBytes = 1 << 20
	if end := s.badEnd(); 0 < end && end < s.size {
		return true, nil
	}
	salt := le.AppendUint64(nil, s.salt)
	for at := s.end + 1; at < s.size; at += chunkBytes {
		chunk, err := s.read(at, min(chunkBytes+frameHeaderBytes, s.size-at))
		if vfs.IsFault(err) {
			return true, nil
		}
		if err != nil {
			return false, err
		}
		for i := 0; ; i++ {
			skip := bytes.Index(chunk[i:], salt)
			if skip < 0 {
				break
			}
			i += skip
			if h, ok := parseFrameHeader(chunk[i:]); ok && int64(h.payload.offset) == at+int64(i)+frameHeaderBytes {
				return true, nil
			}
		}
	}
	return false, nil
}
