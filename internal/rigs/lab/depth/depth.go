// Package depth measures the trees that a fleet's pushes form, in the same way
// for the lab and for the simulator.
package depth

import (
	"maps"
	"slices"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// Feed says that one node pushes a lane to another.
type Feed struct {
	Lane     int
	From, To scenario.ID
}

// Place is one lane at one node.
type Place struct {
	Lane int
	Node scenario.ID
}

// Lengths returns the length of the chain of pushers from a core, for each lane at
// each receiver that has such a chain. Where several push a lane to a node, the
// shortest chain counts, as its copy comes first.
func Lengths(feeds []Feed, cores int) map[Place]int {
	children := map[Place][]Place{}
	var level []Place
	for _, feed := range feeds {
		from := Place{feed.Lane, feed.From}
		if int(feed.To) < cores {
			continue
		}
		if int(feed.From) < cores && children[from] == nil {
			level = append(level, from)
		}
		children[from] = append(children[from], Place{feed.Lane, feed.To})
	}
	lengths := map[Place]int{}
	for length := 1; len(level) > 0; length++ {
		var next []Place
		for _, parent := range level {
			for _, child := range children[parent] {
				if lengths[child] == 0 {
					next, lengths[child] = append(next, child), length
				}
			}
		}
		level = next
	}
	return lengths
}

// Chains returns the values of Lengths, the shortest first.
func Chains(feeds []Feed, cores int) []int { return slices.Sorted(maps.Values(Lengths(feeds, cores))) }

// Median returns the depth in the median second, given each second's.
func Median(seconds []int) int {
	if len(seconds) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(seconds))[len(seconds)/2]
}
