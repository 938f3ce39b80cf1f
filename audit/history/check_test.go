package history

import (
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"
)

// honest returns a record that keeps every promise: six commands, one after
// another, from two clients in turn; a refusal; and a retry.
func honest() *History {
	h := &History{Cores: []string{"a", "b", "c"}}
	var order []Delivery
	for i := range uint64(6) {
		at, name, content := Time(i+1)*time.Minute, Name{i%2 + 1, i/2 + 1}, ContentOf([]byte{byte(i)})
		h.Attempts = append(h.Attempts, Attempt{Command: i, Name: name, Content: content, Call: at, Return: at + time.Second, Outcome: Committed, Index: i + 1})
		order = append(order, Delivery{i + 1, name, content, at + 2*time.Second, at, at, 0})
	}
	retry := h.Attempts[0]
	retry.Core, retry.Call, retry.Return = "a", 10*time.Minute, 11*time.Minute
	h.Attempts = append(h.Attempts, retry, Attempt{Command: 9, Content: ContentOf([]byte("no")), Outcome: Refused})
	h.Readings = []Reading{
		{Reader: "whole", Live: "r", From: 1, Deliveries: order},
		{Reader: "late", From: 3, Deliveries: slices.Clone(order[2:])},
		{Reader: "trimmed", From: 1, Oldest: 3, End: time.Hour},
	}
	h.Trims = []Trim{{Before: 4, Call: 20 * time.Minute}}
	h.Faults = []Fault{{Kind: "cut", From: 9 * time.Minute, To: 12 * time.Minute, Minority: h.Cores}}
	h.Returns = []Return{{"a", 3, 3}}
	h.Backups = []Backup{{Core: "a", To: 25 * time.Minute, Owed: 2, Last: 3, Empty: true}, {Core: "a", To: 15 * time.Minute, Owed: 3, Last: 4}}
	state := ContentOf([]byte("state"))
	h.Publications = []Publication{{Index: 3, Content: state, Core: "a", Call: 13 * time.Minute, Return: 14 * time.Minute, Outcome: Committed}}
	h.Loadings, h.Censuses = []Loading{{"new", 3, state, time.Hour}}, []Census{{time.Hour, 3}}
	h.Trims[0].Guarded = true
	h.Surveys = []time.Duration{time.Second}
	h.Locks = []LockOp{
		{Holder: 1, Call: 1, Return: 2, Answered: true, OK: true, Token: 1},
		{Holder: 2, Call: 3, Return: 4, Answered: true, Token: 2},
		{Holder: 1, Release: true, Call: 5},
		{Holder: 2, Call: 7, Return: 8, Answered: true, OK: true, Token: 4},
	}
	h.Locks = append(h.Locks, LockOp{Look: true, Holder: 2, Call: 9, Return: 10, Answered: true, OK: true})
	h.IndexReads = []IndexRead{{"a", 70 * time.Second, 71 * time.Second, 1}, {"b", 0, 2 * time.Minute, 2}}
	h.Awaits = []Await{
		{Index: 2, Yes: true, Expected: 2, Passed: map[string]uint64{"r": 2, "s": 3}},
		{Index: 3, Expected: 2, Stragglers: []string{"r"}, Passed: map[string]uint64{"r": 2, "s": 3}},
	}
	h.Attempts[2].Key = "east/1"
	h.Selections = []Selection{
		{Prefixes: []string{"east/"}, From: 2, Next: 6, Since: 2 * time.Minute, Deliveries: slices.Clone(order[2:3])},
	}
	h.Spells = []Spell{{"north", "ada", 5, 1, 3}, {"south", "bob", 6, 2, 4}, {"north", "bob", 7, 3, 5}}
	h.Renamings = []Renaming{{4, 4}}
	h.Faults = append(h.Faults, Fault{Kind: "power off", From: 4*time.Minute + time.Second, To: 4*time.Minute + time.Second, Unpowered: h.Cores, Unsettled: true})
	h.Sightings = []Sighting{{Next: 3, Stamp: 150 * time.Second, At: 150 * time.Second}}
	// One lease is granted, stands in a rival's way, is renewed unseen, and runs out.
	ada := Grant{"ada", 1, 190 * time.Second}
	for i, op := range []LeaseOp{
		{Kind: Acquire, Holder: "ada", TTL: 130 * time.Second, Answered: true, OK: true, Told: ada},
		{Kind: Acquire, Holder: "bob", Answered: true, Told: ada},
		{Kind: Renew, Index: 1, TTL: 2 * time.Minute},
		{Kind: Acquire, Holder: "bob", Answered: true, Told: Grant{"ada", 1, 5 * time.Minute}},
		{Kind: Acquire, Holder: "bob", TTL: time.Hour, Answered: true, OK: true, Told: Grant{"bob", 5, 65 * time.Minute}},
		{Kind: Release, Index: 1, Answered: true},
	} {
		op.Command, op.Call, op.Return = uint64(i), h.Attempts[i].Call, order[i].At
		op.Fence = 100 * op.Told.Index
		h.Leases = append(h.Leases, op)
	}
	return h
}

// stamp has every reader agree on another time for an index.
func stamp(h *History, index int, by time.Duration) {
	h.Readings[0].Deliveries[index-1].Stamp += by
	h.Readings = h.Readings[:1]
}

// leaseStamp does the same for its lease time.
func leaseStamp(h *History, index int, by time.Duration) {
	h.Readings[0].Deliveries[index-1].LeaseStamp += by
	h.Readings = h.Readings[:1]
}

// deliver adds a seventh index.
func deliver(h *History, name Name, content Content) {
	h.Readings = append(h.Readings, Reading{From: 7, Deliveries: []Delivery{{7, name, content, time.Hour, time.Hour, time.Hour, 0}}})
}

// swap has every reader and writer agree that two indexes hold each other's command.
func swap(h *History, i, j int) {
	order := h.Readings[0].Deliveries
	order[i].Name, order[j].Name = order[j].Name, order[i].Name
	order[i].Content, order[j].Content = order[j].Content, order[i].Content
	h.Attempts[i].Index, h.Attempts[j].Index = h.Attempts[j].Index, h.Attempts[i].Index
	h.Readings = h.Readings[:1]
}

func restored(h *History) History { return h.Restored(30 * time.Minute) }

func TestHonestRecordPasses(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	if err := honest().Save(path); err != nil {
		t.Fatal(err)
	}
	h, err := Load(path)
	if err != nil || !reflect.DeepEqual(h, honest()) {
		t.Fatalf("the record changed on disk: %v", err)
	}
	if r := Check(h, true); len(r.Broken) > 0 || r.Commands != 6 || r.Retries != 1 || r.Owed != 6 {
		t.Error(r)
	}
	if next := restored(h); len(Check(&next, true).Broken) > 0 || Check(&next, true).Commands != 4 {
		t.Error(Check(&next, true))
	}
}

func TestALateDeliveryThatAFaultExcusesIsReported(t *testing.T) {
	h := honest()
	late := &h.Readings[0].Deliveries[1]
	h.Faults = append(h.Faults, Fault{Kind: "thin links", From: late.At, To: late.At, Stalls: true})
	late.At += 2 * time.Second
	if r := Check(h, true); len(r.Broken) > 0 || r.ExcusedLate != 1 || r.SlowestExcused != 3*time.Second {
		t.Error(r)
	}
}

func TestDoctoredRecordIsCaught(t *testing.T) {
	const retry, refusal = 6, 7
	// These look just like a run whose readers were stopped.
	needTheEnd := []string{"last commit lost", "hole", "position past the end"}
	for name, test := range map[string]struct {
		want   Promise
		doctor func(h *History)
	}{
		"last commit lost": {NeverLost, func(h *History) {
			h.Readings = []Reading{{From: 1, Deliveries: h.Readings[0].Deliveries[:5]}}
		}},
		"index acknowledged twice":  {NeverLost, func(h *History) { h.Attempts[2].Index = 2 }},
		"snapshot changed":          {TrueSnapshot, func(h *History) { h.Loadings[0].Content.Sum++ }},
		"refused snapshot loaded":   {TrueSnapshot, func(h *History) { h.Publications[0].Outcome = Refused }},
		"snapshot lost":             {KeptSnapshot, func(h *History) { h.Censuses[0].Newest = 2 }},
		"snapshot passed by a trim": {HonestTrim, func(h *History) { h.Readings[2].Oldest, h.Trims[0].Before = 5, 5 }},
		"snapshot of a minority":    {NoMinority, func(h *History) { h.Publications[0].Call, h.Publications[0].Return = 10*time.Minute, 11*time.Minute }},
		"readers differ":            {OneOrder, func(h *History) { h.Readings[1].Deliveries[0].Content.Sum++ }},
		"skip":                      {NoGaps, func(h *History) { h.Readings[1].Deliveries = slices.Delete(h.Readings[1].Deliveries, 1, 2) }},
		"repeat":                    {NoGaps, func(h *History) { h.Readings[1].Deliveries[1] = h.Readings[1].Deliveries[0] }},
		"wrong start":               {NoGaps, func(h *History) { h.Readings[1].From = 2 }},
		"hole":                      {NoGaps, func(h *History) { h.Readings = h.Readings[1:] }},
		"duplicate":                 {AtMostOnce, func(h *History) { deliver(h, Name{1, 1}, h.Attempts[0].Content) }},
		"duplicate, renamed":        {AtMostOnce, func(h *History) { deliver(h, Name{3, 1}, h.Attempts[0].Content) }},
		"invented":                  {NotInvented, func(h *History) { deliver(h, Name{3, 1}, Content{}) }},
		"bytes changed":             {NotInvented, func(h *History) { h.Readings[0].Deliveries[1].Content.Sum++ }},
		"refused, delivered":        {RefusedGone, func(h *History) { deliver(h, Name{3, 1}, h.Attempts[refusal].Content) }},
		"seqs swapped":              {ClientOrder, func(h *History) { swap(h, 2, 4) }},
		"calls swapped":             {ClientOrder, func(h *History) { h.Attempts[2].Command, h.Attempts[4].Command = 4, 2 }},
		"stale fence":               {Fencing, func(h *History) { swap(h, 2, 3) }},
		"retry, other index":        {SafeRetry, func(h *History) { h.Attempts[retry].Index = 2 }},
		"expired too soon":          {SafeRetry, func(h *History) { h.Attempts[retry].Outcome = Expired }},
		"early in its turn":         {SafeRetry, func(h *History) { h.Attempts[4].Outcome = Early }},
		"forgotten":                 {SafeRetry, func(h *History) { h.Attempts[retry].Outcome = Forgotten }},
		"name given twice":          {SafeRetry, func(h *History) { h.Attempts[2].Name = Name{1, 1} }},
		"too large":                 {SizeLimit, func(h *History) { h.Attempts[1].Content.Size = MaxCommandBytes + 1 }},
		"commit in an outage":       {NoMinority, func(h *History) { h.Faults[0].From = 0 }},
		"expired, and the trim ends before it": {SafeRetry, func(h *History) {
			h.Attempts[retry].Outcome, h.Trims = Expired, append(h.Trims, Trim{Before: 1})
		}},
		"expired within the retention": {SafeRetry, func(h *History) {
			h.Attempts[retry].Outcome, h.RetainAge = Expired, 10*time.Minute+time.Second
		}},
		"commit by a minority": {NoMinority, func(h *History) {
			h.Faults[0].From, h.Faults[0].Minority, h.Attempts[1].Core = 0, []string{"b"}, "b"
		}},
		"commit from a stranded site": {NoMinority, func(h *History) {
			h.Faults[0].From, h.Faults[0].Minority, h.Faults[0].Stranded, h.Attempts[1].Site = 0, []string{"b"}, "s", "s"
		}},
		"acknowledged by a deaf core": {NoMinority, func(h *History) {
			h.Faults[0], h.Attempts[1].Core = Fault{To: time.Hour, Deaf: []string{"b"}}, "b"
		}},
		"trimmed too far":  {HonestTrim, func(h *History) { h.Readings[2].Oldest = 5 }},
		"trimmed, yet not": {HonestTrim, func(h *History) { h.Readings[2].From = 3 }},
		"trim not undone": {HonestTrim, func(h *History) {
			*h = restored(h)
			h.Trims = append(h.Trims, Trim{Before: 6, Undone: time.Hour})
			h.Readings = append(h.Readings, Reading{From: 1, Oldest: 3, End: 2 * time.Hour})
		}},
		"retention too short": {HonestTrim, func(h *History) { h.Trims, h.RetainAge = nil, 59*time.Minute }},
		"backup too short":    {WholeBackup, func(h *History) { h.Backups[1].Last = 2 }},
		"backup empty":        {WholeBackup, func(h *History) { h.Backups[1].Empty = true }},
		"backup without a young command, before one that was tried for long": {WholeBackup, func(h *History) {
			h.Trims, h.RetainAge, h.Attempts[2].Call = nil, 24*time.Minute, time.Minute
		}},
		"lost, delivered": {RefusedGone, func(h *History) {
			fifth := h.Readings[0].Deliveries[4:5]
			*h = restored(h)
			h.Readings = append(h.Readings, Reading{From: 5, Deliveries: fifth})
		}},
		"slow status":              {PromptStatus, func(h *History) { h.Surveys[0] = 3 * time.Second }},
		"votes too soon":           {CatchUp, func(h *History) { h.Returns[0].LastIndex = 2 }},
		"two holders":              {Locks, func(h *History) { h.Locks = append(h.Locks[:1], h.Locks[3]) }},
		"token falls":              {Locks, func(h *History) { h.Locks[3].Token = 1 }},
		"lease granted twice":      {Leases, func(h *History) { h.Leases[1].OK, h.Leases[1].Told = true, Grant{"bob", 2, 2 * time.Minute} }},
		"lease ends early":         {Leases, func(h *History) { h.Leases[2].TTL += time.Second; h.Leases[3].Told.Deadline += time.Second }},
		"old commands renamed":     {KeptEpoch, func(h *History) { h.Renamings[0].First-- }},
		"renamed with no blackout": {KeptEpoch, func(h *History) { h.Faults[1].Unpowered = h.Cores[:len(h.Cores)/2] }},
		"renamed by a plain one":   {KeptEpoch, func(h *History) { h.Faults[1].Unsettled = false }},
		"renamed long before one":  {KeptEpoch, func(h *History) { h.Faults[1].From += 2 * time.Second }},
		"renamed after one":        {KeptEpoch, func(h *History) { h.Faults[1].From -= 2 * time.Second }},
		"holders overlap":          {OneHolder, func(h *History) { h.Spells[0].To++ }},
		"token comes again":        {FreshToken, func(h *History) { h.Spells[2].Token = 6 }},
		"token falls in real time": {FreshToken, func(h *History) { h.Spells[2].Token = 4 }},
		"lease token falls":        {Leases, func(h *History) { h.Leases[4].Fence = h.Leases[0].Fence }},
		"lease token changes":      {Leases, func(h *History) { h.Leases[1].Fence++ }},
		"lease outlives its end":   {Leases, func(h *History) { h.Leases[4].OK, h.Leases[4].Told = false, h.Leases[3].Told }},
		"stale token releases":     {Leases, func(h *History) { h.Leases[5].OK = true }},
		"times differ":             {AgreedTime, func(h *History) { h.Readings[1].Deliveries[0].Stamp++ }},
		"lease times differ":       {AgreedTime, func(h *History) { h.Readings[1].Deliveries[0].LeaseStamp++ }},
		"lease time goes back":     {AgreedTime, func(h *History) { leaseStamp(h, 6, -61*time.Second) }},
		"lease time runs ahead":    {AgreedTime, func(h *History) { leaseStamp(h, 6, 9*time.Second) }},
		"time goes back":           {AgreedTime, func(h *History) { stamp(h, 5, -61*time.Second) }},
		"time runs ahead":          {AgreedTime, func(h *History) { stamp(h, 6, 3*time.Second) }},
		"no time":                  {AgreedTime, func(h *History) { stamp(h, 3, -3*time.Minute) }},
		"time is far behind":       {AgreedTime, func(h *History) { stamp(h, 1, -time.Hour) }},
		"idle time is taken back":  {AgreedTime, func(h *History) { h.Sightings[0].Next = 2 }},
		"stale read index":         {CurrentRead, func(h *History) { h.IndexReads[0].Index = 0 }},
		"read index of the future": {CurrentRead, func(h *History) { h.IndexReads[0].Index = 2 }},
		"stale read of a lock":     {Locks, func(h *History) { h.Locks[4].Holder = 1 }},
		"early yes":                {TrueAwait, func(h *History) { h.Awaits[0].Index = 3 }},
		"wrong straggler":          {TrueAwait, func(h *History) { h.Awaits[1].Stragglers[0] = "s" }},
		"forgotten depot":          {TrueAwait, func(h *History) { h.Awaits[1].Expected = 1 }},
		"hidden key":               {WholeSelection, func(h *History) { h.Attempts[4].Key = "east/2" }},
		"unwanted key":             {WholeSelection, func(h *History) { h.Attempts[2].Key = "west/1" }},
		"position past the end":    {WholeSelection, func(h *History) { h.Selections[0].Next = 8 }},
		"located too late":         {WholeSelection, func(h *History) { h.Selections[0].From = 3 }},
		"located too early":        {WholeSelection, func(h *History) { h.Selections[0].From = 1 }},
		"forbidden key":            {AllowedKeys, func(h *History) { h.Attempts[2].Forbidden = true }},
		"crash":                    {Recovers, func(h *History) { h.Troubles = []string{"a exited"} }},
		"late":                     {Timely, func(h *History) { h.Readings[0].Deliveries[1].At += 2 * time.Second }},
	} {
		t.Run(name, func(t *testing.T) {
			h := honest()
			test.doctor(h)
			if r := Check(h, true); r.Broken[test.want].Count == 0 {
				t.Errorf("%q was not reported:\n%v", test.want, r)
			}
			h.CutShort = true
			if r := Check(h, true); (r.Broken[test.want].Count == 0) != slices.Contains(needTheEnd, name) {
				t.Errorf("cut short, it is judged wrongly for %q:\n%v", test.want, r)
			}
		})
	}
}
