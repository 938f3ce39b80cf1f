// Package depth measures the trees that a fleet's pushes form, in the same way
// for the lab and for the simulator.
package depth

import (
	"slices"

	"tidewater.example/tidewater/internal/lab/scenario"
)

// Feed says that one node pushes a lane to another.
type Feed struct {
	Lane     int
	From, To scenario.ID
}

// Chains returns the length of the chain of pushers from a core, for each lane at
// each receiver that has such a chain. Where several push a lane to a node, the
// shortest chain counts, as its copy comes first.
func Chains(feeds []Feed, cores int) []int {
	type place struct {
		lane int
		node scenario.ID
	}
	children, reached := map[place][]place{}, map[place]bool{}
	var level []place
	for _, feed := range feeds {
		from := place{feed.Lane, feed.From}
		if int(feed.From) < cores && !reached[from] {
			level, reached[from] = append(level, from), true
		}
		if int(feed.To) >= cores {
			children[from] = append(children[from], place{feed.Lane, feed.To})
		}
	}
	var chains []int
	for length := 1; len(level) > 0; length++ {
		var next []place
		for _, parent := range level {
			for _, child := range children[parent] {
				if !reached[child] {
					next, chains, reached[child] = append(next, child), append(chains, length), true
				}
			}
		}
		level = next
	}
	return chains
}

// Longest returns the longest of Chains, or 0.
func Longest(feeds []Feed, cores int) int { return slices.Max(append(Chains(feeds, cores), 0)) }

// Median returns the depth in the median second, given each second's.
func Median(seconds []int) int {
	if len(seconds) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(seconds))[len(seconds)/2]
}
