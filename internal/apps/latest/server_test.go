package latest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/server/receiver"
)

// stage is a cluster of one core. It runs in real time, since Pebble's pools would carry channels from bubble to bubble.
type stage struct {
	*coretest.Cluster
	t      *testing.T
	ctx    context.Context
	client *tidewater.Client
}

func newStage(t *testing.T) stage {
	t.Parallel()
	return stageOn(t, coretest.Start(t))
}

func stageOn(t *testing.T, cluster *coretest.Cluster) stage {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return stage{cluster, t, ctx, cluster.Client()}
}

func (s stage) submit(keysAndData ...string) (last uint64) {
	s.t.Helper()
	for pair := range slices.Chunk(keysAndData, 2) {
		last = must(s.client.SubmitKeyed(s.ctx, pair[0], []byte(pair[1])))(s.t)
	}
	return last
}

func (s stage) trim(before uint64) {
	s.t.Helper()
	operator := admin.Client{Credentials: s.Credentials(identity.Operator, "operator")}
	check(s.t, operator.Trim(s.ctx, s.Addresses, before, true)[0].Err)
}

func (s stage) eventually(what string, holds func() bool) {
	s.t.Helper()
	for !holds() {
		if time.Sleep(10 * time.Millisecond); s.ctx.Err() != nil {
			s.t.Fatal("never: ", what)
		}
	}
}

// depot is a receiver with a view.
type depot struct {
	stage
	*tidewater.View
	receiver *tidewater.Receiver
	service  tidewaterv1connect.LatestServiceClient
	stop     func()
}

var depots atomic.Int32

func (s stage) start(config Config) depot {
	s.t.Helper()
	if config.Dir == "" {
		config.Dir = s.t.TempDir()
	}
	config.Application, config.PublishEvery, config.Logger = Name, cmp.Or(config.PublishEvery, 50*time.Millisecond), cmp.Or(config.Logger, quiet)
	server := must(New(config))(s.t)
	serve := func(c *receiver.Config) { c.Services = []receiver.Service{server} }
	d := depot{stage: s, receiver: must(tidewater.StartReceiver(s.ctx, s.ReceiverConfig(fmt.Sprint("depot-", depots.Add(1))), serve))(s.t)}
	d.View = must(tidewater.NewView(tidewater.ViewConfig{Credentials: s.File(identity.Client, "reader"), Addresses: []string{d.receiver.Addr()}}))(s.t)
	client := transport.HTTPClientUntil(s.ctx, s.Credentials(identity.Client, "reader"), nil, identity.Receiver)
	d.service = tidewaterv1connect.NewLatestServiceClient(client, "https://"+d.receiver.Addr(), connect.WithGRPC())
	ctx, cancel := context.WithCancel(s.ctx)
	var running sync.WaitGroup
	running.Go(func() { server.Run(ctx, d.receiver) })
	d.stop = func() {
		cancel()
		running.Wait()
		d.Close()
		check(s.t, d.receiver.Close())
	}
	s.t.Cleanup(d.stop)
	return d
}

func (s stage) publisher(keys ...string) depot {
	return s.start(Config{Prefixes: keys, Credentials: s.File(identity.Client, "publisher")})
}

// expect lists a prefix.
func (d depot) expect(prefix string, keysAndData ...string) {
	d.t.Helper()
	var got []string
	must(d.List(d.ctx, prefix, func(c tidewater.Command) error {
		got = append(got, string(c.Key), string(c.Data))
		return nil
	}))(d.t)
	if !slices.Equal(got, keysAndData) {
		d.t.Errorf("%q has %.40q, want %.40q", prefix, got, keysAndData)
	}
}

// awaitRefusal fails the test if a local read of a key is answered without a command before then.
func (d depot) awaitRefusal(key string, code connect.Code, cause string) {
	d.t.Helper()
	d.eventually(cause, func() bool {
		answer, err := d.service.Get(d.ctx, connect.NewRequest(&v1.GetRequest{Keys: []string{key}, Local: true}))
		if err == nil && len(answer.Msg.GetCommands()) == 0 {
			d.t.Fatalf("%s is said to have no command", key)
		}
		return err != nil && connect.CodeOf(err) == code && strings.Contains(err.Error(), cause) &&
			strings.Contains(d.receiver.Status().GetLatest().GetRefusal(), cause) && d.receiver.Status().GetWaitingFor() != ""
	})
}

func (d depot) awaitPublished(index uint64) {
	d.t.Helper()
	d.eventually("a snapshot", func() bool { return d.receiver.Status().GetLatest().GetPublishedIndex() >= index })
}

func TestACurrentReadHasEveryAcknowledgedCommand(t *testing.T) {
	s := newStage(t)
	d := s.start(Config{Prefixes: []string{"a/"}})
	var callers sync.WaitGroup
	for caller := range 8 {
		callers.Go(func() {
			key := fmt.Sprint("a/", caller)
			for i := range 60 {
				data := strings.Repeat("x", i%3)
				index := s.submit(key, data)
				last := s.submit("other", "x")
				got, at, err := d.Get(s.ctx, key, "a/none")
				if c, has := got[key]; err != nil || len(got) != min(len(data), 1) || has && (c.Index != index || string(c.Data) != data) || at.Index <= last {
					t.Errorf("after %q at %d, and index %d: %+v at %v, %v", data, index, last, got, at, err)
				}
			}
		})
	}
	callers.Wait()
}

func TestListingAndThenSubscribingMissesNothing(t *testing.T) {
	s := newStage(t)
	large := strings.Repeat("x", pageBytes)
	s.submit("a/1", large, "a/2", "old", "a/3", "old", "a0", "beside", "a/é", "old")
	d := s.start(Config{Prefixes: []string{"a"}})
	state := map[string]string{}
	apply := func(c tidewater.Command) {
		if state[string(c.Key)] = string(c.Data); len(c.Data) == 0 {
			delete(state, string(c.Key))
		}
	}
	var last uint64
	at := must(d.List(s.ctx, "a/", func(c tidewater.Command) error {
		if apply(c); last == 0 { // between the pages
			last = s.submit("a/0", "new", "a/1", "new", "a/2", "", "a/3", "new")
			d.expect("a/3", "a/3", "new")
		}
		return nil
	}))(t)
	if at.Index != 6 || at.Epoch == 0 || at.Proof == "" {
		t.Fatalf("the listing is at %v", at)
	}
	for command, err := range s.Subscriber().Keys("a/").Subscribe(s.ctx, at) {
		if apply(must(command, err)(t)); command.Index == last {
			break
		}
	}
	if want := map[string]string{"a/0": "new", "a/1": "new", "a/3": "new", "a/é": "old"}; !maps.Equal(state, want) {
		t.Errorf("got %.20q", state)
	}
}

func TestBadCallsAreRefused(t *testing.T) {
	s := newStage(t)
	large := strings.Repeat("x", tidewater.MaxCommandBytes)
	s.submit("a/1", large, "a/2", large, "a/3", large, "a/4", large)
	config := Config{Prefixes: []string{"a/"}, Dir: t.TempDir()}
	d := s.start(config)
	d.expect("a/", "a/1", large, "a/2", large, "a/3", large, "a/4", large)
	get := func(keys ...string) error {
		_, err := d.service.Get(s.ctx, connect.NewRequest(&v1.GetRequest{Keys: keys}))
		return err
	}
	list := func(prefix, page string) error {
		_, err := d.service.List(s.ctx, connect.NewRequest(&v1.ListRequest{Prefix: prefix, Page: page}))
		return err
	}
	page := must(d.service.List(s.ctx, connect.NewRequest(&v1.ListRequest{Prefix: "a/"})))(t).Msg.GetNextPage()
	check(t, errors.Join(list("a/", page), get("a/1", "a/2", "a/3"), get(slices.Repeat([]string{"a/"}, maxKeys)...)))
	expect := func(code connect.Code, errs ...error) {
		t.Helper()
		for i, err := range errs {
			if connect.CodeOf(err) != code {
				t.Errorf("call %d: %v, want %v", i, err, code)
			}
		}
	}
	expect(connect.CodeInvalidArgument, get(), get("a/1", ""), get("a/"+strings.Repeat("x", 254)), get(slices.Repeat([]string{"a/"}, maxKeys+1)...),
		list("a/", "?"), list("a/", page[:len(page)-1]), list("a/", page+"A"), list("a/1", page), list("a/"+strings.Repeat("x", 254), ""))
	expect(connect.CodeFailedPrecondition, get("a/1", "b"), get("a"), list("a", ""), list("", ""))
	expect(connect.CodeOutOfRange, get("a/1", "a/2", "a/3", "a/4"))

	d.stop()
	d = s.start(config)
	d.expect("a/5")
	expect(connect.CodeAborted, list("a/", page))
}

func TestAViewAnswersWithoutCoresOnlyIfItWasWhole(t *testing.T) {
	s := newStage(t)
	s.submit("a", "1")
	config := Config{Prefixes: []string{"a"}, Dir: t.TempDir()}
	d := s.start(config)
	d.expect("a", "a", "1")
	d.stop()
	check(t, s.Server.Close())

	d = s.start(config)
	if got, at, err := d.Local().Get(s.ctx, "a"); err != nil || string(got["a"].Data) != "1" || at.Index != 2 {
		t.Errorf("a local read after a restart: %v at %v, %v", got, at, err)
	}
	if _, err := d.service.Get(s.ctx, connect.NewRequest(&v1.GetRequest{Keys: []string{"a"}})); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a current read: %v", err)
	}
	s.start(Config{Prefixes: []string{"a"}}).awaitRefusal("a", connect.CodeUnavailable, "being built")
}

func TestOtherPrefixesTakeANewViewAndSpareTheOldOneUntilThen(t *testing.T) {
	s := newStage(t)
	s.submit("a", "1", "b", "2")
	dir := t.TempDir()
	for _, keys := range [][]string{{"a"}, {"a", "b"}} {
		d := s.start(Config{Prefixes: keys, Dir: dir})
		d.expect(keys[len(keys)-1], keys[len(keys)-1], fmt.Sprint(len(keys)))
		s.eventually("one database and the lock", func() bool { return len(must(os.ReadDir(dir))(t)) == 2 })
		d.stop()
	}
	s.trim(3)
	mistyped := s.start(Config{Prefixes: []string{"a", "c"}, Dir: dir})
	mistyped.awaitRefusal("a", connect.CodeFailedPrecondition, "no snapshot has all its prefixes")
	mistyped.stop()
	s.start(Config{Prefixes: []string{"b", "a", "ab"}, Dir: dir}).expect("b", "b", "2")
}

func TestAViewOfAnotherHistoryIsRebuilt(t *testing.T) {
	s := newStage(t)
	s.submit("a/1", "undone", "a/2", "undone")
	config := Config{Prefixes: []string{"a/"}, Dir: t.TempDir()}
	d := s.start(config)
	d.expect("a/1", "a/1", "undone")
	d.stop()
	s = stageOn(t, s.StartAnother())
	s.submit("a/2", "new", "b", "x", "b", "x")
	s.start(config).expect("a/", "a/2", "new")
}

func TestADamagedViewIsRebuilt(t *testing.T) {
	s := newStage(t)
	var want []string
	for i := range 200 {
		want = append(want, fmt.Sprintf("a/%03d", i), fmt.Sprint(time.Now().UnixNano()))
	}
	s.submit(want...)
	config := Config{Prefixes: []string{"a/"}, Dir: t.TempDir()}
	for _, damage := range []func(text []byte){nil, nil, func(text []byte) { text[len(text)/3]++ }, nil, func(text []byte) { clear(text) }} {
		tables := must(filepath.Glob(filepath.Join(config.Dir, "*", "*.sst")))(t) // the second start writes them
		if damage != nil && len(tables) == 0 {
			t.Fatal("there is no table to damage")
		}
		for _, table := range tables {
			if text := must(os.ReadFile(table))(t); damage != nil {
				damage(text)
				check(t, os.WriteFile(table, text, 0o600))
			}
		}
		d := s.start(config)
		d.expect("a/", want...)
		d.stop()
	}
}

func TestANewViewStartsFromASnapshotThatHasAllItsPrefixes(t *testing.T) {
	s := newStage(t)
	behind := Config{Prefixes: []string{"a/"}, Dir: t.TempDir()}
	s.submit("a/1", "old", "a/gone", "old")
	d := s.start(behind)
	d.expect("a/1", "a/1", "old")
	d.stop()
	last := s.submit("a/1", "1", "a/2", "2", "a/gone", "", "b/1", "3", "c/1", "4")
	holder := Config{Prefixes: []string{""}, Dir: t.TempDir()}
	d = s.start(holder)
	d.expect("c/", "c/1", "4")
	d.stop()

	wide := s.publisher("a/", "b/")
	wide.awaitPublished(last)
	s.trim(last + 1)
	s.start(behind).expect("a/", "a/1", "1", "a/2", "2")
	s.start(Config{Prefixes: []string{"a/2", "b/"}}).expect("b/", "b/1", "3")
	wider := s.start(Config{Prefixes: []string{"a/", "c/"}})
	wider.awaitRefusal("c/1", connect.CodeFailedPrecondition, "no snapshot has all its prefixes")
	if _, _, err := wider.Get(s.ctx, "a/1"); !errors.Is(err, tidewater.ErrNoView) {
		t.Errorf("the client gets %v", err)
	}

	// The line follows other keys, so that it holds no trim back.
	wide.awaitPublished(s.submit("other", "x"))
	wide.stop()
	last = s.submit("other", "y")
	holder.Credentials = s.File(identity.Client, "publisher")
	s.start(holder).awaitPublished(last)
	s.eventually("a wider snapshot is loaded", func() bool { return wider.receiver.Status().GetLatest().GetRefusal() == "" })
	wider.expect("c/", "c/1", "4")
}

func TestAPublisherNeverDropsAPrefixFromTheLine(t *testing.T) {
	s := newStage(t)
	first := s.publisher("a/", "b/")
	first.awaitPublished(s.submit("a/1", "1", "b/1", "2"))
	first.stop()
	s.submit("c/1", "3")
	for _, keys := range [][]string{{"a/"}, {"b/", "c/"}} {
		d := s.publisher(keys...)
		s.eventually("a warning", func() bool {
			return slices.ContainsFunc(d.receiver.Status().GetWarnings(), func(w string) bool { return strings.Contains(w, "this view would drop") })
		})
	}
	if index := s.Server.Status().GetSnapshotIndex(); index != 2 {
		t.Errorf("the newest snapshot is at index %d", index)
	}
}

// No second snapshot can have an index, so the wider one must wait for a command, but for no more than that.
func TestAWiderPublisherReplacesASnapshotAfterTheNextCommand(t *testing.T) {
	s := newStage(t)
	narrow := s.publisher("a/")
	narrow.awaitPublished(s.submit("b/1", "1"))
	narrow.stop()
	wide := s.start(Config{Prefixes: []string{"a/", "b/"}, Credentials: s.File(identity.Client, "publisher"), PublishEvery: time.Hour})
	wide.expect("b/", "b/1", "1")
	time.Sleep(time.Second) // for its first look; the test passes also without that
	wide.awaitPublished(s.submit("b/2", "2"))
}

// listener hears the messages of a log.
type listener func(string)

func (l listener) Write(line []byte) (int, error) {
	l(string(line))
	return len(line), nil
}

func TestAWiderPublisherRestsUntilACommandOfAnyKey(t *testing.T) {
	s := newStage(t)
	narrow := s.publisher("a/")
	narrow.awaitPublished(s.submit("b/1", "1"))
	narrow.stop()
	var looks atomic.Int32
	logger := slog.New(slog.NewTextHandler(listener(func(line string) {
		if strings.Contains(line, "needs a command") {
			looks.Add(1)
		}
	}), nil))
	wide := s.start(Config{Prefixes: []string{"a/", "b/"}, Credentials: s.File(identity.Client, "publisher"), PublishEvery: time.Hour, Logger: logger})
	s.eventually("its first look", func() bool { return looks.Load() > 0 })
	if time.Sleep(3 * time.Second); looks.Load() > 1 {
		t.Errorf("it has looked %d times in a quiet stream", looks.Load())
	}
	wide.awaitPublished(s.submit("other", "x"))
}

func TestADiskThatFailsCostsOnlyTheView(t *testing.T) {
	s := newStage(t)
	var failure atomic.Pointer[errorfs.InjectorFunc]
	failWith := func(err error, kinds ...errorfs.OpKind) {
		failure.Store(new(errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slices.Contains(kinds, op.Kind) {
				return err
			}
			return nil
		})))
	}
	failWith(nil)
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error { return (*failure.Load())(op) }))
	s.submit("a", "1")
	d := s.start(Config{Prefixes: []string{"a"}, Disk: disk})
	d.expect("a", "a", "1")

	large := strings.Repeat("x", tidewater.MaxCommandBytes) // so that the database begins a new log
	for err, kind := range map[error]errorfs.OpKind{syscall.ENOSPC: errorfs.OpFileWrite, syscall.EMFILE: errorfs.OpCreate, syscall.EIO: errorfs.OpFileWrite} {
		failWith(err, kind)
		s.submit(slices.Repeat([]string{"a", large}, memoryTableBytes/len(large))...)
		s.submit("a", err.Error())
		d.awaitRefusal("a", connect.CodeUnavailable, err.Error())
		failWith(nil)
		d.expect("a", "a", err.Error())
	}

	failWith(syscall.EIO, errorfs.OpFileSync, errorfs.OpFileSyncData)
	s.submit("a", "2")
	d.awaitRefusal("a", connect.CodeUnavailable, "restart the receiver")
	for command, err := range d.receiver.Subscribe(s.ctx, tidewater.From(s.submit("a", "3"))) {
		if string(must(command, err)(t).Data) == "3" {
			break
		}
	}
}

func TestTheClientTurnsToAReceiverThatCanAnswer(t *testing.T) {
	s := newStage(t)
	s.submit("a", "1")
	silent := must(transport.TCP{}.Listen("127.0.0.1:0"))(t)
	defer func() { _ = silent.Close() }()
	addresses := []string{silent.Addr().String(), s.Addresses[0], s.start(Config{Prefixes: []string{"b"}}).receiver.Addr(), s.start(Config{Prefixes: []string{"a"}}).receiver.Addr()}
	view := must(tidewater.NewView(tidewater.ViewConfig{Credentials: s.File(identity.Client, "reader"), Addresses: addresses}))(t)
	if got, _, err := view.Get(s.ctx, "a"); err != nil || got["a"].Index != 1 {
		t.Errorf("%v, %v", got, err)
	}
	if _, _, err := view.Get(s.ctx); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("without a key: %v", err)
	}
	view.Close()
	if _, _, err := view.Get(s.ctx, "a"); err == nil || s.ctx.Err() != nil {
		t.Errorf("after Close: %v", err)
	}
}

// busyReceiver has two pages, and refuses the second at first.
type busyReceiver struct {
	tidewaterv1connect.UnimplementedLatestServiceHandler
	calls atomic.Int32
}

func (r *busyReceiver) List(_ context.Context, request *connect.Request[v1.ListRequest]) (*connect.Response[v1.ListResponse], error) {
	switch calls := r.calls.Add(1); {
	case request.Msg.GetPage() == "":
		return connect.NewResponse(&v1.ListResponse{Commands: []*v1.Command{{Key: "a"}}, NextPage: "2"}), nil
	case calls <= 3:
		return nil, connect.NewError(connect.CodeResourceExhausted, quota.ErrFull)
	}
	return connect.NewResponse(&v1.ListResponse{Commands: []*v1.Command{{Key: "b"}}}), nil
}

func TestAListingWaitsForAReceiverThatHasTooManyCalls(t *testing.T) {
	cluster := identitytest.New(t, 1)
	n := must(node.New(node.Config{Credentials: cluster.Credentials(identity.Receiver, "depot"), Listen: "127.0.0.1:0"}))(t)
	defer n.Close()
	path, handler := tidewaterv1connect.NewLatestServiceHandler(new(busyReceiver))
	n.Mount(path, handler, rpc.Access{Roles: identity.Roles()})
	n.Serve()
	view := must(tidewater.NewView(tidewater.ViewConfig{Credentials: cluster.File(identity.Client, "app"), Addresses: []string{n.Address()}}))(t)
	defer view.Close()
	depot{stage: stage{t: t, ctx: t.Context()}, View: view}.expect("", "a", "", "b", "")
}
