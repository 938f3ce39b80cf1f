package bench_test

import (
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/bench"
)

func TestDispatchCommandsAreSentAndChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &memory{spoil: func(commands []tidewater.Command) []tidewater.Command { return commands }}
		report, err := bench.Run(t.Context(), bench.Config{
			Dial: m.dial, Sources: map[string]bench.Source{"memory": m},
			Clients: 2, Rate: 500, InFlight: 1, Bytes: 8, Dispatch: true, Duration: time.Second,
		})
		if err != nil || len(report.Failures) > 0 {
			t.Fatal(report, err)
		}
		if last := m.log[len(m.log)-1].Data; !json.Valid(last[8:]) {
			t.Errorf("the last command is %q", last)
		}
	})
}
