package store

// A folder's version is the format of its newest block. It is stored before that block, so a program that
// cannot read the block refuses the folder, and never takes it for damaged. A new cluster's folders have
// the format in which it is to begin.

import "tidewater.example/tidewater/internal/stream"

// holding returns m for a folder that has a block of a format.
func (m meta) holding(format stream.Format) meta {
	m.version = max(m.version, uint64(format))
	return m
}

// Version returns that of the folder.
func (l *Log) Version() stream.Format { return stream.FormatOf(l.currentMeta().version) }

// raiseVersion must come before the first write of a format.
func (l *Log) raiseVersion(format stream.Format) error {
	if uint64(format) <= max(l.currentMeta().version, formatVersion) {
		return nil
	}
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	if err := l.setMeta(l.currentMeta().holding(format)); err != nil {
		return l.distrustUnlessFull(err)
	}
	return nil
}
