// Package forced holds policies that override what the nodes would tune, to show that no
// setting can change what is delivered. Only the lab, the simulators, the audit and tests
// import it.
package forced

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Mode says how settings are forced. Its values are those of a scenario's tune
// event. A mode that says nothing about a setting leaves it self-tuned.
type Mode string

// The modes.
const (
	// SelfTuned forces nothing.
	SelfTuned Mode = ""
	// Random draws each setting over its whole range, absurd ends included.
	Random Mode = "random"
	// AllEager pushes every block to every neighbor.
	AllEager Mode = "all_eager"
	// AllLazy only ever advertises.
	AllLazy Mode = "all_lazy"
	// HairTrigger suspects at once.
	HairTrigger Mode = "hair_trigger"
	// Sluggish suspects after SluggishPatience.
	Sluggish Mode = "sluggish"
	// Fixed uses Settings.Values.
	Fixed Mode = "fixed"
)

// SluggishPatience is how long a Sluggish node waits before it suspects.
const SluggishPatience = 10 * time.Second

// foreverSeconds outlasts any run, and sums of it do not overflow.
const foreverSeconds = 1e7

// Settings is what a tune event forces. The zero value forces nothing.
type Settings struct {
	Mode Mode
	// ChangeEvery is how often Random draws anew; 0 is never.
	ChangeEvery time.Duration
	// Values holds the settings of Fixed by name, with durations in seconds.
	// Each protocol reads the names that it knows, and tunes the rest.
	Values map[string]float64
}

// Knob is one setting and its whole range.
type Knob struct {
	// Name is its key in Settings.Values, with the unit last.
	Name      string
	Low, High float64
}

// Panel turns Settings into a value for each Knob. Set may be called from any
// goroutine; the other methods belong to the one that runs the policy.
type Panel struct {
	settings atomic.Pointer[Settings]
	random   *rand.Rand
	drawnFor *Settings
	drawnAt  time.Duration
	drawn    map[string]float64
}

// NewPanel returns a Panel that starts with the given settings.
func NewPanel(settings Settings, random *rand.Rand) *Panel {
	p := &Panel{random: random, drawn: map[string]float64{}}
	p.Set(settings)
	return p
}

// Set replaces the settings.
func (p *Panel) Set(settings Settings) { p.settings.Store(&settings) }

// Mode returns the mode in force.
func (p *Panel) Mode() Mode { return p.settings.Load().Mode }

// Value returns what Random or Fixed makes of k, or false if k is not forced.
func (p *Panel) Value(now time.Duration, k Knob) (float64, bool) {
	s := p.settings.Load()
	if s.Mode != Random {
		v, ok := s.Values[k.Name]
		return v, ok && s.Mode == Fixed
	}
	if s != p.drawnFor || s.ChangeEvery > 0 && now-p.drawnAt >= s.ChangeEvery {
		p.drawnFor, p.drawnAt = s, now
		clear(p.drawn)
	}
	if _, ok := p.drawn[k.Name]; !ok {
		p.drawn[k.Name] = p.draw(k)
	}
	return p.drawn[k.Name], true
}

// Duration is Value for a knob in seconds.
func (p *Panel) Duration(now time.Duration, k Knob) (time.Duration, bool) {
	v, ok := p.Value(now, k)
	return time.Duration(min(v, foreverSeconds) * float64(time.Second)), ok
}

// Suspicion is Duration for a knob that says when to suspect, which HairTrigger
// and Sluggish force too.
func (p *Panel) Suspicion(now time.Duration, k Knob) (time.Duration, bool) {
	if mode := p.Mode(); mode == HairTrigger {
		return 0, true
	} else if mode == Sluggish {
		return SluggishPatience, true
	}
	return p.Duration(now, k)
}

// draw picks each end one time in eight, and otherwise spreads its picks
// evenly over the range or over its top four orders of magnitude.
func (p *Panel) draw(k Knob) float64 {
	share := p.random.Float64()
	switch p.random.IntN(8) {
	case 0:
		share = 0
	case 1:
		share = 1
	case 2, 3, 4, 5:
		share = math.Pow(10, -4*share)
	}
	return k.Low + share*(k.High-k.Low)
}
