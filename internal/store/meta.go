package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"strconv"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	formatVersion = 5
	magic         = "tidewater log"
	// metaSectorBytes keeps the two copies in the meta file apart.
	metaSectorBytes = 4096

	metaName        = "meta"
	segmentSuffix   = ".log"
	patchSuffix     = ".patch"
	temporarySuffix = ".tmp"
	unsyncedSuffix  = ".unsynced"
	damagedSuffix   = ".damaged"
)

// meta is what changes seldom, and not through Append.
type meta struct {
	identity     Identity
	logID        uint64  // Drawn when the folder was founded, restored or found empty.
	version      uint64  // That of the file as it was read.
	backup       bool    // It is a copy, from which no core may run.
	content      content // Of a backup, from version 3 on.
	charter      record.Charter
	firstSegment uint64 // Any segment below it is left over.
	oldest       stream.Header
	base         record.Rebase
	// common is a block that all cores are known to have stored, and that a checkpoint follows.
	common uint64
}

// content is what a backup had when it was made. The facts at its last block name its other snapshots.
type content struct {
	last stream.Header
	// legacy is the index of the snapshot in the commit file.
	legacy uint64
	// current says that it was proven to have all that was acknowledged before it began.
	current bool
}

func newMeta(id Identity) meta {
	return meta{identity: id, logID: randomID(), version: formatVersion, oldest: following(stream.Header{})}
}

// epoch is zero until it is founded.
func (m meta) epoch() stream.Epoch {
	if m.charter.Stage != record.Founded {
		return stream.Epoch{}
	}
	return m.charter.Epoch
}

// fullBase returns the base with its Oldest, which the file has only once.
func (m meta) fullBase() record.Rebase {
	if m.base.Header.Number >= m.oldest.Number {
		m.base.Oldest = m.oldest
	}
	return m.base
}

// first returns the Number and FirstIndex of the first block that can be read.
func (m meta) first() stream.Header { return cmp.Or(m.fullBase().Oldest, following(m.base.Header)) }

// gone returns the last block that cannot be read.
func (m meta) gone() uint64 { return m.fullBase().Gone() }

// drafted returns m for a new log, whose epoch the cores have yet to found.
func (m meta) drafted(id Identity, epoch stream.Epoch, opener stream.Header) meta {
	m.identity, m.logID, m.backup = id, randomID()|1, false // 0 stands for no founder.
	m.common = 0
	m.charter = record.Charter{Stage: record.Drafted, Epoch: epoch, Opener: opener}
	m.charter.Founders[id.Core] = m.logID
	return m
}

// readCharter1 reads the epoch of version 1, in which each followed the number before it.
func readCharter1(r *codec.Reader) record.Charter {
	number, firstIndex := r.Uint(), r.Uint()
	if number == 0 {
		return record.Charter{}
	}
	return record.Charter{Stage: record.Founded, Epoch: stream.Epoch{Number: number, Parent: number - 1, FirstIndex: firstIndex}}
}

// encode returns one of the file's two equal halves.
func (m meta) encode() []byte {
	b := codec.AppendUint([]byte(magic), formatVersion)
	b = codec.AppendUint(codec.AppendUint(codec.AppendBytes(b, m.identity.Cluster), m.identity.Core), m.identity.Cores)
	b = m.charter.AppendFounding(codec.AppendBool(codec.AppendFixed(b, m.logID), m.backup))
	b = m.base.Header.Append(m.oldest.Append(codec.AppendUint(b, m.firstSegment)))
	b = codec.AppendBytes(b, m.base.Table)
	if m.backup {
		b = codec.AppendBool(codec.AppendUint(m.content.last.Append(b), m.content.legacy), m.content.current)
	}
	b = codec.AppendUint(b, m.common)
	b = m.charter.AppendSigned(append(b, 0)) // See readRivals for the zero.
	return sealed(append(b, make([]byte, metaSectorBytes-(len(b)+4)%metaSectorBytes)...))
}

func decodeMeta(file []byte) (meta, error) {
	for _, half := range [][]byte{file[:len(file)/2], file[len(file)/2:]} {
		r := unseal(half)
		if string(r.Take(len(magic))) != magic {
			continue
		}
		m := meta{version: r.Uint()}
		if m.version < 1 || m.version > formatVersion {
			return meta{}, fmt.Errorf("%w %d; this program reads versions 1 to %d", ErrVersion, m.version, formatVersion)
		}
		m.identity = Identity{Cluster: string(r.Bytes()), Core: record.ReadCore(r), Cores: r.Int(record.MaxCores)}
		if m.logID = r.Fixed(); m.version == 1 {
			m.charter = readCharter1(r)
		} else {
			m.backup, m.charter = r.Bool(), record.ReadFounding(r)
		}
		m.firstSegment, m.oldest = r.Uint(), stream.ReadHeader(r)
		m.base = record.Rebase{Header: stream.ReadHeader(r), Table: cloneOrNil(r.Bytes())}
		if m.backup && m.version >= 3 {
			m.content = content{last: stream.ReadHeader(r), legacy: r.Uint(), current: r.Bool()}
		}
		if m.version >= 3 {
			m.common = r.Uint()
		}
		if m.version == 3 || m.version == 4 {
			_, _, _ = r.Bytes(), r.Bytes(), r.Bytes() // where the mark was last kept
		}
		// In older files what follows is padding, if any is left.
		ousted := m.version >= 3 && r.Len() > 0 && readRivals(r)
		if m.version >= 3 && r.Len() > 0 {
			m.charter.ReadSigned(r)
		}
		m.charter.Ended = m.charter.Ended || ousted
		if r.Err() == nil {
			return m, nil
		}
	}
	return meta{}, fmt.Errorf("file %s is %w or of an %w; move the folder away, and the core refills it from its peers",
		metaName, ErrDamaged, ErrVersion)
}

// readRivals reads the cores of a later history that had stopped a log of format 3 or 4, and reports whether there are any.
func readRivals(r *codec.Reader) bool {
	places := r.Int(record.MaxCores)
	for range places {
		_, _ = r.Bytes(), r.Uint() // a name and a ticket
	}
	return places > 0
}

func cloneOrNil(b []byte) []byte { return append([]byte(nil), b...) }

// readMeta returns ErrNoLog if there is no meta file.
func (f folder) readMeta() (meta, error) {
	data, err := f.readTwice(metaName)
	if errors.Is(err, fs.ErrNotExist) {
		err = ErrNoLog
	}
	if err != nil {
		return meta{}, err
	}
	return decodeMeta(data)
}

func (f folder) writeMeta(m meta) error {
	half := m.encode()
	return f.writeFile(metaName, half, half)
}

// setMeta stores m and puts it in force. The caller holds metaMu.
func (l *Log) setMeta(m meta) error {
	if err := l.writeMeta(m); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.meta = m
	for len(l.segments) > 0 && l.segments[0].number < m.firstSegment {
		l.segments = l.segments[1:]
	}
	return nil
}

// segment is all that is kept in memory of a segment that nobody reads.
type segment struct {
	number                 uint64
	firstBlock, firstIndex uint64
	bytes                  int64
}

func (s segment) name() string {
	return fmt.Sprintf("%010d-%d-%d%s", s.number, s.firstBlock, s.firstIndex, segmentSuffix)
}

func patchName(block uint64) string { return strconv.FormatUint(block, 10) + patchSuffix }

// parseName returns the count numbers in the name of a file with that suffix.
func parseName(name, suffix string, count int) (numbers []uint64, ok bool) {
	stem, ok := strings.CutSuffix(name, suffix)
	for field := range strings.SplitSeq(stem, "-") {
		n, err := strconv.ParseUint(field, 10, 64)
		numbers, ok = append(numbers, n), ok && err == nil && n < math.MaxInt64
	}
	return numbers, ok && len(numbers) == count
}

// listing is the content of a data folder. Files that are not the log's are left out.
type listing struct {
	segments    []segment // By rising number.
	modified    map[uint64]time.Time
	patches     []uint64
	patchSizes  map[uint64]int64
	temporaries []string
	hasMeta     bool
}

// parseSegment and parsePatch take only the names that this package gives, and no look-alike such as 2027-01-07.log.
func parseSegment(name string) (s segment, ok bool) {
	if n, ok := parseName(name, segmentSuffix, 3); ok {
		s = segment{number: n[0], firstBlock: n[1], firstIndex: n[2]}
	}
	return s, s.number > 0 && s.name() == name
}

func parsePatch(name string) (block uint64, ok bool) {
	n, ok := parseName(name, patchSuffix, 1)
	return n[0], ok && patchName(n[0]) == name
}

// isOwn reports whether this package writes files of a name.
func isOwn(name string) bool {
	_, isSegment := parseSegment(name)
	_, isPatch := parsePatch(name)
	_, isSnapshot := parseSnapshot(name)
	_, isAside := parseAside(name)
	return isSegment || isPatch || isAside || isSnapshot || name == metaName || name == commitName
}

func (f folder) list() (listing, error) {
	entries, err := f.fs.List(f.dir)
	found := listing{modified: map[uint64]time.Time{}, patchSizes: map[uint64]int64{}}
	for _, e := range entries {
		name, temporary := strings.CutSuffix(e.Name, temporarySuffix)
		s, isSegment := parseSegment(e.Name)
		block, isPatch := parsePatch(e.Name)
		switch {
		case temporary && (isOwn(name) || isUpload(name)):
			found.temporaries = append(found.temporaries, e.Name)
		case e.Name == metaName:
			found.hasMeta = true
		case isSegment:
			s.bytes = e.Size
			found.segments, found.modified[s.number] = append(found.segments, s), e.Modified
		case isPatch:
			found.patches, found.patchSizes[block] = append(found.patches, block), e.Size
		}
	}
	return found, err
}

// withSegment appends s, and drops the segments that were given up when damage
// made s begin before them. So first blocks never fall.
func withSegment(segments []segment, s segment) []segment {
	for len(segments) > 0 && segments[len(segments)-1].firstBlock > s.firstBlock {
		segments = segments[:len(segments)-1]
	}
	return append(segments, s)
}

// rebased returns m for a log that begins anew at a segment, after base.
func (m meta) rebased(segment uint64, base record.Rebase) meta {
	m.firstSegment, m.oldest = segment, cmp.Or(base.Oldest, following(base.Header))
	m.base = record.Rebase{Header: base.Header, Table: base.Table}
	return m
}
