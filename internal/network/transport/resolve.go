package transport

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

const (
	// askAllAfter is how long the system's resolver has to itself. It would wait 5 s for
	// a silent name server before it asked the next, which no dial can afford.
	askAllAfter = stream.DeliveryDeadline / 20
	// nameServers is the most that resolv.conf can list.
	nameServers = 3
	// nextAddressAfter is how long one of a host's addresses has to itself, as in RFC 8305.
	nextAddressAfter = 250 * time.Millisecond
)

var (
	errOvertaken = errors.New("another name server was asked instead")
	errNoAddress = errors.New("the host has no address")
)

// DialAsking is d.DialContext, except that neither a silent name server nor a silent address holds it up.
func DialAsking(ctx context.Context, d net.Dialer, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, notIP := netip.ParseAddr(host); err != nil || host == "" || notIP == nil {
		return d.DialContext(ctx, network, address)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var turn uint32
	if network == "tcp" {
		turn = turns[byte(crc32.ChecksumIEEE([]byte(host)))].Add(1) - 1
	}
	lookups := make(chan lookup, 2)
	ask := func(q question, complete bool) {
		ips, err := lookUp(ctx, q, host)
		if err != nil {
			err = &net.OpError{Op: "dial", Net: network, Err: err}
		}
		lookups <- lookup{ips: inTurn(turn, ips), err: err, complete: complete}
	}
	go ask(bothFamilies, true)
	// A lookup of both families waits for both, and some name servers ignore questions for IPv6.
	defer time.AfterFunc(nextAddressAfter, func() { ask(onlyIPv4, false) }).Stop()
	return dialAny(ctx, d, network, lookups, port)
}

// lookup has addresses of a host. Unless it is complete, there may be more.
type lookup struct {
	ips      []net.IPAddr
	err      error
	complete bool
}

// question asks a resolver for addresses of a host.
type question func(ctx context.Context, resolver *net.Resolver, host string) ([]net.IPAddr, error)

func bothFamilies(ctx context.Context, resolver *net.Resolver, host string) ([]net.IPAddr, error) {
	return resolver.LookupIPAddr(ctx, host)
}

func onlyIPv4(ctx context.Context, resolver *net.Resolver, host string) (found []net.IPAddr, _ error) {
	ips, err := resolver.LookupIP(ctx, "ip4", host)
	for _, ip := range ips {
		found = append(found, net.IPAddr{IP: ip})
	}
	return found, err
}

// turns counts the dials of hosts, by a hash of their names.
var turns [256]atomic.Uint32

// inTurn has each dial of a host begin at its next address. One may take connections and then say nothing.
func inTurn(turn uint32, ips []net.IPAddr) []net.IPAddr {
	first := int(turn % uint32(max(len(ips), 1)))
	return slices.Concat(ips[first:], ips[:first])
}

// lookUp also puts a slow lookup to each of the system's name servers at once, and takes the first
// addresses that any finds. Only the system's resolver may say that there are none.
func lookUp(ctx context.Context, q question, host string) ([]net.IPAddr, error) {
	type answer struct {
		from *net.Resolver
		ips  []net.IPAddr
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, 1+nameServers)
	ask := func(resolver *net.Resolver) {
		ips, err := q(ctx, resolver, host)
		answers <- answer{resolver, ips, err}
	}
	system := net.DefaultResolver
	go ask(system)
	for slow := time.After(askAllAfter); ; {
		select {
		case <-slow:
			servers := new(serverList)
			for place := range nameServers {
				go ask(servers.only(place))
			}
		case a := <-answers:
			if a.err == nil || a.from == system {
				return a.ips, a.err
			}
		}
	}
}

// dialAny returns the first connection to any of a host's addresses. It dials each once the one
// before has failed or is slow, and gives none up for the next. It fails only after a complete lookup.
func dialAny(ctx context.Context, d net.Dialer, network string, lookups <-chan lookup, port string) (net.Conn, error) {
	type attempt struct {
		conn net.Conn
		err  error
	}
	dialing, cancel := context.WithCancel(ctx)
	defer cancel()
	ended, returned := make(chan attempt), make(chan struct{})
	defer close(returned)
	var failure error
	var ips []net.IPAddr
	for begun, failed := 0, 0; lookups != nil || failed < len(ips); {
		var slow <-chan time.Time
		if begun < len(ips) {
			go func(ip net.IPAddr) {
				conn, err := d.DialContext(dialing, network, net.JoinHostPort(ip.String(), port))
				select {
				case ended <- attempt{conn, err}:
				case <-returned:
					if err == nil {
						_ = conn.Close()
					}
				}
			}(ips[begun])
			begun, slow = begun+1, time.After(nextAddressAfter)
		}
		select {
		case <-slow:
		case found := <-lookups:
			for _, ip := range found.ips {
				if !slices.ContainsFunc(ips, func(known net.IPAddr) bool { return known.String() == ip.String() }) {
					ips = append(ips, ip)
				}
			}
			if found.complete {
				lookups, failure = nil, cmp.Or(failure, found.err)
			}
		case a := <-ended:
			if a.err == nil {
				return a.conn, nil
			}
			failed, failure = failed+1, cmp.Or(failure, a.err)
		}
	}
	return nil, cmp.Or(failure, errNoAddress)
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
