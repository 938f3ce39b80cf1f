package sequencer

import (
	"cmp"
	"slices"
)

// use is how much of the table some clients take. Only formats 1 to 4 had indexes in it.
type use struct{ clients, indexes int }

func (t *table) plus(u use, c *client, times int) use {
	return use{u.clients + times, u.indexes + times*int(min(c.lastSeq, uint64(t.limits.Window)))}
}

// evict forgets the longest idle clients without a name, if those take too much, and returns what they take then.
// It frees an eighth of the table at a time, so that the sort is rare.
//
// If fair, half of the table is reserved for the owners in equal shares, so none can push another out.
func (t *table) evict(used use, fair bool) use {
	over := func(eighths int) (clients, indexes bool) {
		return 8*used.clients > eighths*t.limits.Clients, 8*used.indexes > eighths*t.limits.Indexes
	}
	if clients, indexes := over(8); !clients && !indexes {
		return used
	}
	var unnamed []*client
	owners := map[Holder]use{}
	for _, c := range t.clients {
		if c.name == "" {
			unnamed, owners[c.owner] = append(unnamed, c), t.plus(owners[c.owner], c, 1)
		}
	}
	slices.SortFunc(unnamed, func(a, b *client) int {
		return cmp.Or(cmp.Compare(a.lastBlock, b.lastBlock), byID(a, b))
	})
	share := use{t.limits.Clients / 2 / len(owners), t.limits.Indexes / 2 / len(owners)}
	for _, c := range unnamed {
		clients, indexes := over(7)
		if !clients && !indexes {
			break
		}
		own := owners[c.owner]
		if !fair || (clients && own.clients > share.clients) || (indexes && own.indexes > share.indexes) {
			owners[c.owner], used = t.plus(own, c, -1), t.plus(used, c, -1)
			delete(t.clients, c.id)
		}
	}
	return used
}
