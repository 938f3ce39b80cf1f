package logqueue

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

func TestAStalledLogHoldsNobodyUpAndOwnsToItsGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const extra = 10
		r, w := io.Pipe()
		handler := New(slog.NewTextHandler(w, nil))
		log := slog.New(handler).With("node", "a")
		for i := range 1 + maxLines + extra {
			log.Info("line", "i", i)
		}
		handler.Flush()

		read := make(chan []byte)
		go func() {
			text, _ := io.ReadAll(r)
			read <- text
		}()
		synctest.Wait()
		log.Info("last")
		handler.Flush()
		_ = w.Close()
		lines := strings.Split(strings.TrimSpace(string(<-read)), "\n")
		if len(lines) != 1+maxLines+2 {
			t.Fatalf("got %d lines", len(lines))
		}
		for i, line := range lines[:1+maxLines] {
			if !strings.HasSuffix(line, fmt.Sprint("node=a i=", i)) {
				t.Fatalf("line %d is %s", i, line)
			}
		}
		if end := lines[1+maxLines:]; !strings.HasSuffix(end[0], fmt.Sprint(`dropped" lines=`, extra)) || !strings.Contains(end[1], "last") {
			t.Errorf("the log ends in %q", end)
		}
	})
}
