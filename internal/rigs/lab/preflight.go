package lab

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/shirou/gopsutil/v4/disk"
	"github.com/shirou/gopsutil/v4/mem"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/server/relay/spool"
	"tidewater.example/tidewater/internal/storage/store"
)

// Rough needs, on the low side: the point is to refuse what cannot work.
const (
	mib = 1 << 20
	// entryBytes is what the log adds to a command.
	entryBytes = 16
	// spareDiskBytes is for the records, and the reserve below which cores refuse.
	spareDiskBytes = 1024 * mib
	processBytes   = 20 * mib
	// heldStream is how much of the stream a node keeps in memory.
	heldStream   = 3 * time.Second
	maxHeldBytes = 160 * mib
	// filesPerNode is the runner's two pipes and its handle on the process.
	filesPerNode = 3
	spareFiles   = 100
)

// needs is what a machine's share of a scenario takes.
type needs struct{ diskBytes, memoryBytes, files float64 }

func needsOf(s *scenario.Scenario, cores, receivers, clients int) needs {
	const step = 100 * time.Millisecond
	commandBytes := s.Load.MeanBytes() + entryBytes
	var logBytes, warmBytes float64
	for t := -s.Warmup; t < s.Duration; t += step {
		if logBytes += s.Load.RateAt(t) * step.Seconds() * commandBytes; t < 0 {
			warmBytes = logBytes
		}
	}
	peak := s.Load.PeakRate() * commandBytes
	if s.Retain.MiB > 0 {
		logBytes = min(logBytes, float64(s.Retain.MiB*mib+2*store.DefaultSegmentBytes))
	}
	if s.Retain.Age > 0 {
		logBytes = min(logBytes, peak*s.Retain.Age.Seconds()+2*store.DefaultSegmentBytes)
	}
	if needsSnapshots(s) {
		logBytes += warmBytes
	}
	nodes := cores + receivers
	return needs{
		diskBytes:   float64(cores)*logBytes + spareDiskBytes,
		memoryBytes: float64(nodes) * (processBytes + min(peak*heldStream.Seconds(), maxHeldBytes)),
		files:       float64(nodes*filesPerNode + clients*(2*s.Regions.Cores()+1) + spareFiles),
	}
}

func needsSnapshots(s *scenario.Scenario) bool {
	return slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Disk == scenario.DiskOld })
}

// preflight says beforehand what the machine lacks.
func (r *run) preflight() error {
	need := needsOf(r.Scenario, len(r.own(scenario.Core)), len(r.own(scenario.Receiver)), len(r.own(scenario.Client)))
	space, err := disk.Usage(r.scratch.disk)
	if err != nil {
		return err
	}
	memory, err := mem.VirtualMemory()
	if err != nil {
		return err
	}
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return err
	}
	shared, err := disk.Usage(r.scratch.memory)
	if err != nil {
		return err
	}
	r.spoolBytes = spoolShare(min(float64(shared.Free), float64(memory.Available)-need.memoryBytes), len(r.own(scenario.Receiver)))
	return need.lack(needs{float64(space.Free), float64(memory.Available), float64(files.Cur)})
}

// spoolShare returns the bound on each receiver's spool. They lie in memory, and together take
// at most a third of what is spare.
func spoolShare(spareBytes float64, receivers int) int64 {
	return int64(min(max(spareBytes, 0)/3/float64(max(receivers, 1)), spool.DefaultBytes))
}

func (need needs) lack(have needs) error {
	var lacks []error
	if need.diskBytes > have.diskBytes {
		lacks = append(lacks, fmt.Errorf("the run needs %.1f GB of disk and %.1f GB are free: give --data on a larger disk, or set retain in the scenario",
			need.diskBytes/1e9, have.diskBytes/1e9))
	}
	if need.memoryBytes > have.memoryBytes {
		lacks = append(lacks, fmt.Errorf("the run needs %.1f GB of memory and %.1f GB are free: run fewer nodes, or spread them with --hosts",
			need.memoryBytes/1e9, have.memoryBytes/1e9))
	}
	if need.files > have.files {
		lacks = append(lacks, fmt.Errorf("the run needs %.0f open files and the limit is %.0f: raise it with ulimit -n", need.files, have.files))
	}
	return errors.Join(lacks...)
}
