package core

import (
	"testing"

	"tidewater.example/tidewater/internal/consensus/paxos"
)

// A core that is far behind signs no blocks, so one that receivers wait for must never count as such.
func TestACoreIsFarBehindOnlyByTheCoreThatItTakesBlocksFrom(t *testing.T) {
	const own = 1000
	for name, c := range map[string]struct {
		parent paxos.Set
		last   uint64
		want   bool
	}{
		"its parent is further ahead than can wait": {1 << 2, own + publishBlocks + 1, true},
		"all that it lacks can wait":                {1 << 2, own + publishBlocks, false},
		"its parent's word is old":                  {1 << 2, own - 1, false},
		"another core is far ahead":                 {1 << 0, 10 * own, false},
		"it has no parent":                          {0, 10 * own, false},
	} {
		v := &paxos.View{Self: 1}
		v.Me().LastBlock, v.Me().Opinion.Parent, v.Peers[2].LastBlock = own, c.parent, c.last
		if got := farBehind(v); got != c.want {
			t.Errorf("%s: far behind is %v", name, got)
		}
	}
}
