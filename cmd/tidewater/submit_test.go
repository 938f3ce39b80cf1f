package main

import "testing"

func TestSubmitCommitsTheBytesThatItIsGiven(t *testing.T) {
	dir := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1").dir
	succeeds(t, "", "submit", "--dir", dir, "--", "M\xfchlheim", "", "a,b", "--c")
	succeeds(t, "no line feed", "submit", "--dir", dir)
	equal(t, "the commands", succeeds(t, "", "tail", "--dir", dir, "--count", "5"), "M\xfchlheim\n\na,b\n--c\nno line feed\n")
}
