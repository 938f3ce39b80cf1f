package tidewater_test

import (
	"os"
	"regexp"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/consensus/agree"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/spread"
)

func TestTheTuningPageNamesTheValuesThatNodesShow(t *testing.T) {
	var shown, named []string
	for _, r := range append(agree.New().Readings(), spread.New().Readings(&gossip.View{})...) {
		shown = append(shown, r.Name)
	}
	for _, m := range regexp.MustCompile("`(\\w+_(?:seconds?|bytes|lanes))`").FindAllSubmatch(must(os.ReadFile("docs/tuning.md")), -1) {
		named = append(named, string(m[1]))
	}
	slices.Sort(shown)
	if slices.Sort(named); !slices.Equal(shown, named) {
		t.Errorf("nodes show %v, and the page names %v", shown, named)
	}
}
