package fleet

import (
	"context"
	"slices"
	"sync"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
)

// vigil keeps those of a receiver's spells that no report shows: when it hung, and when it was late
// while no core asked. From silence alone, a core could not tell those from a fault of its own.
type vigil struct {
	started time.Time
	status  func() *v1.NodeStatus
	pulse   pulse

	mu         sync.Mutex // guards the fields below
	reportedAt time.Time
	// spells count from the start.
	spells []*v1.Spell
}

func (g *vigil) run(ctx context.Context) {
	g.pulse.beat()
	for wake.After(ctx, beatEvery) == nil {
		g.look()
	}
}

func (g *vigil) look() {
	gap := g.pulse.beat()
	now := time.Since(g.started).Milliseconds()
	g.mu.Lock()
	defer g.mu.Unlock()
	var spell *v1.Spell
	switch {
	case gap > hangsAfter:
		spell = &v1.Spell{FromMs: now - gap.Milliseconds(), UntilMs: now, Cause: causeHung}
		spell.WorstLagSeconds = float32((gap - beatEvery).Seconds())
	case time.Since(g.reportedAt) > SpellGap:
		spell = spellOf(g.status(), g.reportedAt.Sub(g.started).Milliseconds(), now)
	}
	if spell != nil {
		g.spells = addSpell(g.spells, spell)
	}
}

// report returns the spells for a report that is being made.
func (g *vigil) report() []*v1.Spell {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.reportedAt = time.Now()
	return slices.Clone(g.spells)
}

// arrived drops the spells of a report that a core has taken, unless they have grown since.
func (g *vigil) arrived(spells []*v1.Spell) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.spells = slices.DeleteFunc(g.spells, func(s *v1.Spell) bool { return slices.Contains(spells, s) })
}
