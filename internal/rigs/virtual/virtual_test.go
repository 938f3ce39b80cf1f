package virtual_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestEachTestHasANetworkOfItsOwn(t *testing.T) {
	if network := virtual.Network(t); network != (transport.TCP{}) {
		t.Errorf("in real time, the network is a %T", network)
	}
	for _, name := range []string{"one", "another"} {
		virtual.Run(t, name, func(t *testing.T) {
			listener, err := virtual.Network(t).Listen("127.0.0.1:7400")
			if err != nil {
				t.Fatal(err)
			}
			go func() { _, _ = listener.Accept() }() // which the test's end ends
			time.Sleep(time.Hour)
			_, err = virtual.Network(t).Dial(t.Context(), "127.0.0.1:7400")
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestTimePassesAtAShutGate(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var gate virtual.Gate
		began := time.Now()
		gate.Pass()
		gate.Shut()
		time.AfterFunc(time.Hour, gate.Open)
		gate.Pass()
		if time.Since(began) != time.Hour {
			t.Errorf("passed after %v", time.Since(began))
		}
	})
}
