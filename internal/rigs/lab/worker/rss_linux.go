package worker

import "github.com/prometheus/procfs"

// peakRSS returns the most resident memory that this process has had, in bytes.
// On Linux getrusage would count the runner's, from before the exec.
func peakRSS() (uint64, error) {
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	status, err := self.NewStatus()
	return status.VmHWM, err
}
