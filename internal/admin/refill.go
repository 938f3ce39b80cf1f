package admin

import (
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/quorum"
)

// CanRefill reports whether the cores that answered would let another recover that has lost votes:
// a majority have whole logs, or that core is covered and all its witnesses vote.
func (r Report) CanRefill(core string) bool {
	var list *v1.Agreement
	answers := map[string]*v1.Agreement{}
	for _, n := range r.Nodes {
		if a := n.Detail.GetAgreement(); a != nil && n.Name != core {
			if answers[n.Name] = a; a.GetGeneration() >= list.GetGeneration() {
				list = a
			}
		}
	}
	whole, covered, witnessed := 0, false, true
	for _, seat := range list.GetCores() {
		role, a := metadata.Role(seat.GetRole()), answers[seat.GetName()]
		if role != metadata.Learner && (a.GetWhole() || a.GetVoting()) {
			whole++
		}
		covered = covered || role == metadata.Covered && seat.GetName() == core
		witnessed = witnessed && (role != metadata.Voter || a.GetVoting())
	}
	return whole >= quorum.Majority(r.Cores) || covered && witnessed
}
