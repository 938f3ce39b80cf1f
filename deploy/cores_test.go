package deploy_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node/health"
	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// TestChangingTheCores follows the guide's recipes, with one client and depots that know only the first addresses.
func TestChangingTheCores(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	s := newSite(t)
	s.bringUp()
	s.underLoad(func() {
		s.wantFailure(adminMachine, "tidewater cores add west-3 west-3:7500", "at most 7")
		s.swapCore()
		s.refuseWithoutMajority()
		s.moveAll()
		for _, depot := range depots {
			s.stop(depot)
			s.start(depot)
		}
	})
	s.restoreChangedCores()
	s.restoreIntoThree()
}

// newMachine gives a name an address.
func (s *site) newMachine(name string) {
	addresses, release, err := loopback.Reserve(1, 0)
	s.check(err)
	s.addresses[name] = addresses[0]
	s.t.Cleanup(func() {
		s.powerOff(name)
		release()
		if log, _ := os.ReadFile(s.path("logs", name+".log")); s.t.Failed() {
			s.t.Logf("%s:\n%s", name, log)
		}
	})
}

// startAs starts a machine with a core's credentials and the shared configuration, brought up to date for west-3 alone.
func (s *site) startAs(machine, core string) {
	if machine != core {
		s.check(os.WriteFile(s.credentials(machine), []byte(s.read(s.credentials(core))), 0o600))
	}
	s.install(machine)
	config, _, _ := strings.Cut(s.read(s.path(machine, "tidewater.yaml")), "listen: ")
	config = strings.Replace(config, s.addresses["west-2"], s.addresses["west-3"], 1)
	s.check(os.WriteFile(s.path(machine, "tidewater.yaml"), []byte(config), 0o600))
	s.start(machine)
}

func (s *site) awaitVoting(cores int) {
	s.t.Helper()
	s.awaitStatus(fmt.Sprint(cores, " cores vote"), func(r report) bool {
		return r.Voting == cores && r.count(health.Ready, health.Leading) == cores+len(depots) && len(r.Nodes) == cores+len(depots)
	})
}

func (s *site) swapCore() {
	s.follow(adminMachine, "tidewater cores remove west-2", "tidewater cores remove west-2")
	s.stop("west-2")
	s.awaitVoting(6)
	s.wantFailure(adminMachine, "tidewater tail --node depot-0001:7400 --count 1 --credentials "+s.credentials("west-2"), "revoked")

	s.check(os.WriteFile(s.path("state"), []byte("a state"), 0o600))
	epoch := s.awaitStatus("a core tells its epoch", func(r report) bool { return r.Nodes[0].Detail.Epoch != "" }).Nodes[0].Detail.Epoch
	_, err := s.try(adminMachine, "tidewater publish --application fleet --index 1 state --epoch "+epoch)
	s.check(err)
	s.newMachine("west-3")
	s.follow(adminMachine, "tidewater cores add west-3 west-3:7400", "tidewater cores add west-3 west-3:7400")
	if list := s.follow(adminMachine, "tidewater cores"); !strings.Contains(list, "learner") || strings.Contains(list, "west-2") {
		s.t.Fatalf("before the new core has started, the list is:\n%s", list)
	}
	_, err = s.try(adminMachine, "tidewater issue --renew core west-3")
	s.check(err)
	s.startAs("west-3", "west-3")
	s.awaitVoting(7)
	if held, _ := filepath.Glob(s.path("west-3", "data", "*.snapshot")); len(held) != 1 {
		s.t.Fatalf("the new core votes with the snapshots %v", held)
	}

	// The newcomer's vote counts: without it these would leave no majority.
	s.stop(cores[:3]...)
	before := s.awaitStatus("a core leads", func(r report) bool { return r.Leader != "" })
	s.awaitStatus("commits go on", func(r report) bool { return r.LastIndex > before.LastIndex+5 })
}

func (s *site) refuseWithoutMajority() {
	s.wantFailure(adminMachine, "tidewater cores remove west-1", "no live majority: 4 of 6 cores must vote, and without east-1, east-2, central-1 only 3 can")
	s.wantFailure(adminMachine, "tidewater cores remove west-9", "not among the cores")
	s.wantFailure(adminMachine, "tidewater cores move west-1 west-1:7500", "still runs")
	s.wantFailure(adminMachine, "tidewater cores move east-1 west-3:7400", "is the address of west-3")
	s.start(cores[:3]...)
	s.awaitVoting(7)
}

// moveAll leaves no core at an address that any configuration has.
func (s *site) moveAll() {
	for _, core := range cores[:6] {
		machine := "new-" + core
		s.newMachine(machine)
		s.stop(core)
		line := fmt.Sprintf("tidewater cores move %s %s:7400", core, machine)
		if core == "west-1" {
			s.follow(adminMachine, line)
		} else {
			_, err := s.try(adminMachine, line)
			s.check(err)
		}
		s.variables = []string{"TIDEWATER_CORES=" + s.addresses["west-3"]}
		s.startAs(machine, core)
		s.awaitVoting(7)
	}
}

// restoreChangedCores restores four of the moved cores, and gives the others empty folders.
func (s *site) restoreChangedCores() {
	s.follow("west-3", "tidewater backup"+withConfig+" --to /mnt/backup/monday")
	machines := []string{"west-3"}
	for _, core := range cores[:6] {
		machines = append(machines, "new-"+core)
	}
	s.powerOff(machines...)
	for i, machine := range machines {
		if s.check(os.RemoveAll(s.path(machine, "data"))); i < 4 {
			s.follow(machine, "tidewater restore"+withConfig+" --from /mnt/backup/monday")
		}
		if s.start(machine); i == 0 {
			s.awaitStatus("the first core answers", func(r report) bool { return r.count(health.Recovering) == 1 })
		}
	}
	s.follow(adminMachine, "tidewater found")
	s.awaitVoting(7)
	s.check(os.RemoveAll(s.path("backup")))
}

func (s *site) restoreIntoThree() {
	old, err := identity.Load(s.credentials("operator"))
	s.check(err)
	s.follow("west-3", "tidewater backup"+withConfig+" --to /mnt/backup/monday")
	for machine := range s.processes {
		s.powerOff(machine)
		s.check(os.RemoveAll(s.path(machine)))
	}
	s.check(os.RemoveAll(s.path("keelhaul")))
	three := cores[:3]
	_, err = s.try(adminMachine, "tidewater init --name small "+strings.Join(three, " "))
	s.check(err)
	s.follow(adminMachine, "tidewater issue client dispatcher")
	_, err = s.try(adminMachine, "tidewater issue receiver "+strings.Join(depots, " "))
	s.check(err)
	s.guide = strings.Replace(s.guide, "  - central-2:7400\n  - central-3:7400\n  - west-1:7400\n  - west-2:7400\n", "", 1)
	s.guide = strings.ReplaceAll(s.guide, "keelhaul-aec8f3f76d2b", old.Cluster())
	restore := "tidewater restore" + withConfig + " --from /mnt/backup/monday"
	for _, machine := range slices.Concat(three, depots) {
		if s.install(machine); slices.Contains(three, machine) {
			s.wantFailure(machine, restore, "--of-cluster")
			s.follow(machine, restore+" --of-cluster "+old.Cluster())
		}
		s.start(machine)
	}
	s.variables = []string{"TIDEWATER_CORES=" + s.addresses[three[0]]}
	s.follow(adminMachine, "tidewater found")
	s.awaitVoting(3)
	s.underLoad(func() {
		s.follow(adminMachine, "tidewater cores add west-3 west-3:7400")
		s.startAs("west-3", "west-3")
		s.awaitVoting(4)
	})
}
