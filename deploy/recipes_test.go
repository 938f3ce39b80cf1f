package deploy_test

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// restore is in one block of the guide.
const restore = "/before-restore"

// shelf is a data folder of plain files, on which whole blocks of the guide are run.
type shelf struct {
	t            *testing.T
	dir, backups string
	written      []string
}

func newShelf(t *testing.T) *shelf {
	return &shelf{t: t, dir: t.TempDir(), backups: t.TempDir()}
}

func (s *shelf) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// write stands for a core's run or a restore, which give the same names to other files.
func (s *shelf) write() string {
	text := fmt.Sprint("log ", len(s.written))
	for _, name := range []string{"meta", "1.log"} {
		s.check(os.WriteFile(filepath.Join(s.dir, "new"), []byte(name+" of "+text), 0o600))
		s.check(os.Rename(filepath.Join(s.dir, "new"), filepath.Join(s.dir, name)))
	}
	s.written = append(s.written, text)
	return text
}

// owned is a file that gets what the nodes' user prints, such as the folders that it makes.
func (s *shelf) owned() string { return filepath.Join(s.backups, "owned") }

// run runs the block that has a text, and reports whether it succeeded.
func (s *shelf) run(text string) bool {
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(readGuide(s.t), -1) {
		if strings.Contains(block[1], text) {
			script := strings.NewReplacer(" -o tidewater", "", "/var/lib/tidewater", s.dir, "/run/tidewater", s.dir+"/run", "/mnt/backup", s.backups,
				"systemctl", ":", asNodeUser+"tidewater", ":", asNodeUser, "own ").Replace(block[1])
			own := `own() { "$@" | tee -a ` + s.owned() + "; }\n"
			return exec.CommandContext(s.t.Context(), "sh", "-c", own+script).Run() == nil
		}
	}
	s.t.Fatalf("the guide has no block with %q", text)
	return false
}

// holds reports whether a log is whole in the folder itself or, if deep, in any below it.
func (s *shelf) holds(log string, deep bool) (found bool) {
	s.check(filepath.WalkDir(s.dir, func(path string, _ fs.DirEntry, err error) error {
		meta, _ := os.ReadFile(filepath.Join(path, "meta"))
		segment, _ := os.ReadFile(filepath.Join(path, "1.log"))
		found = found || (deep || path == s.dir) && string(meta) == "meta of "+log && string(segment) == "1.log of "+log
		return err
	}))
	return found
}

func TestRecipesThatAreRunAgainDestroyNoLog(t *testing.T) {
	s := newShelf(t)
	for range 2 {
		s.write()
		s.run(restore)
	}
	for _, log := range s.written {
		if !s.holds(log, true) {
			t.Errorf("%s is gone", log)
		}
	}
}

func TestRecipesFollowALinkToTheDataFolder(t *testing.T) {
	s := newShelf(t)
	log, linked := s.write(), *s
	linked.dir = filepath.Join(t.TempDir(), "link")
	s.check(os.Symlink(s.dir, linked.dir))
	if !linked.run(restore) || s.holds(log, false) {
		t.Error("the recipe leaves the log in place")
	}
}

// The restore that takes another back runs as that user, and mktemp lets nobody else in.
func TestTheNodesUserOwnsTheLogThatARestoreKeeps(t *testing.T) {
	s := newShelf(t)
	s.write()
	s.run(restore)
	kept, err := filepath.Glob(s.dir + restore + ".*")
	s.check(err)
	if owned, _ := os.ReadFile(s.owned()); len(kept) != 1 || !strings.Contains(string(owned), kept[0]) {
		t.Errorf("the log is kept in %q, and the user has made %q", kept, owned)
	}
}
