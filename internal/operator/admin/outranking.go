package admin

// What the authority knows of histories that outrank those under its first manifest. The last manifest alone does not
// tell, since each signature replaces it.

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/storage/vfs"
)

// outrankingFile has the words below, one on a line.
const outrankingFile = "outranking.txt"

const (
	// seenFounded says that a history was seen founded under a later manifest than the first.
	seenFounded = "founded"
	// signedFormat says that a format was signed into a data folder.
	signedFormat = "format"
	// signedRestore, with the number of an epoch, says that a restore of it was signed.
	signedRestore = "restore-of-"
)

// outranking is a set of those words.
type outranking []string

func restoreOf(epoch uint64) string { return signedRestore + strconv.FormatUint(epoch, 10) }

func (o outranking) with(word string) outranking {
	if slices.Contains(o, word) {
		return o
	}
	return append(o, word)
}

// withSigned adds what a signature stands for. One that Found has made for a format stands for nothing until it is
// seen founded, since it may come just after the cores have founded that very format without it.
func (o outranking) withSigned(m record.Manifest) outranking {
	switch {
	case m.Origin.Parent != 0:
		return o.with(restoreOf(m.Origin.Parent))
	case m.Rank > record.FirstRank && len(m.Addresses()) == 0:
		return o.with(signedFormat)
	}
	return o
}

// outrank reports whether any takes the place of an epoch under the first manifest. A restore of that very epoch was
// given up, if its cores still serve.
func (o outranking) outrank(epoch uint64) bool {
	return slices.ContainsFunc(o, func(word string) bool {
		return word == seenFounded || strings.HasPrefix(word, signedRestore) && word != restoreOf(epoch)
	})
}

// storedOutranking lacks the word of the last manifest.
func (f *Folder) storedOutranking() (outranking, error) {
	text, err := bounded.ReadFile(filepath.Join(f.dir, outrankingFile), bounded.Text)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(text)), err
}

func (f *Folder) outranking() (outranking, error) {
	last, err := f.LastManifest() // first, since SignNext stores its word before it replaces it
	if err != nil {
		return nil, err
	}
	stored, err := f.storedOutranking()
	return stored.withSigned(last), err
}

// addOutranking needs the folder's lock.
func (f *Folder) addOutranking(add func(outranking) outranking) error {
	stored, err := f.storedOutranking()
	if err != nil {
		return err
	}
	all := add(stored)
	if len(all) == len(stored) {
		return nil
	}
	return vfs.WriteFile(filepath.Join(f.dir, outrankingFile), []byte(strings.Join(all, "\n")+"\n"))
}

// noteFounded takes any history that counts.
func (f *Folder) noteFounded(h record.History) error {
	if h.Manifest.Rank <= record.FirstRank {
		return nil
	}
	lock, err := f.lock()
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }() // which the end of the process does too
	return f.addOutranking(func(o outranking) outranking { return o.with(seenFounded) })
}
