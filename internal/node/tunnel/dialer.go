package tunnel

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/base/hedge"
	"tidewater.example/tidewater/internal/base/retry"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// headStart is how long one way to a core has to itself.
	headStart = stream.DeliveryDeadline / 4
	// carriersPerDial are asked without a pause, which gets past one that has died and one that is full.
	carriersPerDial = 3
	// Once carriers have failed to reach an address, one is asked for it after each pause between these.
	firstPause, longestPause = stream.DeliveryDeadline / 16, 4 * stream.DeliveryDeadline
	// maxRemembered is far more addresses than the cores have at one time.
	maxRemembered = 256
)

// Dialer is a transport.Network for any call to a core. It dials the core itself and, if that fails or is slow,
// asks carriers. It picks those at random each time, so that a bad one cannot keep its callers.
type Dialer struct {
	// Network is what dials directly.
	transport.Network
	// Carriers returns the addresses of receivers that may be asked.
	Carriers func() []string
	// Open dials one of them with the protocol node.Tunnel.
	Open func(ctx context.Context, carrier string) (*transport.Conn, error)

	mu sync.Mutex // guards the fields below
	// carried has the addresses that were last reached by way of a carrier.
	carried map[string]bool
	// failing has the addresses that a carrier has failed to reach since they were last reached.
	failing map[string]*failing
}

type failing struct {
	pauses *retry.Backoff
	until  time.Time
}

// Dial implements transport.Network.
func (d *Dialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	return d.dial(ctx, address, maxFurtherCarriers, true)
}

// dial asks only carriers unless direct is set.
func (d *Dialer) dial(ctx context.Context, address string, further byte, direct bool) (net.Conn, error) {
	var asked []string
	free := 0
	next := func() (hedge.Attempt[net.Conn], time.Duration) {
		if direct {
			direct = false
			return func(ctx context.Context) (net.Conn, error) { return d.Network.Dial(ctx, address) }, d.directHeadStart()
		}
		if len(asked) == 0 && !d.isFailing(address) {
			free = carriersPerDial
		}
		carrier := leastAsked(d.Carriers(), asked, address)
		if carrier == "" {
			return nil, headStart / 4
		}
		isFree := len(asked) < free && !slices.Contains(asked, carrier)
		if !isFree && !d.startPause(address) {
			return nil, headStart / 4
		}
		asked = append(asked, carrier)
		return func(ctx context.Context) (net.Conn, error) { return d.ask(ctx, carrier, address, further) }, headStart
	}
	conn, err := hedge.First(ctx, next, func(spare net.Conn) { _ = spare.Close() })
	if err == nil {
		d.noteReached(address, conn)
	}
	return conn, err
}

// leastAsked returns a random one of the carriers that have been asked least often, or "". None is its own carrier.
func leastAsked(carriers, asked []string, address string) (best string) {
	times := map[string]int{}
	for _, carrier := range asked {
		times[carrier]++
	}
	for _, i := range rand.Perm(len(carriers)) {
		if c := carriers[i]; c != address && (best == "" || times[c] < times[best]) {
			best = c
		}
	}
	return best
}

// ask has one carrier dial an address.
func (d *Dialer) ask(ctx context.Context, carrier, address string, further byte) (net.Conn, error) {
	conn, err := d.Open(ctx, carrier)
	if err == nil {
		err = request(ctx, conn, address, further)
	}
	if err == nil {
		return newMouth(conn), nil
	}
	if !errors.Is(ctx.Err(), context.Canceled) {
		d.startPause(address)
	}
	// It does not wrap the cause: what a carrier says of credentials or versions is not the core's word.
	return nil, fmt.Errorf("by way of %s: %s", carrier, err.Error())
}

// request closes conn if it fails.
func request(ctx context.Context, conn *transport.Conn, address string, further byte) error {
	defer context.AfterFunc(ctx, func() { conn.Abort(ctx.Err()) })()
	err := conn.Write(append([]byte{further}, address...))
	if err == nil {
		_, err = receive(conn, nil)
	}
	return err
}

func (d *Dialer) behindFirewall() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.carried) > 0
}

func (d *Dialer) directHeadStart() time.Duration {
	if d.behindFirewall() {
		return 0
	}
	return headStart
}

func (d *Dialer) isFailing(address string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.failing[address] != nil
}

// startPause begins an address's next pause, unless it is in one, and reports whether it did.
// The pauses keep a fleet whose cores are down from storming its hubs with handshakes.
func (d *Dialer) startPause(address string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.failing == nil || len(d.failing) >= maxRemembered {
		d.failing = map[string]*failing{}
	}
	f := d.failing[address]
	if f == nil {
		f = &failing{pauses: retry.NewJittered(firstPause, longestPause)}
		d.failing[address] = f
	}
	if time.Now().Before(f.until) {
		return false
	}
	f.until = time.Now().Add(f.pauses.Next())
	return true
}

func (d *Dialer) noteReached(address string, conn net.Conn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.carried == nil || len(d.carried) >= maxRemembered {
		d.carried = map[string]bool{}
	}
	delete(d.carried, address)
	if IsCarried(conn.RemoteAddr()) {
		d.carried[address] = true
	}
	delete(d.failing, address)
}

// IsCarried reports the remote address of a connection that a Dialer has made by way of a carrier.
func IsCarried(remote net.Addr) bool {
	_, carried := remote.(carrierAddr)
	return carried
}
