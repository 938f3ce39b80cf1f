package archive

// Runs, checkpoints, manifests and ends have one wrapping:
//
//	"tidewater archive" | version | attestation as bytes | content, compressed | CRC-32C of all that (4)
//
// The version is the format of the object's newest block, and at least 5.
// What a core attests begins with the object's kind, so none can pass for another.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

const (
	magic = "tidewater archive"
	// compressBytes is how much is compressed at a time.
	compressBytes = 1 << 20

	runKind, checkpointKind, manifestKind = "run\x00", "checkpoint\x00", "manifest\x00"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// DamageError names an object that is not as it was written.
type DamageError struct {
	Name  string
	Cause error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("the archive's object %s is damaged: %v", e.Name, e.Cause)
}

var errMisnamed = errors.New("it holds something other than its name says")

// Signed is the content of an object, and a core's attestation of it. That is empty if no core's key was at hand.
type Signed struct{ Content, Attestation []byte }

func (s Signed) wrapped(format stream.Format) []byte {
	b := codec.AppendUint([]byte(magic), max(format, stream.Format5))
	b = codec.AppendBytes(b, s.Attestation)
	var compressor compress.Compressor
	for slice := range slices.Chunk(s.Content, compressBytes) {
		b = compressor.Append(b, slice, compress.Tight)
	}
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// unwrap decompresses an object, into buffer if that has room.
func unwrap(object, buffer []byte) (s Signed, err error) {
	end := len(object) - crc32.Size
	if end < 0 || crc32.Checksum(object[:end], castagnoli) != binary.LittleEndian.Uint32(object[end:]) {
		return s, errors.New("its checksum is wrong")
	}
	in := codec.NewReader(object[:end])
	if !in.Skip([]byte(magic)...) {
		return s, errors.New("it is no object of an archive")
	}
	if err := stream.FormatOf(in.Uint()).Check(); err != nil {
		return s, err
	}
	s.Attestation = bytes.Clone(in.Bytes())
	s.Content, err = compress.Decompress(buffer[:0], in.Rest(), maxObjectBytes)
	return s, errors.Join(err, in.Close())
}

func statement(kind string, content []byte) []byte {
	sum := sha256.Sum256(content)
	return append([]byte(kind), sum[:]...)
}

// Manifest says whose history an epoch's objects hold.
type Manifest struct {
	Cluster string
	// Cores is how many founded the cluster.
	Cores int
	// Bootstrap is the log's. It has the epoch, and the authority's manifest of it.
	Bootstrap record.Bootstrap
	// Authority is the certificate of the cluster's authority, in DER. It is empty if the objects are not signed.
	Authority []byte

	checker *identity.Checker // nil without an Authority
}

func (m Manifest) folder() epochFolder { return epochFolder(m.Bootstrap.ID()) }

func (m Manifest) encode() []byte {
	b := codec.AppendUint(codec.AppendBytes(nil, m.Cluster), m.Cores)
	return codec.AppendBytes(m.Bootstrap.Append(b), m.Authority)
}

func decodeManifest(s Signed) (m Manifest, err error) {
	in := codec.NewReader(s.Content)
	m = Manifest{
		Cluster: string(in.Bytes()), Cores: in.Int(record.MaxCores), Bootstrap: record.ReadBootstrap(in), Authority: in.Bytes(),
	}
	err = in.Close()
	if err == nil && len(m.Authority) > 0 {
		m.checker, err = identity.NewChecker(m.Authority)
	}
	if err == nil {
		_, err = m.signerOf(statement(manifestKind, s.Content), s.Attestation)
	}
	return m, err
}

// signerOf returns the core that has attested a statement, or none in an epoch that is not signed.
func (m Manifest) signerOf(statement, attestation []byte) (identity.Peer, error) {
	if m.checker == nil {
		return identity.Peer{}, nil
	}
	return m.checker.Check(statement, attestation)
}

// A checkpoint's content is: epoch's number | header | client table, to the end.
func encodeCheckpoint(epoch uint64, c record.Rebase) []byte {
	return append(c.Header.Append(codec.AppendUint(nil, epoch)), c.Table...)
}

func (m Manifest) decodeCheckpoint(s Signed) (record.Rebase, error) {
	in := codec.NewReader(s.Content)
	epoch := in.Uint()
	checkpoint := record.Rebase{Header: stream.ReadHeader(in), Table: in.Rest()}
	if in.Close() != nil || epoch != m.Bootstrap.Epoch.Number {
		return checkpoint, errMisnamed
	}
	_, err := m.signerOf(statement(checkpointKind, s.Content), s.Attestation)
	return checkpoint, err
}

func (m Manifest) checkpointName(h stream.Header) CheckpointName {
	return CheckpointName{pointOf(h), m.folder(), branchOf(h)}
}
