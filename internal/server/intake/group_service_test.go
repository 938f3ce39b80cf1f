package intake_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/server/intake"
	"tidewater.example/tidewater/internal/stream"
)

// outcomeOf returns a SubmitGroup's index, its rejection or its error's code, as text.
func outcomeOf(t *testing.T, service tidewaterv1connect.SubmitServiceClient, client, seq uint64, g *v1.SubmitGroupRequest) string {
	g.Client, g.Seq = client, seq
	r, err := service.SubmitGroup(t.Context(), connect.NewRequest(g))
	switch {
	case err != nil:
		return connect.CodeOf(err).String()
	case r.Msg.GetRejected() != nil:
		return fmt.Sprint(strings.TrimPrefix(r.Msg.GetRejected().GetReason().String(), "REJECT_REASON_"), " ", r.Msg.GetRejected().GetChangedIndex())
	}
	return fmt.Sprint(r.Msg.GetIndex())
}

func TestSubmitGroup(t *testing.T) {
	c := newCluster(t, 1, sequencer.DefaultLimits)
	id, service := c.registered().ID(), c.listen()(identity.Client)
	c.serve()
	check := func(client, seq uint64, g *v1.SubmitGroupRequest, want string) {
		t.Helper()
		if got := outcomeOf(t, service, client, seq, g); got != want {
			t.Errorf("%v: got %s, want %s", g, got, want)
		}
	}
	check(id, 1, group(nil, "a", "b"), "unimplemented")
	check(0, 0, group(nil, "a", "b"), "unimplemented")
	c.finalize()
	check(id, 1, group(from(1), "a", "b"), "1")
	check(id, 1, group(from(1), "a", "b"), "1")
	check(id, 3, group(from(2), "c", "b"), "CHANGED 2")
	check(id, 3, group(from(2), "c", "b"), "UNSPECIFIED 0")
	// Used numbers, with another condition, a part of the commands, or more of them.
	check(id, 3, group(from(3), "c", "b"), "already_exists")
	check(id, 1, group(from(1), "a"), "already_exists")
	check(id, 2, group(nil, "b"), "already_exists")
	check(id, 4, group(nil, "b", "tail"), "already_exists")
	check(id, 6, group(nil, "early", "too"), "failed_precondition")
	check(id, 5, group(from(99), "c"), "OTHER_HISTORY 0")
	check(id+99, 1, group(nil, "a", "b"), "not_found")
	check(id, 0, group(nil, "a"), "invalid_argument")
	check(0, 0, group(from(3), "b", "c"), "3")
	check(0, 0, group(from(3), "c"), "CHANGED 4")
	check(0, 0, group(from(99), "d"), "OTHER_HISTORY 0")
	for state, code := range map[intake.State]string{intake.Away("away"): "aborted", intake.Refusing("disk"): "resource_exhausted"} {
		c.setState(state)
		check(id, 6, group(from(5), "refused", "too"), code)
		check(0, 0, group(from(5), "refused"), code)
	}
	c.setState(intake.Refusing("disk"))
	check(id, 1, group(from(1), "a", "b"), "1")
	check(id, 3, group(from(2), "c", "b"), "UNSPECIFIED 0")
	c.expectLog("a", "b", "b", "c")
}

func numberedKeys(count int) (keys []string) {
	for i := range count {
		keys = append(keys, fmt.Sprint("k", i))
	}
	return keys
}

func checking(g *v1.SubmitGroupRequest, keys ...string) *v1.SubmitGroupRequest {
	g.Check = keys
	return g
}

func sized(sizes ...int) *v1.SubmitGroupRequest {
	g := new(v1.SubmitGroupRequest)
	for _, size := range sizes {
		g.Commands = append(g.Commands, &v1.KeyedCommand{Key: strings.Repeat("k", stream.MaxKeyBytes), Data: make([]byte, size)})
	}
	return g
}

func TestAGroupPastALimitIsRefusedOnEveryWay(t *testing.T) {
	c := newCluster(t, 1, sequencer.DefaultLimits).finalize()
	client, d := c.registered(), c.door()
	c.serve()
	ways := []tidewaterv1connect.SubmitServiceClient{
		d.service(identity.Client, "app", connect.WithGRPC()), d.service(identity.Client, "app", connect.WithProtoJSON()),
	}
	proof := history.Lineage{Epoch: epoch}.ProofAt(2, stream.Format7)
	for says, g := range map[string]*v1.SubmitGroupRequest{
		"has 0":              group(nil),
		"has 129":            group(nil, numberedKeys(129)...),
		"128 commands":       group(nil, make([]string, 100_000)...),
		"has 1048577":        sized(stream.MaxGroupBytes, 1),
		"255 bytes":          group(nil, "a", strings.Repeat("k", 256)),
		"write no key under": group(nil, "a", stream.LeasePrefix+"x"),
		"at most 128 keys":   checking(group(from(1), "a"), numberedKeys(128)...),
		"need a position":    checking(group(nil, "a"), "b"),
		"is empty":           checking(group(from(1), "a"), ""),
		"covers no key":      group(from(1), "", ""),
		"has no epoch":       group(&v1.Position{FromIndex: 2}, "a"),
		"give it whole":      group(&v1.Position{FromIndex: 2, Epoch: epoch.Number, Proof: proof + strings.Repeat("\n", 512)}, "a"),
		"cut short":          group(&v1.Position{FromIndex: 2, Epoch: epoch.Number, Proof: "AgOBgI"}, "a"),
	} {
		errs := []error{client.SubmitGroup(t.Context(), g).Err}
		expectError(t, errs[0], submit.ErrRefused, submit.ErrBadGroup)
		for _, service := range ways {
			_, err := service.SubmitGroup(t.Context(), connect.NewRequest(g))
			if errs = append(errs, err); connect.CodeOf(err) != connect.CodeInvalidArgument {
				t.Errorf("%s: %v", says, err)
			}
		}
		for _, err := range errs {
			if !strings.Contains(fmt.Sprint(err), says) {
				t.Errorf("got %v, want %q", err, says)
			}
		}
		piped := &v1.PipelineRequest{Client: client.ID(), FirstSeq: 1, Commands: [][]byte{nil}, Groups: []*v1.SubmitGroupRequest{g}}
		if err := c.call("app").Send(piped); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%s, in a pipeline: %v", says, err)
		}
	}
	later := group(nil, "a")
	later.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	if got := outcomeOf(t, ways[0], 0, 0, later); got != "invalid_argument" {
		t.Errorf("with an unknown field: %s", got)
	}
	c.expectLog()

	largest := sized(slices.Repeat([]int{stream.MaxGroupBytes / stream.MaxGroupCommands}, stream.MaxGroupCommands)...)
	largest.UnchangedSince, largest.Check = from(1), append(numberedKeys(126), largest.Commands[0].GetKey(), stream.LeasePrefix+"x")
	if got := outcomeOf(t, ways[1], 0, 0, largest); got != "1" || len(c.delivered()) != stream.MaxGroupCommands {
		t.Errorf("a group at every limit: %s", got)
	}
}

func TestARequestOfCountlessGroupsIsRefusedBeforeItIsDecoded(t *testing.T) {
	many := func(count int, g *v1.SubmitGroupRequest) *v1.PipelineRequest {
		return &v1.PipelineRequest{Groups: slices.Repeat([]*v1.SubmitGroupRequest{g}, count)}
	}
	for _, request := range []*v1.PipelineRequest{
		many(10_000, group(nil)), many(100, group(nil, make([]string, 100)...)), many(100, checking(group(nil), make([]string, 100)...)),
	} {
		encoded, err := proto.Marshal(request)
		if err != nil {
			t.Fatal(err)
		}
		expectError(t, submit.Unmarshal(encoded, new(v1.PipelineRequest)), submit.ErrTooManyCommands)
	}
}
