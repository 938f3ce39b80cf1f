package metadata

import (
	"errors"
	"fmt"
	"testing"
)

func TestNoTrimPassesARegisteredArchive(t *testing.T) {
	var d Table
	for _, step := range []struct {
		change  Change
		refusal Refusal
		deleted uint64
	}{
		{ReportArchive{ID: "A", NextIndex: 90}, "", 0},
		{RegisterArchive{Name: "near", ID: "A"}, "", 0},
		{Expire{Before: 50, Reach: PastSnapshots}, "", 0},
		{Trim{Before: 50, PastSnapshot: true}, Needed, 0},
		{ReportArchive{ID: "A", NextIndex: 21}, "", 0},
		{Expire{Before: 50}, "", 20},
		{ReportArchive{ID: "A", NextIndex: 31}, "", 20},
		{RegisterArchive{Name: "near", ID: "A", Location: "/moved"}, "", 20},
		{Trim{Before: 32}, Needed, 20},
		{Trim{Before: 31}, "", 30},
		{ReportArchive{ID: "A", NextIndex: 61, Branch: 7}, Overtaken, 30},
		{RegisterArchive{Name: "near", ID: "B"}, NameTaken, 30},
		{RegisterArchive{Name: "far", ID: "A"}, NameTaken, 30},
		{RegisterArchive{Name: "far", ID: "B"}, "", 30},
		{ReportArchive{ID: "B", NextIndex: 71}, "", 30},
		{Expire{Before: 90}, "", 30},
		{ReleaseArchive{Name: "near", Since: end.Number - 1}, NotFound, 30},
		{ReleaseArchive{Name: "near", Since: end.Number}, "", 30},
		{Expire{Before: 90}, "", 70},
		{ReleaseArchive{Name: "far", Since: end.Number}, "", 70},
		{Expire{Before: 90}, "", 90},
	} {
		var refusal Refusal
		if refused, is := errors.AsType[*RefusedError](decide(t, &d, step.change)); is {
			refusal = refused.Refusal
		}
		if refusal != step.refusal || d.State.DeletedBefore() != step.deleted {
			t.Fatalf("%T%+[1]v: the refusal is %q, and the log is deleted before %d", step.change, refusal, d.State.DeletedBefore())
		}
	}
	for i := range maxArchives + 1 {
		if err := decide(t, &d, RegisterArchive{Name: fmt.Sprint(i), ID: fmt.Sprint(i)}); (err != nil) != (i == maxArchives) {
			t.Errorf("archive %d: %v", i, err)
		}
	}
}
