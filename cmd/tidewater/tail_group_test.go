package main

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/archive"
)

func TestTailExportAndArchivesTellOfGroups(t *testing.T) {
	s := newSite(t)
	lines := `{"data":"","key":"a"}` + "\n" + `{"data":"","key":"b"}` + "\n" + `{"data":"","key":"c"}`
	indexes := strings.Fields(succeeds(t, lines, "submit", "--dir", s.Dir, "--json", "--together"))
	succeeds(t, "plain", "submit", "--dir", s.Dir)
	first, mark := indexes[0], `"group_end":`+indexes[2]+","

	printed := succeeds(t, "", "tail", "--dir", s.Dir, "--json", "--from", first, "--count", "4")
	if strings.Count(printed, mark) != 3 || strings.Count(printed, "group_end") != 3 {
		t.Errorf("tail prints %s", printed)
	}
	firstLine := printed[:strings.Index(printed, "\n")+1]
	equal(t, "a part", succeeds(t, "", "tail", "--dir", s.Dir, "--json", "--from", first, "--count", "1"), firstLine)
	equal(t, "one key", succeeds(t, "", "tail", "--dir", s.Dir, "--json", "--key", "a", "--count", "1"), firstLine)

	folder := t.TempDir()
	succeeds(t, "", "archive", "--dir", s.Dir, "--to", folder)
	equal(t, "the export", succeeds(t, "", "export", "--archive", folder, "--from", first), printed)
	a, err := archive.Open(archive.Config{Location: folder})
	if err != nil {
		t.Fatal(err)
	}
	var ends []string
	for c, err := range a.Read(t.Context(), archive.Query{Keys: []string{"a", "b"}}) {
		ends = append(ends, fmt.Sprint(c.GroupEnd, err))
	}
	equal(t, "the archive's ends", strings.Join(ends, ","), indexes[2]+" <nil>,"+indexes[2]+" <nil>")
}
