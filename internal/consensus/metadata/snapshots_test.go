package metadata

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/stream"
)

func snap(application string, index uint64, state byte) Snapshot {
	return Snapshot{Snapshot: stream.Snapshot{Application: application, Index: index, Size: 1, Hash: [32]byte{state}}}
}

func put(application string, index uint64, state byte) Publish {
	return Publish{Snapshot: snap(application, index, state)}
}

// step is a change, its verdict, and then the lines and how far the log is released.
type step struct {
	change Change
	want   Refusal
	then   string
}

func summary(s State) (text string) {
	for _, name := range s.Applications() {
		text += name + "["
		for _, kept := range s.Lines[name] {
			text += fmt.Sprint(" ", kept.Index)
		}
		text += " ] "
	}
	return text + fmt.Sprint("from ", s.ReleasedBefore)
}

func TestChangesAboutSnapshots(t *testing.T) {
	for name, steps := range map[string][]step{
		"one state at an index of a line": {
			{put("a", 5, 1), "", "a[ 5 ] from 0"},
			{put("a", 5, 2), Conflict, "a[ 5 ] from 0"},
			{put("b", 5, 2), "", "a[ 5 ] b[ 5 ] from 0"},
			{put("a", 7, 1), "", "a[ 7 5 ] b[ 5 ] from 0"},
			{put("a", 5, 1), "", "a[ 7 5 ] b[ 5 ] from 0"},
			{put("a", 5, 2), Conflict, "a[ 7 5 ] b[ 5 ] from 0"},
			{put("a", 6, 1), Outdated, "a[ 7 5 ] b[ 5 ] from 0"},
			{put("a", 101, 1), Ahead, "a[ 7 5 ] b[ 5 ] from 0"},
			{put("a", 100, 1), "", "a[ 100 7 ] b[ 5 ] from 0"},
			{put("no name", 9, 1), Malformed, "a[ 100 7 ] b[ 5 ] from 0"},
		},
		"a trim and a first snapshot, in either order": {
			{Trim{Before: 6}, "", "from 6"},
			{put("a", 4, 1), Trimmed, "from 6"},
			{put("a", 5, 1), "", "a[ 5 ] from 6"},
			{Trim{Before: 7}, Needed, "a[ 5 ] from 6"},
			{Trim{Before: math.MaxUint64, PastSnapshot: true}, "", "a[ 5 ] from 101"},
			{Trim{Before: 7}, "", "a[ 5 ] from 101"},
		},
		"every line holds back trims until it is retired": {
			{put("a", 5, 1), "", "a[ 5 ] from 0"},
			{put("b", 9, 1), "", "a[ 5 ] b[ 9 ] from 0"},
			{Trim{Before: 10}, Needed, "a[ 5 ] b[ 9 ] from 0"},
			{Withdraw{"a", 5}, "", "a[ ] b[ 9 ] from 0"},
			{Trim{Before: 2}, Needed, "a[ ] b[ 9 ] from 0"},
			{Retire{"a"}, "", "b[ 9 ] from 0"},
			{Retire{"a"}, NotFound, "b[ 9 ] from 0"},
			{Trim{Before: 10}, "", "b[ 9 ] from 10"},
		},
		"retention keeps a fallback": {
			{put("a", 5, 1), "", "a[ 5 ] from 0"},
			{Release{Before: 50}, "", "a[ 5 ] from 1"},
			{put("a", 9, 1), "", "a[ 9 5 ] from 1"},
			{Release{Before: 50}, "", "a[ 9 5 ] from 6"},
			{Withdraw{"a", 8}, NotFound, "a[ 9 5 ] from 6"},
			{Withdraw{"a", 9}, "", "a[ 5 ] from 6"},
			{put("a", 9, 2), "", "a[ 9 5 ] from 6"},
			{Trim{Before: 8}, "", "a[ 9 5 ] from 8"},
			{Release{Before: 50}, "", "a[ 9 5 ] from 10"},
			{put("a", 20, 1), "", "a[ 20 9 ] from 10"},
			{Release{Before: 50, Reach: ToNewest}, "", "a[ 20 9 ] from 21"},
			{Release{Before: 50, Reach: PastSnapshots}, "", "a[ 20 9 ] from 50"},
		},
		"only a trim stops a snapshot whose log is kept": {
			{Release{Before: 50, Reach: PastSnapshots}, "", "from 50"},
			{Trim{Before: 6}, "", "from 50"},
			{put("a", 5, 1), Trimmed, "from 50"},
			{Publish{Snapshot: snap("a", 4, 1), Kept: true}, Trimmed, "from 50"},
			{Publish{Snapshot: snap("a", 5, 1), Kept: true}, "", "a[ 5 ] from 50"},
		},
		"a sweep voids the publishes in its bins": {
			{Sweep{Bins: []Bin{BinOf(snap("", 5, 1).Snapshot)}}, "", "from 0"},
			{put("a", 5, 1), Swept, "from 0"},
			{put("b", 6, 1), "", "b[ 6 ] from 0"},
			{Publish{Snapshot: snap("a", 5, 1), Sweeps: 1}, "", "a[ 5 ] b[ 6 ] from 0"},
		},
		"a late copy of a publish brings nothing back": {
			{put("a", 5, 1), "", "a[ 5 ] from 0"},
			{put("b", 6, 1), "", "a[ 5 ] b[ 6 ] from 0"},
			{Withdraw{"a", 5}, "", "a[ ] b[ 6 ] from 0"},
			{Retire{"b"}, "", "a[ ] from 0"},
			{put("a", 5, 1), Swept, "a[ ] from 0"},
			{put("b", 6, 1), Swept, "a[ ] from 0"},
		},
		"a snapshot of format 2 is inherited once, and can be named": {
			{Name{"a"}, NotFound, "from 0"},
			{Inherit{snap("", 5, 1)}, "", "[ 5 ] from 0"},
			{put("b", 6, 1), "", "[ 5 ] b[ 6 ] from 0"},
			{Name{"b"}, NameTaken, "[ 5 ] b[ 6 ] from 0"},
			{Name{"a"}, "", "a[ 5 ] b[ 6 ] from 0"},
			{Inherit{snap("", 5, 1)}, "", "a[ 5 ] b[ 6 ] from 0"},
			{put("a", 5, 1), "", "a[ 5 ] b[ 6 ] from 0"},
		},
	} {
		var d Table
		for i, step := range steps {
			var got Refusal
			if refused, ok := errors.AsType[*RefusedError](decide(t, &d, step.change)); ok {
				got = refused.Refusal
			}
			if got != step.want || summary(d.State) != step.then {
				t.Errorf("%s, step %d: refusal %q and %s, want %q and %s", name, i, got, summary(d.State), step.want, step.then)
			}
		}
	}
}

func TestLinesAreBounded(t *testing.T) {
	var d Table
	for i := range stream.MaxLines + 1 {
		if err := decide(t, &d, put(fmt.Sprint("line", i), 5, 1)); (err != nil) != (i == stream.MaxLines) {
			t.Errorf("line %d: %v", i, err)
		}
	}
}

// Logs hold changes and checkpoints hold dockets, so neither may change its encoding.
func TestStoredFormsDoNotChange(t *testing.T) {
	const snapshot = `"AWEFAQEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=="`
	var got []string
	for _, m := range []Change{
		Barrier{}, Trim{Before: 3, PastSnapshot: true}, Release{3, ToNewest}, Publish{snap("a", 5, 1), 2, false}, Sweep{[]Bin{1}}, Inherit{snap("a", 5, 1)}, Withdraw{"a", 5}, Retire{"a"}, Name{"a"},
	} {
		got = append(got, m.Kind()+string(encode(m)))
	}
	got = append(got, string(Table{
		State: State{TrimmedBefore: 1, ReleasedBefore: 2, Lines: map[string]Line{"a": {snap("a", 5, 1)}}, LinesChangedIn: 3, Sweeps: map[Bin]uint64{4: 5}, Inherited: 6},
		Count: 7, Latest: []Ruling{{8, Verdict{Ahead, "why"}}},
	}.Encode()))
	want := []string{
		`barrier{}`, `trim{"before":3,"pastSnapshot":true}`, `release{"before":3,"reach":1}`, `publish{"snapshot":` + snapshot + `,"sweeps":2}`, `sweep{"bins":"AQ=="}`,
		`inherit{"snapshot":` + snapshot + `}`, `withdraw{"application":"a","index":5}`, `retire{"application":"a"}`, `name{"application":"a"}`,
		`{"state":{"trimmedBefore":1,"releasedBefore":2,"lines":{"a":[` + snapshot + `]},"linesChangedIn":3,"sweeps":{"4":5},"inherited":6},` +
			`"count":7,"latest":[{"id":8,"refusal":"ahead","text":"why"}]}`,
	}
	if !slices.Equal(got, want) {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestASnapshotOfCommandsThatABlackoutRenamedIsRefused(t *testing.T) {
	first := stream.Branch{}.Next(20, stream.Header{FirstIndex: 10})
	second := first.Next(30, stream.Header{FirstIndex: 50, Lease: stream.LeaseClock{Time: 1}})
	for _, c := range []struct {
		index uint64
		of    stream.Branch
		want  Refusal
	}{{9, stream.Branch{}, ""}, {10, stream.Branch{}, Undone}, {49, first, ""}, {49, second, ""}, {50, first, Undone}, {50, second, ""}} {
		change, block := put("a", c.index, 1), end
		change.Snapshot.Branch, block.Branch = c.of, second
		if got := change.apply(new(State), block); got.Refusal != c.want {
			t.Errorf("at index %d of branch %d: %+v", c.index, c.of.Number, got)
		}
	}
}
