package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// formatVersion is the least that this program writes. See version.go.
	formatVersion = 5
	magic         = "tidewater log"
	// metaSectorBytes keeps the two copies in the meta file apart.
	metaSectorBytes = 4096

	metaName         = "meta"
	segmentSuffix    = ".log"
	fillSuffix       = ".fill"
	checkpointSuffix = ".checkpoint"
	temporarySuffix  = ".tmp"
	unsyncedSuffix   = ".unsynced"
	damagedSuffix    = ".damaged"
)

// meta is what changes seldom, and not through Append.
type meta struct {
	identity      Identity
	logID         uint64  // Drawn when the folder was founded, restored or found empty.
	version       uint64  // That of the file as it was read, or as raised since.
	backup        bool    // It is a copy, from which no core may run.
	content       content // Of a backup, from version 3 on.
	bootstrap     record.Bootstrap
	draftedBy     stream.Format // The latest format of the release that has made a draft, from 7 on.
	firstSegment  uint64        // Any segment below it is left over.
	first, oldest stream.Header
	// formerBase is the checkpoint that the file had in formats 1 to 4.
	formerBase record.Rebase
}

// content is what a backup had when it was made. The metadata at its last block name its other snapshots.
type content struct {
	last stream.Header
	// legacy is the index of the snapshot in the commit file.
	legacy uint64
	// current says that it was proven to have all that was acknowledged before it began.
	current bool
}

func newMeta(id Identity) meta {
	first := following(stream.Header{})
	return meta{identity: id, logID: randomID(), version: formatVersion, first: first, oldest: first}
}

// epoch is zero until it is founded.
func (m meta) epoch() stream.Epoch {
	if m.bootstrap.Stage != record.Founded {
		return stream.Epoch{}
	}
	return m.bootstrap.Epoch
}

// gone returns the last block that is not kept.
func (m meta) gone() uint64 { return m.first.Number - 1 }

// trimmed returns all blocks up to that one.
func (m meta) trimmed() record.Hole { return record.HoleBetween(stream.Header{}, m.first) }

// drafted returns m for a new log, whose epoch the cores have yet to found.
func (m meta) drafted(id Identity, epoch stream.Epoch, opener stream.Header) meta {
	m.identity, m.logID, m.backup = id, randomID()|1, false // 0 stands for no founder.
	m.bootstrap = record.Bootstrap{Stage: record.Drafted, Epoch: epoch, Opener: opener}
	m.bootstrap.Founders[id.Core], m.draftedBy = m.logID, stream.Latest
	return m
}

// readBootstrap1 reads the epoch of version 1, in which each followed the number before it.
func readBootstrap1(r *codec.Reader) record.Bootstrap {
	number, firstIndex := r.Uint(), r.Uint()
	if number == 0 {
		return record.Bootstrap{}
	}
	return record.Bootstrap{Stage: record.Founded, Epoch: stream.Epoch{Number: number, Parent: number - 1, FirstIndex: firstIndex}}
}

// encode returns one of the file's two equal halves:
//
//	"tidewater log" | version | cluster as bytes | core | cores | log id (8) | is a backup (1) | the bootstrap record's first part |
//	first segment | header of the oldest block served | header of the first block kept | in a backup, its content |
//	0 | the bootstrap record's second part | the latest format of the release that drafted it | zeros | checksum
func (m meta) encode() []byte {
	b := codec.AppendUint([]byte(magic), max(m.version, formatVersion))
	b = codec.AppendUint(codec.AppendUint(codec.AppendBytes(b, m.identity.Cluster), m.identity.Core), m.identity.Cores)
	b = m.bootstrap.AppendFounding(codec.AppendBool(codec.AppendFixed(b, m.logID), m.backup))
	b = m.first.Append(m.oldest.Append(codec.AppendUint(b, m.firstSegment)))
	if m.backup {
		b = codec.AppendBool(codec.AppendUint(m.content.last.Append(b), m.content.legacy), m.content.current)
	}
	b = m.bootstrap.AppendSigned(append(b, 0)) // See readRivals for the zero.
	return sealedHalf(codec.AppendUint(b, m.draftedBy))
}

// sealedHalf is sealed for half of a file, which shares no sector with the other.
func sealedHalf(b []byte) []byte {
	return sealed(append(b, make([]byte, metaSectorBytes-(len(b)+4)%metaSectorBytes)...))
}

func decodeMeta(file []byte) (meta, error) {
	for _, half := range [][]byte{file[:len(file)/2], file[len(file)/2:]} {
		r := unseal(half)
		if string(r.Take(len(magic))) != magic {
			continue
		}
		m := meta{version: r.Uint()}
		if err := stream.FormatOf(m.version).Check(); err != nil {
			return meta{}, fmt.Errorf("%w %d: %w", ErrVersion, m.version, err)
		}
		if m.version == 0 {
			continue
		}
		m.identity = Identity{Cluster: string(r.Bytes()), Core: record.ReadCore(r), Cores: r.Int(record.MaxCores)}
		if m.logID = r.Fixed(); m.version == 1 {
			m.bootstrap = readBootstrap1(r)
		} else {
			m.backup, m.bootstrap = r.Bool(), record.ReadFounding(r)
		}
		m.firstSegment, m.oldest = r.Uint(), stream.ReadHeader(r)
		m.first = stream.ReadHeader(r)
		if m.version < 5 {
			m.formerBase = record.Rebase{Header: m.first, Table: cloneOrNil(r.Bytes())}
			m.first = following(m.formerBase.Header)
		}
		if m.first.Number > m.oldest.Number {
			m.first = m.oldest
		}
		if m.backup && m.version >= 3 {
			m.content = content{last: stream.ReadHeader(r), legacy: r.Uint(), current: r.Bool()}
		}
		if m.version == 3 || m.version == 4 {
			_, _, _, _ = r.Uint(), r.Bytes(), r.Bytes(), r.Bytes() // a block that all cores had, and where the mark was last kept
		}
		// In older files what follows is padding, if any is left.
		ousted := m.version >= 3 && r.Len() > 0 && readRivals(r)
		if m.version >= 3 && r.Len() > 0 {
			m.bootstrap.ReadSigned(r)
		}
		if m.version >= 5 && r.Len() > 0 {
			m.draftedBy = stream.FormatOf(r.Uint())
		}
		m.bootstrap.Ended = m.bootstrap.Ended || ousted
		if r.Err() == nil && m.first.Number > 0 {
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
		if _, noteErr := vfs.ReadFile(f.fs, f.path(BackupNote)); noteErr == nil {
			err = ErrBackup
		}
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
	l.putInForce(m)
	return nil
}

// putInForce takes m, and forgets what that has given up. The caller holds mu, unless the log has not begun.
func (l *Log) putInForce(m meta) {
	l.meta, l.holes = m, l.holes.Without(m.trimmed())
	for len(l.segments) > 0 && l.segments[0].number < m.firstSegment {
		delete(l.resent, l.segments[0].number)
		l.segments = l.segments[1:]
	}
	l.fills = slices.DeleteFunc(slices.Clone(l.fills), func(fill segment) bool { return fill.nextBlock <= m.first.Number })
	_, l.checkpoints = splitCheckpoints(l.checkpoints, m.gone())
}

// segment is all that is kept in memory of a segment or a fill that nobody reads.
type segment struct {
	number                 uint64
	firstBlock, firstIndex uint64
	// nextBlock is set only in a fill, which has no number and no first index.
	nextBlock uint64
	bytes     int64
}

func (s segment) name() string {
	if s.nextBlock > 0 {
		return fmt.Sprintf("%d-%d%s", s.firstBlock, s.nextBlock, fillSuffix)
	}
	return fmt.Sprintf("%010d-%d-%d%s", s.number, s.firstBlock, s.firstIndex, segmentSuffix)
}

func (s segment) sameFile(other segment) bool {
	s.bytes = other.bytes
	return s == other
}

// covers reports whether s is a fill for a block.
func (s segment) covers(block uint64) bool { return s.firstBlock <= block && block < s.nextBlock }

// parseName returns the count numbers in the name of a file with that suffix.
func parseName(name, suffix string, count int) (numbers []uint64, ok bool) {
	stem, ok := strings.CutSuffix(name, suffix)
	if !ok {
		return nil, false
	}
	numbers = make([]uint64, 0, count)
	for field := range strings.SplitSeq(stem, "-") {
		n, err := strconv.ParseUint(field, 10, 64)
		numbers, ok = append(numbers, n), ok && err == nil && n < math.MaxInt64
	}
	return numbers, ok && len(numbers) == count
}

// listing is the content of a data folder. Files that are not the log's are left out.
type listing struct {
	segments    []segment // By rising number.
	fills       []segment
	checkpoints []checkpointFile
	patches     []uint64 // See convert.go.
	patchSizes  map[uint64]int64
	temporaries []string
	parked      []parkedFile
	resent      []segment // Only their numbers, and the bytes of resends.
}

// parseSegment and its like take only the names that this package gives, and no look-alike such as 2027-01-07.log.
func parseSegment(name string) (s segment, ok bool) {
	if n, ok := parseName(name, segmentSuffix, 3); ok {
		s = segment{number: n[0], firstBlock: n[1], firstIndex: n[2]}
	}
	return s, s.number > 0 && s.name() == name
}

func parseFill(name string) (s segment, ok bool) {
	if n, ok := parseName(name, fillSuffix, 2); ok {
		s = segment{firstBlock: n[0], nextBlock: n[1]}
	}
	return s, 0 < s.firstBlock && s.firstBlock < s.nextBlock && s.name() == name
}

func parseCheckpoint(name string) (c checkpointFile, ok bool) {
	if n, ok := parseName(name, checkpointSuffix, 2); ok {
		c = checkpointFile{block: n[0], nextIndex: n[1]}
	}
	return c, c.block > 0 && c.name() == name
}

func parsePatch(name string) (block uint64, ok bool) {
	if n, ok := parseName(name, patchSuffix, 1); ok {
		block = n[0]
	}
	return block, block > 0 && patchName(block) == name
}

// isOwn reports whether this package writes files of a name.
func isOwn(name string) bool {
	_, isSegment := parseSegment(name)
	_, isPatch := parsePatch(name)
	_, isSnapshot := parseSnapshot(name)
	_, isAside := parseAside(name)
	_, isFill := parseFill(name)
	_, isCheckpoint := parseCheckpoint(name)
	_, isParked := parseParked(name)
	return isSegment || isParked || isFill || isCheckpoint || isPatch || isAside || isSnapshot ||
		name == metaName || name == commitName
}

func (f folder) list() (listing, error) {
	entries, err := f.fs.List(f.dir)
	found := listing{patchSizes: map[uint64]int64{}}
	for _, e := range entries {
		name, temporary := strings.CutSuffix(e.Name, temporarySuffix)
		s, isSegment := parseSegment(e.Name)
		fill, isFill := parseFill(e.Name)
		checkpoint, isCheckpoint := parseCheckpoint(e.Name)
		block, isPatch := parsePatch(e.Name)
		number, resent, isResent := parseResent(e.Name)
		parked, isParked := parseParked(e.Name)
		switch {
		case isParked:
			parked.bytes = e.Size
			found.parked = append(found.parked, parked)
		case isResent:
			found.resent = append(found.resent, segment{number: number, bytes: resent})
		case temporary && (isOwn(name) || isUpload(name)):
			found.temporaries = append(found.temporaries, e.Name)
		case isSegment:
			s.bytes = e.Size
			found.segments = append(found.segments, s)
		case isFill:
			fill.bytes = e.Size
			found.fills = append(found.fills, fill)
		case isCheckpoint:
			checkpoint.bytes = e.Size
			found.checkpoints = append(found.checkpoints, checkpoint)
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

// rebased returns m for a log that begins anew with a segment's opening.
func (m meta) rebased(segment uint64, o opening) meta {
	m.firstSegment, m.first = segment, cmp.Or(o.oldest, following(o.last))
	m.oldest = m.first
	return m
}
