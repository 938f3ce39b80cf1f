package archives

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"unicode"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// maxLocationBytes bounds a location, which every tick carries.
	maxLocationBytes = 512
	maxTokenBytes    = 128
)

// ListArchives implements ArchiveService.
func (s *Service) ListArchives(ctx context.Context, _ *connect.Request[v1.ListArchivesRequest],
) (*connect.Response[v1.ListArchivesResponse], error) {
	state, err := s.state(ctx, false)
	return respond(&v1.ListArchivesResponse{Archives: s.measure(state).archives}, err)
}

// RegisterArchive implements ArchiveService.
func (s *Service) RegisterArchive(ctx context.Context, r *connect.Request[v1.RegisterArchiveRequest],
) (*connect.Response[v1.RegisterArchiveResponse], error) {
	metaChange := metadata.RegisterArchive{Name: r.Msg.GetName(), ID: r.Msg.GetId(), Location: r.Msg.GetLocation()}
	err := errors.Join(identity.CheckName(metaChange.Name), identity.CheckName(metaChange.ID))
	if len(metaChange.Location) > maxLocationBytes || strings.ContainsFunc(metaChange.Location, unicode.IsControl) {
		err = fmt.Errorf("an archive's location must be plain text of up to %d bytes", maxLocationBytes)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	state, err := s.state(ctx, true)
	if err != nil {
		return nil, toConnect(err)
	}
	held, taken := state.Archives[metaChange.Name]
	if !taken && len(state.Archives) > 0 { // The rules of format 6 would grant it.
		return nil, toConnect(state.Archives.RefuseAnother().Err())
	}
	if r.Msg.GetReplace() || archive.Succeeds(metaChange.ID, held.ID) {
		metaChange.Replaces = held.ID
	}
	return respond(&v1.RegisterArchiveResponse{}, s.decide(ctx, metaChange))
}

// ReportArchive implements ArchiveService. It takes word only of a block that this log has too.
func (s *Service) ReportArchive(ctx context.Context, r *connect.Request[v1.ReportArchiveRequest],
) (*connect.Response[v1.ReportArchiveResponse], error) {
	reach, branch := stream.ReadHeader(codec.NewReader(r.Msg.GetHeader())), s.core.Log.Last().Branch.Number
	source, err := s.source()
	if err == nil && (source.Header(reach.Number) != reach || r.Msg.GetEpoch() != s.core.Log.Bootstrap().Epoch.Number) {
		err = fmt.Errorf("this core's log does not have the archive's block %d", reach.Number)
	}
	if err == nil {
		err = s.decide(ctx, metadata.ReportArchive{
			ID: r.Msg.GetId(), NextIndex: reach.NextIndex(), Time: reach.Time, Problem: r.Msg.GetProblem(), Branch: branch,
			ReadsFormat: stream.FormatOf(r.Msg.GetReadsFormat()),
		})
	}
	return respond(&v1.ReportArchiveResponse{}, err)
}

// PassToken implements ArchiveService.
func (s *Service) PassToken(ctx context.Context, r *connect.Request[v1.PassTokenRequest],
) (*connect.Response[v1.PassTokenResponse], error) {
	pass := metadata.PassToken{ID: r.Msg.GetId(), From: r.Msg.GetFrom(), To: r.Msg.GetTo(), Chosen: r.Msg.GetChosen()}
	if pass.To == "" || max(len(pass.ID), len(pass.From), len(pass.To)) > maxTokenBytes {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("an id and a token have 1 to %d bytes", maxTokenBytes))
	}
	state, err := s.state(ctx, false)
	if err == nil && state.FormatInForce() < stream.Format7 { // A core of v0.5.0 could not replay it.
		err = errors.New("an archive has no token until 'tidewater finalize'")
	}
	if err == nil {
		err = s.decide(ctx, pass)
	}
	if refused, is := errors.AsType[*metadata.RefusedError](err); is && refused.Refusal == metadata.TokenPassed {
		return respond(&v1.PassTokenResponse{}, nil)
	}
	return respond(&v1.PassTokenResponse{Passed: true}, err)
}

// ConfirmArchive implements ArchiveService.
func (s *Service) ConfirmArchive(ctx context.Context, r *connect.Request[v1.ConfirmArchiveRequest],
) (*connect.Response[v1.ConfirmArchiveResponse], error) {
	if r.Msg.GetEpoch() != s.core.Log.Bootstrap().Epoch.Number {
		return nil, toConnect(errors.New("this core's log has no such question"))
	}
	state, err := s.state(ctx, false)
	if away, _ := s.core.Standing(); away != "" {
		err = errors.New(away)
	}
	switch found, q := r.Msg, r.Msg.GetQuestion(); {
	case err != nil:
	case state.FormatInForce() >= stream.Format7:
		err = s.core.Clear(ctx, metadata.Clear{ID: found.GetId(), Branch: found.GetBranch(), NextIndex: found.GetNextIndex()})
	default:
		look := metadata.Look{AskedIn: q.GetAskedInBlock(), Expiring: q.GetExpiringBeforeIndex(), NextIndex: found.GetNextIndex()}
		err = s.core.Decide(ctx, metadata.ConfirmArchive{ID: found.GetId(), Look: look, Branch: found.GetBranch(), Arrives: found.GetArrives()})
	}
	return respond(&v1.ConfirmArchiveResponse{}, err)
}

// CancelTrim implements ArchiveService.
func (s *Service) CancelTrim(ctx context.Context, _ *connect.Request[v1.CancelTrimRequest],
) (*connect.Response[v1.CancelTrimResponse], error) {
	state, err := s.state(ctx, true)
	before := state.WaitingTrim(s.core.Log.Last())
	if err == nil {
		err = s.callOffTrim(ctx, state)
	}
	if err == nil {
		state, err = s.state(ctx, false)
	}
	if state.DeletedBefore() >= before { // The writer came first.
		before = 0
	}
	return respond(&v1.CancelTrimResponse{BeforeIndex: before}, err)
}

func (s *Service) callOffTrim(ctx context.Context, state metadata.State) error {
	if state.WaitingTrim(s.core.Log.Last()) == 0 {
		return nil
	}
	for _, metaChange := range state.Cancellation() {
		if err := s.decide(ctx, metaChange); err != nil {
			return err
		}
	}
	return nil
}

// NoteCopies implements ArchiveService.
func (s *Service) NoteCopies(ctx context.Context, r *connect.Request[v1.NoteCopiesRequest],
) (*connect.Response[v1.NoteCopiesResponse], error) {
	return respond(&v1.NoteCopiesResponse{}, s.decide(ctx, metadata.NoteCopies{ID: r.Msg.GetId(), Numbers: r.Msg.GetNumbers()}))
}

// ReleaseArchive implements ArchiveService.
func (s *Service) ReleaseArchive(ctx context.Context, r *connect.Request[v1.ReleaseArchiveRequest],
) (*connect.Response[v1.ReleaseArchiveResponse], error) {
	name := r.Msg.GetName()
	if err := identity.CheckName(name); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	state, err := s.state(ctx, true)
	if _, registered := state.Archives[name]; registered && err == nil {
		err = s.callOffTrim(ctx, state) // In format 6 the release would not stop a metadata change that is under way.
	}
	if err == nil {
		err = s.decide(ctx, metadata.ReleaseArchive{Name: name, Since: state.Archives[name].Since})
	}
	return respond(&v1.ReleaseArchiveResponse{}, err)
}

// decide sends its caller to another core at once, if this one has no majority.
func (s *Service) decide(ctx context.Context, metaChange metadata.Change) error {
	if away, _ := s.core.Standing(); away != "" {
		return errors.New(away)
	}
	return s.core.Decide(ctx, metaChange)
}
