// Package archives is a core's part in archives: it gives their writers the log, and keeps track of those
// that are registered.
package archives

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// A stream of runs looks for new blocks every pollEvery, sends what it has at sendBytes, and shows that it
	// lives every beatEvery.
	pollEvery = stream.DeliveryDeadline / 200
	sendBytes = 128 << 10
	beatEvery = stream.DeliveryDeadline / 2
)

// Log is a core's.
type Log interface {
	archive.Log
	FindBlock(index uint64) (uint64, error)
}

// Core is what a Service needs of its core.
type Core struct {
	Node *node.Node
	Log  Log
	// Pacer has what is sent give way to agreement.
	Pacer *transport.Pacer
	// Metadata returns those of the core, once its log holds them.
	Metadata func(context.Context) (metadata.Table, <-chan struct{}, error)
	Decide   func(context.Context, metadata.Change) error
	// Clear has a writer's answer decided, within what the snapshots and the subscriptions need.
	Clear func(context.Context, metadata.Clear) error
	// Standing says why the log may not grow, and why it may not be of the history that counts.
	Standing func() (away string, withheld error)
	// Filling reports whether another core may yet fill a hole of Log.
	Filling func() bool
	// HasSnapshot reports whether Log has a good copy of one.
	HasSnapshot func(stream.Snapshot) bool
	// Addresses returns the cores', once the log has the list.
	Addresses func() []string
	// Announce is told where readers may find what is trimmed.
	Announce func(location string)
}

// Service is ArchiveService.
type Service struct {
	core    Core
	watched atomic.Pointer[watched]
	writers writers
}

// Mount serves archives' writers and operators. The caller must also run Watch.
func Mount(core Core) *Service {
	const maxRequestBytes, maxCalls = 16 << 10, 64
	s := &Service{core: core}
	s.watched.Store(new(watched))
	path, handler := tidewaterv1connect.NewArchiveServiceHandler(s,
		rpc.StrictJSON(), connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompression("gzip", nil, nil))
	core.Node.Mount(path, handler, rpc.Access{Roles: []identity.Role{identity.Operator}, MaxCalls: maxCalls})
	core.Node.Describe(s.describe)
	return s
}

// toConnect has a caller try another core, unless the cores have refused.
func toConnect(err error) error {
	if refused, is := errors.AsType[*metadata.RefusedError](err); is && refused.Refusal != metadata.Overtaken {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return nil
}

func respond[T any](response *T, err error) (*connect.Response[T], error) {
	if err != nil {
		return nil, toConnect(err)
	}
	return connect.NewResponse(response), nil
}

func (s *Service) source() (archive.LogSource, error) {
	credentials := s.core.Node.Credentials()
	_, withheld := s.core.Standing()
	return archive.LogSource{
		Log: s.core.Log, Cluster: credentials.Cluster(), Cores: credentials.Cores(), Credentials: credentials,
	}, withheld
}

// state returns the metadata. If current is set, they and the log have all that was acknowledged before the call.
func (s *Service) state(ctx context.Context, current bool) (metadata.State, error) {
	if current {
		if away, _ := s.core.Standing(); away != "" {
			return metadata.State{}, errors.New(away)
		}
		if err := s.core.Decide(ctx, metadata.Barrier{}); err != nil {
			return metadata.State{}, err
		}
	}
	metaTable, _, err := s.core.Metadata(ctx)
	return metaTable.State, err
}

// GetHead implements ArchiveService.
func (s *Service) GetHead(ctx context.Context, r *connect.Request[v1.GetHeadRequest],
) (*connect.Response[v1.GetHeadResponse], error) {
	state, stateErr := s.state(ctx, r.Msg.GetCurrent())
	source, err := s.source()
	if err := cmp.Or(stateErr, err); err != nil {
		return nil, toConnect(err)
	}
	head, err := source.Head(ctx, true)
	if kept := max(state.TrimPoint(), 1); head.Oldest.FirstIndex > kept { // A new archive would begin too late.
		err = fmt.Errorf("this core lacks the commands %d to %d, which others keep", kept, head.Oldest.FirstIndex-1)
	}
	var offers []stream.Offer
	for _, snapshot := range state.Snapshots() {
		offers = append(offers, stream.Offer{Snapshot: snapshot.Snapshot})
	}
	var replaced [][]byte
	for _, r := range state.Replaced {
		if text, err := r.Snapshot.MarshalText(); err == nil {
			replaced = append(replaced, text)
		}
	}
	return respond(&v1.GetHeadResponse{
		Manifest: attested(head.Manifest), Headers: head.Last.Append(head.Oldest.Append(head.First.Append(nil))),
		Catalog: stream.NewCatalog(0, offers).Append(nil), Revocations: source.Credentials.Revocations(), Replaced: replaced,
		Cores: s.core.Addresses(),
	}, err)
}

func attested(s archive.Signed) *v1.Attested {
	return &v1.Attested{Content: s.Content, Attestation: s.Attestation}
}

// GetCheckpoint implements ArchiveService.
func (s *Service) GetCheckpoint(ctx context.Context, r *connect.Request[v1.GetCheckpointRequest],
) (*connect.Response[v1.GetCheckpointResponse], error) {
	source, err := s.source()
	isWanted := func(block uint64) bool { return block > r.Msg.GetAboveBlock() }
	if err == nil && r.Msg.GetMake() && !slices.ContainsFunc(s.core.Log.Checkpoints(), isWanted) {
		err = s.decide(ctx, metadata.Checkpoint{})
	}
	if err != nil {
		return nil, toConnect(err)
	}
	checkpoint, err := source.Checkpoint(ctx, r.Msg.GetEpoch(), r.Msg.GetBlock(), r.Msg.GetAboveBlock())
	s.core.Pacer.Wait(ctx.Done(), len(checkpoint.Content))
	return respond(&v1.GetCheckpointResponse{Checkpoint: attested(checkpoint)}, err)
}

// ReadChunks implements ArchiveService.
func (s *Service) ReadChunks(ctx context.Context, r *connect.Request[v1.ReadChunksRequest],
	out *connect.ServerStream[v1.ReadChunksResponse],
) error {
	in := codec.NewReader(r.Msg.GetSnapshot())
	snapshot := stream.ReadSnapshot(in)
	if err := in.Close(); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if !s.core.HasSnapshot(snapshot) {
		return connect.NewError(connect.CodeNotFound, errors.New("this core has no good copy"))
	}
	for place := range snapshot.Chunks() {
		chunk, err := s.core.Log.ReadChunk(snapshot, place)
		if err != nil {
			return toConnect(err)
		}
		s.core.Pacer.Wait(ctx.Done(), len(chunk))
		if err := out.Send(&v1.ReadChunksResponse{Data: chunk}); err != nil {
			return err
		}
	}
	return nil
}

// ReadRuns implements ArchiveService. A core that has lost the others still sends all that it has.
func (s *Service) ReadRuns(ctx context.Context, r *connect.Request[v1.ReadRunsRequest],
	out *connect.ServerStream[v1.ReadRunsResponse],
) error {
	source, err := s.source()
	if err != nil {
		return toConnect(err)
	}
	defer s.writers.add(r.Msg.GetReadsFormat())()
	sender := &runSender{out: out, pace: func(bytes int) { s.core.Pacer.Wait(ctx.Done(), bytes) }}
	source.Await = func(ctx context.Context) error {
		if away, withheld := s.core.Standing(); withheld != nil || away != "" {
			return cmp.Or(withheld, errors.New(away))
		}
		if time.Since(sender.sentAt) >= beatEvery {
			return sender.send(new(v1.ReadRunsResponse))
		}
		return wake.After(ctx, pollEvery)
	}
	wanted := archive.Range{Epoch: r.Msg.GetEpoch(), First: max(r.Msg.GetFirstBlock(), 1), Last: r.Msg.GetLastBlock()}
	err = source.Stream(ctx, wanted, sender)
	if lack, is := errors.AsType[*archive.LackError](err); is {
		if !lack.Trimmed && s.core.Filling() { // A writer may give up what it is told is lacking.
			return toConnect(errors.New("the core is still fetching those blocks from the others; try again"))
		}
		return out.Send(&v1.ReadRunsResponse{
			LackedBlock: lack.End.Block, LackedBeforeIndex: lack.End.NextIndex, Trimmed: lack.Trimmed,
		})
	}
	return toConnect(err)
}

// runSender is an archive.RunSink.
type runSender struct {
	out    *connect.ServerStream[v1.ReadRunsResponse]
	pace   func(bytes int)
	unsent []byte
	sentAt time.Time
}

func (s *runSender) Add(content ...[]byte) error {
	for _, part := range content {
		s.unsent = append(s.unsent, part...)
	}
	if len(s.unsent) < sendBytes {
		return nil
	}
	return s.send(new(v1.ReadRunsResponse))
}

func (s *runSender) Seal(attestation []byte, lastBlock uint64) error {
	return s.send(&v1.ReadRunsResponse{Attestation: attestation, LastBlock: lastBlock})
}

func (s *runSender) send(response *v1.ReadRunsResponse) error {
	s.pace(len(s.unsent))
	response.Content, s.unsent, s.sentAt = s.unsent, s.unsent[:0], time.Now()
	return s.out.Send(response)
}
