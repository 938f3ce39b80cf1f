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

// errMaybeElsewhere is for a machine that has the former one's id, as clones and containers may.
var errMaybeElsewhere = fmt.Errorf("it is a copy of its core's folder, and its core's last mark is out of reach; so perhaps %w", ErrElsewhere)

// digestBytes is the size of the hashes in a home.
const digestBytes = 16

// home is where a log's mark was last kept. A copy of the folder that stays there may have a good mark still.
type home struct {
	// machine is a hash of the machine's id.
	machine, markFile string
	// folder tells the data folder from its copies, and marks the place of that mark from all others, on any machine
	// or in any container, until a reboot. They are hashes, and both are empty if copies cannot be told.
	folder, marks string
}

// append ends with one field for the last two, since the padding that stands for it in older files may be one byte.
func (h home) append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(b, h.machine), h.markFile), h.folder+h.marks)
}

func readHome(r *codec.Reader) home {
	h := home{machine: string(r.Bytes()), markFile: string(r.Bytes())}
	if both := string(r.Bytes()); len(both) == 2*digestBytes {
		h.folder, h.marks = both[:digestBytes], both[digestBytes:]
	}
	return h
}

func digest(text string) string {
	sum := sha256.Sum256([]byte(magic + text))
	return string(sum[:digestBytes])
}

// homeFor returns the home of this folder on this machine, with its mark at a path.
func (f folder) homeFor(markFile string) (h home, _ error) {
	id, err := vfs.ReadFile(f.fs, machineIDFile)
	if err := ignoreMissing(err); err != nil {
		return h, fmt.Errorf("reading the machine's id: %w", err)
	}
	h.machine = digest(string(id))
	if h.markFile, err = filepath.Abs(markFile); err != nil {
		return h, err
	}
	if birth := f.fs.Birth(f.dir); birth != "" {
		var boot string
		boot, err = f.fs.BootID()
		// The marks' own folder comes and goes.
		h.folder, h.marks = digest(birth), digest(boot+f.fs.Birth(filepath.Dir(filepath.Dir(h.markFile))))
	}
	return h, err
}

// keepMark sets the mark, once the meta file says where it is.
func (l *Log) keepMark(at position) error {
	here, err := l.homeFor(l.mark.path)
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
	former := l.meta.home
	if former == (home{}) {
		return nil
	}
	switch here, err := l.homeFor(former.markFile); {
	case err != nil:
		return err
	case former.machine != here.machine:
		return ErrElsewhere
	case former.folder != "" && former.folder != here.folder && former.marks != here.marks:
		return errMaybeElsewhere
	}
	if own, err := filepath.Abs(l.mark.path); err != nil || own == former.markFile {
		return err // The vouch replaces it.
	}
	return ignoreMissing(l.fs.Remove(former.markFile))
}
