package main

import (
	"os"
	"path/filepath"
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
	for _, line := range []uint64{90, 91, 92, 93, 7, 8, 9, 10} {
		failed.add(numberedResult{line, tidewater.Result{Err: tidewater.ErrRefused}})
	}
	var told strings.Builder
	err := failed.report(&told, 93)
	equal(t, "the report", told.String()+err.Error(), "command 7: refused\ncommand 8: refused\ncommand 9: refused\n8 of 93 commands were refused or left unknown")
}

func TestAFileIsSubmittedWholeOrNotAtAll(t *testing.T) {
	dir := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0").dir
	submitFile := func(text string) (string, error) {
		path := filepath.Join(t.TempDir(), "commands")
		equal(t, "the error of writing", os.WriteFile(path, []byte(text), 0o600), nil)
		file := must(os.Open(path))(t)
		defer func() { _ = file.Close() }()
		command := program(t, "submit", "--dir", dir, "--json")
		command.Stdin = file
		out, err := command.CombinedOutput()
		return string(out), err
	}
	const saved = "\n" + `{"data":"YQ=="}` + "\r\n \t\r\n" + `{"data":"Yg=="}` + "\n\n"
	out, err := submitFile(saved + `{"data":"cut sh`)
	equal(t, "a failure", err != nil, true)
	contains(t, "the answer", out, "nothing was submitted: command 3")
	equal(t, "the indexes", must(submitFile(saved))(t), "1\n2\n")
	equal(t, "the indexes from a pipe", succeeds(t, saved, "submit", "--dir", dir, "--json"), "3\n4\n")
}
