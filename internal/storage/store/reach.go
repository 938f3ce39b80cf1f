package store

// A log whose last segment is gone, or was cut between two frames, looks whole. The mark would tell, but a reboot
// removes that. So a core now and then notes in a file how far its log has come. The note only rises: a core that
// starts on such a log leaves it as it is, until its peers have made up for the loss.

import (
	"fmt"
	"sync"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/storage/vfs"
)

// reachedName holds: log id 8 | the last index 8 | checksum 4.
const reachedName = "reached"

// reachedFile is that file, once this run has written it.
type reachedFile struct {
	mu    sync.Mutex // Guards the fields below, and is held while the file is written.
	file  vfs.File
	index uint64
}

func (r *reachedFile) close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return closeFile(&r.file)
}

// NoteReach durably notes the log's last index, if that has risen. No Append waits for it.
func (l *Log) NoteReach() error { return l.endIfFaulty(l.noteReach()) }

func (l *Log) noteReach() (err error) {
	r, logID, index := &l.reached, l.currentMeta().logID, l.Last().NextIndex()-1
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file == nil && index > r.index {
		r.index = l.readReached().of(logID)
	}
	if index <= r.index {
		return nil
	}
	note := sealed(codec.AppendFixed(codec.AppendFixed(nil, logID), index))
	write := func(file vfs.File) error { return file.WriteAt(0, note) }
	if r.file == nil {
		r.file, err = l.publish(reachedName, write)
	} else if err = write(r.file); err == nil {
		err = r.file.Sync()
	}
	if err == nil {
		r.index = index
	}
	return err
}

// reachNote is what the file says. The zero one says nothing.
type reachNote struct{ logID, index uint64 }

// of returns an index that a log is known to have had.
func (n reachNote) of(logID uint64) uint64 {
	if n.logID != logID {
		return 0
	}
	return n.index
}

func (f folder) readReached() reachNote {
	data, err := vfs.ReadFile(f.fs, f.path(reachedName))
	r := unseal(data)
	note := reachNote{logID: r.Fixed(), index: r.Fixed()}
	if err != nil || r.Close() != nil {
		return reachNote{}
	}
	return note
}

// shortOfNote returns an error if a log that was loaded ends before its note.
func (l *Log) shortOfNote() error {
	had, has := l.ending.noted.of(l.meta.logID), l.last.NextIndex()-1
	if had <= has {
		return nil
	}
	return fmt.Errorf("its blocks had the commands up to %d, and now end at %d: a segment is missing or cut short", had, has)
}
