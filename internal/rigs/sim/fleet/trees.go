package fleet

import (
	"slices"

	"tidewater.example/tidewater/internal/rigs/lab/depth"
)

// shape sums up the trees. A feed is one lane at one receiver.
type shape struct {
	depth, far int
	// unfed counts the receivers to which nobody pushes.
	unfed     int
	meanDepth float64
}

// askFeeds has a receiver report who pushes to it, as soon as it runs.
func (n *node) askFeeds() {
	l := n.life
	n.input(l, func() {
		n.feeds = n.feeds[:0]
		for _, neighbor := range l.Report(n.clock()).Neighbors {
			for _, lane := range neighbor.PushesLanes {
				if from := n.fleet.named[neighbor.Address]; from != nil {
					n.feeds = append(n.feeds, depth.Feed{Lane: lane, From: from.ID, To: n.ID})
				}
			}
		}
	})
}

// shape reads the trees from the receivers' latest reports.
func (f *fleet) shape() (s shape) {
	var feeds []depth.Feed
	for _, n := range f.nodes[len(f.cores):] {
		if n.life == nil || n.paused {
			continue
		}
		if n.askFeeds(); len(n.feeds) == 0 {
			s.unfed++
		}
		feeds = append(feeds, n.feeds...)
	}
	for _, feed := range feeds {
		if f.nodes[feed.From].Region != f.nodes[feed.To].Region {
			s.far++
		}
	}
	chains := depth.Chains(feeds, len(f.cores))
	for _, length := range chains {
		s.meanDepth += float64(length) / float64(len(chains))
	}
	s.depth = slices.Max(append(chains, 0))
	return s
}
