// Package current has both ends of the call for a read index, and the caller's end of await.
// internal/consensus/paxos/read.go says why a read index is safe, and internal/fleet/await.go why a yes is true.
//
// The reasons are in journal/decisions: 1110.
package current

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/stream"
)

// maxCalls leaves room for a whole fleet at one core. A call that waits costs only its goroutine.
const maxCalls = 8192

// Index is a read index.
type Index struct {
	// Index is that of the last command.
	Index uint64
	// Next is the position after it, with its epochs.
	Next history.Present
	// LeaseTime and Restores are those of the last block, which may have no command.
	LeaseTime stream.Time
	Restores  uint64
}

// IndexAt returns a core's read index. last is its newest block, which the command at the index may be yet to follow.
// proof is that of its newest block with commands.
func IndexAt(index uint64, epoch stream.Epoch, last stream.Header, proof stream.Proof) Index {
	lineage := history.Lineage{Epoch: epoch, Branch: last.Branch}
	next := lineage.Present(index+1, last.Format)
	if proof.Forks && proof.FirstIndex <= index && index < proof.FirstIndex+proof.Count {
		next.Proof = lineage.ProofText(proof) // Its hash outlasts a crash that gives the block a new epoch.
	}
	return Index{Index: index, Next: next, LeaseTime: last.Lease.Time, Restores: last.Restores}
}

// Excludes reports a position that no reader can have got from the cluster's history before the read began.
func (i Index) Excludes(at history.Position) bool {
	return at.Index > i.Index+1 || at.Epoch > i.Next.NextEpoch
}

// ReadFunc waits for a read index as long as ctx lasts.
type ReadFunc func(context.Context) (Index, error)

// Mount serves read indexes on a node, to every role.
func Mount(n *node.Node, read ReadFunc) { service{read: read}.mount(n) }

// MountRelay is Mount for a receiver, which asks the cores.
func MountRelay(n *node.Node, cores *Client) { service{read: cores.ReadIndex, cores: cores}.mount(n) }

func (s service) mount(n *node.Node) {
	s.wanted, s.credentials = n.Wanted(), n.Credentials()
	path, handler := tidewaterv1connect.NewIndexServiceHandler(s, rpc.StrictJSON(), connect.WithReadMaxBytes(1<<10))
	n.Mount(path, handler, rpc.Access{Roles: identity.Roles(), MaxCalls: maxCalls})
}

type service struct {
	read ReadFunc
	// cores is nil on a core.
	cores       *Client
	wanted      *node.Wanted
	credentials *identity.Credentials
}

func (s service) ReadIndex(
	ctx context.Context, r *connect.Request[v1.ReadIndexRequest],
) (*connect.Response[v1.ReadIndexResponse], error) {
	ctx, cancel := context.WithTimeout(ctx, stream.DeliveryDeadline)
	defer cancel()
	if len(r.Msg.GetChallenge()) > maxChallengeBytes {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("a challenge is at most %d bytes", maxChallengeBytes))
	}
	response, err := s.respond(ctx, r.Msg.GetChallenge())
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, rpc.Brief(err))
	}
	s.wanted.Store(response.GetIndex())
	return connect.NewResponse(response), nil
}

func (s service) respond(ctx context.Context, challenge []byte) (*v1.ReadIndexResponse, error) {
	if len(challenge) > 0 && s.cores != nil {
		a := s.cores.askAny(ctx, challenge)
		return a.response, a.err
	}
	at, err := s.read(ctx)
	response := &v1.ReadIndexResponse{
		Index: at.Index, Epoch: at.Next.Epoch, Proof: at.Next.Proof, LastEpoch: at.Next.LastEpoch, NextEpoch: at.Next.NextEpoch,
		LeaseTimeUs: uint64(at.LeaseTime), Restores: at.Restores,
	}
	if len(challenge) > 0 && err == nil {
		err = sign(s.credentials, response, challenge)
	}
	return response, err
}
