package main

// The bulk of a large frame lies between two TLS records, as docs/formats.md says. The forger
// opens it, and passes on what it makes of it in a parcel of its own.

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
)

// The kinds of frames that hold a message.
const plainKind, parcelKind = 0, 6

const parcelKeyBytes, minParcelBytes = 16, 4 << 10

type frame struct {
	kind byte
	body []byte
	// bulkBytes is how much of a plain frame's body travels in a parcel.
	bulkBytes int
}

// recordConn gives TLS one record at a time, so that what follows that stays in the socket.
type recordConn struct {
	net.Conn
	record []byte
}

func (c *recordConn) Read(into []byte) (int, error) {
	if len(c.record) == 0 {
		header, err := readBytes(c.Conn, 5)
		if err != nil {
			return 0, err
		}
		body, err := readBytes(c.Conn, int(binary.BigEndian.Uint16(header[3:])))
		if err != nil {
			return 0, err
		}
		c.record = append(append(c.record, header...), body...)
	}
	n := copy(into, c.record)
	c.record = c.record[n:]
	return n, nil
}

// readParcel reads a frame of parcelKind, whose header has been read.
func readParcel(session, socket io.Reader, size int) (frame, error) {
	label, err := readBytes(session, parcelKeyBytes+4)
	if err != nil {
		return frame{}, err
	}
	bulkBytes := int(binary.LittleEndian.Uint32(label[parcelKeyBytes:]))
	if bulkBytes > size {
		return frame{}, errors.New("a parcel is larger than its frame")
	}
	start, err := readBytes(session, size-bulkBytes)
	if err != nil {
		return frame{}, err
	}
	aead := parcelCipher(label[:parcelKeyBytes])
	sealed, err := readBytes(socket, bulkBytes+aead.Overhead())
	if err != nil {
		return frame{}, err
	}
	body, err := aead.Open(start, nil, sealed, nil)
	return frame{plainKind, body, bulkBytes}, err
}

func parcelCipher(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key)                 // the key has a valid size
	aead, _ := cipher.NewGCMWithRandomNonce(block) // and the block is AES
	return aead
}

func readFrame(session, socket io.Reader) (frame, error) {
	header, err := readBytes(session, 4)
	if err != nil {
		return frame{}, err
	}
	size := int(binary.LittleEndian.Uint32(header) & (1<<24 - 1))
	if header[3] == parcelKind {
		return readParcel(session, socket, size)
	}
	body, err := readBytes(session, size)
	return frame{kind: header[3], body: body}, err
}

// encode returns what goes through TLS, and the parcel that follows, if the body is long enough for one.
func (f frame) encode() (inTLS, parcel []byte) {
	kind, bulkBytes := f.kind, min(f.bulkBytes, len(f.body))
	if bulkBytes >= minParcelBytes {
		kind = parcelKind
	}
	inTLS = binary.LittleEndian.AppendUint32(nil, uint32(kind)<<24|uint32(len(f.body)))
	if kind != parcelKind {
		return append(inTLS, f.body...), nil
	}
	key, headBytes := make([]byte, parcelKeyBytes), len(f.body)-bulkBytes
	_, _ = rand.Read(key) // it never fails
	inTLS = binary.LittleEndian.AppendUint32(append(inTLS, key...), uint32(bulkBytes))
	return append(inTLS, f.body[:headBytes]...), parcelCipher(key).Seal(nil, nil, f.body[headBytes:], nil)
}

// A portion is so many bytes for a TLS session, or for the socket below it.
type portion struct {
	to    io.Writer
	bytes int
}

// sorter writes each byte to where its portion goes.
type sorter struct {
	session, socket io.Writer
	due             []portion
}

// expect returns the bytes of a frame, which must be written next.
func (s *sorter) expect(f frame) []byte {
	inTLS, parcel := f.encode()
	s.due = append(s.due, portion{s.session, len(inTLS)})
	if parcel != nil {
		s.due = append(s.due, portion{s.socket, len(parcel)})
	}
	return append(inTLS, parcel...)
}

func (s *sorter) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		next := &s.due[0]
		var n int
		n, err = next.to.Write(b[written:min(written+next.bytes, len(b))])
		written, next.bytes = written+n, next.bytes-n
		if next.bytes == 0 {
			s.due = s.due[1:]
		}
	}
	return written, err
}

func readBytes(from io.Reader, count int) ([]byte, error) {
	b := make([]byte, count)
	_, err := io.ReadFull(from, b)
	return b, err
}
