package load

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"math"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

func plan(t *testing.T) *Plan {
	t.Helper()
	s, err := scenario.Parse([]byte(`
warmup: 2s
duration: 4s
regions: {east: {cores: 1}}
load:
  clients: 2
  skew: 1
  sizes: [{bytes: 0, share: 1}, {bytes: 256, share: 3}]
  rate: [{at: 0s, per_s: 3000}, {at: 2s, per_s: 9000}]`))
	if err != nil {
		t.Fatal(err)
	}
	return NewPlan(s)
}

func TestArrivalsFollowRateSkewAndSizes(t *testing.T) {
	got := map[string]float64{}
	for client, name := range []string{"first client", "second client"} {
		source := plan(t).Source(client)
		for due := range source.Arrivals().All() {
			got[name]++
			if len(source.Payload()) == 0 {
				got["empty"]++
			}
			if due < 0 {
				got["warm-up"]++
			} else if due >= 2*time.Second {
				got["after the step"]++
			}
		}
	}
	for name, want := range map[string]float64{
		"first client": 20000, "second client": 10000, "empty": 7500, "warm-up": 6000, "after the step": 18000,
	} {
		if math.Abs(got[name]-want) > 4*math.Sqrt(want) {
			t.Errorf("%s: %v commands, want about %v", name, got[name], want)
		}
	}
}

func TestPayloadsRepeatWithTheSeedAndDoNotCompress(t *testing.T) {
	payloads := func(client int) (all []byte) {
		source := plan(t).Source(client)
		for range 1000 {
			all = append(all, source.Payload()...)
		}
		return all
	}
	first := payloads(0)
	if !bytes.Equal(first, payloads(0)) || bytes.Equal(first[:1000], payloads(1)[:1000]) {
		t.Error("payloads must depend on the seed and the client, and on nothing else")
	}
	var compressed bytes.Buffer
	w, _ := flate.NewWriter(&compressed, flate.BestCompression)
	_, _ = w.Write(first)
	_ = w.Close()
	if compressed.Len() < len(first)*99/100 {
		t.Errorf("%d bytes compress to %d", len(first), compressed.Len())
	}
}

func TestClientsTakeTheLinesOfAFileInTurnAndOverAgain(t *testing.T) {
	p := plan(t)
	p.scenario.Load.Lines = bytes.Fields([]byte("a b c"))
	sources, got := []*Source{p.Source(0), p.Source(1)}, ""
	for i := range 7 {
		got += string(sources[i%2].Command(0))
	}
	if got != "abcabca" {
		t.Errorf("they sent %q", got)
	}
}

func TestCommandsAreJSONUntilAStepMakesThemRandom(t *testing.T) {
	p := plan(t)
	p.scenario.Load.Commands, p.scenario.Load.Rate[1].Random = "dispatch", true
	first, second := p.Source(0).Command(0), p.Source(1).Command(0)
	if !json.Valid(first) || bytes.Equal(first, second) {
		t.Errorf("two clients begin with %s and %s", first, second)
	}
	if late := p.Source(0).Command(2 * time.Second); json.Valid(late) || len(late) != len(first) {
		t.Errorf("a random command in place of %d bytes is %q", len(first), late)
	}
}
