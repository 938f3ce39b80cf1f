package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/intake"
)

type link = submit.Framed[*v1.PipelineRequest, v1.PipelineResponse, *v1.PipelineResponse]

// ask sends a request with a ping, and waits for the pong.
func ask(l *link, request *v1.PipelineRequest) error {
	request.Ping = true
	_ = l.Send(request) // Receive knows better why
	for {
		if response, err := l.Receive(); err != nil || response.GetPong() {
			return err
		}
	}
}

// A core is full of four links, made a second apart. The first has work, and the second is of another name.
func TestAClientWithWorkTakesThePlaceOfAnIdleLink(t *testing.T) {
	for name, c := range map[string]struct {
		newcomer string
		state    intake.State
		after    time.Duration
		cut      []int
	}{
		"of its own name, if the other has no more": {"fleet", intake.Serving, time.Minute, []int{2}},
		"of any name that has more":                 {"new", intake.Serving, time.Minute, []int{1}},
		"not of one that has just come":             {"fleet", intake.Serving, 0, nil},
		"not at a core that does not serve":         {"fleet", intake.Away("no majority"), time.Minute, nil},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			cluster, network := identitytest.New(t, 1), virtual.Network(t)
			n, err := node.New(node.Config{Credentials: cluster.Core(0), Listen: "127.0.0.1:0", Network: network})
			if err != nil {
				t.Fatal(err)
			}
			defer n.Close()
			n.SetLimits(quota.Limits{Handshakes: 16, Users: 4, PerUser: 4})
			in := intake.New(intake.Core{})
			defer in.Close()
			in.SetState(c.state)
			in.Mount(n)
			n.Serve()
			dial := func(name string, first *v1.PipelineRequest) (*link, error) {
				conn, err := node.Dial(t.Context(), cluster.Credentials(identity.Client, name), network, n.Address(), node.Submit)
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(conn.Close)
				l := &link{Conn: conn}
				return l, ask(l, first)
			}
			var links []*link
			for i, name := range []string{"fleet", "other", "fleet", "fleet"} {
				l, err := dial(name, &v1.PipelineRequest{Register: i == 0})
				if err != nil {
					t.Fatal(err)
				}
				links = append(links, l)
				time.Sleep(time.Second)
			}
			time.Sleep(c.after)
			if _, err := dial(c.newcomer, new(v1.PipelineRequest)); !errors.Is(err, transport.ErrBusy) {
				t.Errorf("a caller without work got %v", err)
			}
			client, err := submit.Start(submit.Config{
				Credentials: cluster.File(identity.Client, c.newcomer), Cores: []string{n.Address()}, Network: network,
			})
			if err != nil {
				t.Fatal(err)
			}
			defer client.Close()
			time.Sleep(time.Second)
			var cut []int
			for i, l := range links {
				if ask(l, new(v1.PipelineRequest)) != nil {
					cut = append(cut, i)
				}
			}
			if !slices.Equal(cut, c.cut) {
				t.Errorf("the links %v were cut, want %v", cut, c.cut)
			}
		})
	}
}
