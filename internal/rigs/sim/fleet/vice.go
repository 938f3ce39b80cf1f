package fleet

import (
	"cmp"
	"slices"

	"tidewater.example/tidewater/internal/gossip"
)

// Vice is a way of being a bad neighbor.
type Vice string

// The vices.
const (
	// Miser advertises and accepts children, and never sends a block.
	Miser Vice = "miser"
	// Boaster is a Miser that also claims blocks that do not exist yet, the best
	// routes and all the room in the world.
	Boaster Vice = "boaster"
	// Deaf goes on sending, and hears nothing.
	Deaf Vice = "deaf"
	// Forger alters the blocks that it sends.
	Forger Vice = "forger"
)

// Vices lists them all.
func Vices() []Vice { return []Vice{Miser, Boaster, Deaf, Forger} }

// corrupt turns the busiest receivers bad.
func (f *fleet) corrupt() {
	busiest := slices.Clone(f.nodes[len(f.cores):])
	slices.SortStableFunc(busiest, func(a, b *node) int { return cmp.Compare(b.sentLately(), a.sentLately()) })
	for _, vice := range Vices() {
		count := min(f.options.Bad[vice], len(busiest))
		for _, n := range busiest[:count] {
			n.vice, n.excused = vice, true
		}
		busiest = busiest[count:]
	}
}

func (v Vice) distort(message gossip.Message) gossip.Message {
	status, ok := message.(*gossip.Status)
	if v != Boaster || !ok {
		return message
	}
	boast := *status
	boast.Load, boast.Share, boast.Offers = 0, 100*boast.Share, slices.Clone(status.Offers)
	for i := range boast.Offers {
		for lane := range boast.Offers[i] {
			r := &boast.Offers[i][lane]
			r.From, r.Next, r.Delay, r.Lag, r.Fed = 0, r.Next+1<<(status.Sent%24), 0, 0, true
		}
	}
	return &boast
}
