package lab

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"runtime"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/lab/worker"
	"tidewater.example/tidewater/internal/rigs/process"
)

// A thousand processes with a thread for every CPU would use up the process ids. A receiver
// needs a sixth of a CPU, and a second thread would cost it a wake-up whenever one goroutine
// hands work to another. A core gets its share of the machine within these bounds: threads
// that find no free CPU only spin and wake each other.
const (
	receiverThreads                = 1
	minCoreThreads, maxCoreThreads = 2, 8
	// So many commands a second raise the least by one. At four times the peak a core takes 2.2 processors.
	commandsPerCoreThread = 80_000
)

// processors is what the machine offers, before a run limits its own threads.
var processors = runtime.GOMAXPROCS(0)

// loadThreads returns the runner's own GOMAXPROCS: about twice what its clients
// keep busy. More threads only spin, on CPUs that the nodes need.
func loadThreads(l scenario.Load) int {
	const commandsPerThread, bytesPerThread = 25_000, 100 << 20
	return int(min(2+l.PeakRate()*max(1.0/commandsPerThread, l.MeanBytes()/bytesPerThread), float64(processors)))
}

// threadsFor returns a node's GOMAXPROCS on a machine that runs so many nodes.
func threadsFor(kind scenario.Kind, nodes int, l scenario.Load) int {
	if kind != scenario.Core {
		return receiverThreads
	}
	needed := minCoreThreads + int(l.PeakRate()/commandsPerCoreThread)
	return min(max(processors/nodes, needed), maxCoreThreads)
}

// stopWait is how long a process gets to write its last records.
const stopWait = 10 * time.Second

// spawn starts a node's worker, and gives it its spec.
func (n *node) spawn() (*process.Process, error) {
	threads := threadsFor(n.spec.Member.Kind, len(n.run.nodes), n.run.Scenario.Load)
	p, err := process.Start(process.Config{
		Name: n.spec.Member.Name, Argv: n.run.Worker, Env: append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", threads)), Log: n.logFile,
		Read: func(output io.Reader) {
			reports := json.NewDecoder(output)
			for report := (worker.Report{}); reports.Decode(&report) == nil; {
				n.report.Store(new(report))
			}
		},
	})
	if err == nil {
		send(p, n.spec)
	}
	return p, err
}

// send fails only on a process that has exited, which its Done tells.
func send(p *process.Process, message any) { _ = json.NewEncoder(p.Input).Encode(message) }

// stop lets a worker finish its records.
func stop(p *process.Process) {
	_ = p.Input.Close()
	p.Signal(syscall.SIGCONT)
	p.Await(stopWait)
}
