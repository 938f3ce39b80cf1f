package fleet

import (
	"fmt"
	"tidewater.example/tidewater/internal/gossip"
	"time"
)

func (f *fleet) debug() {
	if gossip.X("asks") { gossip.Clock = func() float64 { return (f.Now() - f.start).Seconds() } }
	if !gossip.X("dump") { return }
	f.at(f.start+time.Duration(gossip.XV("dump", 0)*1e9), func() {
		fmt.Println("DUMP")
		for _, n := range f.nodes[len(f.cores):] {
			if n.life != nil { n.life.Dump(gossip.X("all")) }
		}
	})
}
