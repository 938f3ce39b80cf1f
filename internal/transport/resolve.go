package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

const (
	// askAllAfter is how long the system's resolver has to itself. It would wait 5 s for
	// a silent name server before it asked the next, which no dial can afford.
	askAllAfter = stream.Promise / 20
	// nameServers is the most that resolv.conf can list.
	nameServers = 3
)

var errOvertaken = errors.New("another name server was asked instead")

// DialAsking is d.DialContext, except that a slow lookup is also put to each of the
// system's name servers at once. Whichever first finds an address makes the connection.
// Only the system's resolver may say that there is none.
func DialAsking(ctx context.Context, d net.Dialer, network, address string) (net.Conn, error) {
	type attempt struct {
		resolver *net.Resolver
		conn     net.Conn
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first atomic.Pointer[net.Resolver]
	isFirst := func(r *net.Resolver) bool { return first.CompareAndSwap(nil, r) || first.Load() == r }
	ended := make(chan attempt, 1+nameServers)
	dial := func(resolver *net.Resolver) {
		own := d
		own.Resolver = resolver
		own.Control = func(network, address string, raw syscall.RawConn) error {
			if !isFirst(resolver) {
				return errOvertaken
			}
			if d.Control == nil {
				return nil
			}
			return d.Control(network, address, raw)
		}
		conn, err := own.DialContext(ctx, network, address)
		ended <- attempt{resolver, conn, err}
	}
	system := net.DefaultResolver
	go dial(system)
	for slow := time.After(askAllAfter); ; {
		select {
		case <-slow:
			servers := new(serverList)
			for place := 0; place < nameServers && first.Load() == nil; place++ {
				go dial(servers.only(place))
			}
		case a := <-ended:
			if first.Load() == a.resolver || a.resolver == system && isFirst(system) {
				return a.conn, a.err
			}
		}
	}
}

// serverList learns the system's name servers from the resolvers that try them.
type serverList struct {
	mu        sync.Mutex
	addresses []string
}

// only returns a resolver that passes over every name server but one.
func (l *serverList) only(place int) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if l.place(address) != place {
			return nil, errOvertaken
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
}

func (l *serverList) place(address string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Contains(l.addresses, address) {
		l.addresses = append(l.addresses, address)
	}
	return slices.Index(l.addresses, address)
}
