package node

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"time"

	"tidewater.example/tidewater/internal/bounded"
	"tidewater.example/tidewater/internal/vfs"
)

// RevocationsFile is the name of the revocations in a data folder.
const RevocationsFile = "revocations.pem"

// RevocationsPath is where a node serves the revocations that it holds, in PEM.
const RevocationsPath = "/" + RevocationsFile

// Revocations flood the overlay: a node sends all that it holds on every new
// framed connection, and what is news to it on every open one.

// learnRevocations puts revocations in force, passes them on and saves them.
func (n *Node) learnRevocations(pem []byte) error {
	news, err := n.Credentials().AddRevocations(pem)
	if len(news) == 0 {
		return err
	}
	n.log.Info("learned of revoked credentials", "names", n.Credentials().RevokedNames())
	for _, l := range n.sessions.all() {
		if revoked := n.Credentials().CheckRevoked(l.Peer); revoked != nil {
			l.cut(revoked)
		} else if l.conn != nil && !l.conn.SendNotice(news) {
			l.cut(errors.New("no room to send a revocation")) // it gets all when it reconnects
		}
	}
	if react := n.onRevocation.Load(); react != nil {
		(*react)()
	}
	n.saveRevocations()
	return err
}

// OnRevocation has react called whenever new revocations have come into force.
func (n *Node) OnRevocation(react func()) { n.onRevocation.Store(&react) }

func (n *Node) serveRevocations(w http.ResponseWriter, r *http.Request) {
	pem := n.Credentials().Revocations()
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256(pem)))
	w.Header().Set("Content-Type", "application/x-pem-file")
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(pem))
}

func (n *Node) saveRevocations() {
	if n.dataDir == "" {
		return
	}
	n.saving.Lock()
	defer n.saving.Unlock()
	err := vfs.OS{}.MakeDir(n.dataDir)
	if err == nil {
		err = vfs.WriteFile(filepath.Join(n.dataDir, RevocationsFile), n.Credentials().Revocations())
	}
	if err != nil {
		n.log.Error("cannot save revocations", "cause", err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.saveErr = err
}

func (n *Node) loadRevocations() error {
	if n.dataDir == "" {
		return nil
	}
	path := filepath.Join(n.dataDir, RevocationsFile)
	pem, err := bounded.ReadFile(path, bounded.Text)
	if err == nil {
		_, err = n.Credentials().AddRevocations(pem)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
