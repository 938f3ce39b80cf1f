package subscribe

import "tidewater.example/tidewater/internal/stream"

// Senders makes strings of senders' names, as a rule once for each client. The zero Senders is ready for
// use, by one goroutine.
type Senders struct {
	// names has the last name of each client. Ids are handed out in turn, so few share a place. A map
	// leaves the processor's cache between blocks, and took 5% of a receiver's time with small commands.
	names [512]string
}

// Name returns the name under which a client has sent a command, as a string.
func (s *Senders) Name(client stream.ClientID, name []byte) string {
	known := &s.names[client%stream.ClientID(len(s.names))]
	if *known != string(name) {
		*known = string(name)
	}
	return *known
}
