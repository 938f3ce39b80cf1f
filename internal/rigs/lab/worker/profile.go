package worker

import (
	"errors"
	"os"
	"runtime/pprof"
)

// Profiler writes a CPU profile while it is on, and a heap profile when it is
// turned off. Without a prefix it does nothing.
type Profiler struct {
	// Prefix starts the names of the files.
	Prefix string
	cpu    *os.File
}

// Set turns the profiler on or off.
func (p *Profiler) Set(on bool) (err error) {
	if p.Prefix == "" || on == (p.cpu != nil) {
		return nil
	}
	if on {
		if p.cpu, err = os.Create(p.Prefix + ".cpu.pprof"); err != nil {
			return err
		}
		return pprof.StartCPUProfile(p.cpu)
	}
	pprof.StopCPUProfile()
	err, p.cpu = p.cpu.Close(), nil
	heap, createErr := os.Create(p.Prefix + ".heap.pprof")
	if createErr != nil {
		return createErr
	}
	return errors.Join(err, pprof.WriteHeapProfile(heap), heap.Close())
}
