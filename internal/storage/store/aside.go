package store

// A checkpoint takes the place of a whole log. If that log has commands which no trim has deleted, it is set aside:
// its segments stay where they are, and a copy of its meta file says so. Only Export reads them.
// It takes a cluster whose logs began apart, as they could up to format 4.

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/stream"
)

const asideSuffix = ".aside"

// asideLog is a log that was set aside. The name of its meta file has all these fields.
type asideLog struct {
	stream.Indexes
	firstSegment, lastSegment, lastBlock uint64
}

func (a asideLog) name() string {
	return fmt.Sprintf("%d-%d-%d-%d-%d%s", a.First, a.Next, a.firstSegment, a.lastSegment, a.lastBlock, asideSuffix)
}

func parseAside(name string) (a asideLog, ok bool) {
	if n, ok := parseName(name, asideSuffix, 5); ok {
		a = asideLog{stream.Indexes{First: n[0], Next: n[1]}, n[2], n[3], n[4]}
	}
	return a, a.First > 0 && a.name() == name
}

// asideLogs has the oldest first.
type asideLogs []asideLog

// listAside returns the logs that a meta file has left behind. A crash may have come before another's checkpoint.
func (f folder) listAside(m meta) (logs asideLogs, _ error) {
	entries, err := f.fs.List(f.dir)
	for _, e := range entries {
		if a, ok := parseAside(e.Name); ok && a.lastSegment < m.firstSegment {
			logs = append(logs, a)
		}
	}
	slices.SortFunc(logs, func(a, b asideLog) int { return cmp.Compare(a.lastSegment, b.lastSegment) })
	return logs, err
}

func (logs asideLogs) haveSegment(number uint64) bool {
	return slices.ContainsFunc(logs, func(a asideLog) bool { return a.firstSegment <= number && number <= a.lastSegment })
}

func (logs asideLogs) reach(block uint64) bool {
	return slices.ContainsFunc(logs, func(a asideLog) bool { return block <= a.lastBlock })
}

// keepAside has the log, as far as it is synced, outlive the Rebase that follows.
func (l *Log) keepAside() error {
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	m, last := l.currentMeta(), l.End()
	has := stream.Indexes{First: m.oldest.FirstIndex, Next: last.NextIndex()}
	if has.First >= has.Next {
		return nil
	}
	half := m.encode()
	return l.writeFile(asideLog{has, m.firstSegment, l.lastSegment().number, last.Number}.name(), half, half)
}

// Aside returns the commands of the oldest log that was set aside, or zero.
func (l *Log) Aside() stream.Indexes {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.aside) == 0 {
		return stream.Indexes{}
	}
	return l.aside[0].Indexes
}

// DropAside removes the logs that were set aside, and end before an index.
func (l *Log) DropAside(beforeIndex uint64) (err error) {
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	l.mu.Lock()
	passed := slices.DeleteFunc(slices.Clone(l.aside), func(a asideLog) bool { return a.Next > beforeIndex })
	l.mu.Unlock()
	if len(passed) == 0 {
		return nil
	}
	for _, a := range passed {
		err = errors.Join(err, l.fs.Remove(l.path(a.name())))
	}
	return l.explain(errors.Join(err, l.sweep()))
}

// asideFS shows a data folder as it was when a log was set aside.
type asideFS struct {
	vfs.FS
	log asideLog
}

func (f asideFS) Open(name string) (vfs.File, error) {
	if dir, base := filepath.Split(name); base == metaName {
		name = filepath.Join(dir, f.log.name())
	}
	return f.FS.Open(name)
}

func (f asideFS) List(dir string) ([]vfs.Entry, error) {
	entries, err := f.FS.List(dir)
	return slices.DeleteFunc(entries, func(e vfs.Entry) bool {
		s, isSegment := parseSegment(e.Name)
		fill, isFill := parseFill(e.Name)
		_, isCheckpoint := parseCheckpoint(e.Name)
		_, isAside := parseAside(e.Name)
		later := (isSegment && s.number > f.log.lastSegment) || (isFill && fill.firstBlock > f.log.lastBlock)
		return later || isAside || isCheckpoint
	}), err
}
