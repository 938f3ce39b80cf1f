package main

// The bulk of a large frame lies between two TLS records, as docs/formats.md says. The forger
// opens it, and passes the whole on as an ordinary frame.

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"
	"net"
)

// The kinds of frames that hold a message.
const plainKind, parcelKind = 0, 6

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

// readParcel returns the message of a frame of parcelKind, whose header has been read.
func readParcel(session, socket io.Reader, size int) ([]byte, error) {
	const keyBytes = 16
	label, err := readBytes(session, keyBytes+4)
	if err != nil {
		return nil, err
	}
	bulkBytes := int(binary.LittleEndian.Uint32(label[keyBytes:]))
	if bulkBytes > size {
		return nil, errors.New("a parcel is larger than its frame")
	}
	start, err := readBytes(session, size-bulkBytes)
	if err != nil {
		return nil, err
	}
	block, _ := aes.NewCipher(label[:keyBytes])    // the key has a valid size
	aead, _ := cipher.NewGCMWithRandomNonce(block) // and the block is AES
	sealed, err := readBytes(socket, bulkBytes+aead.Overhead())
	if err != nil {
		return nil, err
	}
	return aead.Open(start, nil, sealed, nil)
}

func readBytes(from io.Reader, count int) ([]byte, error) {
	b := make([]byte, count)
	_, err := io.ReadFull(from, b)
	return b, err
}
