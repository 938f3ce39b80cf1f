package main

import (
	"strings"
	"testing"

	"tidewater.example/tidewater"
)

func TestSubmitCommitsTheBytesThatItIsGiven(t *testing.T) {
	dir := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1").dir
	succeeds(t, "", "submit", "--dir", dir, "--", "M\xfchlheim", "", "a,b", "--c")
	succeeds(t, "no line feed", "submit", "--dir", dir)
	equal(t, "the commands", succeeds(t, "", "tail", "--dir", dir, "--count", "5"), "M\xfchlheim\n\na,b\n--c\nno line feed\n")
}

func TestSubmitNamesTheFirstLinesThatFailedInWhateverOrderItLearnsOfThem(t *testing.T) {
	var failed failures
	for _, line := range []int64{90, 91, 92, 93, 7, 8, 9, 10} {
		failed.add(numberedResult{line, tidewater.Result{Err: tidewater.ErrRefused}})
	}
	var told strings.Builder
	err := failed.report(&told, 93)
	equal(t, "the report", told.String()+err.Error(), "command 7: refused\ncommand 8: refused\ncommand 9: refused\n8 of 93 commands were refused or left unknown")
}
