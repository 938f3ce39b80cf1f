package worker

import (
	"context"
	"reflect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/shape"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream/compress"
)

// coreServer is a production core on a disk that can be slowed and can lose power.
type coreServer struct {
	core     *core.Core
	disk     *faultfs.Disk
	log      *check.NodeLog
	tune     forced.Settings
	policies []interface{ Set(forced.Settings) }
}

func startCore(ctx context.Context, env environment) (server, error) {
	credentials, err := identity.Load(env.Credentials)
	if err != nil {
		return nil, err
	}
	agreement, gossip := forced.Agreement(env.Order.Tune, env.random(1)), forced.Gossip(env.Order.Tune, env.random(0))
	s := &coreServer{disk: faultfs.NewDisk(env.Disk.Data), log: env.log, tune: env.Order.Tune}
	s.policies = append(s.policies, agreement, gossip)
	compression := map[compress.Site]compress.Policy{}
	for i, site := range []compress.Site{compress.Batches, compress.Blocks, compress.History} {
		policy := forced.Compression(site, env.Order.Tune, env.random(uint64(2+i)))
		compression[site], s.policies = policy, append(s.policies, policy)
	}
	s.obey(env.Order)
	watched, err := env.log.WatchDisk(s.disk)
	if err != nil {
		return nil, err
	}
	s.core, err = core.Start(ctx, core.Config{
		Node: node.Config{
			Credentials: credentials, Listen: env.Listen, Advertise: env.Advertise, Zone: env.Zone,
			Network: env.table.Network(shape.ID(env.Member.ID)), Logger: env.logger,
		},
		Cores:       env.Cores,
		DataDir:     env.Disk.Data,
		MarkDir:     env.Disk.Memory,
		Retain:      store.Retention{Bytes: env.Retain.MiB << 20, Age: env.Retain.Age},
		FS:          watched,
		Policy:      agreement,
		Gossip:      gossip,
		Compression: func(site compress.Site) compress.Policy { return compression[site] },
		Trace:       env.trace,
	})
	return s, err
}

func (s *coreServer) status() *v1.NodeStatus { return s.core.Status() }

func (s *coreServer) glance() *v1.NodeStatus { return s.core.Glance() }

func (s *coreServer) wait() error { return s.core.Wait() }

func (s *coreServer) obey(o Order) {
	s.disk.SetSyncDelay(o.Fsync)
	if changed(s.tune, o.Tune) {
		s.tune = o.Tune
		for _, policy := range s.policies {
			policy.Set(o.Tune)
		}
	}
}

func (s *coreServer) save(status *v1.NodeStatus, r *Report) error {
	r.Reached, r.Published = status.GetLastIndex(), r.Published || status.GetSnapshotIndex() > 0
	_, err := s.log.Flush()
	return err
}

// changed keeps an order about something else from drawing random settings anew.
func changed(a, b forced.Settings) bool { return !reflect.DeepEqual(a, b) }
