package report

import (
	"fmt"
	"strings"

	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

const (
	forestWidth  = 660
	forestHeight = 200
	forestMargin = 14
	// regionColors is how many the style sheet has.
	regionColors = 6
)

// forest is the trees of every lane at one moment.
type forest struct {
	check.Trees
	Width, Height int
	Lanes         []lane
}

// lane is drawn as a few SVG paths, which keeps a thousand nodes small.
type lane struct {
	// Kept and Moved are the edges that the picture before had, and had not.
	Kept, Moved string
	// Receivers and Cores are dots, by color.
	Receivers, Cores [regionColors]string
	// Leader and Unfed are rings.
	Leader, Unfed string
	DotWidth      float64
	Summary       string
}

func drawForests(moments []check.Trees) (forests []forest, lanes int) {
	for _, trees := range moments {
		for _, node := range trees.Nodes {
			for lane := range node.Parents {
				lanes = max(lanes, lane+1)
			}
		}
	}
	if lanes == 0 {
		return nil, 0
	}
	for i, trees := range moments {
		var before map[string]check.TreeNode
		if i%2 == 1 {
			before = map[string]check.TreeNode{}
			for _, node := range moments[i-1].Nodes {
				before[node.Name] = node
			}
		}
		f := forest{Trees: trees, Width: forestWidth, Height: forestHeight}
		for n := range lanes {
			f.Lanes = append(f.Lanes, drawLane(trees.Nodes, n, before))
		}
		forests = append(forests, f)
	}
	return forests, lanes
}

// place is a node's position: leaves take one column each, in order, and a
// parent stands over the middle of its own.
type place struct {
	column float64
	depth  int
	parent string // empty at a root
	unfed  bool   // no core is above it
}

func arrange(nodes []check.TreeNode, lane int) (places map[string]place, columns int) {
	children, running := map[string][]string{}, map[string]bool{}
	for _, node := range nodes {
		running[node.Name] = true
		if node.Kind != scenario.Core {
			children[node.Parents[lane]] = append(children[node.Parents[lane]], node.Name)
		}
	}
	places = map[string]place{}
	var visit func(name string, p place)
	visit = func(name string, p place) {
		if _, placed := places[name]; placed {
			return
		}
		places[name] = p
		first := columns
		for _, child := range children[name] {
			visit(child, place{depth: p.depth + 1, parent: name, unfed: p.unfed})
		}
		columns = max(columns, first+1)
		p.column = float64(first+columns) / 2
		places[name] = p
	}
	for _, node := range nodes {
		if core := node.Kind == scenario.Core; core || !running[node.Parents[lane]] {
			visit(node.Name, place{unfed: !core})
		}
	}
	// Nodes are seen at slightly different times, so the rest may form a ring.
	for _, node := range nodes {
		visit(node.Name, place{unfed: true})
	}
	return places, columns
}

func drawLane(nodes []check.TreeNode, n int, before map[string]check.TreeNode) lane {
	places, columns := arrange(nodes, n)
	deepest := 0
	for _, p := range places {
		deepest = max(deepest, p.depth)
	}
	pitch := (forestWidth - 2*forestMargin) / float64(max(columns, 1))
	at := func(name string) string {
		p := places[name]
		return fmt.Sprintf("%g %d", tenths(forestMargin+p.column*pitch), forestMargin+p.depth*(forestHeight-2*forestMargin)/max(deepest, 2))
	}
	l := lane{DotWidth: tenths(min(max(pitch*0.8, 2.5), 8))}
	var kept, moved strings.Builder
	var unfed, changed int
	relays := map[string]bool{}
	for _, node := range nodes {
		p, dot, color := places[node.Name], "M"+at(node.Name)+"h0", node.Region%regionColors
		if node.Leading {
			l.Leader += dot
		}
		if node.Kind == scenario.Core {
			l.Cores[color] += dot
			continue
		}
		l.Receivers[color] += dot
		if p.unfed {
			l.Unfed += dot
			unfed++
		}
		if p.parent == "" {
			continue
		}
		edges := &kept
		if before != nil && before[node.Name].Parents[n] != p.parent {
			edges = &moved
			changed++
		}
		fmt.Fprintf(edges, "M%sL%s", at(p.parent), at(node.Name))
		relays[p.parent] = true
	}
	l.Kept, l.Moved = kept.String(), moved.String()
	l.Summary = fmt.Sprintf("depth %d · %d of %d nodes push · %d moved · %d not fed", deepest, len(relays), len(nodes), changed, unfed)
	return l
}
