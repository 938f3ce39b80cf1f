package admin

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
)

// UseRequests has all that is issued from now on certify the keys of the requests in some files, if any are given.
// A request is signed only once. Or else one that was left lying about would let a revoked key back in.
func (f *Folder) UseRequests(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	f.requested, f.signedBefore = identity.RequestedKeys{}, map[string]bool{}
	for _, path := range paths {
		text, err := bounded.ReadFile(path, bounded.Text)
		if err != nil {
			return err
		}
		err = f.requested.Add(text)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	for name, key := range f.requested {
		_, err := os.Stat(f.signedFile(key))
		f.signedBefore[name] = err == nil
	}
	return nil
}

// KeepsOwnKey reports whether a name's credentials were issued for a request.
func (f *Folder) KeepsOwnKey(name string) bool {
	file, _ := bounded.ReadFile(f.CredentialsFile(name), bounded.Text) // a new name has none, and Issue reports the rest
	return identity.IsKeyless(file)
}

// requestedKey returns nil if the authority is to make the key.
func (f *Folder) requestedKey(name string) (*ecdsa.PublicKey, error) {
	key := f.requested[identity.FoldName(name)]
	switch {
	case f.requested != nil && key == nil:
		return nil, fmt.Errorf("none of the requests is in the name of %s", name)
	case f.signedBefore[identity.FoldName(name)]:
		return nil, fmt.Errorf("the request of %s has been signed before; "+
			"for more time run tidewater renew, and otherwise make a request with a new file", name)
	}
	return key, nil
}

func (f *Folder) noteSigned(r identity.Request) error {
	if r.Key == nil {
		return nil
	}
	path := f.signedFile(r.Key)
	err := vfs.OS{}.MakeDir(filepath.Dir(path))
	if err != nil {
		return err
	}
	return vfs.WriteFile(path, []byte(r.Name+"\n"))
}

func (f *Folder) signedFile(key *ecdsa.PublicKey) string {
	point, _ := key.Bytes() // it has been parsed, so it is valid
	return filepath.Join(f.dir, "signed", fmt.Sprintf("%x", sha256.Sum256(point)))
}
