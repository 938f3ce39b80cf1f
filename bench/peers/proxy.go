package main

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"time"

	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/lab/shape"
)

const (
	regions = 3
	// home is the region of all clients and receivers, and of the first leader.
	home = 0
)

// serverRegion deals seven servers as 3, 2 and 2, and five as 2, 2 and 1.
func serverRegion(server int) int { return server % regions }

// links are those of scenarios/leader-faults.yaml, less jitter and caps.
var links = func() [regions][regions]shape.Link {
	near := shape.Link{RTT: 2 * time.Millisecond}
	ec := shape.Link{RTT: 30 * time.Millisecond, LossPercent: 0.01}
	cw := shape.Link{RTT: 40 * time.Millisecond, LossPercent: 0.01}
	ew := shape.Link{RTT: 70 * time.Millisecond, LossPercent: 0.05}
	return [regions][regions]shape.Link{{near, ec, ew}, {ec, near, cw}, {ew, cw, near}}
}()

// layLinks returns the lab's links, with one endpoint for each region.
func layLinks(dir string) (*shape.Table, error) {
	table, err := shape.Create(filepath.Join(dir, "links"), regions, []int{0, 1, 2})
	for a := 0; a < regions && err == nil; a++ {
		for b, link := range links[a] {
			table.SetLink(a, b, link)
		}
	}
	return table, err
}

// proxy joins each caller of front to target, which is in the given region. The
// lab shapes only connections between its own ends, so a call goes through a pair
// of those, from the caller's region.
func (r *rig) proxy(ctx context.Context, front net.Listener, target string, region int) error {
	back, err := r.links.Network(shape.ID(region)).Listen("127.0.0.1:0")
	if err != nil {
		return err
	}
	go forward(ctx, back, func(net.Conn) (net.Conn, error) { return transport.TCP{}.Dial(ctx, target) })
	go forward(ctx, front, func(caller net.Conn) (net.Conn, error) {
		from, err := r.regionOf(caller)
		if err != nil {
			return nil, err
		}
		return r.links.Network(shape.ID(from)).Dial(ctx, back.Addr().String())
	})
	return nil
}

// forward joins each caller to what dial returns for it, until ctx ends.
func forward(ctx context.Context, listener net.Listener, dial func(caller net.Conn) (net.Conn, error)) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			ctx, hangUp := context.WithCancel(ctx)
			defer hangUp()
			context.AfterFunc(ctx, func() { _ = caller.Close() })
			callee, err := dial(caller)
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { _ = callee.Close() })
			go func() {
				defer hangUp()
				_, _ = io.Copy(caller, callee)
			}()
			_, _ = io.Copy(callee, caller)
		}()
	}
}
