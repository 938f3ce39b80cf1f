package deploy_test

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node/health"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

const withConfig = " --config /etc/tidewater/tidewater.yaml"

// TestOperationsGuide takes one cluster through every recipe, in the guide's own words.
func TestOperationsGuide(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	s := newSite(t)
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"bring up", s.bringUp},
		{"roles", s.checkRoles},
		{"restart", func() { s.underLoad(s.restartAll) }},
		{"replace a core", func() { s.underLoad(s.replaceCore) }},
		{"renew and revoke", func() { s.underLoad(s.renewAndRevoke) }},
		{"blackout, and a spare machine", func() { s.underLoad(s.blackoutWithSpare) }},
		{"check a data folder", func() { s.underLoad(s.verifyAndRepair) }},
		{"back up and restore", s.backUpAndRestore},
		{"go back from an upgrade in one stop", s.goBackFromOneStop},
		{"trim", s.trim},
	} {
		passed := t.Run(step.name, func(t *testing.T) {
			s.t = t
			step.run()
		})
		if s.t = t; !passed {
			return
		}
	}
}

func (s *site) wantFailure(machine, line, text string) {
	s.t.Helper()
	if output, err := s.try(machine, line); err == nil || !strings.Contains(output, text) {
		s.t.Fatalf("%s should fail with %q, and printed:\n%s", line, text, output)
	}
}

func (s *site) bringUp() {
	s.follow(adminMachine,
		"tidewater init --name keelhaul east-1 east-2 central-1 central-2 central-3 west-1 west-2",
		"tidewater issue receiver depot --count 2500",
		"tidewater issue client dispatcher",
		"tidewater issue monitor prometheus")
	_, err := identity.Load(s.credentials("depot-2500"))
	s.check(err)
	s.startAfresh()
	s.follow(adminMachine, "tidewater submit hello")
	s.acked[1] = "hello"
	if output := s.follow(adminMachine, "tidewater tail --node depot-0001:7400 --count 1"); output != "hello\n" {
		s.t.Fatalf("tail printed %q", output)
	}
	// A receiver is ready before its first report has reached a core.
	s.await("status finds the depots", func() error {
		if output := s.follow(adminMachine, "tidewater status --fleet"); !strings.Contains(output, "depot-0042") {
			return errors.New(output)
		}
		return nil
	}, func(err error) bool { return err == nil })
}

// startAfresh installs, formats and starts nodes whose credentials have been issued.
func (s *site) startAfresh() {
	for _, machine := range nodes {
		s.install(machine)
	}
	for _, core := range cores {
		s.follow(core, "tidewater format"+withConfig)
	}
	s.start(nodes...)
	s.follow(adminMachine, "tidewater found")
	s.awaitHealth()
}

// checkRoles holds the real servers to the table in the security page.
func (s *site) checkRoles() {
	submitters := []string{"dispatcher", "operator"}
	readers := []string{"dispatcher", "operator", "west-2", "depot-0042"}
	for _, holder := range append([]string{"prometheus"}, readers...) {
		credentials, err := identity.Load(s.credentials(holder))
		s.check(err)
		client := transport.HTTPClient(credentials, nil, identity.Core, identity.Receiver)
		for call, allowed := range map[string][]string{
			"east-1:7400/tidewater.v1.SubmitService/Register":         submitters,
			"east-1:7400/tidewater.v1.SubmitService/Submit":           submitters,
			"east-1:7400/tidewater.v1.SubmitService/Pipeline":         submitters,
			"east-1:7400/tidewater.v1.SubscribeService/Subscribe":     readers,
			"east-1:7400/tidewater.v1.SubscribeService/Read":          readers,
			"depot-0001:7400/tidewater.v1.SubscribeService/Subscribe": readers,
			"depot-0001:7400/tidewater.v1.SubscribeService/Read":      readers,
			"east-1:7400/tidewater.v1.AdminService/Trim":              {"operator"},
			"depot-0001:7400/tidewater.v1.AdminService/Revoke":        {"operator"},
		} {
			// Past the check of its role, a call of this type is rejected before it has any effect.
			response, err := client.Post("https://"+s.local(adminMachine, call), "text/plain", nil)
			s.check(err)
			s.check(response.Body.Close())
			want := http.StatusForbidden
			if slices.Contains(allowed, holder) {
				want = http.StatusUnsupportedMediaType
			}
			if response.StatusCode != want {
				s.t.Errorf("%s got %d from %s, want %d", holder, response.StatusCode, call, want)
			}
		}
		client.CloseIdleConnections()
	}
}

func (s *site) restartAll() {
	for _, machine := range nodes {
		s.stop(machine)
		s.start(machine)
		s.awaitHealth()
	}
	s.follow(adminMachine, "tidewater finalize --check", "tidewater finalize")
}

func (s *site) loseDisk(machine string) {
	s.powerOff(machine)
	s.check(os.RemoveAll(s.path(machine)))
}

func (s *site) replaceCore() {
	s.loseDisk("west-2")
	s.follow(adminMachine, "tidewater cores replace west-2 west-2:7400")
	s.install("west-2")
	s.start("west-2")
	s.awaitHealth()

	// The newcomer's vote counts: without it these would leave no majority.
	s.stop(cores[:3]...)
	before := s.awaitStatus("a core leads", func(r report) bool { return r.Leader != "" })
	s.awaitStatus("commits go on", func(r report) bool { return r.LastIndex > before.LastIndex+5 })
	s.start(cores[:3]...)
	s.awaitHealth()
}

func (s *site) renewAndRevoke() {
	const depot = "depot-0042"
	stolen := s.path("stolen.pem")
	s.check(os.WriteFile(stolen, []byte(s.read(s.credentials(depot))), 0o600))
	before := s.awaitHealth()
	s.follow(adminMachine, "tidewater renew")
	s.awaitStatus("every node is renewed", func(r report) bool {
		for i, n := range r.Nodes {
			if !n.Detail.Expiry.After(before.Nodes[i].Detail.Expiry) {
				return false
			}
		}
		return true
	})

	before = s.awaitHealth()
	s.follow(depot, "tidewater credentials request --credentials new.pem depot-0042 > depot-0042.csr")
	_, err := s.try(adminMachine, "tidewater issue --renew --valid 9000h --request depot-0042.csr receiver "+depot)
	s.check(err)
	s.check(os.WriteFile(s.path(depot+".pem"), []byte(s.read(s.credentials(depot))), 0o644))
	s.follow(depot,
		"tidewater credentials install --credentials new.pem depot-0042.pem",
		"install -m 600 -o tidewater new.pem /etc/tidewater/node.pem")
	last := len(nodes) - 1
	s.awaitStatus("the renewal is in force", func(r report) bool { return r.Nodes[last].Detail.Expiry.After(before.Nodes[last].Detail.Expiry) })

	s.follow(adminMachine, "tidewater revoke --keep-latest "+depot)
	s.awaitStatus("the other depot knows", func(r report) bool { return r.Nodes[last-1].Detail.Revocations == 2 })
	s.wantFailure(adminMachine, "tidewater tail --node depot-0001:7400 --count 1 --credentials "+stolen, "receiver depot-0042 is revoked")
	s.awaitHealth()
}

// blackout leaves six cores waiting for west-2.
func (s *site) blackout() {
	s.powerOff(cores...)
	s.start(cores[:6]...)
	s.awaitStatus("the cores name the one that they miss", func(r report) bool {
		return r.count(health.Recovering) == 6 && strings.Contains(strings.Join(r.Problems, "\n"), "reconnect west-2")
	})
}

func (s *site) blackoutWithSpare() {
	s.blackout()
	s.loseDisk("west-2")
	s.install("west-2")
	s.start("west-2")
	s.awaitHealth()
}

func (s *site) verifyAndRepair() {
	const core = "central-1"
	s.stop(core)
	s.follow(core, "tidewater verify"+withConfig)
	segments, err := filepath.Glob(s.path(core, "data", "*.log"))
	s.check(err)
	for _, segment := range segments {
		s.check(os.WriteFile(segment, []byte(strings.ReplaceAll(s.read(segment), "hello", "jello")), 0o600))
	}
	s.wantFailure(core, "tidewater verify"+withConfig, "damaged")
	s.start(core)
	s.awaitHealth()
	s.check(s.compare(s.t.Context(), core))
}

func (s *site) backUpAndRestore() {
	s.follow("east-1", "tidewater backup"+withConfig+" --to /mnt/backup/monday")
	saved := maps.Clone(s.acked)
	s.underLoad(func() {})
	s.acked = saved
	var before string
	s.awaitStatus("a core tells its epoch", func(r report) bool {
		before = r.Nodes[0].Detail.Epoch
		return before != ""
	})

	s.stop(cores...)
	s.restoreMonday()
	s.underLoad(func() {
		s.awaitStatus("the depots follow the new epoch", func(r report) bool {
			return !slices.ContainsFunc(r.Nodes, func(n nodeReport) bool { return n.Detail.Epoch == before || n.Detail.Epoch != r.Nodes[0].Detail.Epoch })
		})
	})
}

// restoreMonday takes stopped cores back to Monday's backup.
func (s *site) restoreMonday() {
	for _, core := range cores {
		s.follow(core,
			`find -H /var/lib/tidewater -maxdepth 1 -type f ! -name revocations.pem -exec mv -t "$(runuser -u tidewater -- mktemp -d /var/lib/tidewater/before-restore.XXXXXX)" {} +`,
			"tidewater restore"+withConfig+" --from /mnt/backup/monday")
	}
	s.start(cores...)
	s.follow(adminMachine, "tidewater found", "tidewater found")
	s.awaitHealth()
}

// goBackFromOneStop stops and backs up in the guide's order, while a client submits for as long as it can.
func (s *site) goBackFromOneStop() {
	_, steps, _ := strings.Cut(s.guide, "upgrade in one stop:")
	before, _, _ := strings.Cut(steps, "Stop all nodes")
	backUp := func(core string) {
		s.check(os.RemoveAll(s.local(core, "/mnt/backup/monday")))
		s.follow(core, "tidewater backup"+withConfig+" --to /mnt/backup/monday")
	}
	backsUpFirst := strings.Contains(strings.ToLower(before), "back up")
	if backsUpFirst {
		backUp(cores[0])
	}
	s.underLoad(func() { s.stop(cores[:3]...) })
	s.stop(cores[3:]...)
	if !backsUpFirst {
		ends := map[string]int{}
		for _, core := range cores {
			line := regexp.MustCompile(`commands +\d+ to (\d+)`).FindStringSubmatch(s.follow(core, "tidewater verify"+withConfig))
			end, err := strconv.Atoi(line[1])
			s.check(err)
			ends[core] = end
		}
		backUp(slices.MaxFunc(cores, func(a, b string) int { return ends[a] - ends[b] }))
	}
	s.restoreMonday()
	if got := s.awaitHealth().LastIndex; got < slices.Max(slices.Collect(maps.Keys(s.acked))) {
		s.t.Fatalf("the log ends at %d, before the last acknowledged command", got)
	}
	s.underLoad(func() {})
}

func (s *site) trim() {
	s.wantFailure(adminMachine, "tidewater trim --before 1000000", "beyond the log")
	s.wantFailure(adminMachine, "tidewater trim --before 2", "give --yes")
	output, err := s.try(adminMachine, "tidewater trim --before 2 --yes")
	if s.check(err); strings.Count(output, "the oldest index is 2\n") != len(cores) {
		s.t.Fatalf("trim printed:\n%s", output)
	}
	for _, core := range cores {
		s.wantFailure(adminMachine, fmt.Sprintf("tidewater tail --node %s:7400 --count 1", core), "oldest")
	}
}
