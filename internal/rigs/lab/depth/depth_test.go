package depth_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/rigs/lab/depth"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

func feed(lane int, from, to scenario.ID) depth.Feed {
	return depth.Feed{Lane: lane, From: from, To: to}
}

func TestTheLongestChainFromACore(t *testing.T) {
	const cores = 2
	for name, c := range map[string]struct {
		feeds []depth.Feed
		want  int
	}{
		"nothing is pushed":     {nil, 0},
		"a chain":               {[]depth.Feed{feed(0, 3, 4), feed(0, 1, 2), feed(0, 2, 3)}, 3},
		"lanes do not join":     {[]depth.Feed{feed(0, 0, 2), feed(1, 2, 3)}, 1},
		"the shorter of two":    {[]depth.Feed{feed(0, 0, 2), feed(0, 2, 3), feed(0, 1, 3), feed(0, 3, 4)}, 2},
		"a loop without a core": {[]depth.Feed{feed(0, 0, 2), feed(0, 3, 4), feed(0, 4, 3)}, 1},
		"a core is no receiver": {[]depth.Feed{feed(0, 0, 2), feed(0, 2, 1)}, 1},
	} {
		if got := slices.Max(append(depth.Chains(c.feeds, cores), 0)); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
	if got := depth.Median([]int{30, 3, 4, 2, 4}); got != 4 {
		t.Errorf("the median is %d", got)
	}
}
