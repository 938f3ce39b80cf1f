package scenario

import "slices"

// SharedLine puts the nodes that it picks behind one more line, so many to a
// line. A rate of 0 is no cap.
type SharedLine struct {
	Who      *Selector `yaml:"who"`
	Nodes    int       `yaml:"nodes"`
	UpMbit   float64   `yaml:"up_mbit"`
	DownMbit float64   `yaml:"down_mbit"`
}

// Group is the nodes behind one shared line, all in one region. What they send
// each other does not cross that line.
type Group struct {
	Members          []ID
	UpMbit, DownMbit float64
}

// NoGroup is the group of a member that shares no line.
const NoGroup = -1

// Groups returns the shared lines. The caller must not modify them.
func (w *World) Groups() []Group { return w.groups }

// GroupOf returns id's place in Groups, or NoGroup.
func (w *World) GroupOf(id ID) int { return w.groupOf[id] }

// formGroups gives each node to the last entry that picks it, and then fills each
// entry's lines in turn, so only the last line in a region may be short of nodes.
func (w *World) formGroups() {
	w.groupOf = slices.Repeat([]int{NoGroup}, len(w.members))
	for i, line := range slices.Backward(w.scenario.SharedLines) {
		picked := w.pickAtStart(line.Who, View{Leader: Nobody}, -2*i-1) // Scenario.Nodes has the even draws
		for region := range w.scenario.Regions {
			here := slices.DeleteFunc(slices.Clone(picked), func(id ID) bool {
				return w.members[id].Region != region || w.groupOf[id] != NoGroup
			})
			for members := range slices.Chunk(here, line.Nodes) {
				for _, id := range members {
					w.groupOf[id] = len(w.groups)
				}
				w.groups = append(w.groups, Group{members, line.UpMbit, line.DownMbit})
			}
		}
	}
}
