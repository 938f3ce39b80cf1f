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
	"tidewater.example/tidewater/internal/rigs/long"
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
// The test of a large cluster is a long one, and -short skips all tests of processes.
func Parallel(t *testing.T, need int) {
	t.Helper()
	if testing.Short() {
		t.Skip("it runs processes")
	}
	if need >= LargeCluster {
		long.Test(t)
	}
	dependOnSources(t)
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
	tags string
	// commit is empty for the code as it is.
	commit string
	once   sync.Once
	folder string
	err    error
}

var (
	release, trial = &program{}, &program{tags: "trialformat"}
	// lastRelease is v0.5.0.
	lastRelease = &program{commit: "cbfc904523920bea827af47639bff0f4d0aa2af7"}
)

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
	source := "."
	if p.commit != "" {
		source = filepath.Join(p.folder, "source")
		if err := checkOut(p.commit, source); err != nil {
			return err
		}
	}
	return run("go", "-C", source, "build", "-tags", tags, "-o", p.folder, main)
}

func checkOut(commit, folder string) error {
	const script = `git clone --shared --no-checkout "$(git rev-parse --git-common-dir)" "$1" && git -C "$1" checkout "$0"`
	return run("sh", "-c", script, commit, folder)
}

func run(name string, args ...string) error {
	output, err := exec.Command(name, args...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("building the program: %w: %s", err, output)
	}
	return nil
}

func (p *program) path(t testing.TB) string {
	t.Helper()
	dependOnSources(t)
	p.once.Do(func() { p.err = p.build() })
	if p.err != nil {
		t.Fatal(p.err)
	}
	return filepath.Join(p.folder, "tidewater")
}

// Program returns the path of the program, as users build it, but that it spoils returned memory if the test does.
// The package's TestMain must call [Main].
func Program(t testing.TB) string { return release.path(t) }

// TrialProgram is Program for a build that also has a later format. A second build makes the test a long one.
func TrialProgram(t testing.TB) string {
	long.Test(t)
	return trial.path(t)
}

// LastRelease is Program for the last release. That makes the test a long one.
// It skips the test in a copy of the code that lacks the history.
func LastRelease(t testing.TB) string {
	long.Test(t)
	if run("git", "cat-file", "-e", lastRelease.commit) != nil {
		t.Skip("needs git, and a clone with the commit " + lastRelease.commit)
	}
	return lastRelease.path(t)
}

// Main runs a package's tests, and then removes the programs.
func Main(m *testing.M) {
	m.Run()
	for _, p := range []*program{release, trial, lastRelease} {
		_ = os.RemoveAll(p.folder) // It is only a temporary folder.
	}
}
