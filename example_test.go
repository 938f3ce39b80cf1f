package tidewater_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"tidewater.example/tidewater"
)

// A command goes from a client, through the cores, to a receiver inside the
// application.
func Example() {
	ctx := context.Background()
	cluster := startCluster() // in real use, the files and addresses come from the operator
	defer cluster.stop()

	client, err := tidewater.Dial(ctx, cluster.clientCredentials, cluster.cores)
	check(err)
	defer client.Close()
	index, err := client.Submit(ctx, []byte("close depot 7"))
	check(err)
	fmt.Println("committed at", index)

	receiver, err := tidewater.StartReceiver(ctx, tidewater.ReceiverConfig{
		Credentials: cluster.receiverCredentials,
		Seeds:       cluster.cores,
		Listen:      "127.0.0.1:0",
	})
	check(err)
	defer func() { check(receiver.Close()) }()
	for command, err := range receiver.Subscribe(ctx, tidewater.From(1)) {
		check(err)
		fmt.Printf("delivered %d: %s\n", command.Index, command.Data)
		break
	}
	// Output:
	// committed at 1
	// delivered 1: close depot 7
}

// An application numbers its commands. Each of its processes opens the session, and sends what is not committed.
func ExampleSession() {
	ctx := context.Background()
	cluster := startCluster()
	defer cluster.stop()
	outbox, storedID := []string{"lock north", "lock east", "lock south"}, uint64(0)

	process := func(crashesAfter uint64) {
		client, err := tidewater.Dial(ctx, cluster.clientCredentials, cluster.cores, tidewater.Session("billing", storedID))
		check(err)
		defer client.Close()
		storedID = client.ID()
		fmt.Println("opened after", client.LastSeq())
		for _, command := range outbox[client.LastSeq():crashesAfter] {
			index, err := client.Submit(ctx, []byte(command))
			check(err)
			fmt.Println(index, command)
		}
	}
	process(2)
	process(3)
	// Output:
	// opened after 0
	// 1 lock north
	// 2 lock east
	// opened after 2
	// 3 lock south
}

// Send keeps many commands in flight, and they are committed in the order sent.
func ExampleClient_Send() {
	ctx := context.Background()
	cluster := startCluster()
	defer cluster.stop()
	client, err := tidewater.Dial(ctx, cluster.clientCredentials, cluster.cores)
	check(err)
	defer client.Close()

	for _, route := range []string{"north", "east", "south"} {
		check(client.Send(ctx, []byte("lock "+route), func(result tidewater.Result) {
			fmt.Println(route, "has token", result.Index, result.Err)
		}))
	}
	check(client.Flush(ctx))
	// Output:
	// north has token 1 <nil>
	// east has token 2 <nil>
	// south has token 3 <nil>
}

// An application that stores its position with its effects goes on after a
// restart exactly where it was.
func ExampleCommand_Next() {
	ctx := context.Background()
	cluster := startCluster("first", "second", "third")
	defer cluster.stop()
	subscriber, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{
		Credentials: cluster.clientCredentials,
		Addresses:   cluster.cores, // in real use, nearby receivers
	})
	check(err)
	defer func() { check(subscriber.Close()) }()

	var stored tidewater.Position // the zero Position is the beginning
	for life := range 3 {
		for command, err := range subscriber.Subscribe(ctx, stored) {
			if trimmed, ok := errors.AsType[*tidewater.TrimmedError](err); ok {
				log.Panicf("load a snapshot from index %d or later", trimmed.Oldest)
			}
			check(err)
			fmt.Printf("life %d applies %s\n", life, command.Data)
			stored = command.Next()
			break // as if it crashed here
		}
	}
	// Output:
	// life 0 applies first
	// life 1 applies second
	// life 2 applies third
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}
