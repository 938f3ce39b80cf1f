package core_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
)

func (s *spared) declareLost(consent error, names ...string) (risk string, _ error) {
	err := s.operator().DeclareLost(s.ctx, s.folder, s.addresses, names, func(told string) error {
		risk = told
		return consent
	})
	return risk, err
}

func (s *spared) refusesLoss(text string, names ...string) {
	s.t.Helper()
	if _, err := s.declareLost(nil, names...); err == nil || !strings.Contains(err.Error(), text) {
		s.t.Fatalf("declaring %v lost gives %v, want %q", names, err, text)
	}
}

// serve waits until some cores have all commands and a new one.
func (s *spared) serve(cores ...int) {
	s.t.Helper()
	for _, i := range cores {
		s.awaitReady(i)
	}
	s.submit(s.dial(), 3, 10)
	for _, i := range cores {
		s.check(i, 1)
	}
}

func TestDeclaringDisksLostEndsABlackout(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := withSpares(newCluster(t, 7))
		s.goOn()
		s.stop(6)
		s.refusesLoss("leads", "core-7")
		s.cutPower(0, 1, 2, 3, 4, 5)
		s.boot(0, 1, 2)
		s.refusesLoss("only 3 cores", "core-4", "core-5", "core-6", "core-7")
		s.boot(3, 4)
		s.awaitWaiting(0, "start or reconnect core-6, core-7. For one that cannot return, run 'tidewater cores declare-lost")
		s.refusesLoss("would still wait for core-6", "core-7")
		s.refusesLoss("core-1 answers", "core-1", "core-6", "core-7")
		s.refusesLoss("do not list core-9", "core-6", "core-7", "core-9")
		no := errors.New("no")
		if risk, err := s.declareLost(no, "core-6", "core-7"); !errors.Is(err, no) || !strings.Contains(risk, "more than 1 of the other") {
			t.Fatalf("without consent: %v, after %q", err, risk)
		}
		s.never(0, "goes on before the declaration", votesOrIsReady)

		for range 2 {
			_, err := s.declareLost(nil, "core-6", "core-7")
			s.must(err)
			s.serve(0, 1, 2, 3, 4)
		}
		s.cutPower(0, 1, 2, 3, 4)
		s.boot(0, 1, 2, 3, 4)
		s.serve(0, 1, 2, 3, 4)
		s.await(0, "warns", func(status *v1.NodeStatus) bool {
			return strings.Contains(strings.Join(status.GetWarnings(), " "), "core-6, core-7 is declared lost")
		})

		config := s.configs[5]
		config.Node.Credentials = s.credentials("core-6")
		if _, err := core.Start(s.ctx, config); err == nil || !strings.Contains(err.Error(), "run no machine") {
			t.Fatalf("a start with the declaration gives %v", err)
		}
		s.replace(5, s.newAddress())
		s.replace(6, s.addresses[6])
		s.boot(5, 6)
		s.goOn()
	})
}

// The former machine has kept its mark, so it is sure of its disk.
func TestAMachineThatWasDeclaredLostUndoesNoCommit(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := withSpares(newCluster(t, 3))
		s.goOn()
		s.stop(0)
		s.cutPower(1, 2)
		s.boot(1, 2)
		_, err := s.declareLost(nil, "core-1")
		s.must(err)
		s.serve(1, 2)
		s.stop(1, 2)

		s.cores[0] = s.launch(s.configs[0])
		s.boot(2)
		s.never(2, "makes a majority with the former machine", isReady)
		s.never(0, "serves from the former machine", isReady)
		_ = s.cores[0].Close() // It may have stopped, or have been refused for its credentials first.
		s.boot(1)
		s.serve(1, 2)
	})
}

// A founding needs every core, so the declaration would only revoke the one that is late.
func TestNoDiskIsDeclaredLostWhileTheCoresWaitForAFounding(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := withSpares(newCluster(t, 3))
		s.goOn()
		backup := s.backUp()
		s.stop(0, 1, 2)
		for i := range 3 {
			s.draftFrom(backup, i)
		}
		s.boot(0, 1)
		s.awaitWaiting(0, "tidewater found")
		s.refusesLoss("waits for 'tidewater found'", "core-3")
	})
}

func TestNotAllWitnessesAreDeclaredLost(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := withSpares(newCluster(t, 7))
		s.goOn()
		s.stop(6)
		s.await(0, "the core is set aside", func(*v1.NodeStatus) bool { return s.cores[0].Seats().Frozen })
		var witnesses, rest []int
		var names []string
		for i, seat := range s.cores[0].Seats().Seats {
			if seat.Role == metadata.Voter {
				witnesses, names = append(witnesses, i), append(names, seat.Name)
			} else {
				rest = append(rest, i)
			}
		}
		time.Sleep(time.Second) // Every disk gets the list.
		s.cutPower(0, 1, 2, 3, 4, 5)
		s.disks[6].PowerCut()
		s.boot(rest...)
		s.refusesLoss("one of the witnesses "+strings.Join(names, ", "), names...)

		s.replace(witnesses[0], s.newAddress())
		s.boot(witnesses[0])
		_, err := s.declareLost(nil, names[1:]...)
		s.must(err)
		s.serve(append(rest, witnesses[0])...)
	})
}

func TestADiskIsDeclaredLostWhateverAddressesTheOperatorHas(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := withSpares(newCluster(t, 3))
		s.goOn()
		s.cutPower(0, 1, 2)
		s.boot(0, 1)
		cores := []string{s.addresses[0], s.addresses[1], s.newAddress()}
		s.must(s.operator().DeclareLost(s.ctx, s.folder, cores, []string{"core-3"}, func(string) error { return nil }))
		s.serve(0, 1)
	})
}
