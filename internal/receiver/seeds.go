package receiver

import (
	"log/slog"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/bounded"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/vfs"
)

// coresFile has one address a line.
const coresFile = "cores.txt"

// seeds are those that a receiver was given, and the cores that the cluster has told it of. It keeps
// those in its data folder, so that it can start again once all that it was given have moved.
type seeds struct {
	given, cores []string
	dataDir      string
	log          *slog.Logger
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

// learn reports whether the addresses are news.
func (s *seeds) learn(cores []string) bool {
	if slices.Equal(cores, s.cores) {
		return false
	}
	if s.cores = cores; s.dataDir != "" {
		if err := vfs.WriteFile(filepath.Join(s.dataDir, coresFile), []byte(strings.Join(cores, "\n")+"\n")); err != nil {
			s.log.Warn("cannot save the cores' addresses", "error", err)
		}
	}
	return true
}
