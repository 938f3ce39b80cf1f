package store

// In format 2 a commit file named the one snapshot that counted. That file also names the
// log, so a snapshot never passes into another history but by Restore. It is removed once
// the cores have put the snapshot among their metadata.

import (
	"errors"
	"fmt"
	"io/fs"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/stream"
)

const commitName = "snapshot"

// Legacy returns the snapshot that the commit file names, if there is one.
func (l *Log) Legacy() metadata.Snapshot {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.legacy
}

// DropLegacy removes the commit file. A crash may bring it back.
func (l *Log) DropLegacy() error {
	if err := ignoreMissing(l.fs.Remove(l.path(commitName))); err != nil {
		return l.explain(err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.legacy = metadata.Snapshot{}
	return nil
}

// writeCommit writes two equal halves, as in the meta file: log id | snapshot | branch | padding | checksum.
func (f folder) writeCommit(logID uint64, s metadata.Snapshot) error {
	if s.Index == 0 {
		return nil
	}
	b := s.Branch.Append(s.Append(codec.AppendFixed(nil, logID)))
	half := sealed(append(b, make([]byte, metaSectorBytes-len(b)-4)...))
	return f.writeFile(commitName, half, half)
}

// readCommit returns the snapshot that is committed to a log, if any.
func (f folder) readCommit(logID uint64) (metadata.Snapshot, error) {
	data, err := f.readTwice(commitName)
	if errors.Is(err, fs.ErrNotExist) {
		return metadata.Snapshot{}, nil
	} else if err != nil {
		return metadata.Snapshot{}, err
	}
	for _, half := range [][]byte{data[:len(data)/2], data[len(data)/2:]} {
		r := unseal(half)
		if owner, s := r.Fixed(), (metadata.Snapshot{Snapshot: stream.ReadSnapshot(r), Branch: stream.ReadBranch(r)}); r.Err() == nil && owner == logID {
			return s, nil
		} else if r.Err() == nil {
			return metadata.Snapshot{}, nil
		}
	}
	return metadata.Snapshot{}, fmt.Errorf("the file %s is %w", commitName, ErrDamaged)
}

// loadLegacy takes a commit file that is damaged for none: other cores tell of the snapshot again.
func (l *Log) loadLegacy() (err error) {
	if l.legacy, err = l.readCommit(l.meta.logID); errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}
