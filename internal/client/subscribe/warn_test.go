package subscribe

import (
	"log/slog"
	"strings"
	"testing"
)

func TestAWarningDoesNotCallAnIndexTrimmedThatMayYetBeRead(t *testing.T) {
	var log strings.Builder
	c := &remoteCursor{Remote: &Remote{URLs: []string{"node"}, Logger: slog.New(slog.NewTextHandler(&log, nil))}}
	c.warn(Position{Index: 2}, ToConnect(KeptElsewhereError{&TrimmedError{Index: 2, Oldest: 9}}))
	if line := log.String(); strings.Contains(line, "trimmed") || strings.Contains(line, "oldest") || !strings.Contains(line, "out_of_range") {
		t.Error(line)
	}
}
