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

	"tidewater.example/tidewater/internal/storage/vfs"
)

// Each of these is in one block of the guide.
const restore, keep, putBack, goBack = "/before-restore", "-exec ln", "*.mark", "--from /mnt/backup/before-upgrade"

// shelf is a data folder of plain files, on which whole blocks of the guide are run.
type shelf struct {
	t            *testing.T
	dir, backups string
	written      []string
	// says is what stands for the output of the program.
	says string
}

func newShelf(t *testing.T) *shelf {
	s := &shelf{t: t, dir: t.TempDir(), backups: t.TempDir(), says: "unknown format version 5"}
	s.check(os.Mkdir(s.backups+"/before-upgrade", 0o700))
	return s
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

// run runs the block that has a text, and reports whether it succeeded.
func (s *shelf) run(text string) bool {
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(readGuide(s.t), -1) {
		if strings.Contains(block[1], text) {
			script := strings.NewReplacer(" -o tidewater", "", "/var/lib/tidewater", s.dir, "/run/tidewater", s.dir+"/run", "/mnt/backup", s.backups,
				"systemctl", ":", "runuser", "echo "+s.says).Replace(block[1])
			return exec.CommandContext(s.t.Context(), "sh", "-c", script).Run() == nil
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
	for _, recipes := range [][]string{{restore, restore}, {goBack, goBack}} {
		for _, recipe := range recipes {
			s.write()
			s.run(recipe)
		}
	}
	for range 2 {
		before := s.write()
		if !s.run(keep) {
			t.Fatal("the folder cannot be kept")
		}
		if s.write(); s.run(keep) {
			t.Fatal("a folder of an earlier try passes for this one's")
		}
		for range 2 {
			if s.run(putBack); !s.holds(before, false) {
				t.Fatalf("%s is not back in place", before)
			}
		}
		s.written = append(s.written[:len(s.written)-2], "", s.written[len(s.written)-1]) // The next run goes on from it.
	}
	for _, log := range s.written {
		if log != "" && !s.holds(log, true) {
			t.Errorf("%s is gone", log)
		}
	}
}

func TestTheWayBackByRestoreKeepsTheRoster(t *testing.T) {
	s := newShelf(t)
	s.write()
	s.check(os.WriteFile(s.dir+"/roster.json", []byte("depots"), 0o600))
	if !s.run(keep) || !s.run(putBack) || !s.run(goBack) {
		t.Fatal("a recipe failed")
	}
	if roster, err := os.ReadFile(s.dir + "/roster.json"); string(roster) != "depots" {
		t.Fatalf("the roster is %q: %v", roster, err)
	}
}

func TestGoingBackLeavesACoreAloneThatWentOnWithTheEarlierRelease(t *testing.T) {
	s := newShelf(t)
	s.write()
	s.run(keep)
	s.says = "commands 1 to 20"
	if later := s.write(); !s.run(putBack) || !s.holds(later, false) {
		t.Fatalf("%s is no longer in place", later)
	}
}

func TestTheFilesOfACoreThatStillRunsAreNotKept(t *testing.T) {
	s := newShelf(t)
	s.write()
	lock, err := vfs.OS{}.Lock(s.dir)
	s.check(err)
	if s.run(keep) {
		t.Error("the recipe goes on")
	}
	s.check(lock.Close())
}

func TestRecipesFollowALinkToTheDataFolder(t *testing.T) {
	s := newShelf(t)
	before, linked := s.write(), *s
	linked.dir = filepath.Join(t.TempDir(), "link")
	s.check(os.Symlink(s.dir, linked.dir))
	linked.run(keep)
	if s.write(); !linked.run(putBack) || !s.holds(before, false) {
		t.Fatal("the kept log is not back in place")
	}
	for _, recipe := range []string{restore, goBack} {
		if log := s.write(); !linked.run(recipe) || s.holds(log, false) {
			t.Errorf("the recipe with %q leaves the log in place", recipe)
		}
	}
}
