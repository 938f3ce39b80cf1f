package subscribe

import (
	"math/rand/v2"
	"slices"
	"sync"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

// maxReferences has room for a second address of each core.
const maxReferences = 2 * record.MaxCores

// references are the cores that a reader's node has named. They are asked whether to believe it, and never read.
// The node may be stolen later, so nothing that it says displaces those that it named first, or the one that answered last.
type references struct {
	mu            sync.Mutex // guards the fields below
	first, latest []string   // URLs
	answered      string
	// teller is the name of the node.
	teller string
}

func (r *references) learn(addresses []string, teller string) {
	if len(addresses) > maxReferences || transport.CheckAddresses(addresses) != nil {
		return
	}
	urls := URLsOf(addresses)
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] }) // spreads readers over the cores
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.first == nil {
		r.first = urls
	}
	r.latest, r.teller = urls, teller
}

// consult asks one after another, until a core other than the node itself has answered. It
// begins with the one that did so last, so that a reader keeps one connection to the cores.
func (r *references) consult(ask func(url string) (by identity.Peer, answered bool)) {
	r.mu.Lock()
	urls, teller := slices.Concat([]string{r.answered}, r.first, r.latest), r.teller
	r.mu.Unlock()
	for i, url := range urls {
		if url == "" || slices.Contains(urls[:i], url) {
			continue
		}
		by, answered := ask(url)
		if answered && teller == "" { // The node has not been read, so this core may be it.
			teller = by.Name
		}
		if answered && by.Role == identity.Core && by.Name != teller {
			r.mu.Lock()
			r.answered = url
			r.mu.Unlock()
			return
		}
	}
}
