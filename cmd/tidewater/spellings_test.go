package main

import (
	"fmt"
	"log/slog"
	"testing"
)

func TestSettingsAsPeopleSpellThem(t *testing.T) {
	for settings, want := range map[string]string{
		"": "false INFO text",
		"retain-past-snapshot: off\nlog-level: warning\nlog-format: JSON\n": "false WARN json",
		"retain-past-snapshot: On\nlog-level: WARN\nlog-format: json\n":     "true WARN json",
	} {
		c, err := parseCore(t, sampleConfig+settings)
		equal(t, settings, fmt.Sprintf("%t %v %s %v", c.RetainPastSnapshot, slog.Level(c.LogLevel), c.LogFormat, err), want+" <nil>")
	}
}

func TestAListOfNamesFromWindows(t *testing.T) {
	for want, given := range map[string][]string{
		`["a" "b/app"]`: {"\ufeffa\r", "b/app\r", "\r"},
		`["\r"]`:        {"\r"},
	} {
		var line commandLine
		must(newParser(t.Context(), &line).Parse(append([]string{"expect"}, given...)))(t)
		equal(t, "names", fmt.Sprintf("%q", line.Expect.Names), want)
	}
}

func TestAnArgumentThatIsNotUTF8NamesNoOtherKey(t *testing.T) {
	for _, args := range [][]string{
		{"get"}, {"list"}, {"tail", "--key"}, {"export", "--key"}, {"dev", "--latest"}, {"receiver", "--latest"}, {"issue", "client", "app", "--allow"},
	} {
		_, err := newParser(t.Context(), new(commandLine)).Parse(append(args, "M\xfchlheim"))
		contains(t, fmt.Sprint(args), fmt.Sprint(err), `"M\xfchlheim" is not UTF-8`)
	}
	var line commandLine
	must(newParser(t.Context(), &line).Parse([]string{"get", "Mü\ufffd"}))(t)
	equal(t, "a key in UTF-8", line.Get.Key, "Mü\ufffd")
}

func TestAPathThatIsNotUTF8NamesNoOtherFile(t *testing.T) {
	for _, args := range [][]string{
		{"backup", "--to"}, {"init", "--authority"}, {"publish"}, {"core", "--data-dir"}, {"issue", "client", "--request"},
		{"lab", "merge", "scenario", "first"}, {"archive", "--to"}, {"restore", "--from"},
	} {
		_, err := newParser(t.Context(), new(commandLine)).Parse(append(args, "/M\xfchlheim"))
		contains(t, fmt.Sprint(args), fmt.Sprint(err), `"/M\xfchlheim" is not UTF-8`)
	}
	var line commandLine
	must(newParser(t.Context(), &line).Parse([]string{"backup", "--data-dir", "/data", "--to", "/Mühlheim"}))(t)
	equal(t, "a path in UTF-8", line.Backup.To, "/Mühlheim")
}
