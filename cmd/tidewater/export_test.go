package main

import (
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestExportPrintsWhatTailDoes(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	for _, format := range []string{"format-1", "format-2"} {
		dir := copyOfRelease(t, format)
		data := filepath.Join(dir, "data")
		_, as, stop := serveReleased(t, dir, data)
		equal(t, "the next indexes", succeeds(t, "", as("operator", "submit", "", "two\nlines")...), "13\n14\n")
		served := succeeds(t, "", as("operator", "tail", "--json", "--from", "8", "--count", "7")...)
		fails(t, "in use", "", "export", "--data-dir", data)
		stop()
		equal(t, "the export", succeeds(t, "", "export", "--data-dir", data, "--from", "8"), served)
		equal(t, "the export after the end", succeeds(t, "", "export", "--data-dir", data, "--from", "15"), "")
		fails(t, "whose last is 14", "", "export", "--data-dir", data, "--from", "16")
		fails(t, "the oldest left is 7", "", "export", "--data-dir", data)
	}
}
