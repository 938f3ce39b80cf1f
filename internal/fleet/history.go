package fleet

import (
	"slices"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/node/health"
)

const (
	// SampleEvery is the time that one sample of the lag covers.
	SampleEvery   = 10 * time.Second
	sampleSeconds = int64(SampleEvery / time.Second)
	// A core keeps so many samples of all its receivers together, and of each.
	fleetSamples    = int(time.Hour / SampleEvery)
	receiverSamples = int(5 * time.Minute / SampleEvery)
)

func late(lagSeconds float32) bool { return health.Late(float64(lagSeconds)) }

// sampleOf returns the Unix time at which the sample of a moment begins. It is the same on all cores.
func sampleOf(t time.Time) int64 { return t.Truncate(SampleEvery).Unix() }

// pushFront puts a sample first, and drops the oldest beyond a limit.
func pushFront[T any](samples []T, sample T, limit int) []T {
	return slices.Insert(samples[:min(len(samples), limit-1)], 0, sample)
}

// openSample sums up the time since the last sample. It needs the mutex.
func (v *View) openSample(roster metadata.Roster) *v1.LagSample {
	sample := &v1.LagSample{Core: v.name, FromSeconds: v.sampleFrom}
	for _, m := range roster {
		if m.Generation.Expected() && m.Heard != 0 {
			sample.Known++
		}
	}
	for src := range v.eachSource {
		one := &v1.LagSample{WorstLagSeconds: src.peak}
		if src.live {
			one.Reporting = 1
		}
		if late(src.peak) {
			one.Worst, one.Late = src.last.GetStatus().GetName(), 1
		}
		addSample(sample, one)
	}
	return sample
}

func addSample(sum, more *v1.LagSample) {
	sum.Reporting, sum.Known = sum.GetReporting()+more.GetReporting(), max(sum.GetKnown(), more.GetKnown())
	if sum.Late += more.GetLate(); more.GetWorstLagSeconds() > sum.GetWorstLagSeconds() {
		sum.WorstLagSeconds, sum.Worst = more.GetWorstLagSeconds(), more.GetWorst()
	}
}

func (v *View) sample() {
	roster := v.roster()
	v.mu.Lock()
	defer v.mu.Unlock()
	v.hour.note(&v1.Hour{Samples: []*v1.LagSample{v.openSample(roster)}})
	v.hour.forget(time.Now())
	v.sampleFrom = sampleOf(time.Now())
	for src := range v.eachSource {
		if src.recent, src.peak = pushFront(src.recent, src.peak, receiverSamples-1), 0; src.live {
			src.peak = float32(src.last.GetStatus().GetLagSeconds()) // it stands until the next report
		}
	}
}

// recentLag returns a source's samples, the newest first, or nil if they hold nothing of note.
func (src *source) recentLag() []float32 {
	if all := append([]float32{src.peak}, src.recent...); src.live && slices.ContainsFunc(all, late) {
		return all
	}
	return nil
}
