package store

import (
	"errors"

	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/storage/vfs"
)

// Authority signs for drafts.
type Authority interface {
	// Amend returns a draft as it is to be signed.
	Amend(record.Charter) (record.Charter, error)
	// SignNext signs a manifest with a higher rank than all before.
	SignNext(record.Manifest) (record.Manifest, error)
}

// Authorize gives a formatted or restored log, which is not in use, the authority's amendments and manifest.
func Authorize(fs vfs.FS, dir string, authority Authority) error {
	l, err := lockLog(fs, dir, false)
	if err != nil {
		return err
	}
	m, err := l.readMeta()
	if err != nil {
		return l.finish(err)
	}
	if m.charter.Stage != record.Drafted {
		return l.finish(errors.New("the log was not just formatted or restored"))
	}
	m.charter, err = authority.Amend(m.charter)
	if err != nil {
		return l.finish(err)
	}
	m.charter.Manifest, err = authority.SignNext(record.Manifest{Origin: m.charter.Origin()})
	if err != nil {
		return l.finish(err)
	}
	return l.finish(l.writeMeta(m))
}
