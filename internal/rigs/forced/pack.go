package forced

import (
	"math/rand/v2"

	"tidewater.example/tidewater/internal/stream/pack"
	"tidewater.example/tidewater/internal/tune/effort"
)

// The settings of packing. A level between two whole ones is the higher that share of the time.
var packKnobs = map[pack.Site]Knob{
	pack.Batches: knob("pack_batches_level", 0, float64(pack.Afresh)),
	pack.Blocks:  knob("pack_blocks_level", 0, float64(pack.Afresh)),
	pack.History: knob("pack_history_level", 0, float64(pack.Afresh)),
}

// PackingPolicy is a pack.Policy whose Set method forces settings at run time.
type PackingPolicy struct {
	*Panel
	pack.Policy
	knob Knob
}

// Packing returns a site's policy, which tunes itself unless settings force it.
func Packing(site pack.Site, settings Settings, random *rand.Rand) *PackingPolicy {
	return &PackingPolicy{Panel: NewPanel(settings, random), Policy: effort.New(site), knob: packKnobs[site]}
}

// Level implements pack.Policy.
func (p *PackingPolicy) Level(job pack.Job) pack.Level {
	tuned := p.Policy.Level(job)
	if level, forced := p.Value(job.Now, p.knob); forced {
		return pack.Level(min(level+p.random.Float64(), float64(pack.Afresh)))
	}
	return tuned
}
