package tidewater_test

import (
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

func TestAReadersCredentialsOnlyRead(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := coretest.Start(t)
		_, err := c.Client().Submit(t.Context(), []byte("close depot 7"))
		noError(t, err)
		file := c.File(identity.Reader, "analytics")
		subscriber, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: file, Addresses: c.Addresses}, coretest.SubscriberOn(c.Network))
		noError(t, err)
		defer func() { noError(t, subscriber.Close()) }()
		for command, err := range subscriber.Subscribe(t.Context(), tidewater.Position{}) {
			if err != nil || string(command.Data) != "close depot 7" {
				t.Errorf("it reads %q, %v", command.Data, err)
			}
			break
		}
		for _, err := range subscriber.Named("dispatch").Subscribe(t.Context(), tidewater.Position{}) {
			if err == nil || !strings.Contains(err.Error(), "can have no name") {
				t.Errorf("a named subscription gives %v", err)
			}
			break
		}
		if client, err := tidewater.Dial(t.Context(), file, c.Addresses, coretest.ClientOn(c.Network)); err == nil {
			client.Close()
			t.Error("it may submit")
		}
	})
}
