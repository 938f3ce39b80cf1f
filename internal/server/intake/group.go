package intake

// A group is one entry of the queue, and gets one answer, for all its numbers.

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/network/rpc"
)

// errNotFinalized has the code with which v0.5.0 answers SubmitGroup.
func errNotFinalized() error { return rpc.Refusal(connect.CodeUnimplemented, submit.ErrNotFinalized) }

// group is one of a request, ready for the queue.
type group struct {
	sequencer.Group
	digests []sequencer.Digest
	bytes   int
	// since is the position of its condition, if it has one, and judgedBy the history that has judged that.
	since    history.Position
	judgedBy history.Lineage
}

func groupsOf(requests []*v1.SubmitGroupRequest) []group {
	groups := make([]group, len(requests))
	for i, r := range requests {
		g := &groups[i]
		g.Commands = make([]sequencer.Keyed, len(r.GetCommands()))
		for j, command := range r.GetCommands() {
			g.Commands[j] = sequencer.Keyed{Key: []byte(command.GetKey()), Data: command.GetData()}
		}
		if r.GetUnchangedSince() != nil {
			g.since = submit.PositionOf(r.GetUnchangedSince())
			g.Condition = &sequencer.Condition{From: g.since.Index, OtherHistory: true} // until it is judged
			for _, key := range r.GetCheck() {
				g.Condition.Check = append(g.Condition.Check, []byte(key))
			}
		}
		g.digests, g.bytes = g.Digests(), (&sequencer.Submitted{Group: &g.Group}).Bytes()
	}
	return groups
}

func countCommands(groups []*v1.SubmitGroupRequest) (n int) {
	for _, g := range groups {
		n += len(g.GetCommands())
	}
	return n
}

// checkAllowed fails if the caller may not write one of a group's keys.
func (s *caller) checkAllowed(g *v1.SubmitGroupRequest) error {
	for _, command := range g.GetCommands() {
		if err := s.allowed.Check(command.GetKey()); err != nil {
			return err
		}
	}
	return nil
}

var reasons = [...]v1.RejectReason{
	sequencer.Changed:      v1.RejectReason_REJECT_REASON_CHANGED,
	sequencer.TooOld:       v1.RejectReason_REJECT_REASON_TOO_OLD,
	sequencer.OtherHistory: v1.RejectReason_REJECT_REASON_OTHER_HISTORY,
}

// answerGroup settles the group that has the number seq, and returns the number after it. A verdict on one
// number holds for all, since each one's digest covers the whole group, and its own place in that.
func (s *caller) answerGroup(seq uint64, own unanswered, verdict v1.Verdict, o *sequencer.Outcome) (end uint64) {
	first, count := seq-uint64(own.place), uint64(own.size)
	for n := range count {
		s.settle(first + n)
	}
	switch verdict {
	case v1.Verdict_VERDICT_REJECTED:
		why := &v1.Rejected{Reason: reasons[o.Reason], ChangedIndex: o.ChangedIndex}
		s.answer(&v1.Answer{Verdict: verdict, FirstSeq: first, Count: count, Rejected: why})
	case v1.Verdict_VERDICT_COMMITTED:
		s.answerUsed(verdict, first, count, o.Index+first-o.Seq)
	default:
		s.answerUsed(verdict, first, count, 0)
	}
	return first + count
}

func (v service) SubmitGroup(
	ctx context.Context, request *connect.Request[v1.SubmitGroupRequest],
) (*connect.Response[v1.SubmitGroupResponse], error) {
	r, s := request.Msg, visitOf(ctx).caller
	v.in.keep(s, submit.GroupBytes(r))
	if err := submit.CheckGroup(r); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := s.checkAllowed(r); err != nil {
		return nil, rpc.Refusal(connect.CodePermissionDenied, rpc.Brief(err))
	}
	if r.GetClient() == 0 && r.GetSeq() == 0 && r.GetTurn() == 0 {
		return v.submitGroupAnonymously(ctx, r)
	}
	attempt := &v1.PipelineRequest{Client: r.GetClient(), Turn: r.GetTurn(), FirstSeq: r.GetSeq(), Groups: []*v1.SubmitGroupRequest{r}}
	r.Client, r.Seq, r.Turn = 0, 0, 0
	answer, err := v.verdictOn(ctx, attempt)
	if err != nil {
		return nil, err
	}
	return groupResponse(attempt.GetClient(), attempt.GetFirstSeq(), answer.GetIndex(), answer.GetRejected()), nil
}

func (v service) submitGroupAnonymously(ctx context.Context, r *v1.SubmitGroupRequest) (*connect.Response[v1.SubmitGroupResponse], error) {
	ctx, cancel := context.WithTimeout(ctx, maxUnaryWait)
	defer cancel()
	// The name's callers share one client, so a wait for the position must come before that.
	switch foreign, err := v.in.judgeAlone(ctx, submit.PositionOf(r.GetUnchangedSince())); {
	case err != nil:
		return nil, err
	case foreign: // It cannot be a repeat.
		return groupResponse(0, 0, 0, &v1.Rejected{Reason: v1.RejectReason_REJECT_REASON_OTHER_HISTORY}), nil
	}
	client, result := v.in.anonymous.submit(v.in, visitOf(ctx).caller.name, func(c *submit.Client) submit.Result { return c.SubmitGroup(ctx, r) })
	if rejected, is := errors.AsType[*submit.RejectedError](result.Err); is {
		return groupResponse(client, result.Seq, 0, rejected.Proto()), nil
	}
	if result.Err != nil {
		return nil, anonymousError(result.Err)
	}
	return groupResponse(client, result.Seq, result.Index, nil), nil
}

// judgeAlone reports whether the position of a group that is in no request is foreign. It fails unless the core serves groups.
func (in *Intake) judgeAlone(ctx context.Context, at history.Position) (foreign bool, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.state == Serving && !in.applied.takesGroups {
		return false, errNotFinalized()
	}
	groups := []group{{Group: sequencer.Group{Condition: &sequencer.Condition{OtherHistory: true}}, since: at}}
	if err := in.judge(ctx, groups, false); err != nil {
		return false, err
	}
	return groups[0].Condition.OtherHistory, in.state.refusal()
}

func groupResponse(client, seq, index uint64, rejected *v1.Rejected) *connect.Response[v1.SubmitGroupResponse] {
	r := &v1.SubmitGroupResponse{Client: client, Seq: seq, Verdict: &v1.SubmitGroupResponse_Index{Index: index}}
	if rejected != nil {
		r.Verdict = &v1.SubmitGroupResponse_Rejected{Rejected: rejected}
	}
	return connect.NewResponse(r)
}
