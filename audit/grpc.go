package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	rpc "tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/audit/history"
)

// submitPipelined sends runs of commands over gRPC. Each call goes to any core, and
// begins at the oldest command that is not known to be committed.
func (w *workload) submitPipelined(random *rand.Rand) {
	next := history.Name{Client: w.register(random), Seq: 1}
	for w.pace(upTo(random, 200*time.Millisecond)) {
		run := make([]command, 1+random.IntN(40))
		for i := range run {
			run[i] = w.newCommand(random, 0)
		}
		for tries := 0; len(run) > 0 && sleep(w.ctx, 30*time.Millisecond); tries++ {
			done := w.callPipeline(pick(random, w.cores), tryTime(random, tries), next, run)
			run, next.Seq = run[done:], next.Seq+uint64(done)
		}
	}
}

// callPipeline returns how many of the commands, from the first on, were committed.
func (w *workload) callPipeline(core string, timeout time.Duration, first history.Name, run []command) (done int) {
	ctx, cancel := context.WithTimeout(w.ctx, timeout)
	defer cancel()
	call := rpc.NewSubmitServiceClient(w.streams.client, w.streams.url(core), connect.WithGRPC()).Pipeline(ctx)
	attempts := make([]history.Attempt, len(run))
	for i, c := range run {
		a := begin(outside, c.number, c.bytes())
		a.Core, a.Name, a.Outcome = core, history.Name{Client: first.Client, Seq: first.Seq + uint64(i)}, history.Unknown
		attempts[i] = a
	}
	var sender sync.WaitGroup
	sender.Go(func() { // Receive tells of a failure
		for i, c := range run {
			_ = call.Send(&v1.PipelineRequest{Client: first.Client, FirstSeq: attempts[i].Name.Seq, Commands: [][]byte{c.bytes()}})
		}
		_ = call.CloseRequest()
	})
	committed := map[uint64]bool{}
	for response, err := call.Receive(); err == nil; response, err = call.Receive() {
		for _, answer := range response.Answers {
			// Other verdicts may be meant for an earlier call, and leave a command unknown.
			outcome := map[v1.Verdict]history.Outcome{
				v1.Verdict_VERDICT_COMMITTED: history.Committed, v1.Verdict_VERDICT_EXPIRED: history.Expired, v1.Verdict_VERDICT_FORGOTTEN: history.Forgotten,
			}[answer.Verdict]
			for _, a := range attempts {
				if offset := a.Name.Seq - answer.FirstSeq; outcome != "" && offset < answer.Count {
					a.Outcome, a.Index, committed[a.Name.Seq] = outcome, answer.Index+offset, true
					w.end(a)
				}
			}
		}
	}
	cancel()
	sender.Wait()
	_ = call.CloseResponse()
	for _, a := range attempts {
		if !committed[a.Name.Seq] {
			w.end(a)
		}
	}
	for committed[first.Seq+uint64(done)] {
		done++
	}
	return done
}

// grpcSource subscribes over gRPC, at each of some nodes in turn.
type grpcSource struct {
	*workload
	nodes []string
	turn  time.Duration
}

func (grpcSource) Close() error { return nil }

func (s grpcSource) Subscribe(ctx context.Context, at tidewater.Position) iter.Seq2[tidewater.Command, error] {
	return func(yield func(tidewater.Command, error) bool) {
		for i := 0; sleep(ctx, 20*time.Millisecond); i++ {
			if !s.call(ctx, s.nodes[i%len(s.nodes)], &at, yield) {
				return
			}
		}
		yield(tidewater.Command{}, ctx.Err())
	}
}

func commandOf(c *v1.Command, in *v1.SubscribeResponse) tidewater.Command {
	return tidewater.Command{Index: c.Index, Epoch: in.Epoch, Client: c.Client, Seq: c.Seq, Data: c.Data, Time: c.Time.AsTime(),
		LeaseTime: time.UnixMicro(int64(c.LeaseTimeUs)), Proof: in.Proof, Sender: c.Sender, Key: []byte(c.Key), GroupEnd: c.GroupEnd}
}

// call reports whether the subscription goes on.
func (s grpcSource) call(ctx context.Context, node string, at *tidewater.Position, yield func(tidewater.Command, error) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, s.turn)
	defer cancel()
	client := rpc.NewSubscribeServiceClient(s.streams.client, s.streams.url(node), connect.WithGRPC())
	stream, err := client.Subscribe(ctx, connect.NewRequest(&v1.SubscribeRequest{FromIndex: at.Index, Epoch: at.Epoch, Proof: at.Proof}))
	if err != nil {
		return true
	}
	defer func() { cancel(); _ = stream.Close() }()
	for stream.Receive() {
		if all := stream.Msg().Commands; len(all) > 0 {
			s.notePageEnd("a gRPC response of "+node, all[len(all)-1].Index, stream.Msg().Epoch)
		}
		for _, got := range stream.Msg().Commands {
			c := commandOf(got, stream.Msg())
			if *at = c.Next(); !yield(c, nil) {
				return false
			}
		}
	}
	s.mustBeSound(fmt.Sprint(stream.Err()))
	failure, ok := errors.AsType[*connect.Error](stream.Err())
	if !ok || len(failure.Details()) == 0 {
		return true
	}
	detail, err := failure.Details()[0].Value()
	switch detail := detail.(type) {
	case *v1.Trimmed:
		err = &tidewater.TrimmedError{Oldest: detail.OldestIndex}
	case *v1.EpochChanged:
		err = &tidewater.EpochError{Epoch: detail.Epoch, FirstIndex: detail.FirstIndex}
	case *v1.UnknownHistory:
		err = &tidewater.UnknownHistoryError{Epoch: detail.Epoch}
	default:
		err = errors.Join(failure, err)
	}
	yield(tidewater.Command{}, err)
	return false
}
