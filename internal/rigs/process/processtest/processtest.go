// Package processtest lets tests that run nodes as processes share a machine, and one build of the program.
package processtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sync/semaphore"

	"tidewater.example/tidewater/internal/base/loan"
)

// How many processors a test needs to itself. Real nodes run in real time, and use some even when they are idle.
const (
	// SmallCluster is a few nodes, and little load.
	SmallCluster = 2
	// LargeCluster is seven cores, many receivers, or steady load.
	LargeCluster = 4
)

// mostProcessors bounds one package's clusters, since all on a machine share the 90 blocks of package loopback.
const mostProcessors = 24

var (
	processors = min(runtime.GOMAXPROCS(0), mostProcessors)
	free       = semaphore.NewWeighted(int64(processors))
)

// Parallel is t.Parallel, and then waits for so many processors, or all that there are. So on a small machine a
// package's tests still take turns. If a test has parallel subtests, each of them calls this, and it does not.
func Parallel(t *testing.T, need int) {
	t.Helper()
	t.Parallel()
	share := int64(min(need, processors))
	err := free.Acquire(t.Context(), share)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { free.Release(share) })
}

// program is built when a test first asks for it.
type program struct {
	tags   string
	once   sync.Once
	folder string
	err    error
}

var release, trial = &program{}, &program{tags: "trialformat"}

func (p *program) build() (err error) {
	p.folder, err = os.MkdirTemp("", "tidewater-program")
	if err != nil {
		return err
	}
	const main = "tidewater.example/tidewater/cmd/tidewater"
	tags := p.tags
	if loan.Spoils {
		tags += ",spoil"
	}
	output, err := exec.Command("go", "build", "-tags", tags, "-o", p.folder, main).CombinedOutput()
	if err != nil {
		return fmt.Errorf("building the program: %w: %s", err, output)
	}
	return nil
}

func (p *program) path(t testing.TB) string {
	t.Helper()
	p.once.Do(func() { p.err = p.build() })
	if p.err != nil {
		t.Fatal(p.err)
	}
	return filepath.Join(p.folder, "tidewater")
}

// Program returns the path of the program, as users build it, but that it spoils returned memory if the test does.
// The package's TestMain must call [Main].
func Program(t testing.TB) string { return release.path(t) }

// TrialProgram is Program for a build that also has a later format.
func TrialProgram(t testing.TB) string { return trial.path(t) }

// Main runs a package's tests, and then removes the programs.
func Main(m *testing.M) {
	m.Run()
	for _, p := range []*program{release, trial} {
		_ = os.RemoveAll(p.folder) // It is only a temporary folder.
	}
}
