package fleet

import (
	"flag"
	"reflect"
	"testing"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

func init() {
	flag.IntVar(&harmless.padding, "pad", 0, "so many bytes are added to each greeting")
	flag.Uint64Var(&harmless.redraw, "redraw", 0, "each number gives the network and the nodes other luck under the same seeds")
}

// It changes every simulation while it runs, so it is not parallel.
func TestEachHarmlessChangeGivesAnotherRun(t *testing.T) {
	before := harmless
	t.Cleanup(func() { harmless = before })
	simulate := func(padding int, redraw uint64) *Result {
		harmless.padding, harmless.redraw = padding, redraw
		text, options := Chaos(1)
		s, err := scenario.Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		r, err := Run(s, options)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	if usual := simulate(0, 0); reflect.DeepEqual(usual, simulate(1, 0)) || reflect.DeepEqual(usual, simulate(0, 1)) {
		t.Error("a change leaves the run as it was")
	}
}
