package tunnel

// An application asks its receiver for a core by the server name in its first message of TLS. The receiver picks the
// core, and passes the bytes on. It never learns who calls: the core checks that, and hangs up on a stranger.
//
// The reasons are in journal/decisions: 7301.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/hedge"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// newPerSecond bounds the handshakes that a receiver's callers cost the cores. As many again are kept for hosts that make few.
	newPerSecond = 128
	// silence is how long a core may leave a caller's bytes unanswered before it is probed. It then has as long,
	// plus some round trips, before the others are, and as long again once one of them has answered.
	silence = stream.DeliveryDeadline / 20
)

var errNoCore = errors.New("this receiver has not heard from a core yet")

// Passage carries applications' connections to cores.
type Passage struct {
	network transport.Network
	http    func(*http.Request) (*http.Response, error)
	cores   func() []string
	// open counts the connections by their host, and young those of the last second.
	open, young *quota.Calls

	mu sync.Mutex // guards the fields below
	// preferred is the core that was picked last.
	preferred string
	targets   map[string]*target
}

// target is a core that has connections.
type target struct {
	address string
	// sound ends when the core is found to hang, and with it those connections.
	sound context.Context
	hung  context.CancelFunc
	// users counts them. Passage.mu guards it.
	users int
	// took is how long the core took to answer when it was picked.
	took time.Duration
	// heard counts the reads that have brought bytes of it.
	heard atomic.Uint64
	// doubts counts the calls for a check that is under way, or has yet to begin.
	doubts atomic.Int64
}

// NewPassage returns one that has up to most connections, of which no host can take more than half and a few.
// cores must go by the word of cores alone. do makes a call to a core as the receiver.
func NewPassage(network transport.Network, do func(*http.Request) (*http.Response, error), cores func() []string, most int) *Passage {
	return &Passage{
		network: network, http: do, cores: cores,
		open: quota.NewCalls(most / 2), young: quota.NewCalls(newPerSecond), targets: map[string]*target{},
	}
}

// Carry is a node.CarryFunc.
func (p *Passage) Carry(ctx context.Context, caller net.Conn, first []byte) error {
	host, _, _ := net.SplitHostPort(caller.RemoteAddr().String()) // all without one share a limit
	if !p.open.Enter(host) {
		return fmt.Errorf("%w of %d connections that are carried to cores", quota.ErrFull, p.open.Limit)
	}
	defer p.open.Leave(host)
	core, picked, err := p.dial(ctx, host)
	if err != nil {
		return fmt.Errorf("cannot carry a connection to a core: %w", err)
	}
	t := p.join(picked)
	defer p.leave(t)
	hangUp := func() { _, _ = caller.Close(), core.Close() } // they may be closed already
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	defer context.AfterFunc(t.sound, hangUp)()

	// awaited says that the caller has sent bytes since the core last did, or was checked.
	var awaited atomic.Bool
	alarm := time.AfterFunc(silence, func() {
		if awaited.Swap(false) {
			p.doubt(ctx, t)
		}
	})
	defer alarm.Stop()
	sending := func() {
		if !awaited.Swap(true) {
			alarm.Reset(silence)
		}
	}
	go func() {
		sending()
		if _, err := core.Write(first); err == nil {
			pass(core, caller, sending)
		}
		time.AfterFunc(closeGrace, hangUp) // The core's last words may be on their way.
	}()
	pass(caller, core, func() {
		t.heard.Add(1)
		awaited.Store(false)
	})
	return nil
}

// pass copies bytes until either end fails. It calls each before it writes what it has read.
func pass(to, from net.Conn, each func()) {
	buffer := make([]byte, maxFrameBytes)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		each()
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}

// dial waits for a host's turn, and connects to a core that has just answered.
func (p *Passage) dial(ctx context.Context, host string) (net.Conn, answer, error) {
	ctx, cancel := context.WithTimeout(ctx, openWithin)
	defer cancel()
	for !p.young.Enter(host) {
		if wake.After(ctx, silence) != nil {
			return nil, answer{}, fmt.Errorf("%w of %d new ones a second", quota.ErrFull, newPerSecond)
		}
	}
	time.AfterFunc(time.Second, func() { p.young.Leave(host) })
	picked, err := p.pick(ctx, "")
	if err != nil {
		return nil, answer{}, err
	}
	conn, err := p.network.Dial(ctx, picked.core)
	return conn, picked, err
}

// answer is that to a probe.
type answer struct {
	core string
	took time.Duration
}

var errNotReady = errors.New("it is not ready")

// probe asks a core if it is ready. If it says no, the error is errNotReady.
func (p *Passage) probe(ctx context.Context, core string) (answer, error) {
	var began atomic.Pointer[time.Time] // after any handshake, which takes several round trips
	began.Store(new(time.Now()))
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { began.Store(new(time.Now())) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+core+"/readyz", nil)
	if err != nil {
		return answer{}, err
	}
	response, err := p.http(request)
	if err != nil {
		return answer{}, err
	}
	_ = response.Body.Close() // it is empty
	if response.StatusCode != http.StatusOK {
		err = errNotReady
	}
	return answer{core, time.Since(*began.Load())}, err
}

// pick returns the first core to say that it is ready, among all but one. The preferred one has a head start.
// If none is ready it returns one that has answered, which can tell the caller why.
func (p *Passage) pick(ctx context.Context, but string) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, openWithin/2)
	defer cancel()
	cores := slices.DeleteFunc(slices.Clone(p.cores()), func(core string) bool { return core == but })
	if len(cores) == 0 {
		return answer{}, errNoCore
	}
	rand.Shuffle(len(cores), func(i, j int) { cores[i], cores[j] = cores[j], cores[i] })
	p.mu.Lock()
	place := slices.Index(cores, p.preferred)
	p.mu.Unlock()
	var start time.Duration
	if place >= 0 {
		cores[0], cores[place], start = cores[place], cores[0], 2*silence
	}
	var unready atomic.Pointer[answer]
	picked, err := hedge.First(ctx, func() (hedge.Attempt[answer], time.Duration) {
		if len(cores) == 0 {
			return nil, openWithin
		}
		core, wait := cores[0], start
		cores, start = cores[1:], 0
		return func(ctx context.Context) (answer, error) {
			a, err := p.probe(ctx, core)
			if errors.Is(err, errNotReady) {
				unready.CompareAndSwap(nil, &a)
			}
			return a, err
		}, wait
	}, func(answer) {})
	if a := unready.Load(); err != nil && a != nil {
		return *a, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.preferred = cmp.Or(picked.core, p.preferred)
	return picked, err
}

// doubt sees to it that a check begins after this call. A core has one at a time.
func (p *Passage) doubt(ctx context.Context, t *target) {
	if t.doubts.Add(1) > 1 {
		return
	}
	for met := int64(1); met > 0; met = t.doubts.Add(-met) {
		p.check(ctx, t)
	}
}

// check ends the connections to a core that says nothing while another answers a later probe. Their callers
// know only this receiver, and would wait for seconds before they dialed it again.
func (p *Passage) check(ctx context.Context, t *target) {
	heard := t.heard.Load()
	// quiet ends when the core has answered.
	quiet, answered := context.WithCancel(ctx)
	defer answered()
	defer context.AfterFunc(t.sound, answered)()
	go func() {
		if a, _ := p.probe(quiet, t.address); a.core != "" {
			answered()
		}
	}()
	isQuiet := func(wait time.Duration) bool { return wake.After(quiet, wait) == nil && t.heard.Load() == heard }
	if !isQuiet(silence + 3*t.took) {
		return
	}
	if witness, err := p.pick(quiet, t.address); err == nil && isQuiet(max(silence, witness.took)) {
		t.hung()
	}
}

func (p *Passage) join(picked answer) *target {
	p.mu.Lock()
	defer p.mu.Unlock()
	t := p.targets[picked.core]
	if t == nil || t.sound.Err() != nil {
		t = &target{address: picked.core, took: picked.took}
		t.sound, t.hung = context.WithCancel(context.Background())
		p.targets[picked.core] = t
	}
	t.users++
	return t
}

func (p *Passage) leave(t *target) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if t.users--; t.users == 0 && p.targets[t.address] == t {
		delete(p.targets, t.address)
	}
}
