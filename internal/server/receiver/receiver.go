// Package receiver is the server at each depot: a node that relays the stream
// and serves it to applications. It needs nothing from its disk.
package receiver

import (
	"context"
	"fmt"
	"slices"
	"sync"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/fleet"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/node/trace"
	"tidewater.example/tidewater/internal/node/tunnel"
	"tidewater.example/tidewater/internal/server/relay"
)

// Config describes a receiver.
type Config struct {
	Node node.Config
	// Seeds are addresses of other nodes, usually the cores.
	Seeds []string
	// Policy is nil for the self-tuning one.
	Policy gossip.Policy
	// Spool says where it keeps the stream for applications and neighbors that return, if anywhere.
	Spool relay.SpoolConfig
	// Watch, if set, is handed a cheap way to read gossip's counters.
	Watch func(counters func() *v1.Counters)
	// Trace, if set, is told of the steps on the way of commands.
	Trace trace.Func
	// Services are what the node serves besides.
	Services []Service
	// Ended, if set, is told when the receiver stops relaying, and why, unless that is Close.
	Ended func(error)
}

// Service is an application that a receiver serves on its own port.
type Service interface {
	// Mount adds the service's calls, before the node serves. toCores reaches them through a hub if need be.
	// board knows how far the stream has come.
	Mount(n *node.Node, toCores transport.Network, board *progress.Board)
	// SetCores is told the seeds and the cores that the receiver knows of: at its start, and when they change.
	SetCores(addresses []string)
}

// Receiver is a running receiver.
type Receiver struct {
	node     *node.Node
	relay    *relay.Relay
	reporter *fleet.Reporter
	seeds    *seeds
	// stopSaving returns once the uplink will not be saved again.
	stopSaving func()
	// own serves the readers in this process.
	own subscribe.Source
}

// Start listens, and joins the overlay in the background. The context bounds
// only the start; the receiver runs until Close.
func Start(ctx context.Context, config Config) (*Receiver, error) {
	if c := config.Node.Credentials; c != nil && c.Self().Role != identity.Receiver {
		return nil, fmt.Errorf("the credentials are those of %s; a receiver needs a receiver's", c.Self())
	}
	limits, err := quota.ProcessLimits()
	if err != nil {
		return nil, err
	}
	config.Node.Seeds = config.Seeds
	n, err := node.New(config.Node)
	if err != nil {
		return nil, err
	}
	known := &seeds{given: config.Seeds, dataDir: config.Node.DataDir, log: n.Logger(), write: writeFile}
	known.load(n.Credentials().Cluster())
	known.loadHistory(n.Credentials())
	uplink := known.loadUplink()
	var reporter *fleet.Reporter // set before the node serves
	var r *relay.Relay
	started := make(chan struct{}) // the relay may dial before it is returned
	toCores := &tunnel.Dialer{
		Network: n.Network(),
		Carriers: func() []string {
			<-started
			return r.Carriers()
		},
		Open: func(ctx context.Context, carrier string) (*transport.Conn, error) {
			return n.Dial(ctx, carrier, node.Tunnel)
		},
	}
	heads := &subscribe.Heads{Credentials: n.Credentials()} // completed before the node serves
	r, err = relay.Start(ctx, relay.Config{
		Node: n, Seeds: known.all(), Policy: config.Policy, Spool: config.Spool, Trace: config.Trace,
		ToCores: toCores, FormerUplink: uplink, References: func() []string { return reporter.Cores() }, Head: heads.At,
	})
	if err != nil {
		n.Close()
		return nil, err
	}
	close(started)
	if config.Watch != nil {
		config.Watch(r.Counters)
	}
	n.Describe(r.Describe)
	var telling sync.Mutex // so that the latest seeds are told last
	var certain []string   // the cores by their own word, which seeds has only once an operator has changed them
	tellServices := func() {
		all := known.all()
		all = append(all, slices.DeleteFunc(slices.Clone(certain), func(core string) bool { return slices.Contains(all, core) })...)
		for _, service := range config.Services {
			service.SetCores(all)
		}
	}
	tell := func() {
		telling.Lock()
		defer telling.Unlock()
		r.SetSeeds(known.all())
		n.Renewals().SetSources(known.all())
		tellServices()
	}
	n.OnHistory(func() {
		known.learnHistory(n.Credentials())
		tell()
	})
	known.learnHistory(n.Credentials()) // The relay may have met a node already.
	tell()
	known.loadNames(n.Name(), r.Progress())
	names := r.Progress().Rolls()
	reporter = fleet.StartReporter(n, toCores, known.all(), r.Progress(), func(cores []string) {
		if known.learn(cores) {
			tell()
		}
	})
	reporter.WatchCores(func(cores []string) {
		telling.Lock()
		defer telling.Unlock()
		certain = cores
		tellServices()
	})
	heads.HTTP, heads.Cores = reporter.Current.HTTP, reporter.Current.Nodes
	n.Handle(node.Tunnel, tunnel.NewCarrier(toCores, reporter.IsCore, mostTunnels(limits)).Serve)
	n.Carry(tunnel.NewPassage(toCores, reporter.Current.HTTP.Do, reporter.CertainCores, mostPassages(limits)).Carry)
	for _, service := range config.Services {
		service.Mount(n, toCores, r.Progress())
	}
	n.Serve()
	if config.Ended != nil {
		go func() { config.Ended(r.Wait()) }()
	}
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	var saving sync.WaitGroup
	saving.Go(func() { known.keepSaving(life) })
	saving.Go(func() { known.keepUplink(life, uplink, r.Uplink) })
	saving.Go(func() { known.keepNames(life, n.Name(), names, r.Progress()) })
	return &Receiver{
		node: n, relay: r, reporter: reporter, seeds: known, own: subscribe.NewPlaces().For(n.Name(), r),
		stopSaving: func() {
			end()
			saving.Wait()
		},
	}, nil
}

// mostTunnels gives their second sockets the eighth of the open files that a core keeps for its log.
func mostTunnels(limits quota.Limits) int { return limits.Nodes / 3 }

// mostPassages keeps strangers, at two sockets each, to a tenth of the open files.
func mostPassages(limits quota.Limits) int { return limits.Users / 8 }

// Open starts a reader of the stream.
func (r *Receiver) Open() (subscribe.Cursor, error) { return r.own.Open() }

// Progress knows how far each subscription has got.
func (r *Receiver) Progress() *progress.Board { return r.relay.Progress() }

// Snapshots returns where the receiver's applications read snapshots.
func (r *Receiver) Snapshots() subscribe.Snapshots { return r.relay }

// Addr returns the host:port at which others reach the receiver.
func (r *Receiver) Addr() string { return r.node.Address() }

// Status describes the receiver as it is now.
func (r *Receiver) Status() *v1.NodeStatus { return r.node.Status() }

// Close hands over relaying, and stops. It may be called again.
func (r *Receiver) Close() error {
	r.stopSaving()
	r.reporter.Close()
	r.relay.Close()
	r.node.Close()
	r.seeds.flush()
	return nil
}
