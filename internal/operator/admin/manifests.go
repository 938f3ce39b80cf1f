package admin

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/storage/vfs"
)

// manifestFile has the last manifest that the authority has signed, unless that is its first.
const manifestFile = "manifest.pem"

// foundAtFile has the cores' addresses in the last manifest that had any, one on a line.
const foundAtFile = "found-at.txt"

// FolderOf returns the authority's folder if a credentials file lies where that has put it, or else "".
func FolderOf(credentialsFile string) string {
	f := Folder{dir: filepath.Dir(filepath.Dir(credentialsFile))}
	_, err := os.Stat(filepath.Join(f.dir, authorityFile))
	if err != nil || filepath.Dir(f.CredentialsFile("")) != filepath.Dir(credentialsFile) {
		return ""
	}
	return f.dir
}

// LastManifest returns the last that SignNext has signed, or the zero one.
func (f *Folder) LastManifest() (record.Manifest, error) {
	pem, err := bounded.ReadFile(filepath.Join(f.dir, manifestFile), bounded.Text)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return f.HighestManifest(pem), err
}

// SignNext signs a manifest with a rank above its own, which is the highest that the caller has seen, and above all
// that the folder recalls. After a disaster the folder may be an old copy, and no node may be there to tell a rank.
// So ranks also keep up with the seconds of the clock. A wrong clock alone never spoils their order.
func (f *Folder) SignNext(m record.Manifest) (record.Manifest, error) {
	lock, err := f.lock()
	if err != nil {
		return m, err
	}
	defer func() { _ = lock.Close() }() // which the end of the process does too
	last, err := f.LastManifest()
	if err != nil {
		return m, err
	}
	if err := f.addOutranking(func(o outranking) outranking { return o.withSigned(last) }); err != nil {
		return m, err
	}
	m.Rank = max(m.Rank, last.Rank, record.FirstRank, uint64(max(time.Now().Unix(), 0))) + 1
	m, err = f.SignManifest(m)
	if err != nil {
		return m, err
	}
	if addresses := m.Addresses(); len(addresses) > 0 {
		if err := vfs.WriteFile(filepath.Join(f.dir, foundAtFile), []byte(strings.Join(addresses, "\n")+"\n")); err != nil {
			return m, err
		}
	}
	return m, vfs.WriteFile(filepath.Join(f.dir, manifestFile), identity.ManifestPEM(m))
}

// foundAt returns where Found last signed for cores. A backup from before then may have them elsewhere.
func (f *Folder) foundAt() ([]string, error) {
	text, err := bounded.ReadFile(filepath.Join(f.dir, foundAtFile), bounded.Text)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(text)), err
}
