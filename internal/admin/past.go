package admin

// The authority's record of the histories that it has begun.

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
)

const (
	// pastFile has a record.Past, and then the SHA-256 of that.
	pastFile = "restores"
	// manifestFile has the last manifest that the authority has signed.
	manifestFile = "manifest.pem"
)

// nextBootstrap returns what record.Past.Next does. After a disaster the folder may be an old copy, and no
// node may be there to tell a rank. So ranks also keep up with the seconds of the clock.
func (f *Folder) nextBootstrap(offers []record.Offer) (record.Bootstrap, error) {
	past, err := f.past()
	if err != nil {
		return record.Bootstrap{}, folderError{err}
	}
	last, err := bounded.ReadFile(filepath.Join(f.dir, manifestFile), bounded.Text)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return record.Bootstrap{}, folderError{err}
	}
	return past.Next(offers, max(f.HighestManifest(last).Rank, uint64(max(time.Now().Unix(), 1))))
}

// folderError is one that no change among the cores would mend.
type folderError struct{ error }

// signBootstrap records a bootstrap record, and returns it with its signature. It needs the folder's lock.
func (f *Folder) signBootstrap(c record.Bootstrap) (record.Bootstrap, error) {
	past, err := f.past()
	if err != nil {
		return c, err
	}
	c.Manifest, err = f.SignManifest(c.Manifest)
	if err != nil {
		return c, err
	}
	if err := vfs.WriteFile(filepath.Join(f.dir, manifestFile), identity.ManifestPEM(c.Manifest)); err != nil {
		return c, err
	}
	return c, vfs.WriteFile(filepath.Join(f.dir, pastFile), withSum(past.With(c).Append(nil)))
}

func (f *Folder) past() (record.Past, error) {
	path := filepath.Join(f.dir, pastFile)
	data, err := bounded.ReadFile(path, bounded.Text)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	content := data[:max(len(data)-sha256.Size, 0)]
	r := codec.NewReader(content)
	past := record.ReadPast(r)
	if r.Close() != nil || !bytes.Equal(data, withSum(content)) {
		return nil, fmt.Errorf("%s is damaged. Put a copy back, or remove it: a new history then recalls none that came after its backup", path)
	}
	return past, nil
}

func withSum(content []byte) []byte {
	sum := sha256.Sum256(content)
	return slices.Concat(content, sum[:])
}

// FolderFor returns a folder for an authority that is kept elsewhere. It holds only the record of the histories.
func FolderFor(authority *identity.Authority, dir string) *Folder {
	return &Folder{Authority: authority, dir: dir}
}
