package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

// outside is the party that no cut affects.
const outside = ""

// link is one direction between two parties.
type link struct{ from, to string }

// switchboard has a loopback proxy from each party to each node. A cut link holds
// its bytes, and its hang-ups, until it is healed.
type switchboard struct {
	ctx     context.Context
	failed  func(error)
	running sync.WaitGroup
	// proxies is fixed once the switchboard is made.
	proxies map[link]string

	mu       sync.Mutex // guards the rest
	changed  *sync.Cond
	listens  map[string]string // where each running node listens
	cuts     map[link]int
	delays   map[link]time.Duration
	hangUps  map[net.Conn]link
	lines    map[link]*line
	lengths  map[link]time.Duration // how long bytes travel, however many there are
	frozen   map[net.Conn]bool      // single connections that hold their bytes, by the caller's end
	shutDown bool
	// tap, if set, may replace the ends of each new connection.
	tap func(caller, callee net.Conn, l link) (net.Conn, net.Conn, error)
}

// line is a thin way that several links share.
type line struct {
	bytesPerSecond int
	freeAt         time.Time
}

// newSwitchboard runs until ctx ends. It calls failed if a proxy stops before that.
func newSwitchboard(ctx context.Context, parties, nodes []string, failed func(error)) (*switchboard, error) {
	s := &switchboard{
		ctx: ctx, failed: failed, proxies: map[link]string{}, listens: map[string]string{},
		cuts: map[link]int{}, delays: map[link]time.Duration{}, hangUps: map[net.Conn]link{}, lines: map[link]*line{},
		lengths: map[link]time.Duration{}, frozen: map[net.Conn]bool{},
	}
	s.changed = sync.NewCond(&s.mu)
	context.AfterFunc(ctx, func() { s.update(func() { s.shutDown = true }) })
	for _, l := range between(parties, nodes) {
		listener, err := s.listen(l)
		if err != nil {
			return nil, err
		}
		s.proxies[l] = listener.Addr().String()
	}
	return s, nil
}

func (s *switchboard) listen(l link) (net.Listener, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(s.ctx, func() { _ = listener.Close() })
	s.running.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				if !errors.Is(err, net.ErrClosed) {
					s.proxyFailed(l, err)
				}
				return
			}
			s.running.Go(func() { s.connect(conn, l) })
		}
	})
	return listener, nil
}

func (s *switchboard) proxyFailed(l link, err error) {
	if s.ctx.Err() == nil {
		s.failed(fmt.Errorf("the check's own proxy from %q to %s failed: %w", l.from, l.to, err))
	}
}

// between returns the links from each of some parties to each of others.
func between(from, to []string) (links []link) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				links = append(links, link{a, b})
			}
		}
	}
	return links
}

func bothWays(a, b []string) []link { return append(between(a, b), between(b, a)...) }

func (s *switchboard) address(party, node string) string { return s.proxies[link{party, node}] }

func (s *switchboard) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	s.changed.Broadcast()
}

// cut adds to any other cuts.
func (s *switchboard) cut(links []link) (heal func()) {
	add := func(n int) {
		s.update(func() {
			for _, l := range links {
				s.cuts[l] += n
			}
		})
	}
	add(1)
	return func() { add(-1) }
}

// hangUp ends the connections dialed over these links, and loses what they hold.
func (s *switchboard) hangUp(links []link) {
	s.update(func() {
		for _, l := range links {
			for conn, over := range s.hangUps {
				if over == l {
					_ = conn.Close()
				}
			}
		}
	})
}

// pass waits until so many bytes of a caller's connection may cross l.
func (s *switchboard) pass(caller net.Conn, l link, bytes int) {
	s.mu.Lock()
	for (s.cuts[l] > 0 || s.frozen[caller]) && !s.shutDown {
		s.changed.Wait()
	}
	delay := s.delays[l]
	if line := s.lines[l]; line != nil {
		queue := max(0, time.Until(line.freeAt)) + time.Duration(bytes)*time.Second/time.Duration(line.bytesPerSecond)
		line.freeAt = time.Now().Add(queue)
		delay += queue
	}
	s.mu.Unlock()
	time.Sleep(delay)
}

func (s *switchboard) connect(caller net.Conn, l link) {
	var address string
	s.update(func() { s.hangUps[caller] = l })
	defer s.update(func() { delete(s.hangUps, caller) })
	s.pass(caller, l, 0)
	var tap func(net.Conn, net.Conn, link) (net.Conn, net.Conn, error)
	s.update(func() { address, tap = s.listens[l.to], s.tap })
	callee, err := net.Dial("tcp", address) // a node that is down has no address
	if err != nil {
		_ = caller.Close()
		return
	}
	hangUp := func() { _, _ = caller.Close(), callee.Close() }
	defer context.AfterFunc(s.ctx, hangUp)()
	near, far := caller, callee
	if tap != nil {
		if near, far, err = tap(caller, callee, l); err != nil {
			hangUp()
			return
		}
	}
	var back sync.WaitGroup
	back.Go(func() { s.pump(caller, near, far, link{l.to, l.from}) })
	s.pump(caller, far, near, l)
	back.Wait()
}

// pump copies until either end fails, and then closes dst, which ends the other pump.
func (s *switchboard) pump(caller net.Conn, dst io.WriteCloser, src io.Reader, l link) {
	s.mu.Lock()
	if length := s.lengths[l]; length > 0 {
		dst = s.lengthen(dst, length)
	}
	s.mu.Unlock()
	buffer := make([]byte, 64<<10)
	for {
		n, readErr := src.Read(buffer)
		s.pass(caller, l, n)
		if _, err := dst.Write(buffer[:n]); err != nil || readErr != nil {
			_ = dst.Close()
			return
		}
	}
}

// hasMajority reports whether most of the cores run and reach each other, directly or
// through other cores.
func (s *switchboard) hasMajority(cores []string) bool {
	reaches := map[link]bool{}
	s.mu.Lock()
	for _, l := range between(cores, cores) {
		reaches[l] = s.cuts[l] == 0 && s.listens[l.from] != "" && s.listens[l.to] != ""
	}
	s.mu.Unlock()
	for _, via := range cores {
		for l := range reaches {
			reaches[l] = reaches[l] || reaches[link{l.from, via}] && reaches[link{via, l.to}]
		}
	}
	return slices.ContainsFunc(cores, func(a string) bool {
		others := slices.DeleteFunc(slices.Clone(cores), func(b string) bool { return !reaches[link{a, b}] || !reaches[link{b, a}] })
		return len(others) >= len(cores)/2
	})
}
