package sequencer

// use is how much of the table some clients take.
type use struct{ clients, indexes int }

func (u use) plus(c client, times int) use {
	return use{u.clients + times, u.indexes + times*len(c.latest)}
}

// evict forgets the longest idle clients. It frees an eighth of the table at a
// time, so that the sort is rare.
//
// Half of the table is reserved for the owners in equal shares, so none can push another out.
// Logs from before the first note were written without that rule, and are replayed without it.
func (t *table) evict() {
	over := func(eighths int) (clients, indexes bool) {
		return 8*len(t.clients) > eighths*t.limits.Clients, 8*t.indexes > eighths*t.limits.Indexes
	}
	if clients, indexes := over(8); !clients && !indexes {
		return
	}
	all, owners := sortByIdleness(t.copyClients()), map[Holder]use{}
	for _, c := range all {
		owners[c.owner] = owners[c.owner].plus(c, 1)
	}
	share := use{t.limits.Clients / 2 / len(owners), t.limits.Indexes / 2 / len(owners)}
	for _, c := range all {
		clients, indexes := over(7)
		if !clients && !indexes {
			return
		}
		if used := owners[c.owner]; !t.noted || clients && used.clients > share.clients || indexes && used.indexes > share.indexes {
			owners[c.owner] = used.plus(c, -1)
			t.indexes -= len(c.latest)
			delete(t.clients, c.id)
		}
	}
}
