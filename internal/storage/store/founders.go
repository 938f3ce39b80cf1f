package store

import (
	"path/filepath"
	"strings"

	"tidewater.example/tidewater/internal/base/vfs"
)

// FoundersFile has a line with each founder's address, as a core last knew them before the log listed any.
const FoundersFile = "founders.txt"

// ReadFounders returns so many addresses from a data folder, or none if the file is missing or cut short.
func ReadFounders(fs vfs.FS, dir string, founders int) []string {
	text, _ := vfs.ReadFile(fs, filepath.Join(dir, FoundersFile))
	lines := strings.Split(string(text), "\n")
	if len(lines) != founders+1 {
		return nil
	}
	return lines[:founders]
}
