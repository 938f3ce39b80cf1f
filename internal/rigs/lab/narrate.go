package lab

import (
	"fmt"
	"strings"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// narrate says what a change does, for people.
func narrate(members []scenario.Member, e *scenario.Event, c scenario.Change) string {
	who := list(members, c.Who)
	if e.Who != nil && e.Who.Role == scenario.LeaderRole && !c.Undo {
		who += " (the leader)"
	} else if e.Who != nil && e.Who.Pick == scenario.Busiest && !c.Undo {
		who += " (the busiest)"
	}
	words := map[scenario.Action][2]string{
		scenario.Pause:      {"pause", "resume"},
		scenario.Kill:       {"kill", "restart"},
		scenario.Partition:  {"cut off", "reconnect"},
		scenario.SetLink:    {"change the link", "restore the link"},
		scenario.SetLine:    {"change the line of", "restore the line of"},
		scenario.Throttle:   {"throttle", "stop throttling"},
		scenario.SlowHost:   {"withhold processors from", "give the processors back to"},
		scenario.SlowDisk:   {"slow the disk of", "restore the disk of"},
		scenario.SlowReader: {"slow the application of", "restore the application of"},
		scenario.Join:       {"start", "stop"},
		scenario.Tune:       {"force " + e.Mode + " settings on", "stop forcing settings on"},
	}[e.Do]
	switch {
	case e.Do == scenario.SetLink:
		who = "between " + strings.Join(e.Between, " and ")
	case e.Do == scenario.Partition && e.From != nil:
		who += " from " + list(members, c.From)
	case e.Do == scenario.Kill && c.Undo && e.Disk != scenario.DiskKept:
		who += fmt.Sprintf(" with an %s disk", e.Disk)
	case e.Silent:
		words[0] = "cut the power of"
	}
	if c.Undo {
		return words[1] + " " + who
	}
	return words[0] + " " + who
}

// list names a few members, and counts the rest.
func list(members []scenario.Member, ids []scenario.ID) string {
	const named = 4
	var names []string
	for _, id := range ids[:min(len(ids), named)] {
		names = append(names, members[id].Name)
	}
	if len(ids) > named {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), len(ids)-named)
	}
	return strings.Join(names, ", ")
}
