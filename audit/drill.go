package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"
)

// drills are routines of operators that the faults of a run would hide, since they need
// a quiet stream, or all cores at once. Each has a cluster to itself.
var drills = map[string]func(n *nemesis, rounds int){
	"trim":    (*nemesis).trimAtTheHead,
	"copies":  (*nemesis).rollBackToColdCopies,
	"pause":   (*nemesis).pauseUnderLeases,
	"cores":   (*nemesis).changeCores,
	"spares":  (*nemesis).sparesForCopies,
	"forget":  (*nemesis).reopenAfterCrowds,
	"archive": (*nemesis).restoreFromArchive,
}

type drillCommand struct {
	Drill  string `arg:"" enum:"trim,copies,pause,cores,spares,forget,archive" help:"trim: trim a quiet stream up to its head. copies: roll back to cold copies of the disks. pause: pause all cores under leases. cores: add, remove, move and set aside cores under load. spares: as copies, but with spares for a minority of them. forget: open sessions after a crowd of other clients. archive: archive under faults, and restore to an index, a time or the end."`
	Rounds int    `default:"6" help:"How often to do it."`
	Seed   uint64 `default:"1" help:"Seeds the choices."`
	clusterFlags
}

// Run keeps the nodes' logs only if a promise was broken.
func (c *drillCommand) Run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "tidewater-audit-")
	if err != nil {
		return err
	}
	if err := c.drill(ctx, dir); err != nil {
		return fmt.Errorf("%w\nsee %s", err, dir)
	}
	return os.RemoveAll(dir)
}

func (c *drillCommand) drill(ctx context.Context, dir string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cluster, err := foundCluster(ctx, dir, c.clusterFlags, c.Seed)
	if err != nil {
		return err
	}
	defer cluster.close(cancel)
	cluster.noViews = c.Drill != "cores"
	cluster.start(cluster.nodes()...)
	cluster.found(ctx, cluster.firstProgram())
	w, err := newWorkload(ctx, loadFlags{Seed: c.Seed}, cluster.target())
	if err != nil {
		return fmt.Errorf("%w %v", err, cluster.troubles)
	}
	defer w.api.client.CloseIdleConnections()
	defer w.cancel()
	drills[c.Drill](&nemesis{cluster: cluster, load: w, kind: c.Drill, random: rand.New(rand.NewPCG(c.Seed, 0)), longest: time.Second}, c.Rounds)
	cluster.mu.Lock()
	defer cluster.mu.Unlock()
	if troubles := slices.Concat(cluster.troubles, w.record.Troubles); len(troubles) > 0 {
		return errors.New(strings.Join(troubles, "\n"))
	}
	return ctx.Err()
}
