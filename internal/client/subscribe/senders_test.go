package subscribe

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/stream"
)

func TestNoClientGetsTheNameOfAnotherOrItsOwnFormerOne(t *testing.T) {
	var senders Senders
	for client := range stream.ClientID(3 * len(senders.names)) {
		for _, name := range []string{fmt.Sprint("a", client), "", fmt.Sprint("b", client), fmt.Sprint("b", client)} {
			if got := senders.Name(client, []byte(name)); got != name {
				t.Fatalf("client %d is named %q, and gets %q", client, name, got)
			}
		}
	}
}
