package devcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"tidewater.example/tidewater/internal/rigs/process"
)

// Launch starts a node of the cluster in dir, and appends what it prints to its log.
func Launch(dir string, n Node) (*process.Process, error) {
	// Nodes share the machine. With a thread for each of its processors, a core
	// spends a fifth more on waking them. The caller's own setting comes later, and wins.
	env := append([]string{fmt.Sprintf("GOMAXPROCS=%d", max(runtime.GOMAXPROCS(0)/8, 2))}, os.Environ()...)
	return process.Start(process.Config{Name: n.Name, Argv: n.Argv, Env: env, Log: filepath.Join(dir, "logs", n.Name+".log")})
}
