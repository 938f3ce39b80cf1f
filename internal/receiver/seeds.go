package receiver

import (
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/bounded"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/vfs"
)

const (
	// coresFile has one address a line.
	coresFile = "cores.txt"
	// historyFile has the highest signed history, in PEM.
	historyFile = "history.pem"
)

// seeds are those that a receiver was given, the cores that the cluster has told it of, and those that the latest
// history names. It keeps what it was told in its data folder, so that it can start again once all that it was given
// have moved, and never goes back to an earlier history.
type seeds struct {
	given   []string
	dataDir string
	log     *slog.Logger
	write   func(path string, data []byte) error

	mu      sync.Mutex // guards the fields below
	cores   []string
	history record.History
	// saved, unless nil, is closed once the last write has ended.
	saved chan struct{}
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
func (s *seeds) load() {
	if cores := strings.Fields(string(s.read(coresFile))); transport.CheckAddresses(cores) == nil {
		s.cores = cores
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
	if slices.Equal(cores, s.cores) {
		return false
	}
	s.cores = cores
	s.save(coresFile, []byte(strings.Join(cores, "\n")+"\n"))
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
	before, saved := s.saved, make(chan struct{})
	s.saved = saved
	go func() {
		defer close(saved)
		if before != nil {
			<-before
		}
		if err := s.write(filepath.Join(s.dataDir, name), text); err != nil {
			s.log.Warn("cannot save what the cores have told", "error", err)
		}
	}()
}

func writeFile(path string, text []byte) error {
	if err := (vfs.OS{}).MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	return vfs.WriteFile(path, text)
}

// flush waits a moment for what is yet to be saved.
func (s *seeds) flush() {
	s.mu.Lock()
	saved := s.saved
	s.mu.Unlock()
	if saved != nil {
		select {
		case <-saved:
		case <-time.After(stream.Promise):
		}
	}
}
