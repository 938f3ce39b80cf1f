package progress

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/stream"
)

func TestWorkersTakeThePlacesOfThoseWhoseKeysTheyRead(t *testing.T) {
	var many string
	for i := range stream.MaxPrefixes - 1 {
		many += fmt.Sprintf(" %0255d", i)
	}
	for name, scene := range map[string]struct {
		before, after []string
		vacant        bool
	}{
		"the same":              {[]string{"a b", "c"}, []string{"c", "b a"}, false},
		"shared out anew":       {[]string{"a b", "c"}, []string{"a", "b c"}, false},
		"wider":                 {[]string{"ab", "c"}, []string{"a", ""}, false},
		"narrower":              {[]string{"a"}, []string{"ab"}, true},
		"some for all":          {[]string{""}, []string{"a"}, true},
		"one of two":            {[]string{"a", "a", "b"}, []string{"a", "b", "b"}, true},
		"one twice":             {[]string{"ab", "ab"}, []string{"a ab", "c"}, true},
		"many":                  {[]string{many, many + " a"}, []string{"a" + many, many}, false},
		"many but one":          {[]string{many + " a"}, []string{many}, true},
		"one more than a dozen": {[]string{"a b c d e f g h i j k l"}, []string{"a b c d e f g h i j k l m"}, false},
		"many for one":          {[]string{"a"}, []string{many + " a"}, false},
	} {
		run(t, func(r *rig) {
			start := func(keys []string) (workers []*Reader) {
				for _, own := range keys {
					who := Subscriber{Name: "billing", Instance: uint64(r.lastMoment) + 1}
					workers = append(workers, r.OpenCall(who, Position{1, 7}, Call{Keys: strings.Fields(own)}))
				}
				return workers
			}
			for _, w := range start(scene.before) {
				w.Close()
			}
			start(scene.after)
			if s := r.Standing("billing"); s.Vacant != scene.vacant || s.Workers != s.Most || s.Crowded {
				t.Errorf("%s: the name stands at %+v", name, s)
			}
		})
	}
}

func TestNobodyStandsInForOtherCredentialsAfterARestart(t *testing.T) {
	run(t, func(r *rig) {
		r.Recall("billing", Roll{Most: 2, Posts: facts.Posts{"ada/": 1, "bob/": 1}})
		r.work(1, 2)
		if s := r.Standing("billing"); !s.Vacant {
			t.Errorf("the name stands at %+v", s)
		}
	})
}

func TestTooManyPostsPreventAYes(t *testing.T) {
	run(t, func(r *rig) {
		for i := range uint64(facts.MaxPostsBytes / 150) {
			r.call(i+1, &line{}, 1, fmt.Sprintf("%0150d", i))
		}
		r.wantCrowded(true)
	})
}

func TestAnOldReplicaMayBeginWithAllKeys(t *testing.T) {
	run(t, func(r *rig) {
		for i, keys := range [][]string{nil, {"west/"}} {
			who := worker(uint64(i + 1))
			who.ReadsFormat = uint32(stream.Format5)
			r.OpenCall(who, Position{1, 7}, Call{Keys: keys}).Close()
		}
		if s := r.Standing("billing"); s.Vacant {
			t.Errorf("the name stands at %+v", s)
		}
	})
}

func TestAWorkerThatReportsNoKeysFillsNoPost(t *testing.T) {
	run(t, func(r *rig) {
		r.Recall("billing", Roll{Posts: facts.Posts{"ada/west/": 1}})
		r.work(1)
		if !r.Standing("billing").Vacant {
			t.Error("a worker that may read any keys stands in for the one of west/")
		}
	})
}

func TestASilentGuestCountsWhileItHoldsItsLine(t *testing.T) {
	run(t, func(r *rig) {
		who, held := worker(1), &line{}
		who.Guest = true
		call := r.OpenCall(who, Position{1, 7}, Call{Life: context.Background(), Line: held})
		call.Answered(2, 2)
		call.Close()
		for _, want := range []int{1, 0} {
			time.Sleep(time.Minute)
			shown := r.status(0).GetProgress()
			if company, _ := r.Company("billing"); len(shown) > 0 || len(company.Guests) != want {
				t.Errorf("status has %v, and await %v", shown, company)
			}
			held.closed = true
		}
	})
}

func TestAnOldReaderOfSomeKeysStandsInForNoneOfAll(t *testing.T) {
	run(t, func(r *rig) {
		for i, keys := range [][]string{nil, {"west/"}} {
			who := worker(uint64(i + 1))
			who.ReadsFormat = uint32(stream.Format5)
			call := r.OpenCall(who, Position{1, 7}, Call{Keys: keys})
			r.flow(time.Minute, func() { r.Report(who, Position{r.last + 1, 7}) })
			call.Close()
		}
		var failure error
		if !r.Standing("billing").Vacant {
			failure = errors.New("nobody reads the keys beside west/ any more")
		}
		knownbug.Always(r.t, "`await` can lose track of a worker's keys until all is upgraded", failure)
	})
}
