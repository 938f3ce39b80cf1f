package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
)

const tidewaterCores = 7

var tidewaterSystem = system{"Tidewater", startTidewater}

// tidewaterCluster uses what any user has: the commands, the Go client, the
// embedded receiver and the status API, all with their defaults.
type tidewaterCluster struct {
	clients   [clients]*tidewater.Client
	receivers []*tidewater.Receiver
	cores     [tidewaterCores]tidewaterv1connect.StatusServiceClient
	won       [tidewaterCores]atomic.Uint64 // each core's ballots, when last asked
	views     []tidewaterv1connect.LatestServiceClient
	node      nodeTarget
}

func startTidewater(ctx context.Context, r *rig) (cluster, error) {
	credentials := func(format string, args ...any) string { return r.path("credentials/"+format+".pem", args...) }
	commands := [][]string{{"init", "--authority", r.dir}, {"issue", "--authority", r.dir, "client", "app"}, {"issue", "--authority", r.dir, "receiver"}}
	for i := range r.receivers + r.depots {
		commands[2] = append(commands[2], depotName(i))
	}
	for i := range tidewaterCores {
		commands[0] = append(commands[0], fmt.Sprintf("core-%d", i+1))
		commands = append(commands, []string{"format", "--credentials", credentials("core-%d", i+1), "--data-dir", r.path("s%d", i)})
	}
	for _, args := range commands {
		if err := execute(ctx, r.program("tidewater"), args...); err != nil {
			return nil, err
		}
	}
	cores, err := r.endpoints(ctx, tidewaterCores, serverRegion)
	if err != nil {
		return nil, err
	}
	var addresses []string
	for _, e := range cores {
		addresses = append(addresses, e.public)
	}
	c := new(tidewaterCluster)
	for i, e := range cores {
		err := r.spawn(ctx, "tidewater", "core", "--credentials", credentials("core-%d", i+1), "--data-dir", r.path("s%d", i), "--listen", e.listen, "--cores", strings.Join(addresses, ","))
		if err != nil {
			return nil, err
		}
		client, err := httpClient(credentials("app"), fmt.Sprintf("core-%d", i+1))
		if err != nil {
			return nil, err
		}
		c.cores[i] = tidewaterv1connect.NewStatusServiceClient(client, "https://"+e.listen)
	}
	if err := execute(ctx, r.program("tidewater"), "found", "--authority", r.dir, "--credentials", credentials("operator"), "--cores", strings.Join(addresses, ",")); err != nil {
		return nil, err
	}
	for i := range r.receivers {
		e, err := r.endpoints(ctx, 1, func(int) int { return home })
		if err != nil {
			return nil, err
		}
		receiver, err := tidewater.StartReceiver(ctx, tidewater.ReceiverConfig{Credentials: credentials("%s", depotName(i)), Seeds: addresses, Listen: e[0].listen, Advertise: e[0].public})
		if err != nil {
			return nil, err
		}
		r.onClose(func() { _ = receiver.Close() })
		c.receivers = append(c.receivers, receiver)
	}
	if err := retry(ctx, c.ready); err != nil {
		return nil, err
	}
	if err := c.startDepots(ctx, r, strings.Join(addresses, ",")); err != nil {
		return nil, err
	}
	var dialing errgroup.Group
	for i := range c.clients {
		dialing.Go(func() (err error) {
			if c.clients[i], err = tidewater.Dial(ctx, credentials("app"), addresses); err == nil {
				context.AfterFunc(ctx, c.clients[i].Close)
			}
			return err
		})
	}
	return c, dialing.Wait()
}

func depotName(i int) string { return fmt.Sprint("depot-", i) }

// httpClient calls a node as curl would: the credentials file holds the key,
// the certificate and the authority.
func httpClient(credentials, name string) (*http.Client, error) {
	pem, err := os.ReadFile(credentials)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(pem, pem)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: x509.NewCertPool(), ServerName: name}
	config.RootCAs.AppendCertsFromPEM(pem)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}}, nil
}

func (c *tidewaterCluster) status(ctx context.Context, core int) (*v1.NodeStatus, error) {
	reply, err := c.cores[core].Status(ctx, connect.NewRequest(new(v1.StatusRequest)))
	if err != nil {
		return nil, err
	}
	return reply.Msg.GetStatus(), nil
}

func (c *tidewaterCluster) ready(ctx context.Context) error {
	var all []*v1.NodeStatus
	for i := range c.cores {
		s, err := c.status(ctx, i)
		if err != nil {
			return err
		}
		all = append(all, s)
	}
	for _, r := range c.receivers {
		all = append(all, r.Status())
	}
	for _, s := range all {
		if s.GetWaitingFor() != "" {
			return fmt.Errorf("%s is not ready: %s", s.GetName(), s.GetWaitingFor())
		}
	}
	return nil
}

func (c *tidewaterCluster) role(ctx context.Context, server int) (role, error) {
	s, err := c.status(ctx, server)
	if err != nil {
		return role{}, err
	}
	c.won[server].Store(s.GetCounters().GetBallotsWon())
	r := role{leads: s.GetAgreement().GetLeading(), term: s.GetAgreement().GetBallot()}
	for i := range c.won {
		r.elections += c.won[i].Load()
	}
	return r, nil
}

func (c *tidewaterCluster) submit(ctx context.Context, client int, command []byte) (uint64, error) {
	return c.clients[client].Submit(ctx, command)
}

func (c *tidewaterCluster) receive(ctx context.Context, receiver int, r *reader) error {
	for batch, err := range c.receivers[receiver].SubscribeBatches(ctx, tidewater.From(1)) {
		if err != nil {
			return err
		}
		for _, command := range batch {
			r.deliver(command.Index, command.Data)
		}
	}
	return errors.New("the subscription ended")
}

func (c *tidewaterCluster) payloadBytesIn() (sum uint64) {
	for _, r := range c.receivers {
		sum += r.Status().GetCounters().GetPayloadBytesIn()
	}
	return sum
}
