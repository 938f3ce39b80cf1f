package renewal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

// File is the name of the renewals in a data folder. It has certificates in PEM, and is only ever replaced whole.
const File = "renewals.pem"

// load takes the saved certificates in which a name occurs, each by itself, so that a damaged one costs no other.
func (k *Keeper) load(name string) {
	if k.dataDir == "" {
		return
	}
	path := filepath.Join(k.dataDir, File)
	text, failure := bounded.ReadFile(path, transport.MaxRenewalsBytes)
	var saved []identity.Certificate
	for _, der := range identity.CertificatesIn(text) {
		if !bytes.Contains(der, []byte(name)) {
			continue
		}
		c, err := k.credentials.CheckCertificate(der)
		if err == nil {
			saved = append(saved, c)
		}
		failure = cmp.Or(failure, err)
	}
	if failure != nil && !errors.Is(failure, fs.ErrNotExist) {
		k.log.Warn("not all saved renewals can be read, so the rest must come from other nodes",
			"file", path, "cause", failure)
	}
	k.add(saved)
}

func (k *Keeper) keepSaved(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.unsaved:
		}
		err := k.save()
		if err != nil {
			k.unsaved.Raise()
			_ = wake.After(ctx, time.Second) // the loop sees the end
		}
	}
}

func (k *Keeper) save() error {
	if k.dataDir == "" {
		return nil
	}
	k.saving.Lock()
	defer k.saving.Unlock()
	var text []byte
	for _, c := range k.all() {
		text = append(text, c.PEM()...)
	}
	err := vfs.OS{}.MakeDir(k.dataDir)
	if err == nil {
		err = vfs.WriteFile(filepath.Join(k.dataDir, File), text)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.saveErr = err
	return err
}
