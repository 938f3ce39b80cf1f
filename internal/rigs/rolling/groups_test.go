package rolling

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/stream"
)

// The racers count up under both routeKeys at once. staleKey is written once, before the upgrade.
const routes, staleKey = "route/", "stale"

var routeKeys = []string{routes + "a", routes + "b"}

// race is groups that are offered during an upgrade. Each has a number of its own.
type race struct {
	*cluster
	// client is dialed before the upgrade.
	client  *tidewater.Client
	submits []tidewaterv1connect.SubmitServiceClient
	views   []tidewaterv1connect.LatestServiceClient
	offers  atomic.Uint64
	// ends has each offer's first index, or 0 if it must never be delivered. It lacks those whose end is unknown.
	ends sync.Map
	wins atomic.Int64
}

// count is the data of a group's commands.
type count struct{ Count, Offer uint64 }

func TestGroupsAreRefusedUntilFinalizeAndJudgedFromThen(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	c := startCluster(t, upgrade{processtest.LastRelease(t), processtest.Program(t), uint32(stream.Format6)}, 3, 2)
	r := c.startRace()
	first := c.submit(c.older)
	stale := r.positionAfter(first)
	c.succeeds(c.older, "submit", "--dir", c.Dir, "--key", staleKey, "{}")
	l := c.startLoad(2, 100, first)

	r.checkRefusals(stale)
	for _, p := range []struct {
		program string
		order   []int
	}{{c.newer, []int{0, 1, 2, 3, 4}}, {c.older, []int{3, 4, 0, 1, 2}}, {c.newer, []int{3, 0, 1, 2, 4}}} {
		for _, node := range p.order {
			r.rollWithServices(p.program, node)
			r.checkRefusals(stale)
		}
	}

	racing, stop := context.WithCancel(c.ctx)
	var racers sync.WaitGroup
	defer racers.Wait()
	defer stop()
	for node := range c.Nodes {
		racers.Go(func() { r.countUp(racing, node) })
	}
	l.awaitMore(20)
	if r.wins.Load() > 0 {
		t.Fatal("a group was committed before finalize")
	}
	c.succeeds(c.newer, "finalize", "--dir", c.Dir, "--yes")
	c.hasFormat(uint32(stream.Format7))
	r.checkStaleLoses(stale)
	for node := range c.Nodes { // What the cores remember is read from their disks.
		r.awaitWins(5)
		c.roll(c.newer, node)
	}
	r.awaitWins(5)
	r.checkStaleLoses(stale)
	stop()
	racers.Wait()
	l.finish()
	r.checkStream(first)
}

func (c *cluster) startRace() *race {
	client, err := tidewater.Dial(c.ctx, c.credentials(devcluster.Client), c.Nodes.Addresses(identity.Core))
	c.must(err)
	c.Cleanup(client.Close)
	r := &race{cluster: c, client: client}
	for _, n := range c.Nodes {
		http := transport.HTTPClientUntil(c.ctx, c.administrator.Credentials, nil, n.Role)
		r.submits = append(r.submits, tidewaterv1connect.NewSubmitServiceClient(http, n.API, connect.WithGRPC()))
		if n.Role == identity.Receiver {
			r.views = append(r.views, tidewaterv1connect.NewLatestServiceClient(http, n.API, connect.WithGRPC()))
		}
	}
	return r
}

func (c *cluster) positionAfter(index uint64) tidewater.Position {
	var at tidewater.Position
	line := c.succeeds(c.older, "tail", "--dir", c.Dir, "--json", "--from", fmt.Sprint(index), "--count", "1")
	c.must(json.Unmarshal([]byte(line), &at))
	at.Index++
	return at
}

// rollWithServices gives a depot the flags that only the newer program knows.
func (r *race) rollWithServices(program string, node int) {
	n := &r.Nodes[node]
	if i := slices.Index(n.Argv, "--latest"); i > 0 {
		n.Argv = n.Argv[:i]
		r.restart(node, program)
		r.await(func() []string { // The view is a worker, and is missed until then.
			if _, stderr, err := r.run(program, "retire", "--dir", r.Dir, n.Name+"/latest"); err != nil {
				return []string{stderr}
			}
			return nil
		})
		r.awaitHealth()
		return
	}
	if n.Role == identity.Receiver {
		n.Argv = append(n.Argv, "--latest", routes, "--submit-as", r.credentials(devcluster.Client))
	}
	r.roll(program, node)
}

// offer sends a group to a node. since may be nil.
func (r *race) offer(node int, value uint64, since *v1.Position) (*v1.SubmitGroupResponse, error) {
	offer := r.offers.Add(1)
	data, _ := json.Marshal(count{value, offer}) // It cannot fail.
	request := &v1.SubmitGroupRequest{UnchangedSince: since}
	for _, key := range routeKeys {
		request.Commands = append(request.Commands, &v1.KeyedCommand{Key: key, Data: data})
	}
	answer, err := r.submits[node].SubmitGroup(r.ctx, connect.NewRequest(request))
	if err != nil {
		if code := connect.CodeOf(err); code == connect.CodeUnimplemented || code == connect.CodeAborted {
			r.ends.Store(offer, uint64(0))
		}
		return nil, err
	}
	r.ends.Store(offer, answer.Msg.GetIndex())
	return answer.Msg, nil
}

func wirePosition(p tidewater.Position) *v1.Position {
	return &v1.Position{FromIndex: p.Index, Epoch: p.Epoch, Proof: p.Proof}
}

// checkRefusals offers groups in every way. Whatever is of the newer program must name the remedy.
func (r *race) checkRefusals(stale tidewater.Position) {
	r.Helper()
	for node, n := range r.Nodes {
		for _, since := range []*v1.Position{nil, wirePosition(stale)} {
			r.await(func() []string {
				answer, err := r.offer(node, 0, since)
				if code := connect.CodeOf(err); code == connect.CodeUnavailable || code == connect.CodeAborted { // It has just started.
					return []string{err.Error()}
				} else if code != connect.CodeUnimplemented || n.Argv[0] == r.newer && !strings.Contains(err.Error(), "finalize") {
					r.Fatalf("before finalize, %s answers a group with %v, %v", n.Name, answer, err)
				}
				return nil
			})
		}
	}
	for _, since := range []*tidewater.Position{nil, &stale} {
		group := tidewater.Group{Commands: []tidewater.KeyedCommand{{Key: routeKeys[0], Data: []byte("{}")}}, UnchangedSince: since}
		if index, err := r.client.SubmitGroup(r.ctx, group); !errors.Is(err, tidewater.ErrRefused) || !strings.Contains(err.Error(), "finalize") {
			r.Fatalf("before finalize, the Go client ends a group with %d, %v", index, err)
		}
		_, err := r.client.SubmitKeyed(r.ctx, "probe", nil)
		r.must(err)
	}
	r.fails("finalize", r.newer, "submit", "--dir", r.Dir, "--key", routeKeys[0], "--together", "{}", "{}")
	r.fails("finalize", r.newer, "submit", "--dir", r.Dir, "--key", routeKeys[0], "--unchanged-since", stale.String(), "{}")
}

// checkStaleLoses stands on a position whose key was changed before the cores began to remember keys.
func (r *race) checkStaleLoses(stale tidewater.Position) {
	r.Helper()
	r.await(func() []string {
		group := tidewater.Group{Commands: []tidewater.KeyedCommand{{Key: routes + "c", Data: []byte("{}")}}, UnchangedSince: &stale, Check: []string{staleKey}}
		index, err := r.client.SubmitGroup(r.ctx, group)
		if errors.Is(err, tidewater.ErrRefused) { // Its core has yet to tell it.
			return []string{err.Error()}
		} else if !errors.Is(err, tidewater.ErrRejected) {
			r.Fatalf("a stale condition ends with %d, %v", index, err)
		}
		return nil
	})
}

// countUp reads the count at a depot, and offers the next to a node.
func (r *race) countUp(ctx context.Context, node int) {
	for wake.After(ctx, 20*time.Millisecond) == nil {
		got, err := r.views[node%len(r.views)].Get(ctx, connect.NewRequest(&v1.GetRequest{Keys: routeKeys}))
		if err != nil {
			continue // awaitWins fails if that lasts.
		}
		var counts [2]count
		for i, command := range got.Msg.GetCommands() {
			err = errors.Join(err, json.Unmarshal(command.GetData(), &counts[i]))
		}
		if err != nil || counts[0] != counts[1] {
			r.Errorf("a Get has %v: %v", counts, err)
			return
		}
		if answer, _ := r.offer(node, counts[0].Count+1, got.Msg.GetPosition()); answer.GetIndex() > 0 { // checkStream judges the other ends.
			r.wins.Add(1)
		}
	}
}

func (r *race) awaitWins(more int64) {
	r.Helper()
	want := r.wins.Load() + more
	r.await(func() []string {
		if r.wins.Load() < want {
			return []string{"no racer wins"}
		}
		return nil
	})
}

// checkStream wants each count once, as a whole group, and where it was acknowledged.
func (r *race) checkStream(from uint64) {
	last := r.submit(r.newer)
	at, seen := map[uint64]uint64{}, uint64(0)
	var head count
	for line := range strings.Lines(r.succeeds(r.newer, "tail", "--dir", r.Dir, "--json", "--from", fmt.Sprint(from), "--count", fmt.Sprint(last+1-from))) {
		var command struct {
			Index    uint64
			GroupEnd uint64 `json:"group_end"`
			Key      string
			Data     []byte
		}
		if r.must(json.Unmarshal([]byte(line), &command)); !strings.HasPrefix(command.Key, routes) {
			continue
		}
		var got count
		r.must(json.Unmarshal(command.Data, &got))
		if seen%2 == 0 {
			head, at[got.Offer] = got, command.Index
		}
		if got != head || got.Count != seen/2+1 || command.Key != routeKeys[seen%2] || command.Index != at[got.Offer]+seen%2 || command.GroupEnd != at[got.Offer]+1 {
			r.Fatalf("after %d commands of groups comes %+v, in %s", seen, got, line)
		}
		seen++
	}
	for offer, index := range r.ends.Range {
		if got := at[offer.(uint64)]; got != index {
			r.Errorf("offer %d is at index %d, and was told %d (0 is nowhere)", offer, got, index)
		}
	}
	r.Logf("%d of %d offers won", seen/2, r.offers.Load())
}
