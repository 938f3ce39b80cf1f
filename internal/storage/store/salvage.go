package store

// Damage must cost only the blocks that it touches. A block's entry has a checksum of its own, and so has its body.
// So a segment's blocks can be found again, and read, without the frames around them or the index after them.
//
// A command's bytes can look like an entry. But an entry follows its segment's salt, which no client knows. One without
// it, as formats 1 to 4 wrote them, counts outside a good frame only for a block that is known to exist.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// sectorBytes is the most that a disk fails to read at a time.
const sectorBytes = 4096

// salvage reads a segment into the writer, from a frame on that is bad. Blocks that it cannot find become
// holes, and other records are lost. It reports whether the segment goes on from what the writer had.
// Other files show that the log reached the block stored, and the mark that it was synced up to marked.
func (l *Log) salvage(s segment, file vfs.File, from, marked position, stored uint64) (joined bool, _ error) {
	found, err := search(file, from)
	if err != nil {
		return false, err
	}
	w := &l.w
	before := w.end()
	adjoins := from.end > 0 || s.firstBlock == before.Number+1
	if !adjoins {
		before = stream.Header{Number: s.firstBlock - 1, FirstIndex: s.firstIndex}
	}
	last := l.lastFound(found, before, stored)
	if !adjoins && (last == before || last.Number <= w.last.Number) {
		return false, nil
	}
	l.damage = cmp.Or(l.damage, fmt.Errorf("segment %s is %w at byte %d", s.name(), ErrDamaged, from.end))
	if from.end == 0 {
		w.index, w.synced = nil, from
	}
	if last != before {
		w.index = append(w.index, found.index(before.Number+1, last.Number)...)
		w.kept = stream.Header{}
		w.advance(last)
	}
	if marked.segment != s.number || marked.salt != from.salt || marked.end <= found.lastFrameAt {
		if err := l.noteUnproven(file, found, before.Number+1, last.Number); err != nil {
			return false, err
		}
	}
	return true, w.replaySalvaged(found)
}

// noteUnproven keeps the good blocks of a salvaged segment's last frame, which Begin stores again in a fill. No later
// frame proves that its sync succeeded, so a power cut could take them after the core has begun to vote.
func (l *Log) noteUnproven(file vfs.File, found findings, first, last uint64) error {
	for n := first; n <= last; n++ {
		at := found.entry(n).at
		if at.length == 0 || int64(at.offset) < found.lastFrameAt {
			continue
		}
		block, _, err := readBlock(file, at, new([]byte))
		if err == nil {
			l.salvaged = append(l.salvaged, block)
		} else if !isDamage(err) {
			return err
		}
	}
	return nil
}

// lastFound returns the last block that a damaged segment is known to have had after another.
func (l *Log) lastFound(found findings, before stream.Header, stored uint64) stream.Header {
	last := before
	if found.lastRecovered > before.Number {
		last = found.recovered[found.lastRecovered].header
	}
	for n := last.Number + 1; n <= min(stored, max(found.lastSeen, last.Number+1)); n++ {
		next := found.entry(n).header
		if next.Number == 0 && n == last.Number+1 { // Earlier formats left repaired blocks in the last segment.
			if filled, _, err := l.readFilled(n, next, nil); err == nil && filled.FirstIndex == last.NextIndex() {
				next = filled.Header
			}
		}
		if next.Number > 0 && next.FirstIndex >= last.NextIndex() && !next.Contradicts(last) {
			last = next
		}
	}
	return last
}

// replaySalvaged applies the records of good frames, other than blocks.
func (w *writer) replaySalvaged(found findings) error {
	lastBlockAt := found.recovered[found.lastRecovered].at.offset
	for _, it := range found.items {
		switch {
		case it.kind.isBatch():
			w.batches[record.ReadBatchID(it.fields)] = readBatch(it.kind, slices.Clone(it.data))
		case it.kind == kindPlace && it.at.offset < lastBlockAt: // The log has gone on since.
		default:
			if err := w.replay(it); err != nil && !errors.Is(err, errNoBatch) {
				return err
			}
		}
	}
	return nil
}

// foundEntry is a block's header, and where its entry lies.
type foundEntry struct {
	header stream.Header
	at     span
}

// findings are what search found in a segment. The maps are by the block's number.
type findings struct {
	// items are those of good frames, other than blocks and openings.
	items []item
	// sure are the entries that are in a good frame or follow the salt, and loose are the others.
	recovered map[uint64]foundEntry
	loose     map[uint64][]foundEntry
	// lastRecovered is the last block with a sure entry, and lastSeen with any.
	lastRecovered, lastSeen uint64
	// lastFrameAt is the offset of the last frame whose header is good.
	lastFrameAt int64
}

// entry returns a block's entry, or zero.
func (f *findings) entry(number uint64) foundEntry {
	if loose := f.loose[number]; len(loose) == 1 { // Of several, a command has forged some.
		return cmp.Or(f.recovered[number], loose[0])
	}
	return f.recovered[number]
}

// index returns where the entries of a run of blocks lie. A hole's span is zero.
func (f *findings) index(first, last uint64) []span {
	index := []span{}
	for n := first; n <= last; n++ {
		index = append(index, f.entry(n).at)
	}
	return index
}

// search reads a segment from the end of a frame on, whatever is damaged.
func search(file vfs.File, from position) (findings, error) {
	found := findings{recovered: map[uint64]foundEntry{}, loose: map[uint64][]foundEntry{}}
	size, err := file.Size()
	if err != nil {
		return found, err
	}
	data := make([]byte, max(size, from.end))
	if _, err := readAround(file, data[from.end:], from.end); err != nil {
		return found, err
	}
	salt := from.salt
	if from.end == 0 {
		salt = saltOf(data)
	}
	for at := from.end; at < size; {
		if h, ok := headerAt(data, at); ok && h.salt == salt {
			found.lastFrameAt = at
		}
		end, good := frameEnd(data, at, salt)
		if !good {
			end = nextFrame(data, at, salt)
		}
		start := min(at+frameHeaderBytes, end) // A header has a checksum too, and could pass for an entry.
		if good {
			_ = eachItem(data[start:end], uint32(start), found.takeItem) // Any before a malformed one count.
		} else {
			found.searchBytes(data[start:end], start, salt)
		}
		at = end
	}
	return found, nil
}

func (f *findings) takeItem(it item) error {
	if it.kind == kindBlock {
		f.takeEntry(it.data, it.at, true)
	} else if it.kind != kindOpening {
		f.items = append(f.items, it)
	}
	return nil
}

// searchBytes tries every byte of a part that lies at an offset.
func (f *findings) searchBytes(part []byte, offset int64, salt uint64) {
	var head []byte
	for i := range part {
		for _, length := range entryLengths(part[i:]) {
			head = codec.AppendUint(le.AppendUint64(head[:0], salt), length)
			at := span{offset: uint32(offset) + uint32(i), length: uint32(length)}
			f.takeEntry(part[i:i+length], at, salt != 0 && bytes.HasSuffix(part[:i], head))
		}
	}
}

func (f *findings) takeEntry(encoded []byte, at span, recovered bool) {
	entry, err := decodeBlockEntry(encoded)
	if err != nil {
		return
	}
	number := entry.header.Number
	f.lastSeen = max(f.lastSeen, number)
	if recovered {
		f.recovered[number], f.lastRecovered = foundEntry{entry.header, at}, max(f.lastRecovered, number)
	} else {
		f.loose[number] = append(f.loose[number], foundEntry{entry.header, at})
	}
}

// readAround fills data from an offset on, with zeros for the sectors that the disk cannot read.
func readAround(file vfs.File, data []byte, offset int64) (unreadable bool, _ error) {
	if _, err := file.ReadAt(data, offset); !isDamage(err) {
		return false, err
	}
	for len(data) > 0 {
		sector := data[:min(int64(len(data)), sectorBytes-offset%sectorBytes)]
		if _, err := file.ReadAt(sector, offset); isDamage(err) {
			unreadable = true
			clear(sector)
		} else if err != nil {
			return unreadable, err
		}
		data, offset = data[len(sector):], offset+int64(len(sector))
	}
	return unreadable, nil
}

// entryLengths returns the lengths that a block's entry at the start of b could have. Its checksum follows one list
// of spans, or two equally long ones if its body is compressed.
func entryLengths(b []byte) (lengths []int) {
	r := codec.NewReader(b)
	if stream.ReadHeader(r).Number == 0 {
		return nil
	}
	r.Uint()
	spans := r.Int(maxBlockSpans)
	for range 2 {
		for range 2 * spans {
			r.Uint()
		}
		if r.Err() != nil || r.Len() < 4 {
			break
		}
		lengths = append(lengths, len(b)-r.Len()+4)
		if r.Int(maxBlockSpans) != spans {
			break
		}
	}
	return lengths
}

// headerAt returns the header of the frame at an offset, if that header is good.
func headerAt(data []byte, at int64) (frameHeader, bool) {
	if at+frameHeaderBytes > int64(len(data)) || int64(le.Uint32(data[at+8:])) != at {
		return frameHeader{}, false
	}
	return parseFrameHeader(data[at:])
}

// frameEnd returns where the frame at an offset ends, if all of it is good and it has a salt.
func frameEnd(data []byte, at int64, salt uint64) (end int64, good bool) {
	h, ok := headerAt(data, at)
	if !ok || h.salt != salt || h.payload.end() > int64(len(data)) {
		return 0, false
	}
	return h.payload.end(), checksum(data[h.payload.offset:h.payload.end()]) == h.sum
}

// nextFrame returns the first offset after another at which a good header has a salt, or else the end of the data.
func nextFrame(data []byte, after int64, salt uint64) int64 {
	for at := after + 1; at < int64(len(data)); at++ {
		if h, ok := headerAt(data, at); ok && h.salt == salt {
			return at
		}
	}
	return int64(len(data))
}

// saltOf returns the salt in a segment's first good header, or 0.
func saltOf(data []byte) uint64 {
	for at := range int64(len(data)) {
		if h, ok := headerAt(data, at); ok {
			return h.salt
		}
	}
	return 0
}
