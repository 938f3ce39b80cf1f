package main

// A full link that is long uses two connections, of which each can fail alone.

import (
	"io"
	"log"
	"net"
	"slices"
	"time"

	"tidewater.example/tidewater/audit/history"
)

// longLinks lead to and from the last half of the receivers, so that all liars are at the cores' end.
func (c *cluster) longLinks() []link {
	far := c.receivers[len(c.receivers)/2:]
	return bothWays(far, without(c.peers(), far))
}

// longWay is a writer whose bytes arrive later, and whose Close arrives behind them.
type longWay struct {
	length   time.Duration
	underWay chan parcel
}

type parcel struct {
	bytes []byte
	due   time.Time
}

func (s *switchboard) lengthen(dst io.WriteCloser, length time.Duration) longWay {
	way := longWay{length, make(chan parcel, 1024)}
	s.running.Go(func() {
		for p := range way.underWay {
			time.Sleep(time.Until(p.due))
			if _, err := dst.Write(p.bytes); err != nil {
				_ = dst.Close() // which ends the other pump, and so this one
			}
		}
		_ = dst.Close()
	})
	return way
}

func (w longWay) Write(bytes []byte) (int, error) {
	w.underWay <- parcel{slices.Clone(bytes), time.Now().Add(w.length)}
	return len(bytes), nil
}

func (w longWay) Close() error {
	close(w.underWay)
	return nil
}

var twinFaults = []fault{
	{"hang up one of two", func(n *nemesis) {
		for _, conn := range n.oneOfEachTwo() {
			_ = conn.Close()
		}
		n.hold(history.Fault{})
	}},
	{"freeze one of two", func(n *nemesis) {
		conns := n.oneOfEachTwo()
		n.board.update(func() {
			for _, conn := range conns {
				n.board.frozen[conn] = true
			}
		})
		n.hold(history.Fault{})
		n.board.update(func() { clear(n.board.frozen) })
	}},
}

// oneOfEachTwo picks a connection of each long link that has several.
func (n *nemesis) oneOfEachTwo() (picked []net.Conn) {
	n.board.update(func() {
		over := map[link][]net.Conn{}
		for conn, l := range n.board.hangUps {
			over[l] = append(over[l], conn)
		}
		for _, l := range n.longLinks() {
			if len(over[l]) > 1 {
				picked = append(picked, pick(n.random, over[l]))
			}
		}
	})
	log.Printf("%d long links have two connections", len(picked))
	return picked
}
