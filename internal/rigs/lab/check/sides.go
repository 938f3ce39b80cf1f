package check

import (
	"slices"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// findConnected returns, by ID, who is connected to a majority side. It follows
// only links that work both ways. Cores reach each other through cores, a
// receiver is reached through any running node, and a client talks to cores alone.
func findConnected(w *scenario.World, cores []standing) []bool {
	connected := make([]bool, len(w.Members()))
	var side []scenario.ID
	for id := range scenario.ID(len(cores)) {
		if group := coresWith(w, id, len(cores)); counting(group, cores) > len(cores)/2 {
			side = group
			break
		}
	}
	nodes := spread(side, running(w, len(w.Members())), exchanges(w))
	for _, id := range nodes {
		connected[id] = true
	}
	for _, m := range w.Members() {
		if m.Kind == scenario.Client {
			connected[m.ID] = slices.ContainsFunc(side, func(core scenario.ID) bool { return exchanges(w)(m.ID, core) })
		}
	}
	return connected
}

// canRecover reports whether a doubted core reaches a majority that counts, or
// all the other cores.
func canRecover(w *scenario.World, id scenario.ID, cores []standing) bool {
	group := coresWith(w, id, len(cores))
	return len(group) == len(cores) || counting(group, cores) > len(cores)/2
}

// companyOf returns, in order, the running cores with which a client has any
// contact at all: one way is enough, and so is a way through other cores.
func companyOf(w *scenario.World, client scenario.ID, cores int) []scenario.ID {
	touches := func(a, b scenario.ID) bool { return !w.Cut(a, b) || !w.Cut(b, a) }
	company := spread([]scenario.ID{client}, running(w, cores), touches)[1:]
	slices.Sort(company)
	return company
}

// coresWith returns the cores that can exchange messages with id, itself included.
func coresWith(w *scenario.World, id scenario.ID, cores int) []scenario.ID {
	if !w.Running(id) {
		return nil
	}
	return spread([]scenario.ID{id}, running(w, cores), exchanges(w))
}

func counting(group []scenario.ID, cores []standing) int {
	n := 0
	for _, id := range group {
		if !cores[id].doubted {
			n++
		}
	}
	return n
}

func exchanges(w *scenario.World) func(a, b scenario.ID) bool {
	return func(a, b scenario.ID) bool { return !w.Cut(a, b) && !w.Cut(b, a) }
}

// running returns the running nodes among the first n members.
func running(w *scenario.World, n int) []scenario.ID {
	var ids []scenario.ID
	for _, m := range w.Members()[:n] {
		if m.Kind != scenario.Client && w.Running(m.ID) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// spread returns start, followed by those of others that links lead to.
func spread(start, others []scenario.ID, linked func(a, b scenario.ID) bool) []scenario.ID {
	reached := slices.Clone(start)
	others = slices.DeleteFunc(others, func(id scenario.ID) bool { return slices.Contains(start, id) })
	for i := 0; i < len(reached); i++ {
		others = slices.DeleteFunc(others, func(id scenario.ID) bool {
			joins := linked(reached[i], id)
			if joins {
				reached = append(reached, id)
			}
			return joins
		})
	}
	return reached
}
