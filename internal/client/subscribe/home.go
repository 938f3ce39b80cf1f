package subscribe

import (
	"fmt"
	"hash/fnv"
	"os"
	"sync"
)

// machine tells apart the places where one address may mean different nodes, as far as the system lets it.
var machine = sync.OnceValue(func() string {
	host, _ := os.Hostname()
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	network, _ := os.Readlink("/proc/self/ns/net")
	return fmt.Sprintf("%q %q %q", host, boot, network)
})

// homeOf returns what a guest says of its own node, as in v1.Subscriber.
func homeOf(url string) uint64 {
	sum := fnv.New64a()
	_, _ = fmt.Fprint(sum, machine(), url) // a hash never fails
	return sum.Sum64()
}
