package retention_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/server/retention"
)

func TestStatusNamesTheRetentionThatHolds(t *testing.T) {
	const day = 24 * time.Hour
	for want, asked := range map[string][3]metadata.Retention{
		"":                        {},
		"all commands":            {{Age: day}, {Bytes: 1e9}},
		"3d":                      {{Age: day}, {Age: 3 * day}, {Age: 3 * day, Bytes: 1e9}},
		"12h":                     {{Age: day / 2, PastSnapshot: true}, {Age: day / 2}, {Age: day / 2}},
		"1d, and at least 2.0 GB": {{Age: day}, {Bytes: 1e9}, {Bytes: 2e9}},
		"1d up to 1.0 GB":         {{Age: day, Bytes: 1e9}, {Age: day, Bytes: 1e9}, {Age: day, Bytes: 1e9}},
	} {
		s := retention.Survey{Cores: metadata.Founders("c", "a", "b", "c"), Askers: 0b111, TrimPoint: 1}
		for i, r := range asked {
			s.Keeps[i].Retention = r
		}
		advice := s.Advise(retention.Room{Oldest: 1, Bytes: 1e12})
		differ := asked[0] != asked[1]
		if advice.Retention != want || len(advice.Warnings) > 0 || (len(advice.Notes) == 1) != differ {
			t.Errorf("%+v: got %+v, want %q", asked, advice, want)
		}
	}
}
