package main

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
)

// startDepots runs receivers that keep the routes and take submits, and waits until each answers.
func (c *tidewaterCluster) startDepots(ctx context.Context, r *rig, cores string) error {
	depots, err := r.endpoints(ctx, r.depots, func(int) int { return home })
	if err != nil {
		return err
	}
	app := r.path("credentials/app.pem")
	for i, e := range depots {
		name := depotName(r.receivers + i)
		err := r.spawn(ctx, "tidewater", "receiver", "--credentials", r.path("credentials/%s.pem", name), "--data-dir", r.path("%s", name),
			"--listen", e.listen, "--cores", cores, "--latest", routePrefix, "--submit-as", app)
		if err != nil {
			return err
		}
		client, err := httpClient(app, name)
		if err != nil {
			return err
		}
		c.views = append(c.views, tidewaterv1connect.NewLatestServiceClient(client, "https://"+e.listen))
		c.node = nodeTarget{Client: "tidewater", URLs: []string{"https://" + e.listen}, Credentials: app}
		if err := retry(ctx, func(ctx context.Context) error { _, err := c.get(ctx, i, routePrefix); return err }); err != nil {
			return err
		}
	}
	return nil
}

func (c *tidewaterCluster) fromNode() nodeTarget { return c.node }

func (c *tidewaterCluster) get(ctx context.Context, caller int, key string) (reading, error) {
	reply, err := c.views[caller%len(c.views)].Get(ctx, connect.NewRequest(&v1.GetRequest{Keys: []string{key}}))
	if err != nil {
		return reading{}, err
	}
	at := reply.Msg.GetPosition()
	r := reading{asOf: &tidewater.Position{Index: at.GetFromIndex(), Epoch: at.GetEpoch(), Proof: at.GetProof()}}
	for _, command := range reply.Msg.GetCommands() {
		r.writer, r.position = writerOf(command.GetData()), command.GetIndex()
	}
	return r, nil
}

func (c *tidewaterCluster) swap(ctx context.Context, caller int, key string, value []byte, since reading) (uint64, error) {
	group := tidewater.Group{Commands: []tidewater.KeyedCommand{{Key: key, Data: value}}, UnchangedSince: since.asOf.(*tidewater.Position)}
	index, err := c.clients[caller].SubmitGroup(ctx, group)
	if errors.Is(err, tidewater.ErrRejected) {
		return 0, nil
	}
	return index, err
}

func (c *tidewaterCluster) follow(ctx context.Context, each func(string, reading)) error {
	for batch, err := range c.receivers[0].SubscribeBatches(ctx, tidewater.From(1)) {
		if err != nil {
			return err
		}
		for _, command := range batch {
			each(string(command.Key), reading{writerOf(command.Data), command.Index, new(command.Next())})
		}
	}
	return errors.New("the subscription ended")
}
