package worker

import (
	"context"
	"fmt"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/lab/control"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/lab/shape"
)

// controlServer is a node of the fixed trees, in place of a core or a receiver.
type controlServer struct {
	node    *control.Node
	log     *check.NodeLog
	parents []*v1.Neighbor
}

func startControl(ctx context.Context, env environment) (server, error) {
	credentials, err := identity.Load(env.Credentials)
	if err != nil {
		return nil, err
	}
	s := &controlServer{log: env.log}
	var application control.Application
	if env.Member.Kind == scenario.Receiver {
		env.log.Subscribed(1)
		application = env.log
		for lane, name := range env.Control.Parents {
			s.parents = append(s.parents, &v1.Neighbor{Name: name, LanesIn: []uint32{uint32(lane)}})
		}
	}
	endpoint := transport.NewEndpoint(credentials, env.table.Network(shape.ID(env.Member.ID)))
	s.node, err = control.Start(ctx, endpoint, env.Listen, *env.Control, application)
	return s, err
}

func (s *controlServer) status() *v1.NodeStatus {
	status := &v1.NodeStatus{
		LastIndex: s.node.Reached.Load(), Neighbors: s.parents,
		Counters: &v1.Counters{PayloadBytesIn: s.node.BytesIn.Load(), PayloadBytesDelivered: s.node.BytesDelivered.Load()},
	}
	if n := s.node.Undialed.Load(); n > 0 {
		status.WaitingFor = fmt.Sprintf("%d children to answer", n)
	}
	return status
}

func (s *controlServer) glance() *v1.NodeStatus { return s.status() }

func (s *controlServer) wait() error { return s.node.Wait() }

func (s *controlServer) obey(Order) {}

func (s *controlServer) save(status *v1.NodeStatus, r *Report) error {
	r.Reached = status.GetLastIndex()
	_, err := s.log.Flush()
	return err
}
