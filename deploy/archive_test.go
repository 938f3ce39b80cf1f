package deploy_test

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

const (
	moveLogAway = `find -H /var/lib/tidewater -maxdepth 1 -type f ! -name revocations.pem -exec mv -t "$(mktemp -d /var/lib/tidewater/before-restore.XXXXXX)" {} +`
	archiveOnce = "tidewater archive --to /mnt/backup/archive --register main"
	fromArchive = "tidewater restore" + withConfig + " --from /mnt/backup/archive"
)

func TestGuideForArchives(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	s := newSite(t)
	s.bringUp()
	s.underLoad(func() { s.follow(adminMachine, archiveOnce) })
	s.undoMistake()
	s.loseDisks(true)
	s.loseDisks(false)
	s.chooseArchive()
}

// chooseArchive makes a trim that waits for the operator's word after a restore.
func (s *site) chooseArchive() {
	const trim, word = "tidewater trim --before 2 --yes", "--register main --replace"
	s.follow(adminMachine, archiveOnce)
	if out, err := s.try(adminMachine, trim); err == nil || !strings.Contains(fmt.Sprint(out, err), word) {
		s.t.Fatalf("the trim ends with %v, and prints %s", err, out)
	}
	if out, err := s.try(adminMachine, "tidewater status"); !strings.Contains(fmt.Sprint(out, err), word) {
		s.t.Fatalf("status ends with %v, and prints %s", err, out)
	}
	s.follow(adminMachine, archiveOnce+" --replace")
	_, err := s.try(adminMachine, trim)
	s.check(err)
}

func (s *site) undoMistake() {
	s.underLoad(func() {})
	before := maps.Clone(s.acked)
	s.underLoad(func() {})
	mistake := uint64(len(before) + 1)
	s.variables = []string{"SINCE=2025-01-01T00:00:00Z", fmt.Sprint("LAST=", mistake-1)}
	exported := s.follow(adminMachine, archiveOnce, `tidewater export --archive /mnt/backup/archive --since "$SINCE"`)
	if !strings.Contains(exported, fmt.Sprintf(`"index":%d,`, mistake)) {
		s.t.Fatalf("the export lacks the mistake:\n%s", exported)
	}
	s.stop(cores...)
	s.acked = before
	s.restoreAll(moveLogAway, fromArchive+` --until-index "$LAST"`)
}

func (s *site) loseDisks(butOne bool) {
	s.follow(adminMachine, archiveOnce)
	if butOne {
		s.underLoad(func() {})
		s.check(s.compare(s.t.Context(), "east-1"))
	}
	s.stop(cores...)
	restore := fromArchive
	if butOne {
		s.follow("east-1", "tidewater backup"+withConfig+" --to /mnt/backup/last-disk")
		restore += " --from /mnt/backup/last-disk"
	}
	s.powerOff(cores...)
	for _, core := range cores {
		s.check(os.RemoveAll(s.path(core, "data")))
	}
	s.restoreAll(restore)
}

// restoreAll runs some lines on every core, and requires that the depots then deliver all that was acknowledged.
func (s *site) restoreAll(lines ...string) {
	for _, core := range cores {
		s.follow(core, lines...)
	}
	s.start(cores...)
	s.follow(adminMachine, "tidewater found")
	s.awaitStatus("the depots follow the new epoch", func(r report) bool {
		return !slices.ContainsFunc(r.Nodes, func(n nodeReport) bool { return n.Detail.Epoch != r.Nodes[0].Detail.Epoch })
	})
	s.awaitHealth()
	s.underLoad(func() {})
}
