package forced

import (
	"math/rand/v2"

	"tidewater.example/tidewater/internal/stream/compress"
	"tidewater.example/tidewater/internal/stream/effort"
)

// The settings of compression. A level between two whole ones is the higher that share of the time.
var compressKnobs = map[compress.Site]Knob{
	compress.Batches: knob("pack_batches_level", 0, float64(compress.Afresh)),
	compress.Blocks:  knob("pack_blocks_level", 0, float64(compress.Afresh)),
	compress.History: knob("pack_history_level", 0, float64(compress.Afresh)),
}

// CompressionPolicy is a compress.Policy whose Set method forces settings at run time.
type CompressionPolicy struct {
	*Panel
	compress.Policy
	knob Knob
}

// Compression returns a site's policy, which tunes itself unless settings force it.
func Compression(site compress.Site, settings Settings, random *rand.Rand) *CompressionPolicy {
	return &CompressionPolicy{Panel: NewPanel(settings, random), Policy: effort.New(site), knob: compressKnobs[site]}
}

// Level implements compress.Policy.
func (p *CompressionPolicy) Level(job compress.Job) compress.Level {
	tuned := p.Policy.Level(job)
	if level, forced := p.Value(job.Now, p.knob); forced {
		return compress.Level(min(level+p.random.Float64(), float64(compress.Afresh)))
	}
	return tuned
}
