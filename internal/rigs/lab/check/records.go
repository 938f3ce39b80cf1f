package check

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// A record file is named ID.CREATED.KIND, and each start of a process makes new
// ones. It is a run of records, of which a kill may tear the last:
//
//	(zigzag(time - time of the last record with this tag) << 3 | tag) uvarint | fields
type fileKind struct {
	suffix string
	// unit is the resolution of its times, which are rounded up.
	unit time.Duration
}

var (
	clientFile = fileKind{"client", time.Microsecond}
	nodeFile   = fileKind{"node", 100 * time.Microsecond}
	traceFile  = fileKind{"trace", time.Microsecond}
	diskFile   = fileKind{"disk", time.Microsecond}
)

const tagBits = 3

type tag uint8

// recorder buffers records for one file. Its owner serializes all calls.
type recorder struct {
	file *os.File
	unit time.Duration
	last [1 << tagBits]int64
	buf  []byte
	err  error
}

func newRecorder(dir string, id scenario.ID, kind fileKind) (*recorder, error) {
	name := fmt.Sprintf("%d.%d.%s", id, time.Now().UnixNano(), kind.suffix)
	f, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	return &recorder{file: f, unit: kind.unit}, nil
}

// add appends a record. The zero time stands for a record that needs none.
func (r *recorder) add(t tag, at time.Time, fields ...uint64) {
	var step int64
	if !at.IsZero() {
		step = (at.UnixNano()+int64(r.unit)-1)/int64(r.unit) - r.last[t]
		r.last[t] += step
	}
	r.buf = codec.AppendUint(r.buf, zigzag(step)<<tagBits|uint64(t))
	r.more(fields...)
}

func (r *recorder) more(fields ...uint64) {
	for _, f := range fields {
		r.buf = codec.AppendUint(r.buf, f)
	}
}

func (r *recorder) word(v uint32) { r.buf = binary.LittleEndian.AppendUint32(r.buf, v) }

func (r *recorder) flush() error {
	if r.err == nil && len(r.buf) > 0 {
		_, r.err = r.file.Write(r.buf)
	}
	r.buf = r.buf[:0]
	return r.err
}

func (r *recorder) close() error { return errors.Join(r.flush(), r.file.Close()) }

func zigzag(v int64) uint64   { return uint64(v<<1 ^ v>>63) }
func unzigzag(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }

// source is a record file, and how to read its times.
type source struct {
	path  string
	kind  fileKind
	clock runClock
	// doubt bounds the error of that clock.
	doubt time.Duration
}

// scanner reads records. Times count from the end of the warm-up.
type scanner struct {
	*codec.Reader
	source
	last [1 << tagBits]int64
}

func (s source) open() (*scanner, error) {
	data, err := os.ReadFile(s.path)
	return &scanner{Reader: codec.NewReader(data), source: s}, err
}

func (s *scanner) next() (tag, time.Duration) {
	head := s.Uint()
	t := tag(head & (1<<tagBits - 1))
	s.last[t] += unzigzag(head >> tagBits)
	return t, s.clock.read(s.last[t] * int64(s.kind.unit))
}

func (s *scanner) word() uint32 {
	if b := s.Take(4); b != nil {
		return binary.LittleEndian.Uint32(b)
	}
	return 0
}

// whole reports whether the record just read was complete.
func (s *scanner) whole() bool { return s.Err() == nil }

// fingerprint stands for a payload. Its cost counts against the receivers, and
// at 1 KB this polynomial is twice as fast as Castagnoli's.
func fingerprint(payload []byte) uint32 {
	return crc32.ChecksumIEEE(payload) + uint32(len(payload))
}

// term is one command's share of a digest. A digest is the sum of its terms, so
// that of any range of indexes is the difference of two running sums.
func term(index uint64, fingerprint uint32) uint32 {
	x := (index*0x9e3779b97f4a7c15 ^ uint64(fingerprint)) * 0xbf58476d1ce4e5b9
	return uint32((x ^ x>>31) * 0x94d049bb133111eb >> 32)
}
