// Package revocation keeps a node's revocations in force, on disk, and spreading.
// They flood the overlay: a node offers all that it holds on every new framed
// connection, and what is news to it on every open one. exchange.go says how.
// Word of the cluster's latest history travels with them.
package revocation

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/transport"
)

// File is the name of the revocations in a data folder.
const File = "revocations.pem"

// Path is where a node serves the revocations that it holds, in PEM.
const Path = "/" + File

const retryEvery = time.Second

// Keeper is safe for concurrent use.
type Keeper struct {
	credentials *identity.Credentials
	connections *quota.Connections
	dataDir     string
	log         *slog.Logger

	mu                          sync.Mutex // guards the reactions
	reactions, historyReactions []func()

	offering sync.Mutex // keeps the offers on each connection in order

	unsaved wake.Signal           // is raised when Hear has news
	saving  sync.Mutex            // orders writes of the file
	saveErr atomic.Pointer[error] // of the last write
}

// Open puts in force what dataDir holds. Without a dataDir nothing is saved.
func Open(credentials *identity.Credentials, connections *quota.Connections, dataDir string, log *slog.Logger) *Keeper {
	k := &Keeper{credentials: credentials, connections: connections, dataDir: dataDir, log: log, unsaved: wake.New()}
	k.saveErr.Store(new(error))
	if err := k.load(); err != nil {
		log.Warn("not all saved revocations can be read, so the rest must come from other nodes", "file", filepath.Join(dataDir, File), "cause", err)
	}
	return k
}

// Run saves what Hear has taken, and tries again to save what could not be, until ctx ends.
// It then waits only a moment for the disk, which may hang.
func (k *Keeper) Run(ctx context.Context) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		k.keepSaved(ctx)
	}()
	<-ctx.Done()
	select {
	case <-ended:
	case <-time.After(retryEvery):
	}
}

func (k *Keeper) keepSaved(ctx context.Context) {
	for ctx.Err() == nil || len(k.unsaved) > 0 {
		select {
		case <-k.unsaved:
			k.save()
		case <-time.After(retryEvery):
			if k.SaveError() != nil {
				k.save()
			}
		case <-ctx.Done():
		}
	}
}

// Held returns how many names are revoked.
func (k *Keeper) Held() int { return k.credentials.RevokedNames() }

// SaveError returns why the last write of the file failed, or nil.
func (k *Keeper) SaveError() error { return *k.saveErr.Load() }

// Learn puts the revocations in a PEM text in force, passes them on and saves them. It
// takes and passes on a history too, which is for those who react to it to save.
func (k *Keeper) Learn(text []byte) error { return k.learn(text, k.save) }

// Hear is Learn for a notice on a connection, whose other frames must not wait for the disk.
func (k *Keeper) Hear(text []byte) error { return k.learn(text, k.unsaved.Raise) }

func (k *Keeper) learn(text []byte, save func()) error {
	// The history goes out before the revocations, which may cut this node off. They may also void the signer
	// of the history that it has, whose word the text then renews.
	_ = k.learnHistory(text) // The second time reports the same.
	return errors.Join(k.learnRevocations(text, save), k.learnHistory(text))
}

func (k *Keeper) learnRevocations(text []byte, save func()) error {
	news, err := k.credentials.AddRevocations(text)
	if len(news) == 0 {
		return err
	}
	k.log.Info("learned of revoked credentials", "names", k.credentials.RevokedNames())
	k.spread(news)
	k.react(&k.reactions)
	save()
	return err
}

func (k *Keeper) react(guarded *[]func()) {
	k.mu.Lock()
	reactions := *guarded
	k.mu.Unlock()
	for _, react := range reactions {
		react()
	}
}

// spread cuts the connections of those who are revoked, and tells all others.
func (k *Keeper) spread(news []byte) {
	k.offering.Lock()
	defer k.offering.Unlock()
	if len(news) > atOnceBytes {
		news = k.credentials.FirstRevocations(0) // Who lacks the others asks.
	}
	notice := offer(k.credentials, news)
	for _, l := range k.connections.All() {
		if revoked := k.credentials.CheckRevoked(l.Peer); revoked != nil {
			l.Cut(revoked)
		} else if l.Conn != nil && !l.Conn.SendNotice(notice) {
			l.Cut(errNoRoom)
		}
	}
}

// Greet offers the revocations and the history on a new connection.
func (k *Keeper) Greet(conn *transport.Conn) {
	k.offering.Lock()
	defer k.offering.Unlock()
	if k.Held() > 0 {
		conn.SendNotice(offer(k.credentials, k.credentials.FirstRevocations(atOnceBytes)))
	}
	TellHistory(conn, k.credentials)
}

// Dismiss tells a revoked core, before it is refused, the history and its own revocation. Nobody dials
// such a core, and with others of its kind it could be a majority of a history that has ended.
func (k *Keeper) Dismiss(conn *transport.Conn) {
	peer := conn.Peer()
	if peer.Role == identity.Core && k.credentials.CheckRevoked(peer) != nil {
		TellHistory(conn, k.credentials)
		conn.SendNotice(k.credentials.RevocationsByName()[identity.FoldName(peer.Name)].PEM())
	}
}

// OnNews has react called whenever new revocations have come into force.
func (k *Keeper) OnNews(react func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.reactions = append(k.reactions, react)
}

// ServeHTTP serves the revocations.
func (k *Keeper) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	text := k.credentials.Revocations()
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256(text)))
	w.Header().Set("Content-Type", "application/x-pem-file")
	w.Header().Set("Tidewater-Evidence", "1") // Without it, a reader of v0.5.0 would believe unsigned answers.
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(text))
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
	if err != nil && k.SaveError() == nil {
		k.log.Error("cannot save revocations", "cause", err)
	}
	k.saveErr.Store(&err)
}

// load takes each revocation by itself, so that a damaged one costs no other.
func (k *Keeper) load() error {
	if k.dataDir == "" {
		return nil
	}
	text, failure := Read(k.dataDir)
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		_, err := k.credentials.AddRevocations(pem.EncodeToMemory(block))
		failure = cmp.Or(failure, err)
	}
	return failure
}
