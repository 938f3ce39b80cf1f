package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/vfs"
)

// machineIDFile names a machine across its reboots. Containers may have none.
const machineIDFile = "/etc/machine-id"

// ErrElsewhere is the cause of a refusal to vouch for a log on another machine than its own.
var ErrElsewhere = errors.New("its core last voted on another machine, which may still trust its own copy and undo what is committed here")

// home is where a log's mark was last kept. A copy of the folder that stays there may have a good mark still.
type home struct {
	// machine is a hash of the machine's id.
	machine, markFile string
}

func (h home) append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(b, h.machine), h.markFile)
}

func readHome(r *codec.Reader) home { return home{string(r.Bytes()), string(r.Bytes())} }

func (m *mark) home() (home, error) {
	id, err := vfs.ReadFile(m.fs, machineIDFile)
	if err := ignoreMissing(err); err != nil {
		return home{}, fmt.Errorf("reading the machine's id: %w", err)
	}
	sum := sha256.Sum256(append([]byte(magic), id...))
	path, err := filepath.Abs(m.path)
	return home{string(sum[:16]), path}, err
}

// keepMark sets the mark, once the meta file says where it is.
func (l *Log) keepMark(at position) error {
	here, err := l.mark.home()
	if err != nil {
		return err
	}
	l.metaMu.Lock()
	if m := l.meta; m.home != here {
		m.home = here
		err = l.setMeta(m)
	}
	l.metaMu.Unlock()
	if err != nil {
		return err
	}
	return l.mark.keep(at)
}

// voidFormerMark makes sure that no other copy of the log has a mark. A recovery needs none of this, since a
// majority stores its incarnation. After a vouch, that copy could make a majority with cores that never heard of it.
func (l *Log) voidFormerMark() error {
	here, err := l.mark.home()
	switch former := l.meta.home; {
	case err != nil || former == home{} || former == here:
		return err
	case former.machine != here.machine:
		return ErrElsewhere
	default:
		return ignoreMissing(l.fs.Remove(former.markFile))
	}
}
