package admin

import (
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/stream"
)

// CanRefill reports whether the cores that answered would let another recover that has lost votes:
// a majority have whole logs, or that core is covered and all its witnesses vote.
func (r Report) CanRefill(core string) bool {
	var list *v1.Agreement
	answers := map[string]*v1.Agreement{}
	presumed := map[string]bool{}
	for _, n := range r.Nodes {
		// v0.4.0 does not tell whether its log is whole, and after a blackout it waits for that core.
		presumed[n.Name] = n.Detail.GetEpoch() > 0 && stream.Format(n.Detail.GetReadsFormat()) < stream.Format6
		if a := n.Detail.GetAgreement(); a != nil && n.Name != core {
			if answers[n.Name] = a; a.GetGeneration() >= list.GetGeneration() {
				list = a
			}
		}
	}
	whole, covered, witnessed := 0, false, true
	for _, seat := range list.GetCores() {
		role, a := facts.Role(seat.GetRole()), answers[seat.GetName()]
		if role != facts.Learner && (a.GetWhole() || a.GetVoting() || a != nil && presumed[seat.GetName()]) {
			whole++
		}
		covered = covered || role == facts.Covered && seat.GetName() == core
		witnessed = witnessed && (role != facts.Voter || a.GetVoting())
	}
	return whole > r.Cores/2 || covered && witnessed
}
