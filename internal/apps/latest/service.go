package latest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/server/subscriptions"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// maxKeys is as many as a condition takes.
	maxKeys = 128
	// maxRequestBytes fits those, with each byte escaped.
	maxRequestBytes = 8 * maxKeys * stream.MaxKeyBytes
	// maxAnswerBytes keeps the answer to a Get within the 4 MiB that gRPC's libraries take by default.
	maxAnswerBytes = 4<<20 - 64<<10
	// A page is closed at either bound.
	pageCommands = 1024
	pageBytes    = 1 << 20
	// maxLists bounds the memory of pages.
	maxLists = 32
)

var errTooMuch = errors.New("the commands of these keys do not fit in an answer of 4 MiB: ask for fewer at a time")

var errOtherView = errors.New("the page is of another receiver, or of a view that was since restarted or rebuilt: list again from the first page")

// Mount serves LatestService on a node, which is then ready only while the view is whole.
func (s *Server) Mount(n *node.Node, toCores transport.Network, _ *progress.Board) {
	s.folder, s.toCores = folderOf(s.disk.FS, s.config.Dir, n.Credentials().Cluster(), s.prefixes), toCores
	n.Describe(s.describe)
	path, handler := tidewaterv1connect.NewLatestServiceHandler(service{s},
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompressMinBytes(math.MaxInt), rpc.StrictJSON())
	n.Mount(path, subscriptions.WithOutlets(handler), rpc.Access{Roles: identity.ReadingRoles()})
	n.Mount(tidewaterv1connect.LatestServiceListProcedure, handler, rpc.Access{Roles: identity.ReadingRoles(), MaxCalls: maxLists})
}

type service struct{ *Server }

func refusal(code connect.Code, cause error) error { return connect.NewError(code, rpc.Brief(cause)) }

// check accepts a key, or a prefix, that the view has all of.
func (s service) check(what, key string) error {
	if err := stream.CheckKey(key); err != nil {
		return refusal(connect.CodeInvalidArgument, err)
	}
	if !s.prefixes.cover(key) {
		return refusal(connect.CodeFailedPrecondition, fmt.Errorf("the %s %q is not within this receiver's --latest, which is %q", what, key, s.prefixes))
	}
	return nil
}

// answer runs read on the records at one position. An error of read that has no code is the database's.
func (s service) answer(ctx context.Context, local bool, read func(*view, frozen, tidewater.Position) error) error {
	ctx, cancel := context.WithTimeout(ctx, stream.DeliveryDeadline)
	defer cancel()
	v, err := s.enter(ctx)
	if err != nil {
		return unavailable(err)
	}
	defer v.calls.Done()
	records, at, err := v.freeze(ctx, local)
	if err != nil {
		return unavailable(err)
	}
	defer records.close()
	if err = read(v, records, at); err != nil && connect.CodeOf(err) == connect.CodeUnknown {
		return unavailable(v.readFailed(err))
	}
	return err
}

func unavailable(err error) error {
	if errors.Is(err, errNoBridge) {
		return refusal(connect.CodeFailedPrecondition, err)
	}
	return refusal(connect.CodeUnavailable, err)
}

func positionOf(p tidewater.Position) *v1.Position {
	return &v1.Position{FromIndex: p.Index, Epoch: p.Epoch, Proof: p.Proof}
}

// found gathers the commands of an answer.
type found struct {
	commands []*v1.Command
	epochs   []uint64
	bytes    int
}

func (f *found) add(key string, record []byte) error {
	command, epoch, err := readRecord(key, record)
	if err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	f.commands, f.epochs, f.bytes = append(f.commands, command), append(f.epochs, epoch), f.bytes+len(key)+len(record)
	return nil
}

// gather returns the commands of some keys. It fails with errTooMuch before it has copied more than so many bytes.
func gather(records frozen, keys []string, maxBytes int) (found, error) {
	var all found
	for _, key := range keys {
		err := lend(records, records.key(key), func(record []byte) error {
			if all.bytes+len(key)+len(record) > maxBytes {
				return errTooMuch
			}
			return all.add(key, record)
		})
		if err != nil {
			return found{}, err
		}
	}
	return all, nil
}

func (s service) Get(ctx context.Context, request *connect.Request[v1.GetRequest]) (*connect.Response[v1.GetResponse], error) {
	keys := request.Msg.GetKeys()
	if len(keys) == 0 || len(keys) > maxKeys {
		return nil, refusal(connect.CodeInvalidArgument, fmt.Errorf("a Get takes 1 to %d keys, not %d", maxKeys, len(keys)))
	}
	for _, key := range keys {
		if key == "" {
			return nil, refusal(connect.CodeInvalidArgument, errors.New("a key is empty"))
		}
		if err := s.check("key", key); err != nil {
			return nil, err
		}
	}
	var response *connect.Response[v1.GetResponse]
	err := s.answer(ctx, request.Msg.GetLocal(), func(_ *view, records frozen, at tidewater.Position) error {
		all, err := gather(records, keys, subscriptions.SmallBytes)
		if errors.Is(err, errTooMuch) { // It waits for its turn with none of the bytes.
			if err := subscriptions.AdmitLarge(ctx); err != nil {
				return unavailable(err)
			}
			all, err = gather(records, keys, maxAnswerBytes)
		}
		if errors.Is(err, errTooMuch) {
			return refusal(connect.CodeOutOfRange, err)
		} else if err != nil {
			return err
		}
		response = connect.NewResponse(&v1.GetResponse{Commands: all.commands, Epochs: all.epochs, Position: positionOf(at)})
		return nil
	})
	return response, err
}

func (s service) List(ctx context.Context, request *connect.Request[v1.ListRequest]) (*connect.Response[v1.ListResponse], error) {
	r := request.Msg
	if err := s.check("prefix", r.GetPrefix()); err != nil {
		return nil, err
	}
	var from token
	if r.GetPage() != "" {
		var err error
		if from, err = parseToken(r.GetPage(), r.GetPrefix()); err != nil {
			return nil, refusal(connect.CodeInvalidArgument, err)
		}
	}
	limit := int(min(cmp.Or(r.GetLimit(), pageCommands), pageCommands))
	var response *connect.Response[v1.ListResponse]
	err := s.answer(ctx, r.GetLocal(), func(v *view, records frozen, at tidewater.Position) error {
		if r.GetPage() == "" {
			from = token{view: v.id, position: at}
		} else if from.view != v.id {
			return refusal(connect.CodeAborted, errOtherView)
		}
		var page found
		var next string
		var unreadable error
		err := records.scan(r.GetPrefix(), from.after, func(key, record []byte) bool {
			if len(page.commands) == limit || page.bytes >= pageBytes {
				next = from.text(r.GetPrefix())
				return false
			}
			from.after = string(key)
			unreadable = page.add(from.after, record)
			return unreadable == nil
		})
		response = connect.NewResponse(&v1.ListResponse{Commands: page.commands, Epochs: page.epochs, Position: positionOf(from.position), NextPage: next})
		return cmp.Or(err, unreadable)
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}
