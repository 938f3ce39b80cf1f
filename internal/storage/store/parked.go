package store

// A core that votes past a gap may hold more decided slots than memory, or than each new segment could repeat. So it
// parks them in files of their own. The segments keep only the record.Gap, which says that those slots are decided.
//
// A file is complete and synced before the frame that ends its slots' accepts. It goes once a synced block covers
// its last slot, and never otherwise. One that is damaged or missing is like a damaged block: the Gap stays true, and the
// slots come from the other cores.

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

const (
	parkedSuffix = ".parked"
	// maxParkedBytes is far more than a core parks at a time.
	maxParkedBytes = 256 << 20
)

// parkedFile has the slots from first to last of a branch:
//
//	mark before first | count uvarint | values | count uvarint | for each batch: id, compressed 1, bytes | checksum 4
type parkedFile struct {
	branch, first, last uint64
	bytes               int64
}

func (p parkedFile) name() string {
	return fmt.Sprintf("%d-%d-%d%s", p.branch, p.first, p.last, parkedSuffix)
}

func parseParked(name string) (p parkedFile, ok bool) {
	if n, ok := parseName(name, parkedSuffix, 3); ok {
		p = parkedFile{branch: n[0], first: n[1], last: n[2]}
	}
	return p, 0 < p.first && p.first <= p.last && p.name() == name
}

func encodeParked(p record.Parked) []byte {
	size := 0
	for _, batch := range p.Batches {
		size += len(batch.Entries) + recordBytes
	}
	b := codec.AppendUint(p.After.Append(make([]byte, 0, size)), len(p.Values))
	for _, value := range p.Values {
		b = value.Append(b)
	}
	b = codec.AppendUint(b, len(p.Batches))
	for _, batch := range p.Batches {
		b = codec.AppendBool(batch.ID.Append(b), batch.Compressed != nil)
		if batch.Compressed != nil {
			b = codec.AppendBytes(b, batch.Compressed)
		} else {
			b = codec.AppendBytes(b, batch.Entries)
		}
	}
	return sealed(b)
}

func decodeParked(data []byte) (_ record.Parked, err error) {
	r := unseal(data)
	p := record.Parked{After: record.ReadMark(r)}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		p.Values = append(p.Values, record.ReadValue(r))
	}
	for n := r.Count(); n > 0 && r.Err() == nil && err == nil; n-- {
		id, compressed := record.ReadBatchID(r), r.Bool()
		batch := record.Batch{ID: id, Entries: slices.Clone(r.Bytes())} // A batch that stays must not hold the whole file.
		if compressed {
			batch.Compressed = batch.Entries
			batch.Entries, err = compress.Decompress(nil, batch.Compressed, stream.MaxBodyBytes)
		}
		p.Batches = append(p.Batches, batch)
	}
	return p, errors.Join(err, r.Close())
}

// gapItem is a kindGap. It replaces the gap, and ends the accepts of the slots after one, up to another:
//
//	gap | after uvarint | last uvarint
type gapItem struct {
	gap         record.Gap
	after, last uint64
}

func readGapItem(r *codec.Reader) gapItem {
	return gapItem{gap: record.ReadGap(r), after: r.Uint(), last: r.Uint()}
}

func (w *writer) addGap(it gapItem) {
	w.frame.add(kindGap, codec.AppendUint(codec.AppendUint(it.gap.Append(nil), it.after), it.last))
	w.setGap(it)
}

func (w *writer) setGap(it gapItem) {
	w.gap = it.gap.After(w.last.LastSlot)
	for slot := range w.accepts {
		if it.after < slot && slot <= it.last {
			delete(w.accepts, slot)
		}
	}
}

func (w *writer) forsake(r record.Forsake) { w.addGap(gapItem{after: r.After, last: math.MaxUint64}) }

func (l *Log) park(r record.Park) error {
	data := encodeParked(r.Parked)
	file := parkedFile{branch: r.Gap.Branch, first: r.Parked.After.Slot + 1, last: r.Parked.Last(), bytes: int64(len(data))}
	if err := l.writeFile(file.name(), data); err != nil {
		return l.distrustUnlessFull(err)
	}
	l.mu.Lock()
	l.parked = slices.DeleteFunc(l.parked, func(p parkedFile) bool { return p.name() == file.name() }) // as left by a crash
	l.parked = append(l.parked, file)
	l.mu.Unlock()
	l.w.addGap(gapItem{gap: r.Gap, after: r.Parked.After.Slot, last: file.last})
	return nil
}

// dropParked removes the files whose slots the synced blocks hold.
func (l *Log) dropParked() error {
	var names []string
	l.mu.Lock()
	l.parked = slices.DeleteFunc(l.parked, func(p parkedFile) bool {
		covered := p.last <= l.last.LastSlot
		if covered {
			names = append(names, p.name())
		}
		return covered
	})
	l.mu.Unlock()
	return l.remove(names...)
}

// ReadParked returns a run of parked slots that includes one.
func (l *Log) ReadParked(branch, slot uint64) (record.Parked, error) {
	l.mu.Lock()
	files := slices.DeleteFunc(slices.Clone(l.parked), func(p parkedFile) bool {
		return p.branch != branch || slot < p.first || slot > p.last
	})
	l.mu.Unlock()
	cause := errors.New("no file has it")
	for _, file := range files { // After a crash, several may.
		parked, err := l.readParked(file)
		if err == nil {
			return parked, nil
		}
		cause = fmt.Errorf("%s: %w", file.name(), err)
	}
	if slot <= l.Last().LastSlot {
		return record.Parked{}, ErrTrimmed
	}
	return record.Parked{}, l.explain(fmt.Errorf("the parked slot %d is %w: %w", slot, ErrDamaged, cause))
}

func (l *Log) readParked(p parkedFile) (_ record.Parked, err error) {
	file, err := l.fs.Open(l.path(p.name()))
	if err != nil {
		return record.Parked{}, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	data := make([]byte, min(p.bytes, maxParkedBytes))
	if _, err := file.ReadAt(data, 0); err != nil {
		return record.Parked{}, err
	}
	return decodeParked(data)
}

// ErrGap is the doubt about a folder whose core had voted past a gap.
var ErrGap = errors.New("its core was catching up, and had voted for later commands than this log reaches; " +
	"a restore needs its data folder together with that of a core which has the commands in between")

// Gap returns the one that the folder's core had yet to close, if the View takes its votes.
func (v *View) Gap() record.Gap {
	if v.log().meta.content.current {
		return record.Gap{}
	}
	return v.log().w.gap
}

// ReadParked is as a Log's.
func (v *View) ReadParked(slot uint64) (record.Parked, error) {
	return v.log().ReadParked(v.Gap().Branch, slot)
}

// Accept returns the one in force for a slot, with its batches. It has no ballot if there is none.
func (v *View) Accept(slot uint64) (a record.Accept, batches []record.Batch) {
	w := &v.log().w
	a = w.accepts[slot]
	for _, id := range a.Value.Batches {
		batches = append(batches, w.batchOf(id))
	}
	return a, batches
}

// DoubtBesideGap returns Report.Doubt without ErrGap.
func (v *View) DoubtBesideGap() error { return v.report.Doubt }
