package progress

// A guest is a worker of another node, which may never have heard of it. So each node
// tells whom it counts, and which guests it has. One that no node counts is judged where it reads.

import (
	"hash/fnv"
	"slices"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

// Company is who uses a name at a node.
type Company struct {
	// Posts is as in Roll.
	Posts facts.Posts
	// Counted has the badges of the workers.
	Counted []uint64
	Guests  []Guest
	// Vacancies has all of the name, or none.
	Vacancies []Vacancy
}

// Guest is how far one is known to have got.
type Guest struct {
	Position
	// Badge is the same at every node. It is 0 for one without an instance.
	Badge uint64
	// Prefixes are those of its posts, if they are known and there is room.
	Prefixes []string
}

// Company returns that of a name, with a Standing that accounts for its posts and its workers.
func (b *Board) Company(name string) (all Company, s Standing) {
	now := b.lock()
	defer b.mu.Unlock()
	s = b.standing(now, name)
	if c := b.crews[name]; c != nil {
		all.Posts, all.Vacancies = c.Posts, c.vacancies(b.workers(name))
		if c.strayed {
			all.Guests = []Guest{{}}
		}
	}
	room := keysBytes
	for _, r := range b.readers {
		switch {
		case r.visits == name && (r.present(now) || r.probe(now)):
			guest := Guest{Position: slowest(r.positions(now)), Badge: r.who.badge()}
			if r.who.ReadsFormat < uint32(stream.Format6) { // a later Go reader tells its own node
				guest.Prefixes, room = r.duty.within(room)
			}
			all.Guests = append(all.Guests, guest)
		case r.who.Name == name && r.isWorker() && r.who.Instance != 0:
			all.Counted = append(all.Counted, r.who.badge())
		}
	}
	if len(all.Guests) > MaxWorkers {
		all.Guests = []Guest{{}} // One that has applied nothing stands for them.
	}
	return all, s
}

func (who Subscriber) badge() uint64 {
	if who.Instance == 0 {
		return 0
	}
	holder := fnv.New64a()
	_, _ = holder.Write([]byte(identity.FoldName(who.Holder))) // it never fails
	return holder.Sum64() ^ who.Instance
}

// Visited returns the names that have guests, as far as those are shown.
func (b *Board) Visited() (names []string) {
	b.lock()
	defer b.mu.Unlock()
	for _, r := range b.readers {
		if r.who.Guest && r.who.Name != "" && !slices.Contains(names, r.who.Name) {
			names = append(names, r.who.Name)
		}
	}
	return names
}
