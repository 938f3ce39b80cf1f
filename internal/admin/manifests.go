package admin

import (
	"errors"
	"io/fs"
	"path/filepath"

	"tidewater.example/tidewater/internal/bounded"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/vfs"
)

// manifestFile has the last manifest that the authority has signed, unless that is its first.
const manifestFile = "manifest.pem"

// SignNext signs a manifest with a rank above its own, and above all that the folder recalls. A folder that
// was put back from an older copy recalls too few, so the caller gives the highest rank that it has seen.
func (f *Folder) SignNext(m record.Manifest) (record.Manifest, error) {
	lock, err := f.lock()
	if err != nil {
		return m, err
	}
	defer func() { _ = lock.Close() }() // which the end of the process does too
	path := filepath.Join(f.dir, manifestFile)
	last, err := bounded.ReadFile(path, bounded.Text)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return m, err
	}
	m.Rank = max(m.Rank, f.HighestManifest(last).Rank, record.FirstRank) + 1
	m, err = f.SignManifest(m)
	if err != nil {
		return m, err
	}
	return m, vfs.WriteFile(path, identity.ManifestPEM(m))
}
