// Package steward is a core's work beside ordering commands. It sees metadata changes through, repairs the log, changes
// the list of cores, and gives the keeper of snapshots and trims what that needs of agreement.
//
// It has no socket, and waits only through a task.Scheduler, so the server and the simulator both run it whole.
package steward

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"tidewater.example/tidewater/internal/base/task"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/server/retention"
	"tidewater.example/tidewater/internal/server/snapshot"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// choresEvery is how often each chore looks for work.
const choresEvery = stream.DeliveryDeadline / 8

// Config describes a Steward.
type Config struct {
	Tasks  task.Scheduler
	Logger *slog.Logger
	Log    *store.Log
	// Mutex guards Machine and its Sequencer.
	Mutex     *sync.Mutex
	Machine   *paxos.Node
	Sequencer *sequencer.Sequencer
	// Wake has the machine polled soon. It must not block.
	Wake func()
	// Away says why the core cannot tell how far the log reaches, and is empty if it can. Its caller holds Mutex.
	Away func() string
	// AwaitFormat returns nil once the log is in a format in which metadata changes may be proposed. Without it, any will do.
	AwaitFormat func(context.Context) error
	// Founders is as for SeatsOf.
	Founders []string
	// CheckConfiguredAlike fails unless the cores at some addresses all have those as Founders.
	CheckConfiguredAlike func(context.Context, []string) error
}

// Steward is safe for concurrent use.
type Steward struct {
	Config
	// Keeper is for the caller to run.
	Keeper *snapshot.Keeper

	metaChanges metaChanges
	checkpoints *task.Queue[record.Checkpoint]
	fills       *task.Queue[[]stream.Block]
	// rereadIn is the last round in which all was read for a removal. Mutex guards it.
	rereadIn uint64
	// listing is held while the log's files are checked.
	listing sync.Mutex
	// life ends with the context of Run.
	life context.Context
	end  context.CancelCauseFunc
}

// New is for a machine that has yet to be polled.
func New(config Config, host snapshot.Host) *Steward {
	s := &Steward{
		Config:      config,
		metaChanges: metaChanges{changed: make(chan struct{})},
		checkpoints: task.NewQueue[record.Checkpoint](config.Tasks),
		fills:       task.NewQueue[[]stream.Block](config.Tasks),
	}
	s.life, s.end = context.WithCancelCause(context.Background())
	s.Keeper = snapshot.New(snapshot.Config{
		Host: host, Tasks: s.Tasks, Logger: s.Logger, Log: s.Log,
		MetaTable: s.Sequencer.MetaTable(), Recovering: !s.Machine.View().Me().Recovered,
		Stored: s.StoredMetadata, Decide: s.Decide, Away: s.away, Survey: s.survey,
	})
	s.Machine.AwaitSnapshots(s.Keeper.Inventory().OwesMajority)
	s.Machine.CountSnapshots(func(owed metadata.Snapshot) bool {
		awaited, _ := s.Machine.View().Awaited()
		list := s.Machine.Cores()
		leaving := awaited.Where(func(c record.Core) bool { return list.Seats[c].Leaving })
		return s.Keeper.Inventory().OwesGiven(owed, awaited, leaving)
	})
	s.Machine.AwaitRereads(func() uint64 { return s.rereadIn })
	return s
}

// Run does the chores until ctx ends.
func (s *Steward) Run(ctx context.Context) {
	context.AfterFunc(ctx, func() { s.end(context.Cause(ctx)) })
	task.All(ctx, s.Tasks,
		s.storeCheckpoints, s.storeFills, s.coverHoles, s.watchFiles, s.scrubLog, s.scrubSnapshots,
		s.rereadForRemovals, s.recordSpares)
}

func (s *Steward) away() string {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	return s.Away()
}

func (s *Steward) mayDecide() error {
	if why := s.away(); why != "" {
		return errors.New(why)
	}
	return nil
}

func (s *Steward) survey() retention.Survey {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	return retention.Take(s.Machine)
}
