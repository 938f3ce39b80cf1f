package core_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/stream"
)

// spared is a cluster whose machines all keep the configuration of the first day.
type spared struct {
	*cluster
	folder  *admin.Folder
	configs []core.Config
}

// withSpares restarts the cores, so that each has its credentials from the folder and its own place for revocations.
func withSpares(c *cluster) *spared {
	s := &spared{cluster: c, folder: c.authorityFolder()}
	var running []int
	for i := range c.cores {
		seat := c.cores[0].Seats().Seats[i]
		if seat.Role != metadata.Learner {
			running = append(running, i)
		}
		request := identity.Request{Role: identity.Core}
		if seat.Ticket != 0 {
			request.Seat = identity.Seat{Place: record.Core(i), Ticket: seat.Ticket}
		}
		c.must(s.folder.Issue(request, []string{seat.Name}, true))
		config := c.config(0)
		config.Cores, config.FS, config.Node.Credentials = slices.Clone(c.addresses), c.disks[i], s.credentials(seat.Name)
		config.Node.Listen = c.addresses[i]
		s.configs = append(s.configs, config)
	}
	for _, i := range running {
		s.stop(i)
		s.boot(i)
		s.awaitReady(i)
	}
	return s
}

func (s *spared) credentials(name string) *identity.Credentials {
	credentials, err := identity.Load(s.folder.CredentialsFile(name))
	s.must(err)
	return credentials
}

func (s *spared) launch(config core.Config) *core.Core {
	s.t.Helper()
	started, err := core.Start(s.ctx, config)
	s.must(err)
	s.t.Cleanup(func() { _ = started.Close() })
	return started
}

// boot starts cores with no memory of revocations but their files'.
func (s *spared) boot(cores ...int) {
	s.t.Helper()
	for _, i := range cores {
		s.configs[i].Node.Credentials = s.credentials(s.configs[i].Node.Credentials.Self().Name)
		s.cores[i] = s.launch(s.configs[i])
	}
}

func (s *spared) cutPower(cores ...int) {
	s.stop(cores...)
	for _, i := range cores {
		s.disks[i].PowerCut()
	}
}

func (s *spared) newAddress() string {
	listener, err := s.net.Listen(fmt.Sprintf("127.%d.%d.200:0", 1+rand.IntN(250), rand.IntN(250)))
	s.must(err)
	s.must(listener.Close())
	return listener.Addr().String()
}

// replace prepares a spare, which is told its address by its credentials alone.
func (s *spared) replace(i int, address string) (former core.Config) {
	former = s.configs[i]
	s.must(s.folder.Replace(identity.Request{Name: former.Node.Credentials.Self().Name}, address))
	s.addresses[i], s.disks[i] = address, faultfs.NewMemory(rand.New(rand.NewPCG(2, uint64(i))))
	s.configs[i].FS, s.configs[i].Node.Listen = s.disks[i], ""
	return former
}

// goOn waits until all cores serve, and have all commands and a new one.
func (s *spared) goOn() {
	s.t.Helper()
	for i := range s.cores {
		s.awaitReady(i)
	}
	s.submit(s.dial(), 3, 10)
	for i := range s.cores {
		s.check(i, 1)
	}
}

func (s *spared) awaitListed() {
	s.t.Helper()
	s.await(0, "the list has the spares' addresses", func(*v1.NodeStatus) bool {
		list, err := s.operator().ListCores(s.ctx, s.addresses[:1], nil)
		s.must(err)
		return slices.EqualFunc(list.GetSeats(), s.addresses, func(seat *v1.Seat, address string) bool { return seat.GetAddress() == address })
	})
	s.await(0, "the log has them", func(*v1.NodeStatus) bool { return len(s.cores[0].Unrecorded()) == 0 })
}

func TestThreeSparesAtNewAddressesEndABlackout(t *testing.T) {
	long.Test(t)
	for _, sparesFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("spares first ", sparesFirst), func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				s := withSpares(newCluster(t, 7))
				s.goOn()
				s.cutPower(0, 1, 2, 3, 4, 5, 6)
				for _, i := range []int{1, 4, 6} {
					s.replace(i, s.newAddress())
				}
				if sparesFirst {
					s.boot(1, 4, 6)
					time.Sleep(3 * stream.DeliveryDeadline)
					s.boot(0, 2, 3, 5)
				} else {
					s.boot(0, 2, 3, 5)
					s.awaitWaiting(0, "reconnect core-2, core-5, core-7. For one that cannot return, run 'tidewater cores declare-lost")
					s.boot(1, 4, 6)
				}
				s.goOn()
				s.awaitListed()

				s.stop(0, 2, 3)
				s.submit(s.dial(), 1, 10)
				s.cutPower(1, 4, 5, 6)
				s.boot(0, 1, 2, 3, 4, 5, 6)
				s.goOn()
			})
		})
	}
}

func TestSparesDoNotCountAsWholeDisks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := withSpares(newCluster(t, 3))
		s.goOn()
		s.cutPower(0, 1, 2)
		s.replace(1, s.newAddress())
		former := s.replace(2, s.newAddress())
		s.boot(0, 1, 2)
		s.awaitWaiting(0, "only 1 cores have whole logs, and 2 must")
		s.never(0, "goes on", votesOrIsReady)

		s.stop(2)
		s.replace(2, former.Node.Listen)
		s.disks[2].Replace(dataDir, former.FS.(*faultfs.Memory).Snapshot(dataDir))
		s.boot(2)
		time.Sleep(stream.DeliveryDeadline)
		s.awaitWaiting(0, "only 1 cores have whole logs, and 2 must")
		s.never(0, "goes on with a clone", votesOrIsReady)
	})
}

func TestSparesStandInForAnAddedCoreAndALearner(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := newGrown(t)
		g.seat(3)
		g.cores = append(g.cores, g.startAdded(3))
		g.stop(3)
		g.await(0, "the list has a learner", func(*v1.NodeStatus) bool { return g.cores[0].Seats().Seats[3].Role == metadata.Learner })
		s := withSpares(g.cluster)
		s.submit(s.dial(), 1, 10)
		s.cutPower(0, 1, 2)
		for _, i := range []int{2, 3} {
			s.replace(i, s.newAddress())
			s.configs[i].Cores = s.addresses[1:2]
		}
		s.boot(2, 3)
		time.Sleep(stream.DeliveryDeadline)
		s.boot(0, 1)
		s.goOn()
		s.awaitListed()
	})
}

func TestASpareAtTheSameAddressLeavesAddressesToTheConfigurations(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := withSpares(newCluster(t, 3))
		s.stop(2)
		s.replace(2, s.addresses[2])
		s.boot(2)
		s.goOn()
		s.await(2, "the log has the spare", func(*v1.NodeStatus) bool { return len(s.cores[2].Unrecorded()) == 0 })
		s.goOn()
		s.stop(0, 1, 2)
		for i := range s.cores {
			s.addresses[i] = s.newAddress()
			s.configs[i].Cores, s.configs[i].Node.Listen = s.addresses, ""
		}
		s.boot(0, 1, 2)
		s.goOn()
	})
}

func TestASpareCanBeMovedAndEmptied(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := withSpares(newCluster(t, 3))
		s.stop(2)
		s.replace(2, s.newAddress())
		s.configs[2].Cores = slices.Clone(s.addresses) // Only its own is brought up to date.
		s.boot(2)
		s.goOn()
		s.awaitListed()
		s.stop(2)
		s.addresses[2] = s.newAddress()
		changer, err := s.operator().NewChanger(s.ctx, s.addresses[:2])
		s.must(err)
		s.must(changer.Move(s.ctx, "core-3", s.addresses[2]))
		s.disks[2].Replace(dataDir, nil)
		s.boot(2)
		s.goOn()
		s.awaitListed()
	})
}

func TestASpareReplacesAMachineThatStillRuns(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := withSpares(newCluster(t, 3))
		s.goOn()
		i := s.leader()
		former := s.cores[i]
		t.Cleanup(func() { _ = former.Close() })
		s.replace(i, s.newAddress())
		s.boot(i)
		s.goOn()
		// It stops if a status tells it of the spare before the revocation cuts it off.
		stopped := make(chan error, 1)
		go func() { stopped <- former.Wait() }()
		s.await(i, "the former machine has given up", func(*v1.NodeStatus) bool { return len(stopped) > 0 || !isReady(former.Status()) })
		if err := former.Close(); err != nil {
			t.Log(err)
			if !errors.Is(err, paxos.ErrReplaced) {
				t.Fail()
			}
		}
	})
}

// The third core misses all commits of the spare and the second.
func TestAFormerMachineWithItsMarkUndoesNoCommit(t *testing.T) {
	for _, cloned := range []bool{false, true} {
		t.Run(fmt.Sprint("the spare has a clone ", cloned), func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				s := withSpares(newCluster(t, 3))
				s.goOn()
				s.stop(0)
				s.cutPower(1, 2)
				former := s.replace(0, s.addresses[0])
				if cloned {
					s.disks[0].Replace(dataDir, former.FS.(*faultfs.Memory).Snapshot(dataDir))
				}
				s.boot(0, 1, 2)
				s.goOn()
				s.stop(2)
				s.submit(s.dial(), 10, 10)
				s.stop(0, 1)

				s.cores[0] = s.launch(former)
				s.boot(2)
				s.never(2, "makes a majority with the former machine", isReady)
				s.never(0, "serves from the former machine", isReady)
				_ = s.cores[0].Close() // It may have stopped, or have been refused for its credentials first.
				s.boot(0, 1)
				s.goOn()
			})
		})
	}
}

// restoreAll gives stopped cores a backup, starts them, and has the authority sign.
func (s *spared) restoreAll(backup faultfs.Snapshot, cores ...int) {
	s.t.Helper()
	for _, i := range cores {
		s.draftFrom(backup, i)
	}
	s.boot(cores...)
	s.found(s.addresses...)
}

func TestFormerMachinesThatAreAMajorityEndWithTheirHistory(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := withSpares(newCluster(t, 3))
		s.goOn()
		backup := s.backUp()
		s.stop(0, 1, 2)
		formers := []core.Config{s.replace(1, s.newAddress()), s.replace(2, s.newAddress())}
		s.restoreAll(backup, 0, 1, 2)
		s.goOn()
		for _, config := range formers {
			former := s.launch(config)
			s.await(0, "the former machine has ended", func(*v1.NodeStatus) bool { return former.Ended() })
		}
	})
}

func TestAFormerMachineSaysThatItIsRevoked(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := withSpares(newCluster(t, 3))
		s.stop(2)
		config := s.replace(2, s.newAddress())
		s.boot(2)
		s.goOn()
		former := s.launch(config)
		s.await(0, "the former machine says why it waits", func(*v1.NodeStatus) bool {
			return strings.Contains(former.Status().GetWaitingFor(), "if a spare has replaced that machine, keep it off")
		})
	})
}

func TestARestoreFindsACoreWhereNoListOrCertificateHasIt(t *testing.T) {
	for _, c := range []struct{ listed, spare, moved bool }{
		{moved: true}, {spare: true}, {spare: true, moved: true}, {listed: true, spare: true}, {listed: true, spare: true, moved: true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				s := withSpares(newCluster(t, 3))
				if c.listed {
					s.listAddresses()
				}
				s.goOn()
				backup := s.backUp()
				s.stop(0, 1, 2)
				if c.spare {
					s.replace(2, s.newAddress())
				}
				if c.moved {
					s.addresses[2] = s.newAddress()
					s.configs[2].Node.Listen = s.addresses[2]
				}
				s.restoreAll(backup, 0, 1, 2)
				s.goOn()
				s.awaitListed()
			})
		})
	}
}

func TestARestoreOntoSparesAloneFindsThem(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := withSpares(newCluster(t, 3))
		s.goOn()
		backup := s.backUp()
		s.stop(0, 1, 2)
		for i := range s.cores {
			s.replace(i, s.newAddress())
		}
		s.restoreAll(backup, 0, 1, 2)
		s.goOn()
		s.awaitListed()
	})
}

func TestFoundEndsFormerMachinesThatItKnowsToBeRevoked(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := withSpares(newCluster(t, 3))
		s.goOn()
		backup, addresses, configs := s.backUp(), slices.Clone(s.addresses), slices.Clone(s.configs)
		s.stop(0, 1, 2)
		for i := range s.cores {
			s.replace(i, s.newAddress())
		}
		s.restoreAll(backup, 0, 1, 2)
		s.goOn()
		var formers []*core.Core
		for _, config := range configs { // No spare dials their addresses any more, so they hear only each other.
			formers = append(formers, s.launch(config))
		}
		s.must(s.folder.Issue(identity.Request{Role: identity.Operator}, []string{"operator"}, true))
		operator := admin.Client{Credentials: s.credentials("operator"), Network: s.net}
		_, err := operator.Found(s.ctx, s.folder, slices.Concat(addresses, s.addresses), stream.DeliveryDeadline, nil)
		s.must(err)
		for i, former := range formers {
			if !former.Ended() {
				t.Errorf("the former machine of core %d goes on", i)
			}
		}
	})
}
