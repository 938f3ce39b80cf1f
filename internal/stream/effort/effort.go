// Package effort is the self-tuning policy of compression.
//
// Signal: the bytes on offer, what each level leaves of them and how long it takes, and the line's rate.
// Action: the tightest level, unless that takes over half of the processors and a lighter one would load the
// line less than that. Bytes that did not shrink are left alone, but for a trial of one in a hundred.
// Nothing is compressed afresh while a backlog waits behind it.
// It leans to compression since a core cannot see the thinnest line that its bytes will cross, nor the disks' limits.
// It settles because a level must look cheaper to be taken than to be kept.
package effort

import (
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/stream/compress"
)

const (
	// busyShare of the processors is always afforded. A tighter level than the last counts as hysteresis times its cost.
	busyShare, hysteresis = 0.5, 1.25
	// One byte in trialEvery is compressed only to measure. At most mostCredit bytes in a row are compressed in vain.
	trialEvery, mostCredit = 100, 512 << 10
	// A backlog counts once compressing it afresh would take longer than brief.
	brief = 2 * time.Millisecond
	// rateMemory outlasts the burst after a change of leader.
	rateMemory = 2 * time.Second
	// A level's cost is the median of so many jobs, so that a pause of the process is not taken for one.
	costSamples = 15
	mib         = 1 << 20
)

// Policy is the compress.Policy of one site.
type Policy struct {
	site    compress.Site
	offered estimate.Rate
	levels  [compress.Afresh + 1]measure
	// spent is the bytes that were compressed in vain and are not made up for, by whether they looked random.
	// So random bytes never keep text from being compressed.
	spent map[bool]int
	// level was last chosen, when the tightest would have taken the share load of the processors.
	level compress.Level
	load  float64
	// untried counts the bytes since the next tighter level was last measured.
	untried int
}

// measure is what a level has lately done.
type measure struct {
	perMiB *estimate.Window
	// share is what it left of the bytes.
	share float64
}

// New returns a Policy that has measured nothing yet.
func New(site compress.Site) compress.Policy {
	p := &Policy{site: site, offered: estimate.Rate{Memory: rateMemory}, spent: map[bool]int{}, level: compress.Afresh}
	for level := range p.levels {
		p.levels[level].perMiB = estimate.NewWindow(costSamples)
	}
	p.levels[compress.None].share = 1
	return p
}

// Level implements compress.Policy.
func (p *Policy) Level(job compress.Job) compress.Level {
	p.spent[job.Random] = max(p.spent[job.Random]-job.Bytes/trialEvery, 0)
	if p.spent[job.Random] > mostCredit {
		return compress.None
	}
	p.offered.Add(job.Now, float64(job.Bytes))
	p.level, p.load = p.afforded(job), p.processorLoad(job, compress.Afresh)
	backlogSeconds := float64(job.BacklogBytes) * p.secondsPerByte(compress.Afresh)
	if p.level >= compress.Tight && backlogSeconds > brief.Seconds() {
		return compress.Tight
	}
	if p.level == compress.Afresh {
		return p.level
	}
	p.untried += job.Bytes
	if p.untried < trialEvery*job.Bytes {
		return p.level
	}
	p.untried = 0
	return p.level + 1
}

// afforded returns the tightest level at which the processors are not the bottleneck.
func (p *Policy) afforded(job compress.Job) compress.Level {
	for level := compress.Afresh; level > compress.None; level-- {
		load := p.processorLoad(job, level)
		if level > p.level {
			load *= hysteresis
		}
		// The last step saves too little to relieve a line.
		relievesLine := level < compress.Afresh && load <= p.lineLoad(job, level-1)
		if load <= busyShare || relievesLine {
			return level
		}
	}
	return compress.None
}

func (p *Policy) secondsPerByte(level compress.Level) float64 {
	return p.levels[level].perMiB.Quantile(0.5).Seconds() / mib
}

func (p *Policy) processorLoad(job compress.Job, level compress.Level) float64 {
	return p.offered.PerSecond(job.Now) * p.secondsPerByte(level) / float64(job.Processors)
}

func (p *Policy) lineLoad(job compress.Job, level compress.Level) float64 {
	if job.Line == 0 {
		return 0
	}
	share := p.levels[level].share
	if share == 0 { // As a rule, an untried level leaves twice as much as the next.
		share = min(2*p.levels[level+1].share, 1)
	}
	return p.offered.PerSecond(job.Now) * share / job.Line
}

// Compressed implements compress.Policy.
func (p *Policy) Compressed(job compress.Job, level compress.Level, compressedBytes int, took time.Duration) {
	if !compress.Pays(job.Bytes, compressedBytes) {
		p.spent[job.Random] += job.Bytes
		return
	}
	p.spent[job.Random] = 0
	m := &p.levels[level]
	m.perMiB.Add(time.Duration(float64(took) * mib / float64(job.Bytes)))
	m.share += (float64(compressedBytes)/float64(job.Bytes) - m.share) / float64(m.perMiB.Len())
}

// Reading implements compress.Policy.
func (p *Policy) Reading() estimate.Reading {
	name := "pack_" + string(p.site)
	return estimate.Reading{
		Name: name + "_level", Value: float64(p.level), Basis: name + "_processor_share", BasisValue: p.load,
	}
}
