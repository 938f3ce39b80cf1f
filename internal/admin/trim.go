package admin

import (
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
)

// TrimWarning says whom a trim strands and whose leftovers it takes. It is empty if the trim needs no consent.
func (r Report) TrimWarning(before uint64, pastSnapshot bool) string {
	var warnings []string
	if whom := r.Stranded(before, pastSnapshot); len(whom) > 0 {
		const warning = "without the commands before index %d, these cannot start or go on:\n  %s"
		warnings = append(warnings, fmt.Sprintf(warning, before, strings.Join(whom, "\n  ")))
	}
	if taken := r.Leftovers(before); len(taken) > 0 {
		const warning = "this deletes the last copies of commands from before the upgrade, which 'tidewater export' could save:\n  "
		warnings = append(warnings, warning+strings.Join(taken, "\n  "))
	}
	return strings.Join(warnings, "\n")
}

// Stranded says whom a trim would leave with no way to go on, as far as the report shows. It
// says nothing of a trim that takes nothing, nor of a line for which the cores will refuse it.
//
// A subscription that is behind counts whatever snapshots there are: nothing says that it loads any, or whose.
func (r Report) Stranded(before uint64, pastSnapshot bool) (whom []string) {
	if r.Voting == 0 || r.Fleet == nil {
		return []string{"whoever is behind: no core that votes has answered, so that is not known"}
	}
	takes := func(n Node) bool {
		return n.Role == identity.Core && n.Detail.NodeStatus != nil && max(n.Detail.GetOldestIndex(), 1) < before
	}
	if !slices.ContainsFunc(r.Nodes, takes) {
		return nil
	}
	lines := r.SnapshotLines()
	for _, line := range lines {
		var newest uint64
		for _, s := range line.GetSnapshots() {
			newest = max(newest, s.GetIndex())
		}
		if newest+1 < before {
			whom = append(whom, fmt.Sprintf("every new replica or depot of %s, which has no snapshot at index %d or later", metadata.LineName(line.GetApplication()), before-1))
		}
	}
	switch {
	case len(lines) == 0:
		whom = []string{"every new replica or depot, since no application has published a snapshot"}
	case !pastSnapshot: // A newer snapshot may lift the refusal, so those who are behind still count.
		whom = nil
	}
	if behind := r.behind(before); len(behind) > 0 {
		const namesShown = 10
		if more := len(behind) - namesShown; more > 0 {
			behind = append(behind[:namesShown], fmt.Sprintf("and %d more", more))
		}
		whom = append(whom, "those who may still need these commands: "+strings.Join(behind, ", "))
	}
	return whom
}
