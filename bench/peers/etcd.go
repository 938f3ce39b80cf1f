package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const (
	etcdMembers = 7
	etcdPrefix  = "log/"
	// An empty store is at revision 1, and each put adds one.
	etcdFirstRevision = 1
)

var (
	etcdDefault = system{"etcd", etcdWith()}
	// The usual 1 to 10, scaled to fit a local network and no other.
	etcdLow = system{"etcd, 50 ms timeout", etcdWith("--heartbeat-interval=5", "--election-timeout=50")}
)

type etcdCluster struct {
	*failover
	members []etcdConnection
	dial    func(addr string) (etcdConnection, error)
	// callers are the connections of a store's callers, and nodeClient is how Node calls it.
	callers    [etcdMembers]etcdConnection
	nodeClient string
}

type etcdConnection struct {
	*etcd.Client
	keys *atomic.Uint64 // each put has a key of its own, in rising order
}

func etcdWith(flags ...string) func(context.Context, *rig) (cluster, error) {
	return func(ctx context.Context, r *rig) (cluster, error) {
		peers, err := r.endpoints(ctx, etcdMembers, serverRegion)
		if err != nil {
			return nil, err
		}
		apis, err := r.endpoints(ctx, etcdMembers, serverRegion)
		if err != nil {
			return nil, err
		}
		var founders []string
		for i, e := range peers {
			founders = append(founders, fmt.Sprintf("s%d=http://%s", i, e.public))
		}
		keys := new(atomic.Uint64)
		dial := func(addr string) (etcdConnection, error) {
			c, err := etcd.New(etcd.Config{Endpoints: []string{addr}, Logger: zap.NewNop()})
			if err == nil {
				r.onClose(func() { _ = c.Close() })
				c.ActiveConnection().Connect() // Now, rather than under load.
			}
			return etcdConnection{c, keys}, err
		}
		c := &etcdCluster{dial: dial, nodeClient: "etcd3"}
		for i := range peers {
			err := r.spawn(ctx, "etcd", append([]string{
				fmt.Sprintf("--name=s%d", i), "--data-dir=" + r.path("s%d", i),
				"--listen-peer-urls=http://" + peers[i].listen, "--initial-advertise-peer-urls=http://" + peers[i].public,
				"--listen-client-urls=http://" + apis[i].listen, "--advertise-client-urls=http://" + apis[i].public,
				"--initial-cluster=" + strings.Join(founders, ","), "--quota-backend-bytes=8589934592", "--log-level=error",
			}, flags...)...)
			if err != nil {
				return nil, err
			}
		}
		for i, e := range apis {
			member, err := dial(e.listen)
			if err != nil {
				return nil, err
			}
			c.members = append(c.members, member)
			if c.callers[i], err = dial(e.listen); err != nil {
				return nil, err
			}
		}
		if err := c.settle(ctx, r); err != nil {
			return nil, err
		}
		c.failover, err = newFailover(r.trial, apis, func(addr string) (connection, error) {
			return dial(addr)
		})
		return c, err
	}
}

// settle waits for every member, and moves the lead next to the clients.
func (c *etcdCluster) settle(ctx context.Context, r *rig) error {
	return retry(ctx, func(ctx context.Context) error {
		var first uint64
		for i, m := range c.members {
			s, err := m.status(ctx)
			if err != nil {
				return err
			}
			if i == 0 {
				first = s.Header.MemberId
			}
		}
		leader, _, err := r.leader(ctx, c)
		if err == nil && leader != 0 {
			_, err = c.members[leader].MoveLeader(ctx, first)
		}
		return err
	})
}

func (c *etcdCluster) role(ctx context.Context, server int) (role, error) {
	s, err := c.members[server].status(ctx)
	if err != nil {
		return role{}, err
	}
	return role{s.Leader == s.Header.MemberId, s.RaftTerm, s.RaftTerm}, nil
}

func (c etcdConnection) status(ctx context.Context) (*pb.StatusResponse, error) {
	return pb.NewMaintenanceClient(c.ActiveConnection()).Status(ctx, new(pb.StatusRequest))
}

func (c etcdConnection) write(ctx context.Context, command []byte) (uint64, error) {
	reply, err := c.Put(ctx, fmt.Sprintf("%s%08x", etcdPrefix, c.keys.Add(1)), string(command))
	if err != nil {
		return 0, err
	}
	return uint64(reply.Header.Revision - etcdFirstRevision), nil
}

func (c etcdConnection) read(ctx context.Context, from uint64, deliver func(uint64, []byte)) error {
	if from == 1 { // List, then watch: a watch that starts far behind is very slow.
		all, err := c.Get(ctx, etcdPrefix, etcd.WithPrefix(), etcd.WithSort(etcd.SortByModRevision, etcd.SortAscend))
		if err != nil {
			return err
		}
		for _, kv := range all.Kvs {
			deliver(uint64(kv.ModRevision-etcdFirstRevision), kv.Value)
		}
		from = uint64(all.Header.Revision-etcdFirstRevision) + 1
	}
	for reply := range c.Watch(ctx, etcdPrefix, etcd.WithPrefix(), etcd.WithRev(int64(from)+etcdFirstRevision)) {
		if err := reply.Err(); err != nil {
			return err
		}
		for _, event := range reply.Events {
			deliver(uint64(event.Kv.ModRevision-etcdFirstRevision), event.Kv.Value)
		}
	}
	return errors.New("the watch ended")
}
