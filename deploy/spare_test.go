package deploy_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/node/health"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// TestSparesAtNewAddressesEndABlackout changes no configuration. The missing machines keep their marks, and return.
func TestSparesAtNewAddressesEndABlackout(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	s := newSite(t)
	s.bringUp()
	present, missing := cores[:4], cores[4:]
	var spares []string
	s.underLoad(func() {
		s.powerOff(present...)
		s.stop(missing...)
		s.start(present...)
		s.awaitStatus("the cores say what to do", func(r report) bool {
			advice := "reconnect central-3, west-1, west-2. For one that cannot return, run 'tidewater cores declare-lost"
			return r.count(health.Recovering) == len(present) && strings.Contains(strings.Join(r.Problems, "\n"), advice)
		})
		for i, core := range slices.Backward(missing) {
			spare := fmt.Sprint("spare-", len(missing)-i)
			s.newMachine(spare)
			line := fmt.Sprintf("tidewater cores replace %s %s:7400", core, spare)
			if core == "west-2" {
				s.follow(adminMachine, line)
			} else {
				_, err := s.try(adminMachine, line)
				s.check(err)
			}
			s.startSpare(spare, core)
			spares = append(spares, spare)
		}
		s.awaitVoting(7)
		s.awaitStatus("the list has the spares", func(report) bool {
			list := s.follow(adminMachine, "tidewater cores")
			return !slices.ContainsFunc(spares, func(spare string) bool { return !strings.Contains(list, s.addresses[spare]) })
		})

		// The spares' votes count, and those of the former machines do not.
		s.start(missing...)
		s.stop(present[:3]...)
		before := s.awaitStatus("a core leads", func(r report) bool { return r.Leader != "" })
		s.awaitStatus("commits go on", func(r report) bool { return r.LastIndex > before.LastIndex+5 && r.Voting == 4 })
		s.powerOff(missing...)
		s.powerOff(append(spares, present[3])...)
		s.start(slices.Concat(present, spares)...)
		s.awaitVoting(7)
	})
}

// startSpare starts a machine with a core's latest credentials and the shared configuration.
func (s *site) startSpare(machine, core string) {
	s.check(os.WriteFile(s.credentials(machine), []byte(s.read(s.credentials(core))), 0o600))
	s.install(machine)
	config, _, _ := strings.Cut(s.read(s.path(machine, "tidewater.yaml")), "listen: ")
	s.check(os.WriteFile(s.path(machine, "tidewater.yaml"), []byte(config), 0o600))
	s.start(machine)
}

func TestOneCommandEndsABlackoutWithADeadCore(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	s := newSite(t)
	s.bringUp()
	s.underLoad(func() {
		s.powerOff(cores...)
		s.start(cores[:6]...)
		s.awaitStatus("the six wait", func(r report) bool { return r.count(health.Recovering) == 6 })
		const line = "tidewater cores declare-lost west-2"
		if out, err := s.try(adminMachine, line); err == nil || !strings.Contains(out+err.Error(), "more than 2 of the other disks") {
			t.Fatalf("unasked, the command gives %q, %v", out, err)
		}
		_, err := s.try(adminMachine, line+" --yes")
		s.check(err)
		s.awaitStatus("the six commit", func(r report) bool { return r.Voting == 6 && r.Leader != "" })
		s.follow(adminMachine, "tidewater cores remove west-2")
		s.awaitVoting(6)
	})
}
