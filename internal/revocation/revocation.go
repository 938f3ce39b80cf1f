// Package revocation keeps a node's revocations in force, on disk, and spreading.
// They flood the overlay: a node sends all that it holds on every new framed
// connection, and what is news to it on every open one.
package revocation

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/quota"
	"tidewater.example/tidewater/internal/vfs"
)

// File is the name of the revocations in a data folder.
const File = "revocations.pem"

// Path is where a node serves the revocations that it holds, in PEM.
const Path = "/" + File

// Keeper is safe for concurrent use.
type Keeper struct {
	credentials *identity.Credentials
	connections *quota.Connections
	dataDir     string
	log         *slog.Logger

	mu        sync.Mutex // guards reactions
	reactions []func()

	saving  sync.Mutex            // orders writes of the file
	saveErr atomic.Pointer[error] // of the last write
}

// Open puts in force what dataDir holds. Without a dataDir nothing is saved.
func Open(credentials *identity.Credentials, connections *quota.Connections, dataDir string, log *slog.Logger) (*Keeper, error) {
	k := &Keeper{credentials: credentials, connections: connections, dataDir: dataDir, log: log}
	k.saveErr.Store(new(error))
	return k, k.load()
}

// Held returns how many names are revoked.
func (k *Keeper) Held() int { return k.credentials.RevokedNames() }

// SaveError returns why the last write of the file failed, or nil.
func (k *Keeper) SaveError() error { return *k.saveErr.Load() }

// Learn puts revocations in force, passes them on and saves them.
func (k *Keeper) Learn(pem []byte) error {
	news, err := k.credentials.AddRevocations(pem)
	if len(news) == 0 {
		if k.SaveError() != nil {
			k.save()
		}
		return err
	}
	k.log.Info("learned of revoked credentials", "names", k.credentials.RevokedNames())
	for _, l := range k.connections.All() {
		if revoked := k.credentials.CheckRevoked(l.Peer); revoked != nil {
			l.Cut(revoked)
		} else if l.Conn != nil && !l.Conn.SendNotice(news) {
			l.Cut(errors.New("no room to send a revocation")) // it gets all when it reconnects
		}
	}
	k.mu.Lock()
	reactions := k.reactions
	k.mu.Unlock()
	for _, react := range reactions {
		react()
	}
	k.save()
	return err
}

// OnNews has react called whenever new revocations have come into force.
func (k *Keeper) OnNews(react func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.reactions = append(k.reactions, react)
}

// ServeHTTP serves the revocations.
func (k *Keeper) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	pem := k.credentials.Revocations()
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256(pem)))
	w.Header().Set("Content-Type", "application/x-pem-file")
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(pem))
}

func (k *Keeper) save() {
	if k.dataDir == "" {
		return
	}
	k.saving.Lock()
	defer k.saving.Unlock()
	err := vfs.OS{}.MakeDir(k.dataDir)
	if err == nil {
		err = vfs.WriteFile(filepath.Join(k.dataDir, File), k.credentials.Revocations())
	}
	if err != nil {
		k.log.Error("cannot save revocations", "cause", err)
	}
	k.saveErr.Store(&err)
}

func (k *Keeper) load() error {
	if k.dataDir == "" {
		return nil
	}
	pem, err := read(k.dataDir)
	if err == nil {
		_, err = k.credentials.AddRevocations(pem)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", filepath.Join(k.dataDir, File), err)
	}
	return nil
}
