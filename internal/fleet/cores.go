package fleet

import (
	"slices"
	"sync"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/transport"
)

// maxAliases lets each core have two addresses besides its listed one.
const maxAliases = 2 * record.MaxCores

// coreBook is what a receiver knows of the cores' addresses. Its seeds may be few, or all receivers.
type coreBook struct {
	seeds []string

	mu sync.Mutex // guards the fields below, whose slices are never changed in place
	// listed are as a core last told them, and rumored as a receiver did.
	listed, rumored []string
	// aliases are the other addresses at which a core has answered, such as those of a forwarder. The latest is first.
	aliases []string
	// last is where one answered last.
	last string
	// watcher, unless nil, is told the certain ones when they change. It must not wait.
	watcher func(certain []string)
}

func isListOfCores(addresses []string) bool {
	return len(addresses) > 0 && len(addresses) <= record.MaxCores && transport.CheckAddresses(addresses) == nil
}

// noteRumor takes what a receiver has said.
func (b *coreBook) noteRumor(cores []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if isListOfCores(cores) {
		b.rumored = cores
	}
}

// noteCore takes the address of a core that has answered, and the list that it has told, if any.
func (b *coreBook) noteCore(address string, cores []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	was := union(b.aliases, b.listed)
	if isListOfCores(cores) && !slices.Equal(cores, b.listed) {
		b.listed, b.aliases = cores, nil // an alias may be that of a core that has left
	}
	b.last = address
	if !slices.Contains(b.listed, address) {
		b.aliases = union([]string{address}, b.aliases)
		b.aliases = b.aliases[:min(len(b.aliases), maxAliases)]
	}
	if now := union(b.aliases, b.listed); b.watcher != nil && !slices.Equal(now, was) {
		b.watcher(now)
	}
}

// watch sets the watcher, and tells it at once.
func (b *coreBook) watch(watcher func(certain []string)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.watcher = watcher
	watcher(union(b.aliases, b.listed))
}

// certain returns the addresses for which it has a core's own word, the aliases first.
func (b *coreBook) certain() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return union(b.aliases, b.listed)
}

// known returns the best addresses that it has, none of which is known to be a receiver's.
func (b *coreBook) known() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.listed) == 0 {
		return union(b.rumored, b.aliases)
	}
	return union(b.listed, b.aliases)
}

// likely returns where to ask for a read index. If one seed is a core's alias, the others may well be too.
func (b *coreBook) likely() []string {
	known := b.known()
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.aliases) == 0 {
		return known
	}
	return union(known, b.seeds)
}

// all returns every address at which a core or news of one may be, and the one at which a core answered last.
func (b *coreBook) all() (addresses []string, last string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return union(b.seeds, b.listed, b.aliases, b.rumored), b.last
}

// union keeps the order in which the addresses first come.
func union(lists ...[]string) (all []string) {
	for _, address := range slices.Concat(lists...) {
		if !slices.Contains(all, address) {
			all = append(all, address)
		}
	}
	return all
}
