package check

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

const hostFile = "host.json"

// Host is what the runner on one machine did and saw. Times are on its clock.
type Host struct {
	// Run is the same on all machines of a run. This one has the given Place among
	// so many Machines. All three are zero on a single machine.
	Run             string
	Place, Machines int
	// Control says that fixed trees ran in place of the product.
	Control bool
	// Name is the machine's in the list of hosts.
	Name string
	// Start is the end of the warm-up. End is when the run had settled, or was
	// given up, before any node was told to stop.
	Start, End time.Time
	// Clock gives the first host's time to within Uncertainty.
	Clock       Clock
	Uncertainty time.Duration
	// Nodes counts the cores and receivers that were placed here.
	Nodes int
	// NotReady says what the machine still waited for when the load began.
	NotReady string
	// Changes include the starting lines and the final undoings.
	Changes []Change
	// Seconds run from the start of the warm-up.
	Seconds []Second
	// Stalls has, for each second from Start on, the longest time that touches it in
	// which the machine was out of touch.
	Stalls []time.Duration
	// CPUWait is the share of the duration in which work waited for a processor.
	// It is 0 where the system does not tell.
	CPUWait float64
	// Failures are reported as violations, such as a node that died by itself.
	Failures []string
}

// Second is what a machine did in one second.
type Second struct {
	// From counts from Host.Start.
	From time.Duration
	// CPU is how busy it was, 0 to 1. Stolen is the part of that which its hypervisor withheld.
	CPU, Stolen float64
	// SentBytes went to other machines. What came from them was read Overdue later
	// than the links' model asked, on average.
	SentBytes uint64
	Overdue   time.Duration
	// LinkBytes went from each region to each, with the first as the row.
	LinkBytes []uint64
}

// Change is a change of conditions, and when it took effect.
type Change struct {
	At time.Time
	// Ballot is the highest that this machine's cores had reported when it last looked for the leader.
	Ballot uint64 `json:",omitempty"`
	scenario.Change
}

// WriteHost completes the records in dir.
func WriteHost(dir string, h Host) error {
	data, err := json.Marshal(h)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, hostFile), data, 0o644)
}

// change is a Change on the run's clock.
type change struct {
	at time.Duration
	scenario.Change
}

// records lists what all hosts wrote.
type records struct {
	hosts   []Host
	hostOf  []int // by ID: a place in hosts
	changes []change
	end     time.Duration
	doubt   time.Duration           // the largest of any host
	files   map[fileKind][][]source // by ID, oldest first
}

func findRecords(s *scenario.Scenario, members int, dirs []string) (*records, error) {
	if len(dirs) == 0 {
		return nil, errors.New("no folder of records to check")
	}
	r := &records{end: s.Duration, hostOf: make([]int, members), files: map[fileKind][][]source{}}
	for _, kind := range []fileKind{clientFile, nodeFile, diskFile, traceFile} {
		r.files[kind] = make([][]source, members)
	}
	for _, dir := range dirs {
		if err := r.addHost(s, members, dir); err != nil {
			return nil, fmt.Errorf("records in %s: %w", dir, err)
		}
	}
	return r, complete(r.hosts)
}

// complete reports records that are missing, repeated or of another run. Judging
// them would blame the product.
func complete(hosts []Host) error {
	copies := make([]int, hosts[0].Machines)
	for _, h := range hosts {
		if h.Run != hosts[0].Run || h.Machines != len(copies) {
			return errors.New("the records are of more than one run")
		}
		if h.Place >= 0 && h.Place < len(copies) {
			copies[h.Place]++
		}
	}
	for place, n := range copies {
		if n != 1 {
			return fmt.Errorf("there are %d sets of records from the machine at place %d, and there must be one", n, place)
		}
	}
	return nil
}

func (r *records) addHost(s *scenario.Scenario, members int, dir string) error {
	data, err := bounded.ReadFile(filepath.Join(dir, hostFile), bounded.Text)
	if err != nil {
		return err
	}
	var h Host
	if err := json.Unmarshal(data, &h); err != nil {
		return err
	}
	r.hosts = append(r.hosts, h)
	clock := runClock{h.Clock, r.hosts[0].Clock.correct(r.hosts[0].Start.UnixNano())}
	r.end, r.doubt = max(r.end, clock.read(h.End.UnixNano())), max(r.doubt, h.Uncertainty)
	for _, c := range h.Changes {
		if !fits(s, members, c.Change) {
			return errors.New("they come from another scenario")
		}
		r.changes = append(r.changes, change{clock.read(c.At.UnixNano()), c.Change})
	}
	entries, err := os.ReadDir(dir) // sorted by name, and so by age
	for _, e := range entries {
		var id, created int64
		var suffix string
		if _, err := fmt.Sscanf(e.Name(), "%d.%d.%s", &id, &created, &suffix); err != nil {
			continue
		}
		if id < 0 || id >= int64(members) {
			return fmt.Errorf("%s comes from another scenario", e.Name())
		}
		r.hostOf[id] = len(r.hosts) - 1
		for kind, byID := range r.files {
			if kind.suffix == suffix {
				byID[id] = append(byID[id], source{filepath.Join(dir, e.Name()), kind, clock, h.Uncertainty})
			}
		}
	}
	return err
}

func fits(s *scenario.Scenario, members int, c scenario.Change) bool {
	for _, ids := range [][]scenario.ID{c.Who, c.From} {
		for _, id := range ids {
			if id < 0 || int(id) >= members {
				return false
			}
		}
	}
	events := len(s.Events)
	if c.Firing < 0 {
		events = len(s.Nodes)
	}
	return c.Event >= 0 && c.Event < events
}
