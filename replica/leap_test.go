package replica_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/replica"
)

// stuck is a witness whose first command waits for a gate.
type stuck struct {
	witness
	reached, gate chan struct{}
}

func (s *stuck) Apply(command tidewater.Command) string {
	if command.Index == 1 {
		close(s.reached)
		<-s.gate
	}
	return s.witness.Apply(command)
}

func TestAReplicaLeapsOnlyIfItIsFarBehind(t *testing.T) {
	for name, c := range map[string]struct {
		running, embedded bool
		beyond            uint64
		applied           int
	}{
		"near at its start":     {beyond: 21, applied: 22},
		"far at its start":      {beyond: 20, applied: 2},
		"near while it runs":    {running: true, beyond: 20, applied: 22},
		"far while it runs":     {running: true, beyond: 10, applied: 4},
		"far inside a receiver": {running: true, embedded: true, beyond: 10, applied: 4},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			cluster := coretest.Start(t)
			config := replica.Config{Application: "counter", Source: cluster.Subscriber(), Client: cluster.Client()}
			first := start(t, new(counter), config)
			config.From, config.LeapBeyond = tidewater.From(1), c.beyond
			if c.embedded {
				network := coretest.ReceiverOn(cluster.Network)
				receiver, err := tidewater.StartReceiver(t.Context(), cluster.ReceiverConfig("depot"), network)
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { _ = receiver.Close() })
				config.Source = receiver
			}
			state := &stuck{reached: make(chan struct{}), gate: make(chan struct{})}
			var r *replica.Replica[string]
			submit(t, first, 1)
			if c.running {
				r = start(t, state, config)
				<-state.reached
			}
			submit(t, first, 19)
			if err := first.Publish(t.Context()); err != nil {
				t.Error(err)
			}
			submit(t, first, 2)
			time.Sleep(11 * time.Second)
			close(state.gate)
			if !c.running {
				r = start(t, state, config)
			}
			err := r.Await(t.Context(), func(p replica.Progress) bool { return p.Next.Index > 22 })
			r.Close()
			if err != nil || state.Count != 22 || state.applied != c.applied {
				t.Errorf("got %+v and %v, want %d applied", state.witness, err, c.applied)
			}
		})
	}
}
