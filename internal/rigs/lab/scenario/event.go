package scenario

import (
	"cmp"
	"slices"
	"time"
)

// Action is what an event does.
type Action string

// The actions.
const (
	Pause      Action = "pause"
	Kill       Action = "kill"
	Partition  Action = "partition"
	SetLink    Action = "link"
	SetLine    Action = "node"
	Throttle   Action = "throttle"
	SlowHost   Action = "slow_host"
	SlowDisk   Action = "slow_disk"
	SlowReader Action = "slow_reader"
	Join       Action = "join"
	Tune       Action = "tune"
)

// actionKeys lists the keys that each action takes besides timingKeys.
var actionKeys = map[Action][]string{
	Pause:      {"who"},
	Kill:       {"who", "silent", "disk"},
	Partition:  {"who", "from", "one_way"},
	SetLink:    {"between", "rtt", "jitter", "loss_percent", "mbit", "probe_rtt", "cubic"},
	SetLine:    {"who", "up_mbit", "down_mbit", "delay", "dialable"},
	Throttle:   {"who", "stopped", "of"},
	SlowHost:   {"who", "processors"},
	SlowDisk:   {"who", "fsync"},
	SlowReader: {"who", "per_s"},
	Join:       {"region", "count"},
	Tune:       {"who", "mode", "change_every", "settings"},
}

// neededKeys are those that an action must have, although their value may be 0.
var neededKeys = map[Action]string{Throttle: "stopped", SlowDisk: "fsync", SlowReader: "per_s"}

var timingKeys = []string{"at", "do", "for", "every", "times"}

// Disk is what a killed node restarts with.
type Disk string

// The disks. An event that names none has DiskKept.
const (
	DiskKept  Disk = "kept"
	DiskEmpty Disk = "empty"
	// DiskOld is a copy from the end of the warm-up.
	DiskOld Disk = "old"
)

var tuneModes = []string{"random", "all_eager", "all_lazy", "hair_trigger", "sluggish", "fixed"}

// Event is one entry of the file's events. Do says which other fields count.
type Event struct {
	At time.Duration `yaml:"at"`
	Do Action        `yaml:"do"`
	// For is how long the event lasts; 0 is to the end.
	For   time.Duration `yaml:"for"`
	Every time.Duration `yaml:"every"`
	// Times is how often the event fires; 0 with Every is until the end.
	Times int `yaml:"times"`

	// Line holds Who for every action that has one.
	Line `yaml:",inline"`
	Link `yaml:",inline"`

	Silent      bool              `yaml:"silent"`
	Disk        Disk              `yaml:"disk"`
	From        *Selector         `yaml:"from"`
	OneWay      bool              `yaml:"one_way"`
	Stopped     time.Duration     `yaml:"stopped"`
	Of          time.Duration     `yaml:"of"`
	Processors  int               `yaml:"processors"`
	Fsync       time.Duration     `yaml:"fsync"`
	PerS        float64           `yaml:"per_s"`
	Region      string            `yaml:"region"`
	Count       int               `yaml:"count"`
	Mode        string            `yaml:"mode"`
	ChangeEvery time.Duration     `yaml:"change_every"`
	Settings    map[string]string `yaml:"settings"`
}

// Firing is one occurrence of an event.
type Firing struct {
	// Number is its place in Firings.
	Number int
	// Event is its event's place in Scenario.Events.
	Event int
	At    time.Duration
}

// Firings unrolls the repeats and returns every firing before the end of the
// run, by time and then in the file's order.
func (s *Scenario) Firings() []Firing {
	var all []Firing
	for i, e := range s.Events {
		for n, at := 1, e.At; at < s.Duration; n, at = n+1, at+e.Every {
			all = append(all, Firing{Event: i, At: at})
			if e.Every == 0 || n == e.Times {
				break
			}
		}
	}
	slices.SortStableFunc(all, func(a, b Firing) int { return cmp.Compare(a.At, b.At) })
	for i := range all {
		all[i].Number = i
	}
	return all
}
