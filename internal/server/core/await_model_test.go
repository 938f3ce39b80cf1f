package core_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// site is a depot and three cores, of which the first is every worker's standby.
type site struct {
	*cluster
	random *rand.Rand
	line   *virtual.Gate
	folder tidewater.ReceiverConfig
	// depot is nil while it is down.
	depot              *tidewater.Receiver
	cut, full, removed bool
	// workers has each that has ever read, under a name of its own.
	workers []*dispatcher
}

func (s *site) addWorker() {
	from := s.subscriber([]string{"127.0.0.9:7400", s.addresses[2]}[s.random.IntN(3)/2], s.addresses[0]).Reader
	if s.random.IntN(2) == 0 {
		from = from.Worker("w")
	}
	s.workers = append(s.workers, s.startNamed(fmt.Sprint("app-", len(s.workers)), from))
}

func (s *site) switchDepot() {
	if s.depot == nil {
		s.depot = s.startDepotWith("depot", s.folder, cutNetwork{s.net, true, s.line})
		return
	}
	s.must(s.depot.Close())
	s.depot = nil
}

func (s *site) switchLine() {
	if s.cut = !s.cut; s.cut {
		s.line.Shut()
	} else {
		s.line.Open()
	}
}

func (s *site) fillDepot() {
	for i := 0; !s.full && i <= metadata.MaxSubscriptions; i++ {
		change := &v1.ChangeRosterRequest{Expect: []string{fmt.Sprint("depot/job-", i)}}
		s.full = s.operator().ChangeRoster(s.ctx, s.addresses[:1], change)[0].Err != nil
	}
}

func (s *site) removeCore() {
	if !s.removed {
		s.stop(2)
		s.remove(2)
		s.removed = true
	}
}

func (s *site) endWorker() { s.workers[s.random.IntN(len(s.workers))].stop() }

// The model: whatever has happened to its nodes, a worker that has read and was never retired is a straggler while it lacks the index.
func TestAwaitMissesEveryWorkerThatAModelDoes(t *testing.T) {
	long.Test(t)
	for seed := range uint64(12) {
		virtual.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			s := &site{random: rand.New(rand.NewPCG(seed, 0)), line: new(virtual.Gate), folder: tidewater.ReceiverConfig{DataDir: t.TempDir()}}
			s.cluster = newClusterOn(t, 3, func(int) transport.Network { return cutFromDepot{virtual.Network(t), s.line} })
			s.ctx = t.Context()
			defer func() {
				if s.cut {
					s.line.Open()
				}
			}()
			s.switchDepot()
			client := s.dial()
			faults := []func(){s.switchDepot, s.switchLine, s.fillDepot, s.removeCore, s.endWorker}
			s.addWorker()
			for step := range 5 {
				time.Sleep(enrolment)
				faults[s.random.IntN(len(faults))]()
				time.Sleep(enrolment)
				s.addWorker()
				time.Sleep(2 * enrolment)
				index := uint64(len(s.committed) + 1)
				for _, worker := range s.workers {
					worker.stuckAt.Store(index)
				}
				s.submit(client, 1, 10)
				for i, worker := range s.workers {
					_, err := client.Await(s.ctx, tidewater.Arrival{Index: index, Name: fmt.Sprint("app-", i), Timeout: time.Second, Declared: true})
					if _, missed := errors.AsType[*tidewater.StragglersError](err); !missed {
						t.Fatalf("step %d: worker %d lacks index %d, and await gives %v", step, i, index, err)
					}
					worker.stuckAt.Store(0)
				}
			}
		})
	}
}
