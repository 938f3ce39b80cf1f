package node

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
)

func TestManyRevocationsCrossALineAboutOnceAndHoldUpNoFrame(t *testing.T) {
	const names, connections, greetingBytes = 1000, 6, 16 << 10
	cluster := identitytest.New(t, 1)
	core := start(t, Config{Credentials: cluster.Core(0)})
	edge := start(t, Config{Credentials: cluster.Credentials(identity.Receiver, "edge")})
	far := start(t, Config{Credentials: cluster.Credentials(identity.Receiver, "far")})
	app := cluster.Credentials(identity.Client, "app")
	revoke := func(upTo time.Time) (all []byte) {
		for i := range names {
			one, err := cluster.Revoke(fmt.Sprint("depot-", i), upTo)
			check(t, err)
			all = append(all, one...)
		}
		check(t, core.revocations.Learn(all))
		return all
	}
	all := revoke(time.Now())
	awaitAll := func(holder *identity.Credentials) {
		eventually(t, "it has them all", func() bool { return string(holder.Revocations()) == string(core.Credentials().Revocations()) })
	}
	connect := func(from, to *Node) {
		conn, err := from.Dial(t.Context(), to.Address(), Gossip)
		check(t, err)
		check(t, ping(conn))
		go func() { _, _ = conn.Receive(nil) }()
	}

	client := dial(t, app, core, Submit)
	check(t, ping(client))
	if held := app.RevokedNames(); held == 0 || held > names/10 {
		t.Errorf("%d revocations came before the first frame", held)
	}
	go func() { _, _ = client.Receive(nil) }()
	awaitAll(app)

	for range connections {
		connect(edge, core)
	}
	awaitAll(edge.Credentials())
	if got := edge.endpoint.Meter.In.Load(); got > 3*uint64(len(all))+connections*greetingBytes {
		t.Errorf("%d bytes came for %d of revocations", got, len(all))
	}

	_, err := far.Credentials().AddRevocations(all)
	check(t, err)
	connect(far, edge)
	if got := far.endpoint.Meter.In.Load(); got > greetingBytes {
		t.Errorf("%d bytes came to a node that had them all", got)
	}

	revoke(time.Now().Add(time.Second))
	awaitAll(far.Credentials())
	awaitAll(app)
}

func TestAPeerThatAsksForTheSameRevocationsAgainAndAgainIsDropped(t *testing.T) {
	cluster := identitytest.New(t, 1)
	conn := dial(t, cluster.Credentials(identity.Client, "app"), start(t, Config{Credentials: cluster.Core(0)}), Submit)
	for range 2 * identity.Buckets {
		conn.SendNotice([]byte("-----BEGIN TIDEWATER WANTS-----\nAA==\n-----END TIDEWATER WANTS-----\n"))
	}
	if ping(conn) == nil {
		t.Error("it was answered each time")
	}
}

func TestAClientThatNeverAsksHearsOfARevokedCoreAmongManyNames(t *testing.T) {
	cluster := identitytest.New(t, 3)
	core, stolen := start(t, Config{Credentials: cluster.Core(0)}), cluster.Core(2).Self()
	connect := func() (*identity.Credentials, *transport.Conn) {
		app := cluster.Credentials(identity.Client, "app")
		session, err := transport.NewEndpoint(app, nil).Dial(t.Context(), core.Address(), string(Submit), Submit.servers())
		check(t, err)
		conn := transport.NewConn(session, func(pem []byte) error { _, err := app.AddRevocations(pem); return err })
		t.Cleanup(conn.Close)
		check(t, ping(conn))
		return app, conn
	}
	early, conn := connect()
	all, err := cluster.Revoke(stolen.Name, time.Now())
	check(t, err)
	for i := range 100 {
		one, err := cluster.Revoke(fmt.Sprint("depot-", i), time.Now())
		check(t, err)
		all = append(all, one...)
	}
	check(t, core.revocations.Learn(all))
	check(t, ping(conn))
	if late, _ := connect(); early.CheckRevoked(stolen) == nil || late.CheckRevoked(stolen) == nil {
		t.Errorf("one that was connected says %v, and a new one %v", early.CheckRevoked(stolen), late.CheckRevoked(stolen))
	}
}
