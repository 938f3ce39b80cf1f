package archive_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/archive"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/client/remote"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	writing "tidewater.example/tidewater/internal/storage/archive"
)

func TestAReaderGoesOnToTheLiveStreamWithNoGap(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		ctx, cluster, dir := t.Context(), coretest.Start(t), t.TempDir()
		client, cores := cluster.Client(), []string{cluster.Server.Status().GetAddress()}
		operator := admin.Client{Credentials: cluster.Credentials(identity.Operator, "operator"), Network: virtual.Network(t)}
		var last uint64
		commit := func() {
			for range 10 {
				last = must(client.Submit(ctx, fmt.Append(nil, last+1)))(t)
			}
		}
		trim := func() {
			if err := operator.Trim(ctx, cores, last+1, true)[0].Err; err != nil {
				t.Fatal(err)
			}
		}
		moveToArchive := func() {
			commit()
			writer := writing.Writer{Store: writing.Folder(dir), Source: remote.New(ctx, operator.Credentials, operator.Network, cores)}
			must(writer.Once(ctx))(t)
			trim()
		}
		moveToArchive()
		a, live := must(archive.Open(archive.Config{Location: dir}))(t), cluster.Subscriber().Reader
		next := uint64(1)
		for c, err := range a.Subscribe(ctx, live, tidewater.Position{}) {
			if err != nil || c.Index != next || string(c.Data) != fmt.Sprint(next) {
				t.Fatalf("wanted index %d, and got %+v, %v", next, c, err)
			}
			next++
			if c.Index == 5 { // The cluster moves on while the reader is in the archive.
				moveToArchive()
				commit()
			} else if c.Index == 30 {
				break
			}
		}

		trim()
		var failure error
		for _, err := range a.Subscribe(ctx, live, tidewater.From(15)) {
			failure = err
		}
		if trimmed, is := errors.AsType[*tidewater.TrimmedError](failure); !is || trimmed.Index != 21 || next != 31 {
			t.Errorf("where neither has the commands: %v", failure)
		}
	})
}

func TestAReaderGoesOnInTheArchiveAfterItsSnapshot(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		ctx, cluster, dir := t.Context(), coretest.Start(t), t.TempDir()
		client, config := cluster.Client(), cluster.ReceiverConfig("depot")
		depot := must(tidewater.StartReceiver(ctx, config, coretest.ReceiverOn(cluster.Network)))(t)
		config.Listen = depot.Addr()
		subscriber := must(tidewater.NewSubscriber(
			tidewater.SubscriberConfig{Credentials: cluster.File(identity.Client, "app"), Addresses: []string{config.Listen}},
			coretest.SubscriberOn(cluster.Network)))(t)
		defer func() { _, _ = subscriber.Close(), depot.Close() }()
		must(client.Submit(ctx, []byte("in the snapshot")))(t)
		must(client.PublishSnapshotFor(ctx, "app", must(subscriber.ReadIndex(ctx))(t), strings.NewReader("state")))(t)
		time.Sleep(2 * time.Second)
		live := subscriber.ForApplication("app").FromSnapshot(func(tidewater.Snapshot, io.Reader) error { return nil })
		a, ended := must(archive.Open(archive.Config{Location: dir}))(t), make(chan outcome, 1)
		go func() { ended <- readTo(4, a.Subscribe(ctx, live, tidewater.Position{})) }()
		time.Sleep(2 * time.Second)

		_ = depot.Close()
		for range 3 {
			must(client.Submit(ctx, []byte("after it")))(t)
		}
		operator := admin.Client{Credentials: cluster.Credentials(identity.Operator, "operator"), Network: cluster.Network}
		source := remote.New(ctx, operator.Credentials, operator.Network, cluster.Addresses)
		must((&writing.Writer{Store: writing.Folder(dir), Source: source}).Once(ctx))(t)
		if err := operator.Trim(ctx, cluster.Addresses, 4, true)[0].Err; err != nil {
			t.Fatal(err)
		}
		depot = must(tidewater.StartReceiver(ctx, config, coretest.ReceiverOn(cluster.Network)))(t)
		if got := <-ended; len(got.commands) != 3 || got.commands[0].Index != 2 || got.err != nil {
			t.Errorf("after the snapshot at 1: %v", got)
		}
	})
}
