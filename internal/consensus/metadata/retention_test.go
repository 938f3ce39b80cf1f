package metadata

import (
	"errors"
	"testing"
	"time"
)

func TestChangesAboutRetention(t *testing.T) {
	asked := Keeps{{Retention: Retention{Age: time.Hour}}}
	kept := func(index uint64) Publish { return Publish{Snapshot: snap("a", index, 1), Kept: true} }
	type step struct {
		change             Change
		want               Refusal
		deleted, trimPoint uint64
	}
	for name, steps := range map[string][]step{
		"a late change changes nothing": {
			{Retain{Keeps: asked}, "", 0, 0},
			{Retain{}, Overtaken, 0, 0},
			{Expire{Before: 50}, Overtaken, 0, 0},
			{Reseat{Cores{Generation: 1}}, "", 0, 0},
			{Expire{Version: 1, Before: 50}, Overtaken, 0, 0},
			{Expire{Version: 1, Generation: 1, Before: 50}, "", 50, 50},
			{Expire{Version: 1, Generation: 1, Before: 40}, "", 50, 50},
		},
		"the lines hold it back": {
			{kept(5), "", 0, 0},
			{Expire{Before: 50}, "", 1, 1},
			{kept(9), "", 1, 1},
			{Expire{Before: 50}, "", 6, 6},
			{Expire{Before: 50, Reach: ToNewest}, "", 10, 10},
			{Expire{Before: 500, Reach: PastSnapshots}, "", 101, 101},
			{kept(99), Trimmed, 101, 101},
		},
		"what one core was once let delete refuses no snapshot": {
			{Release{Before: 50}, "", 0, 0},
			{kept(5), "", 0, 0},
		},
		"what most cores lack is not deleted, and not without a word past a snapshot": {
			{kept(5), "", 0, 0},
			{Lack{Before: 20}, "", 0, 20},
			{kept(9), Trimmed, 0, 20},
			{Trim{Before: 20}, Needed, 0, 20},
			{kept(19), "", 0, 20},
			{Trim{Before: 20}, "", 20, 20},
		},
	} {
		var d Table
		for i, step := range steps {
			var got Refusal
			if refused, ok := errors.AsType[*RefusedError](decide(t, &d, step.change)); ok {
				got = refused.Refusal
			}
			if got != step.want || d.State.DeletedBefore() != step.deleted || d.State.TrimPoint() != step.trimPoint {
				t.Errorf("%s, step %d: refusal %q, deleted before %d, trim point %d", name, i, got, d.State.DeletedBefore(), d.State.TrimPoint())
			}
		}
	}
}
