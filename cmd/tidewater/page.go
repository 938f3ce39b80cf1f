package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"tidewater.example/tidewater/internal/network/transport"
)

type pageCommand struct {
	clusterFlags
	Node string `help:"The node's host:port, or its name with --dir. Default: the page of the whole fleet."`
	Port uint16 `help:"The port on 127.0.0.1 (default: a free one)."`
}

func (c *pageCommand) viewer(ctx context.Context) (http.Handler, error) {
	cluster, client, err := c.adminClient()
	if err != nil {
		return nil, err
	}
	if c.Node == "" {
		targets, err := cluster.targets(nil)
		return client.FleetViewer(ctx, targets), err
	}
	address, err := cluster.address(c.Node)
	return client.Viewer(address), err
}

func (c *pageCommand) Run(ctx context.Context) error {
	viewer, err := c.viewer(ctx)
	if err != nil {
		return err
	}
	listener, err := transport.TCP{}.Listen(net.JoinHostPort("127.0.0.1", strconv.Itoa(int(c.Port))))
	if err != nil {
		return err
	}
	server := &http.Server{Handler: viewer, ReadHeaderTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	fmt.Printf("open http://%s/ to see %s; interrupt to stop\n", listener.Addr(), cmp.Or(c.Node, "the fleet"))
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
