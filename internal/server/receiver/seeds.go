package receiver

import (
	"cmp"
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// coresFile has one address a line, and then clusterLabel and the cluster's id. Format 4 had only the addresses.
	coresFile    = "cores.txt"
	clusterLabel = "\ncluster "
	// historyFile has the highest signed history, in PEM.
	historyFile = "history.pem"
)

// seeds are those that a receiver was given, the cores that the cluster has told it of, and those that the latest
// history names. It keeps what it was told in its data folder, so that it can start again once all that it was given
// have moved, and never goes back to an earlier history.
type seeds struct {
	given   []string
	cluster string
	dataDir string
	log     *slog.Logger
	write   func(path string, data []byte) error

	mu      sync.Mutex // guards the fields below
	cores   []string
	history record.History
	// labeled says that the cores are saved under the cluster's id.
	labeled bool
	// saved, unless nil, is closed once the last write has ended.
	saved chan struct{}
	files map[string]*file
}

// file is one that was given to save.
type file struct {
	text []byte // the latest
	// due says that a write has failed, and no other has been asked for since. failing lasts until one succeeds.
	due, failing bool
}

func (s *seeds) all() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := slices.Clone(s.given)
	for _, core := range slices.Concat(s.cores, s.history.Manifest.Addresses()) {
		if !slices.Contains(all, core) {
			all = append(all, core)
		}
	}
	return all
}

// load does without a file that it cannot use: any core tells the same again.
func (s *seeds) load(cluster string) {
	s.cluster = cluster
	addresses, owner, labeled := strings.Cut(string(s.read(coresFile)), clusterLabel)
	if labeled && strings.TrimSpace(owner) != cluster {
		return
	}
	if cores := strings.Fields(addresses); transport.CheckAddresses(cores) == nil {
		s.cores, s.labeled = cores, labeled
	}
}

// loadHistory is load for the history, which it hands to the credentials.
func (s *seeds) loadHistory(credentials *identity.Credentials) {
	if _, err := credentials.AddHistory(s.read(historyFile)); err != nil {
		s.log.Warn("cannot use the saved history, so it must come from other nodes", "file", filepath.Join(s.dataDir, historyFile), "cause", err)
	}
	s.history = credentials.History()
}

// read returns nothing for a file that cannot be read.
func (s *seeds) read(name string) (text []byte) {
	if s.dataDir != "" {
		text, _ = bounded.ReadFile(filepath.Join(s.dataDir, name), bounded.Text)
	}
	return text
}

// learn reports whether the addresses are news.
func (s *seeds) learn(cores []string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.labeled && slices.Equal(cores, s.cores) {
		return false
	}
	s.cores, s.labeled = cores, true
	s.save(coresFile, []byte(strings.Join(cores, "\n")+clusterLabel+s.cluster+"\n"))
	return true
}

// learnHistory keeps the history that the credentials have now.
func (s *seeds) learnHistory(credentials *identity.Credentials) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if latest := credentials.History(); latest != s.history {
		s.history = latest
		s.save(historyFile, identity.HistoryPEM(latest))
	}
}

// save does not wait for the disk, which may hang. The caller holds mu.
func (s *seeds) save(name string, text []byte) {
	if s.dataDir == "" {
		return
	}
	if s.files == nil {
		s.files = map[string]*file{}
	}
	f := cmp.Or(s.files[name], &file{})
	s.files[name], f.text, f.due = f, text, false
	before, saved := s.saved, make(chan struct{})
	s.saved = saved
	go func() {
		defer close(saved)
		if before != nil {
			<-before
		}
		err := s.write(filepath.Join(s.dataDir, name), text)
		s.mu.Lock()
		news := err != nil && !f.failing
		f.due, f.failing = err != nil, err != nil
		s.mu.Unlock()
		if news {
			s.log.Warn("cannot save what the receiver has learned; still trying", "file", name, "error", err)
		}
	}()
}

// keepSaving repeats the writes that have failed, until the context ends.
func (s *seeds) keepSaving(ctx context.Context) {
	for wake.After(ctx, stream.DeliveryDeadline/2) == nil {
		s.saveAgain()
	}
}

func (s *seeds) saveAgain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, f := range s.files {
		if f.due {
			s.save(name, f.text)
		}
	}
}

func writeFile(path string, text []byte) error {
	if err := (vfs.OS{}).MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	return vfs.WriteFile(path, text)
}

// flush waits a moment for what is yet to be saved.
func (s *seeds) flush() {
	ctx, cancel := context.WithTimeout(context.Background(), stream.DeliveryDeadline)
	defer cancel()
	s.saveAgain()
	s.awaitSaved(ctx)
}

func (s *seeds) awaitSaved(ctx context.Context) {
	s.mu.Lock()
	saved := s.saved
	s.mu.Unlock()
	if saved != nil {
		select {
		case <-saved:
		case <-ctx.Done():
		}
	}
}
