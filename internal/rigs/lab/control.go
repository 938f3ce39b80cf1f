package lab

import (
	"slices"

	"tidewater.example/tidewater/internal/rigs/lab/control"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// firings returns those of the scenario that take place in this run.
func (r *run) firings() []scenario.Firing {
	return slices.DeleteFunc(r.Scenario.Firings(), func(f scenario.Firing) bool {
		return r.Control && !control.Applies(r.Scenario.Events[f.Event].Do)
	})
}

// castControl gives this machine's nodes their roles in the fixed trees.
func (r *run) castControl(addresses []string) {
	plan := control.NewPlan(r.Scenario)
	for _, n := range r.nodes {
		id := n.spec.Member.ID
		role := &control.Role{Sequences: id == control.Sequencer(r.Scenario)}
		for lane, children := range plan[id] {
			if parent := plan.Parent(id, lane); parent != scenario.Nobody {
				role.Parents[lane] = r.members[parent].Name
			}
			for _, child := range children {
				role.Children[lane] = append(role.Children[lane], addresses[child])
			}
		}
		n.spec.Control = role
	}
}
