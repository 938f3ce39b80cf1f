package gateway

// A core that has yet to reach a group's position takes in nothing more of that pipeline, until it has or a read index says
// that it never will. So only positions that the history is known to have reached enter the shared one.

import (
	"context"
	"fmt"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/history"
)

// submitGroup submits a group without an id, which cannot be a repeat.
func (s *Server) submitGroup(ctx context.Context, u *uplink, group *v1.SubmitGroupRequest) submit.Result {
	if at := submit.PositionOf(group.GetUnchangedSince()); !s.hasReached(u, at) {
		end, err := s.current.ReadIndex(ctx)
		if err != nil {
			return submit.Result{Err: fmt.Errorf("%w: %w", submit.ErrRefused, err)}
		}
		s.reach(u, end.Index, end.Next.NextEpoch)
		if end.Excludes(at) {
			return submit.Result{Err: &submit.RejectedError{Reason: v1.RejectReason_REJECT_REASON_OTHER_HISTORY}}
		}
	}
	result := u.SubmitGroup(ctx, group)
	if result.Err == nil { // A caller may go on from its own group, before the stream has brought that here.
		s.reach(u, result.Index+uint64(len(group.GetCommands()))-1, 0)
	}
	return result
}

func (s *Server) hasReached(u *uplink, at history.Position) bool {
	last, _ := s.board.Beyond(0)
	s.mu.Lock()
	defer s.mu.Unlock()
	known := u.reached
	known.Index = max(known.Index, last)
	return !known.Excludes(at)
}

func (s *Server) reach(u *uplink, index, epoch uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u.reached.Index, u.reached.Next.NextEpoch = max(u.reached.Index, index), max(u.reached.Next.NextEpoch, epoch)
}
