package scenario

import (
	"io/fs"
	"reflect"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/scenarios"
)

const base = `duration: 60s
regions:
  east: {cores: 3, receivers: 10}
  west: {cores: 4, receivers: 10}
load: {clients: "4", sizes: [{bytes: 8, share: 1}], rate: [{at: 0, per_s: 10}]}
`

func parse(t *testing.T, more string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(base + more))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestEveryFileReadsTheSameAsWindowsSavesIt(t *testing.T) {
	names, _ := fs.Glob(scenarios.Files, "*.yaml")
	if len(names) == 0 {
		t.Fatal("no scenarios")
	}
	for _, name := range names {
		text, _ := scenarios.Files.ReadFile(name)
		plain, err := Parse(text)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		saved, err := Parse([]byte("\ufeff" + strings.ReplaceAll(string(text), "\n", "\r\n")))
		if err != nil || !reflect.DeepEqual(plain, saved) {
			t.Errorf("%s differs with a byte order mark and CRLF: %v", name, err)
		}
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for more, want := range map[string]string{
		"colour: red":    `line 6: unknown key "colour"`,
		"zones: named":   `zones is "named"`,
		"warmup:":        "warmup has no value",
		"links:\n\t- {}": "line 7 is indented with a tab",
		"warmup: 10":     "warmup must be a time with its unit",
		"warmup: -1s":    "warmup must not be negative",
		"duration: 1s":   "already defined",
		"---\nname: b":   "only one",
		"events: [{at: 1s, do: pause, who: {rol: core}}]":             `unknown key "rol" in who`,
		"events: [{at: 1s, do: pause, who: {}, silent: true}]":        `unknown key "silent" in a pause event`,
		"events: [{at: 1s, do: explode}]":                             `do is "explode"`,
		"events: [{at: 1s, do: kill}]":                                "who is missing",
		"events: [{at: 1s, do: kill, who: {count: 2.5}}]":             "count must be a whole number",
		"events: [{at: 1s, do: kill, who: {count: 1, share: 1}}]":     "both count and share",
		"events: [{at: 1s, do: kill, who: {region: north}}]":          `"north" is not among`,
		"events: [{at: 1s, do: kill, who: {}, times: 2}]":             "times needs every",
		"events: [{at: 1s, do: tune, who: {}, mode: eager}]":          `mode is "eager"`,
		"links: [{between: [east]}]":                                  "two regions",
		"links: [{between: [east, west], loss_percent: \"0,5\"}]":     "loss_percent must be a number",
		"nodes: [{who: {role: receiver, share: 20}, up_mbit: 50}]":    "above 1",
		"events: [{at: 1s, do: join, count: 60000, every: 30s}]":      "more than the limit",
		"events: [{at: 1s, do: slow_reader, who: {}}]":                "per_s is missing",
		"events: [{at: 1s, do: join, count: 0}]":                      "count must be at least 1",
		"events: [{at: 1s, do: kill, who: {}, every: 1s, times: 0}]":  "times must be at least 1",
		"events: [{at: 1s, do: slow_disk, who: {role: core}}]":        "fsync is missing",
		"events: [{at: 1s, do: kill, who: {role: core}, disk: gone}]": `disk is "gone"`,
	} {
		if _, err := Parse([]byte(base + more)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", more, err, want)
		}
	}
}

func TestANodeIsToldItsRegionOnlyIfZonesAreGiven(t *testing.T) {
	for more, want := range map[string]string{"": "", "zones: given": "west"} {
		if s := parse(t, more); s.Zone(s.Members()[3]) != want {
			t.Errorf("%q: the fourth core is told %q, want %q", more, s.Zone(s.Members()[3]), want)
		}
	}
}

func TestAZeroIsNotTakenForAKeyLeftOut(t *testing.T) {
	s := parse(t, "events: [{at: 1s, do: kill, who: {}, for: 0s}, {at: 2s, do: slow_disk, who: {}, fsync: 0}]")
	if lasts := s.Events[0].For; lasts <= 0 || lasts > time.Microsecond {
		t.Errorf("a kill for 0s lasts %v, where 0 is to the end", lasts)
	}
}

func TestRateFollowsStepsAndRamps(t *testing.T) {
	l := Load{Rate: []Rate{
		{PerS: 100},
		{At: 10 * time.Second, PerS: 1100, Ramp: 10 * time.Second},
		{At: 15 * time.Second, PerS: 0, Ramp: 6 * time.Second},
		{At: 30 * time.Second, PerS: 7},
	}}
	for second, want := range map[int]float64{-5: 100, 10: 100, 12: 300, 15: 600, 18: 300, 25: 0, 30: 7} {
		if got := l.RateAt(time.Duration(second) * time.Second); got != want {
			t.Errorf("at %d s: got %v, want %v", second, got, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(base))
	text, _ := scenarios.Files.ReadFile("forced-tuning.yaml")
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		s, err := Parse(text)
		if err != nil {
			return
		}
		for _, m := range s.Members() {
			if m.Region < 0 || m.Region >= len(s.Regions) {
				t.Fatalf("%s is in no region", m.Name)
			}
		}
	})
}
