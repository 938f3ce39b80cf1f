package gateway_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

// dialAt returns a Go client that can reach only a receiver, and knows of some other addresses.
func (c *cluster) dialAt(d depot, others ...string) *tidewater.Client {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	client, err := tidewater.Dial(ctx, c.file("app"), append([]string{d.Addr()}, others...), coretest.ClientOn(c.line(d.Addr())))
	check(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

func TestAGoClientIsCarriedToACoreUnderItsOwnName(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		hub := c.depot("hub", "", c.line())
		d := c.depot("depot", c.file("west"), c.line(hub.Addr()), hub.Addr())
		time.Sleep(10 * time.Second)
		for _, at := range []depot{hub, d} {
			client := c.dialAt(at)
			index, err := client.Submit(t.Context(), []byte("hello"))
			check(t, err)
			_, err = client.Await(t.Context(), tidewater.Arrival{Index: index, Name: "dispatch"})
			if _, late := errors.AsType[*tidewater.StragglersError](err); !late {
				t.Errorf("await gave %v", err)
			}
		}
		c.wantDelivered("app: hello", "app: hello")
	})
}

func TestAReaderIsCarriedToACoreForAnIndex(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		d := c.depot("depot", "", c.line())
		index, err := c.dialAt(d).Submit(t.Context(), []byte("hello"))
		check(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		cores := func() []string { return []string{d.Addr()} }
		asker := current.New(ctx, c.Credentials(identity.Reader, "analytics"), c.line(d.Addr()), cores, identity.Core)
		if last, err := asker.ReadIndex(ctx); err != nil || last.Index < index {
			t.Errorf("after %d it got %v, %v", index, last, err)
		}
	})
}

func TestACarriedClientLeavesAHungCore(t *testing.T) {
	for _, knows := range []int{0, 3} {
		virtual.Run(t, fmt.Sprint(knows, " addresses out of reach"), func(t *testing.T) {
			c := start(t)
			client := c.dialAt(c.depot("depot", "", c.line()), c.addresses[:knows]...)
			var want []string
			c.hangEach(hungCoreCosts, func() {
				_, err := client.Submit(t.Context(), fmt.Append(nil, len(want)))
				check(t, err)
				want = append(want, fmt.Sprint("app: ", len(want)))
			})
			c.wantDelivered(want...)
		})
	}
}

// askForCore returns whom a caller meets at a receiver, if it asks for a core.
func (c *cluster) askForCore(d depot, credentials *identity.Credentials, protocol string) (*tls.Conn, error) {
	plain, err := virtual.Network(c.t).Dial(c.t.Context(), d.Addr())
	check(c.t, err)
	c.t.Cleanup(func() { _ = plain.Close() })
	config := credentials.ClientTLS([]identity.Role{identity.Core}, protocol)
	config.ServerName, config.VerifyConnection = identity.CoreServerName, nil
	conn := tls.Client(plain, config)
	return conn, conn.HandshakeContext(c.t.Context())
}

func TestBeingCarriedGivesAStrangerNothing(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		d := c.depot("depot", "", c.line())
		stranger := identitytest.New(t, 1).Credentials(identity.Client, "app")
		for _, protocol := range []node.Protocol{node.Control, node.Gossip} {
			if _, err := c.askForCore(d, stranger, string(protocol)); err == nil {
				t.Errorf("%s was carried", protocol)
			}
		}
		conn, err := c.askForCore(d, stranger, "h2")
		check(t, err)
		_, err = conn.Read(make([]byte, 1))
		if alert, _ := errors.AsType[*net.OpError](err); alert == nil || alert.Op != "remote error" {
			t.Errorf("the core answered a stranger with %v", err)
		}
	})
}

func TestCarriedConnectionsAreBoundedInRateAndNumber(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		d := c.depot("depot", "", virtual.Network(t))
		credentials, began := c.Credentials(identity.Client, "app"), time.Now()
		var open []*tls.Conn
		for len(open) <= 512 {
			conn, err := c.askForCore(d, credentials, string(node.Submit))
			if err != nil {
				break
			}
			open = append(open, conn)
		}
		if took := time.Since(began); len(open) > 512 || float64(len(open)) > 128*(took.Seconds()+1) {
			t.Fatalf("one host got %d connections in %v", len(open), took)
		}
		check(t, open[0].Close())
		time.Sleep(2 * time.Second)
		_, err := c.askForCore(d, credentials, string(node.Submit))
		check(t, err)
	})
}

func TestACarriedClientLeavesAHungCoreThatIsFarAway(t *testing.T) {
	const trip = 70 * time.Millisecond
	virtual.Test(t, func(t *testing.T) {
		c := start(t)
		client := c.dialAt(c.depot("depot", "", &slow{Network: virtual.Network(t), delay: trip}))
		submit := func() time.Duration {
			began := time.Now()
			_, err := client.Submit(t.Context(), nil)
			check(t, err)
			return time.Since(began)
		}
		var costs time.Duration
		for _, l := range c.lines {
			time.Sleep(5 * time.Second)
			usual := submit()
			l.hang()
			costs = max(costs, submit()-usual)
			l.resume()
		}
		if costs > hungCoreCosts+6*trip {
			t.Errorf("a hung core has cost %v, which is over six round trips too long", costs)
		}
		var late error
		if costs > hungCoreCosts {
			late = fmt.Errorf("a hung core has cost %v", costs)
		}
		knownbug.Always(t, "A carried caller is slow to leave a hung core that is far away", late)
	})
}
