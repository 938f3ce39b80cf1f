package main

// A Go reader rejects a wrong block and tries again, which hides the node's mistake from the record. Other readers
// would have taken it. The audit's liars lie only to their neighbors, so no reader may ever be sent one.

import (
	"log/slog"
	"strings"
)

// mustBeSound takes a reader's error, or a line of its log.
func (w *workload) mustBeSound(text string) {
	if strings.Contains(text, "the cores did not sign") || strings.Contains(text, "commands are malformed") {
		w.trouble("a reader was sent a wrong block: %s", text)
	}
}

// readersLog is where Go readers tell why they leave a node.
type readersLog struct{ *workload }

func (l readersLog) Write(line []byte) (int, error) {
	l.mustBeSound(string(line))
	return len(line), nil
}

func (w *workload) readersLogger() *slog.Logger {
	return slog.New(slog.NewTextHandler(readersLog{w}, nil))
}
