package rolling

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/stream"
)

// restore has each core restored and run by its own program, and returns what found then objects.
func (c *cluster) restore(programs []string, flags ...string) error {
	c.Helper()
	for _, p := range c.Processes {
		p.Stop()
	}
	for i, n := range c.Nodes {
		// Beside the authority, a restore would sign by itself.
		credentials := filepath.Join(c.TempDir(), "core.pem")
		text, err := os.ReadFile(c.credentials(n.Name))
		c.must(errors.Join(err, os.WriteFile(credentials, text, 0o600), os.RemoveAll(n.DataDir)))
		c.succeeds(programs[i], append([]string{"restore", "--data-dir", n.DataDir, "--credentials", credentials}, flags...)...)
		c.restart(i, programs[i])
	}
	c.await(func() (problems []string) {
		for _, n := range c.survey().Nodes {
			if n.Detail.GetAgreement() == nil {
				problems = append(problems, n.Name+" does not answer")
			}
		}
		return problems
	})
	if _, stderr, err := c.run(c.newer, "found", "--dir", c.Dir, "--timeout", "5m"); err != nil {
		return errors.New(stderr)
	}
	c.awaitHealth()
	return nil
}

func TestFoundNamesTwoReleasesAsTheCauseOfUnlikeRestores(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	c := startCluster(t, upgrade{processtest.LastRelease(t), processtest.Program(t), uint32(stream.Format5)}, 3, 0)
	saved := func() string {
		to := t.TempDir()
		c.succeeds(c.older, "submit", "--dir", c.Dir, "--timeout", "1m", "a")
		c.succeeds(c.older, "archive", "--dir", c.Dir, "--to", to)
		return to
	}
	// These put blocks before the first command.
	c.succeeds(c.older, "archive", "--dir", c.Dir, "--to", c.archive(), "--register", "main")
	c.succeeds(c.older, "archives", "release", "main", "--dir", c.Dir)
	older, newer := []string{c.older, c.older, c.older}, []string{c.newer, c.newer, c.newer}
	c.must(c.restore(older, "--from", saved()))
	second := saved()
	var first struct{ Time time.Time }
	c.must(json.NewDecoder(strings.NewReader(c.succeeds(c.older, "export", "--archive", second))).Decode(&first))
	c.must(c.restore(older, "--from", second, "--until", first.Time.Add(-time.Microsecond).Format(time.RFC3339Nano)))

	third := saved() // Only v0.4.0 still recalls the first epoch after a restore of this.
	failure := c.restore([]string{c.newer, c.newer, c.older}, "--from", third)
	if failure == nil || !strings.Contains(failure.Error(), "run different releases") {
		t.Errorf("found does not name the cause: %v", failure)
	}

	c.must(c.restore(newer, "--from", third))
	c.allDeliver("a\n", c.newer)
}
