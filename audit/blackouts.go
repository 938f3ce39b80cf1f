package main

// Only a blackout that costs a disk or meets an election may give commands another epoch.

import (
	"os"
	"regexp"
	"slices"
	"time"

	"tidewater.example/tidewater/audit/history"
)

// cutPower records what the cluster's does. Cores that keep their power may begin an election.
func (n *nemesis) cutPower(cores ...string) {
	unsettled := len(cores) < len(n.cores) || time.Now().Before(n.randomUntil) || n.notVoting() != nil
	n.cluster.cutPower(cores...)
	at := now()
	n.notePowerOff(at, cores, unsettled || slices.ContainsFunc(cores, n.hasJustNominated))
}

// cutPowerAndDisks is a blackout after which some disks do not count.
func (n *nemesis) cutPowerAndDisks() {
	n.cluster.cutPower(n.cores...)
	n.notePowerOff(now(), n.cores, true)
}

func (n *nemesis) notePowerOff(at history.Time, cores []string, unsettled bool) {
	n.load.write(func(h *history.History) {
		h.Faults = append(h.Faults, history.Fault{Kind: "power off", From: at, To: at, Unpowered: cores, Unsettled: unsettled})
	})
}

var nomination = regexp.MustCompile(`(?m)^time=(\S+) .*asking \S+ to lead`)

// hasJustNominated reports whether a core's log tells of an election in the last moment.
func (c *cluster) hasJustNominated(core string) bool {
	text, err := os.ReadFile(c.path(core, "log"))
	c.note(err)
	return slices.ContainsFunc(nomination.FindAllSubmatch(text, -1), func(line [][]byte) bool {
		at, err := time.Parse(time.RFC3339, string(line[1]))
		c.note(err)
		return time.Since(at) < history.DeliveryLimit
	})
}
