package lease_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

func TestASessionRefusesRequestsForLeases(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		cluster, table := coretest.Start(t), new(lease.Table)
		open := func(id uint64) *tidewater.Client {
			client, err := tidewater.Dial(t.Context(), cluster.File(identity.Client, "app"), cluster.Addresses,
				coretest.ClientOn(cluster.Network), tidewater.Session("billing", id))
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(client.Close)
			return client
		}
		client := open(0)
		r, err := replica.Start(table, replica.Config{Source: cluster.Subscriber(), Client: client})
		if err != nil {
			t.Fatal(err)
		}
		hold := func() error {
			return lease.NewClient(r, table).Hold(t.Context(), "route", "ada", time.Hour, func(context.Context, lease.Lease) error { return nil })
		}
		running := hold()
		r.Close() // A withdrawal then goes straight to the Client.
		if ended := hold(); !errors.Is(running, tidewater.ErrRefused) || !errors.Is(ended, tidewater.ErrRefused) {
			t.Errorf("Hold returns %v, and %v once its replica has ended", running, ended)
		}
		if _, err := client.Submit(t.Context(), []byte("order 1")); err != nil {
			t.Fatal(err)
		}
		if last := open(client.ID()).LastSeq(); last != 1 {
			t.Errorf("after one command, the session's last number is %d", last)
		}
	})
}
