package admin

import (
	"cmp"
	"fmt"
	"slices"
)

// addRetention takes the leader's word for what is kept, and each note once.
func (r *Report) addRetention() {
	for _, n := range r.Nodes {
		agreement := n.Detail.GetAgreement()
		if n.Name == r.Leader {
			r.Retention = agreement.GetRetention()
		} else if r.Leader == "" {
			r.Retention = cmp.Or(r.Retention, agreement.GetRetention())
		}
		for _, note := range agreement.GetRetentionNotes() {
			if !slices.Contains(r.Warnings, note) {
				r.Warnings = append(r.Warnings, note)
			}
		}
	}
}

// Leftovers says which commands a trim would take that only some cores have, from before the upgrade.
func (r Report) Leftovers(before uint64) (taken []string) {
	for _, n := range r.Nodes {
		for _, core := range n.Detail.GetAgreement().GetCores() {
			first, next := core.GetLeftoverFirstIndex(), min(core.GetLeftoverNextIndex(), before)
			text := fmt.Sprintf("%s has the commands %d to %d", Plain(core.GetName()), first, next-1)
			if first < next && !slices.Contains(taken, text) {
				taken = append(taken, text)
			}
		}
	}
	return taken
}
