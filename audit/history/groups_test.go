package history

import (
	"slices"
	"testing"
	"time"
)

// The commands of race, by their numbers.
const (
	seed = iota
	winnerA
	winnerB
	loser
	otherKey
	deletion
	unanswered
	afterUnanswered
)

// race returns a record that keeps every promise. Two clients read one key, and one wins with a group of two.
// The loser goes on to other writes. Then a nameless loser's answer is lost.
func race() *History {
	h := new(History)
	var order []Delivery
	for number, a := range []Attempt{
		seed:            {Name: Name{1, 1}, Key: "r/a", Index: 1},
		winnerA:         {Name: Name{1, 2}, Key: "r/a", Index: 2},
		winnerB:         {Name: Name{1, 3}, Key: "r/b", Index: 3},
		loser:           {Name: Name{2, 1}, Key: "r/a", Outcome: Rejected, Rejection: Rejection{Changed, 2}},
		otherKey:        {Name: Name{2, 2}, Key: "r/c", Index: 4},
		deletion:        {Name: Name{2, 3}, Key: "r/a", Index: 5},
		unanswered:      {Nameless: true, Key: "r/a", Outcome: Unknown},
		afterUnanswered: {Nameless: true, Name: Name{3, 2}, Key: "r/c", Index: 6},
	} {
		a.Command, a.Core, a.Content = uint64(number), "a", ContentOf([]byte{byte(number)})
		a.Call = time.Duration([]int{1, 3, 3, 4, 5, 6, 8, 9}[number]) * time.Minute
		if a.Return = a.Call + time.Second; number == deletion {
			a.Content = ContentOf(nil)
		}
		if a.Index != 0 {
			a.Outcome = Committed
			order = append(order, Delivery{Index: a.Index, Name: a.Name, Content: a.Content, At: a.Return, Stamp: a.Call})
		}
		h.Attempts = append(h.Attempts, a)
	}
	order[1].GroupEnd, order[2].GroupEnd = 3, 3
	h.Readings = []Reading{{Reader: "whole", From: 1, Deliveries: order}}
	first := func() *Lookup {
		return &Lookup{Keys: []string{"r/a", "r/b"}, Call: 2 * time.Minute, Return: 2 * time.Minute, Next: 2, Found: map[string]Delivery{"r/a": order[0]}}
	}
	narrow := first()
	narrow.Keys = narrow.Keys[:1]
	h.Groups = []Group{{[]uint64{winnerA, winnerB}, first()}, {[]uint64{loser}, narrow}, {[]uint64{unanswered}, first()}}
	h.Lookups = []Lookup{*first(), *first(), *first()}
	h.Lookups[1].Local, h.Lookups[1].Call, h.Lookups[1].Return = true, time.Hour, time.Hour
	h.Lookups[2].Call, h.Lookups[2].Return, h.Lookups[2].Next, h.Lookups[2].Found = 7*time.Minute, 7*time.Minute, 6, map[string]Delivery{"r/b": order[2]}
	h.PageEnds = map[uint64]string{1: "a page", 3: "a page"}
	h.Backups = []Backup{{To: time.Hour, Last: 4}}
	return h
}

func TestAnHonestRacePasses(t *testing.T) {
	h := race()
	if r := Check(h, false); len(r.Broken) > 0 || r.Won != 1 || r.Rejections[Changed] != 1 || r.Gaps != 1 || r.RegionOps != 8 {
		t.Error(r)
	}
	next := h.Restored(2 * time.Hour)
	order := h.Readings[0].Deliveries
	next.Lookups = []Lookup{{Keys: []string{"r/a"}, Call: 3 * time.Hour, Return: 3 * time.Hour, Next: 5, Found: map[string]Delivery{"r/a": order[1]}}}
	if r := Check(&next, false); len(r.Broken) > 0 || r.RegionOps != 1 {
		t.Error(r)
	}
}

func TestABlackoutMakesOnlyARenamedPositionForeign(t *testing.T) {
	for _, renamings := range [][]Renaming{nil, {{1, 1}}} {
		h, cut := race(), time.Minute+time.Second
		h.Cores, h.Renamings, h.Attempts[loser].Rejection = []string{"a"}, renamings, Rejection{Reason: OtherHistory}
		h.Faults = []Fault{{Kind: "power off", From: cut, To: cut, Unpowered: h.Cores, Unsettled: true}}
		if r := Check(h, false); (len(r.Broken) == 0) != (renamings != nil) {
			t.Errorf("with the renamings %v: %v", renamings, r)
		}
	}
}

func TestADoctoredRaceIsCaught(t *testing.T) {
	// staleWinner has the winner stand on a read from before the first write.
	staleWinner := func(h *History) { h.Groups[0].Since.Next, h.Groups[0].Since.Found = 1, nil }
	// needlessLoser has the loser stand on a read of the winner's write.
	needlessLoser := func(h *History) {
		h.Groups[1].Since.Next, h.Groups[1].Since.Found["r/a"] = 4, h.Readings[0].Deliveries[1]
		h.Attempts[loser].Rejection.Index = 0
	}
	stale := func(h *History) { h.Lookups[1].Local = false }
	for name, test := range map[string]struct {
		want   Promise
		doctor func(h *History)
	}{
		"stale winner":                   {TrueWinner, staleWinner},
		"stale winner, to Porcupine":     {Conditions, staleWinner},
		"winner of another history":      {TrueWinner, func(h *History) { h.Groups[0].Since.Undone = true }},
		"winner from the future":         {TrueWinner, func(h *History) { h.Groups[0].Since.Next = 4 }},
		"needless loser":                 {TrueLoser, needlessLoser},
		"needless loser, to Porcupine":   {Conditions, needlessLoser},
		"needless loser, with no reason": {TrueLoser, func(h *History) { needlessLoser(h); h.Attempts[loser].Rejection.Reason = "" }},
		"needless loser, seen by a gap": {TrueLoser, func(h *History) {
			needlessLoser(h)
			h.Attempts[loser].Outcome, h.Attempts[loser].Rejection = Unknown, Rejection{}
		}},
		"change of another key":      {TrueLoser, func(h *History) { h.Attempts[loser].Rejection.Index = 3 }},
		"change before the position": {TrueLoser, func(h *History) { h.Attempts[loser].Rejection.Index = 1 }},
		"change after the loser":     {TrueLoser, func(h *History) { h.Attempts[loser].Rejection.Index = 5 }},
		"too old, yet new":           {TrueLoser, func(h *History) { h.Attempts[loser].Rejection = Rejection{Reason: TooOld} }},
		"foreign, yet not":           {TrueLoser, func(h *History) { h.Attempts[loser].Rejection = Rejection{Reason: OtherHistory} }},
		"loser with no condition":    {TrueLoser, func(h *History) { h.Groups[1].Since = nil }},
		"loser expired":              {SafeRetry, func(h *History) { h.Attempts[loser].Outcome = Expired }},
		"loser delivered":            {LoserGone, func(h *History) { deliver(h, Name{2, 1}, h.Attempts[loser].Content) }},
		"repeat of a winner loses": {LoserGone, func(h *History) {
			repeat := h.Attempts[winnerA]
			repeat.Outcome = Rejected
			h.Attempts = append(h.Attempts, repeat)
		}},
		"gap of a plain command":     {ClientOrder, func(h *History) { h.Attempts[loser].Outcome, h.Groups[1].Since = Unknown, nil }},
		"gap of a refusal":           {ClientOrder, func(h *History) { h.Attempts[loser].Outcome = Refused }},
		"gap of nobody":              {ClientOrder, func(h *History) { h.Attempts[unanswered].Outcome = Refused }},
		"gap in a writer's own name": {ClientOrder, func(h *History) { h.Attempts[afterUnanswered].Nameless = false }},
		"gap wider than its loser": {ClientOrder, func(h *History) {
			h.Attempts[afterUnanswered].Name.Seq++
			h.Readings[0].Deliveries[5].Name.Seq++
		}},
		"group torn":           {WholeGroup, func(h *History) { h.Groups[0].Commands[1] = otherKey }},
		"group without a tail": {WholeGroup, func(h *History) { h.Groups[0].Commands[1] = unanswered }},
		"group without a head": {WholeGroup, func(h *History) { h.Groups[2].Commands = []uint64{unanswered, afterUnanswered} }},
		"end not told":         {WholeGroup, func(h *History) { h.Readings[0].Deliveries[1].GroupEnd = 0 }},
		"end of no group":      {WholeGroup, func(h *History) { h.Readings[0].Deliveries[3].GroupEnd = 4 }},
		"page within a group":  {WholePage, func(h *History) { h.PageEnds[2] = "a page" }},
		"view within a group":  {WholePage, func(h *History) { h.Lookups[1].Next = 3 }},
		"backup within one":    {WholePage, func(h *History) { h.Backups[0].Last = 2 }},

		"stale Get":               {CurrentRead, stale},
		"stale Get, to Porcupine": {Conditions, stale},
		"old value":               {TrueLatest, func(h *History) { h.Lookups[1].Next = 4 }},
		"key left out":            {TrueLatest, func(h *History) { h.Lookups[1].Found = nil }},
		"deleted key found":       {TrueLatest, func(h *History) { h.Lookups[2].Found["r/a"] = h.Readings[0].Deliveries[1] }},
		"key not asked for":       {TrueLatest, func(h *History) { h.Lookups[2].Keys = slices.Clone(h.Lookups[2].Keys[:1]) }},
		"view of the future":      {TrueLatest, func(h *History) { h.Lookups[2].Local, h.Lookups[2].Next = true, 7 }},
	} {
		t.Run(name, func(t *testing.T) {
			h := race()
			test.doctor(h)
			if r := Check(h, false); r.Broken[test.want].Count == 0 {
				t.Errorf("%q was not reported:\n%v", test.want, r)
			}
		})
	}
}
