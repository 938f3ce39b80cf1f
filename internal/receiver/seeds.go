package receiver

import (
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/bounded"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/transport"
)

// coresFile has one address a line.
const coresFile = "cores.txt"

// seeds are those that a receiver was given, and the cores that the cluster has told it of. It keeps
// those in its data folder, so that it can start again once all that it was given have moved.
type seeds struct {
	given, cores []string
	dataDir      string
	log          *slog.Logger
	write        func(path string, data []byte) error
	// saved, unless nil, is closed once the last write has ended.
	saved chan struct{}
}

func (s *seeds) all() []string {
	return slices.Concat(s.given, slices.DeleteFunc(slices.Clone(s.cores), func(core string) bool { return slices.Contains(s.given, core) }))
}

// load does without a file that it cannot use: any core tells the same again.
func (s *seeds) load() {
	if s.dataDir == "" {
		return
	}
	text, _ := bounded.ReadFile(filepath.Join(s.dataDir, coresFile), bounded.Text)
	if cores := strings.Fields(string(text)); transport.CheckAddresses(cores) == nil {
		s.cores = cores
	}
}

// learn reports whether the addresses are news. It does not wait for the disk, which may hang.
func (s *seeds) learn(cores []string) bool {
	if slices.Equal(cores, s.cores) {
		return false
	}
	if s.cores = cores; s.dataDir != "" {
		before, saved := s.saved, make(chan struct{})
		s.saved = saved
		go func() {
			defer close(saved)
			if before != nil {
				<-before
			}
			if err := s.write(filepath.Join(s.dataDir, coresFile), []byte(strings.Join(cores, "\n")+"\n")); err != nil {
				s.log.Warn("cannot save the cores' addresses", "error", err)
			}
		}()
	}
	return true
}

// flush waits a moment for what is yet to be saved. Nothing may call learn meanwhile.
func (s *seeds) flush() {
	if s.saved != nil {
		select {
		case <-s.saved:
		case <-time.After(stream.Promise):
		}
	}
}
