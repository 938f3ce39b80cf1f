package store

// A patch has no votes and no frame's header, so an earlier format's repair can leave a last segment
// whose frames end early for good. Its votes are then lost, but no block that is good or patched.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/vfs"
)

// sectorBytes is the most that a disk fails to read at a time.
const sectorBytes = 4096

// salvage goes on through the folder's last segment, if its replay has ended before a repaired block.
func (l *Log) salvage(t *tail, files listing) (err error) {
	w := &l.w
	if len(files.segments) == 0 || len(files.patches) == 0 || slices.Max(files.patches) <= w.last.Number {
		return nil
	}
	s, from := files.segments[len(files.segments)-1], w.synced
	if s.number != t.segment.number {
		from = position{segment: s.number}
	}
	if s.number < l.meta.firstSegment || from.end >= s.bytes || from.end == 0 && s.firstBlock != w.last.Number+1 {
		return nil
	}
	file, err := l.fs.Open(l.path(s.name()))
	if isDamage(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	found, err := searchEntries(file, from, s.bytes)
	if err != nil {
		return err
	}
	found.through = max(found.through, slices.Max(files.patches))
	kept, err := l.follow(w.last, file, found)
	if err != nil || len(kept) == 0 {
		return err
	}
	l.damage = cmp.Or(l.damage, fmt.Errorf("segment %s is %w at byte %d", s.name(), ErrDamaged, from.end))
	if from.end == 0 {
		w.index, w.synced = nil, from
		*t = tail{segment: s, opening: opening{last: w.last}}
	}
	t.torn, t.unproven = false, nil
	for _, e := range kept {
		if len(t.unproven) == 0 {
			t.proven = w.last
		}
		if len(t.unproven) > 0 || int64(e.at.offset) >= found.lastFrame {
			block, err := l.readFound(file, e)
			if err != nil {
				return err
			}
			t.unproven = append(t.unproven, block)
		}
		w.index = append(w.index, e.at)
		w.advance(e.header)
	}
	return nil
}

// foundEntry is a block's header, and where its entry lies. That is zero if only a patch has the block.
type foundEntry struct {
	header stream.Header
	at     span
}

// follow returns the blocks after last, as far as each can be read and follows the one before.
func (l *Log) follow(last stream.Header, file vfs.File, found search) (kept []foundEntry, _ error) {
	for n := last.Number + 1; n <= found.through; n++ {
		e := foundEntry{header: stream.Header{Number: n}}
		if entries := found.entries[n]; len(entries) == 1 { // Of several, a command has forged some.
			e = entries[0]
		}
		block, err := l.readFound(file, e)
		if err != nil && !isDamage(err) {
			return nil, err
		}
		if err != nil {
			break
		}
		if block.FirstIndex != last.NextIndex() || block.Contradicts(last) {
			// The patches before it may be of another history.
			for len(kept) > 0 && kept[len(kept)-1].at == (span{}) {
				kept = kept[:len(kept)-1]
			}
			break
		}
		kept, last = append(kept, foundEntry{block.Header, e.at}), block.Header
	}
	return kept, nil
}

// readFound reads a block as Log.read will, once the index has its entry.
func (f folder) readFound(file vfs.File, e foundEntry) (stream.Block, error) {
	block, _, err := readBlock(file, e.at, new([]byte))
	if !isDamage(err) {
		return block, err
	}
	patch, err := f.readPatch(e.header.Number)
	if err == nil && e.at != (span{}) && patch.Header != e.header {
		err = errChecksum
	}
	return patch, err
}

// search is what the rest of a damaged segment holds.
type search struct {
	entries map[uint64][]foundEntry // By the block's number.
	// through is the last block in a good frame, and lastFrame where the last of those begins. An entry
	// outside them may be a command's bytes, so it counts only between blocks that are known to exist.
	through   uint64
	lastFrame int64
}

// searchEntries reads a segment from the end of a frame on. It takes the items of good frames, and tries every byte between those.
func searchEntries(file vfs.File, from position, size int64) (search, error) {
	found, data := search{entries: map[uint64][]foundEntry{}, lastFrame: size}, make([]byte, size)
	for at := from.end - from.end%sectorBytes; at < size; at += sectorBytes {
		if _, err := file.ReadAt(data[at:min(at+sectorBytes, size)], at); err != nil && !isDamage(err) {
			return found, err
		}
	}
	note := func(encoded []byte, at span) (number uint64) {
		entry, err := decodeBlockEntry(encoded)
		if err != nil {
			return 0
		}
		number = entry.header.Number
		found.entries[number] = append(found.entries[number], foundEntry{entry.header, at})
		return number
	}
	salt := from.salt
	if from.end == 0 {
		salt = lastSalt(data)
	}
	for at := from.end; at < size; {
		if h, good := frameAt(data, at); good && h.salt == salt {
			_ = eachItem(data[h.payload.offset:h.payload.end()], h.payload.offset, func(it item) error { // Any before a malformed one count.
				if it.kind == kindBlock {
					found.through = max(found.through, note(it.data, it.at))
				}
				return nil
			})
			found.lastFrame, at = at, h.payload.end()
			continue
		}
		// The head of an entry's item may be damaged alone. Readers had no need of it, so no patch tells of that.
		if length := entryLength(data[at:]); length > 0 {
			note(data[at:at+int64(length)], span{uint32(at), uint32(length)})
		}
		at++
	}
	return found, nil
}

// entryLength returns the length of the block's entry that b begins with, or 0 if it cannot be one.
func entryLength(b []byte) int {
	r := codec.NewReader(b)
	if stream.ReadHeader(r).Number == 0 {
		return 0
	}
	r.Uint()
	for range 2 * r.Int(maxBlockSpans) {
		r.Uint()
	}
	if r.Take(4); r.Err() != nil {
		return 0
	}
	return len(b) - r.Len()
}

// frameAt returns the header of the frame at an offset, and whether all of that is good.
func frameAt(data []byte, at int64) (frameHeader, bool) {
	if at+frameHeaderBytes > int64(len(data)) || int64(le.Uint32(data[at+8:])) != at {
		return frameHeader{}, false
	}
	h, ok := parseFrameHeader(data[at:])
	return h, ok && h.payload.end() <= int64(len(data)) && checksum(data[h.payload.offset:h.payload.end()]) == h.sum
}

// lastSalt returns the salt of a segment whose first frame is damaged: that in its header, or else that of the frame that ends the file.
func lastSalt(data []byte) uint64 {
	if h, ok := parseFrameHeader(data); ok {
		return h.salt
	}
	for at := range int64(len(data)) {
		if h, good := frameAt(data, at); good && h.payload.end() == int64(len(data)) {
			return h.salt
		}
	}
	return 0
}
