package process_test

import (
	"io"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/process"
)

func shell(t *testing.T, script string, read func(io.Reader)) *process.Process {
	t.Helper()
	p, err := process.Start(process.Config{Name: "child", Argv: []string{"sh", "-c", script}, Log: filepath.Join(t.TempDir(), "log"), Read: read})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	return p
}

func TestAFailureIsExplainedByItsPanicOrItsLastLine(t *testing.T) {
	for script, want := range map[string]string{
		"echo first; echo last >&2; echo; exit 3":     "child ended with exit status 3: last (see ",
		"echo 'panic: why'; echo goroutine 1; exit 2": "panic: why (see ",
	} {
		p := shell(t, script, nil)
		if <-p.Done(); !strings.Contains(p.Exited().Error(), want) {
			t.Errorf("got %v, want %s", p.Exited(), want)
		}
	}
}

func TestAllOutputIsReadBeforeTheProcessCountsAsEnded(t *testing.T) {
	var got []byte
	p := shell(t, "cat", func(r io.Reader) { got, _ = io.ReadAll(r) })
	_, _ = io.WriteString(p.Input, "echo")
	if _ = p.Input.Close(); p.ExitCode() != 0 || string(got) != "echo" {
		t.Errorf("got %q and %v", got, p.Exited())
	}
}

func TestAPausedProcessIsStoppedAndADeafOneKilled(t *testing.T) {
	p := shell(t, "read line", nil)
	if p.Signal(syscall.SIGSTOP); p.Exited() != nil {
		t.Fatal(p.Exited())
	}
	if p.Stop(); !strings.Contains(p.Exited().Error(), "terminated") {
		t.Error(p.Exited())
	}
	if p = shell(t, "read line", nil); p.Await(time.Millisecond) || p.ExitCode() != -1 {
		t.Error(p.Exited())
	}
}
