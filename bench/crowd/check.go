package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"tidewater.example/tidewater"
)

// check reads the stream, and fails unless the crowd's commands in it are exactly the acknowledged ones.
func check(ctx context.Context, cores *cores, commands []command) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	subscriber, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: cores.clientCredentials(), Addresses: cores.addresses()})
	if err != nil {
		return err
	}
	defer func() { _ = subscriber.Close() }()
	end, err := subscriber.ReadIndex(ctx)
	if err != nil {
		return err
	}
	byIndex := map[uint64]command{}
	for _, c := range commands {
		byIndex[c.index] = c
	}
	found := 0
	lastOf := map[uint64]uint64{}
	for got, err := range subscriber.Subscribe(ctx, tidewater.From(1)) {
		if err != nil {
			return err
		}
		if strings.HasPrefix(got.Sender, "site-") {
			want := byIndex[got.Index]
			text := strings.TrimSpace(string(got.Data))
			if got.Client != want.client || text != fmt.Sprint(want.rank, want.number) || want.number != lastOf[want.client]+1 {
				return fmt.Errorf("index %d has %q of client %d, after its number %d; acknowledged was %+v",
					got.Index, text, got.Client, lastOf[got.Client], want)
			}
			lastOf[want.client] = want.number
			found++
		}
		if got.Index+1 >= end.Index {
			break
		}
	}
	if found != len(commands) {
		return fmt.Errorf("the stream has %d of %d acknowledged commands", found, len(commands))
	}
	fmt.Printf("the stream has all %d commands of %d clients, each once and in order\n", found, len(lastOf))
	return nil
}
