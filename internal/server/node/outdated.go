package node

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// outdatedProtocols has, for each earlier release, one protocol that all its nodes keep dialing.
// Their handshakes are completed before they are refused, since only that tells who dials.
var outdatedProtocols = []Protocol{"tidewater-gossip/1", "tidewater-fleet/2", "tidewater-fleet/3", "tidewater-fleet/4"}

// outdatedFor is how long a node counts as outdated after its last dial.
const outdatedFor = time.Minute

// outdated lists the nodes that have missed an upgrade. It is safe for concurrent use.
type outdated struct {
	mu       sync.Mutex
	dialedAt map[string]time.Time // by name
}

func (o *outdated) add(name string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.dialedAt[name] = time.Now()
}

func (o *outdated) remove(name string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.dialedAt, name)
}

func (o *outdated) warnings() []string {
	const namesShown = 7
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.dialedAt, func(_ string, at time.Time) bool { return time.Since(at) > outdatedFor })
	names := slices.Sorted(maps.Keys(o.dialedAt))
	if len(names) == 0 {
		return nil
	}
	if more := len(names) - namesShown; more > 0 {
		names = append(names[:namesShown], fmt.Sprintf("and %d more", more))
	}
	return []string{"nodes of an older version are refused, and get no commands: upgrade " + strings.Join(names, ", ")}
}
