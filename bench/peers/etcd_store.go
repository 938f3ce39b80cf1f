package main

import (
	"context"
	"errors"

	etcd "go.etcd.io/etcd/client/v3"
)

var (
	etcdLeader = system{"etcd, all at the leader", etcdAtLeader("etcd3")}
	etcdJSON   = system{"etcd, the leader's JSON gateway", etcdAtLeader("etcd-json")}
)

// etcdAtLeader has all callers of a store call the first member, which leads.
func etcdAtLeader(nodeClient string) func(context.Context, *rig) (cluster, error) {
	return func(ctx context.Context, r *rig) (cluster, error) {
		started, err := etcdDefault.start(ctx, r)
		if err != nil {
			return nil, err
		}
		c := started.(*etcdCluster)
		c.nodeClient = nodeClient
		for i := range c.callers {
			if c.callers[i], err = c.dial(c.members[0].Endpoints()[0]); err != nil {
				return nil, err
			}
		}
		return c, nil
	}
}

func (c *etcdCluster) fromNode() nodeTarget {
	t := nodeTarget{Client: c.nodeClient}
	for _, caller := range c.callers {
		if url := "http://" + caller.Endpoints()[0]; len(t.URLs) == 0 || url != t.URLs[0] {
			t.URLs = append(t.URLs, url)
		}
	}
	return t
}

func (c *etcdCluster) get(ctx context.Context, caller int, key string) (reading, error) {
	reply, err := c.callers[caller%etcdMembers].Get(ctx, key)
	if err != nil || len(reply.Kvs) == 0 {
		return reading{}, err
	}
	return reading{writer: writerOf(reply.Kvs[0].Value), position: uint64(reply.Kvs[0].ModRevision)}, nil
}

func (c *etcdCluster) swap(ctx context.Context, caller int, key string, value []byte, since reading) (uint64, error) {
	unchanged := etcd.Compare(etcd.ModRevision(key), "=", int64(since.position))
	reply, err := c.callers[caller%etcdMembers].Txn(ctx).If(unchanged).Then(etcd.OpPut(key, string(value))).Commit()
	if err != nil || !reply.Succeeded {
		return 0, err
	}
	return uint64(reply.Header.Revision), nil
}

func (c *etcdCluster) follow(ctx context.Context, each func(string, reading)) error {
	for reply := range c.members[0].Watch(ctx, routePrefix, etcd.WithPrefix(), etcd.WithRev(etcdFirstRevision+1)) {
		if err := reply.Err(); err != nil {
			return err
		}
		for _, event := range reply.Events {
			each(string(event.Kv.Key), reading{writer: writerOf(event.Kv.Value), position: uint64(event.Kv.ModRevision)})
		}
	}
	return errors.New("the watch ended")
}
