package fleet

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
)

// hour is a core's record of the last hour: what it has seen itself, and its copy of what the others have.
// Records only grow by merging, so they may be copied in any order and any number of times.
type hour struct {
	mu      sync.Mutex // guards the fields below
	spells  map[string][]*v1.Spell
	samples map[sampleKey]*v1.LagSample
	// version counts this core's notes. spellNews and sampleNews have the last that touched each receiver and sample.
	version    uint64
	spellNews  map[string]uint64
	sampleNews map[sampleKey]uint64
	// spellsAdded also counts the copies.
	spellsAdded uint64
	// starts has the last of each receiver that this core has to tell another of.
	starts map[string]notedStart
}

type notedStart struct {
	*v1.Start
	version uint64
}

type sampleKey struct {
	core string
	from int64
}

func newHour() *hour {
	return &hour{
		spells: map[string][]*v1.Spell{}, samples: map[sampleKey]*v1.LagSample{},
		spellNews: map[string]uint64{}, sampleNews: map[sampleKey]uint64{}, version: 1,
		starts: map[string]notedStart{},
	}
}

// copy merges another record into this one.
func (h *hour) copy(other *v1.Hour) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, spell := range other.GetSpells() {
		h.spells[spell.GetReceiver()] = addSpell(h.spells[spell.GetReceiver()], spell)
		h.spellsAdded++
	}
	for _, sample := range other.GetSamples() {
		h.samples[sampleKey{sample.GetCore(), sample.GetFromSeconds()}] = sample
	}
}

// note is copy for what this core has seen itself, which is news to the others.
func (h *hour) note(seen *v1.Hour) {
	h.copy(seen)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.version++
	for _, spell := range seen.GetSpells() {
		h.spellNews[spell.GetReceiver()] = h.version
	}
	for _, sample := range seen.GetSamples() {
		h.sampleNews[sampleKey{sample.GetCore(), sample.GetFromSeconds()}] = h.version
	}
}

func (h *hour) noteStart(start *v1.Start) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.version++
	h.starts[start.GetReceiver()] = notedStart{start, h.version}
}

// startsSince returns those that were noted after a version.
func (h *hour) startsSince(had uint64) (starts []*v1.Start) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, noted := range h.starts {
		if noted.version > had {
			starts = append(starts, noted.Start)
		}
	}
	return starts
}

// forget drops what is over an hour old, and what a wrong clock has put as far ahead.
func (h *hour) forget(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	far := func(t time.Time) bool { return now.Sub(t).Abs() > time.Hour }
	for name, spells := range h.spells {
		h.spells[name] = slices.DeleteFunc(spells, func(s *v1.Spell) bool { return far(time.UnixMilli(s.GetUntilMs())) })
		if len(h.spells[name]) == 0 {
			delete(h.spells, name)
			delete(h.spellNews, name)
		}
	}
	maps.DeleteFunc(h.starts, func(_ string, s notedStart) bool { return far(time.UnixMilli(s.GetAtMs())) })
	for key := range h.samples {
		if far(time.Unix(key.from, 0)) {
			delete(h.samples, key)
			delete(h.sampleNews, key)
		}
	}
}

// since returns this core's notes after a version, or the whole record for 0. The newest sample comes first.
func (h *hour) since(had uint64) (_ *v1.Hour, version uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	whole, news := had == 0, &v1.Hour{}
	for name, spells := range h.spells {
		if whole || h.spellNews[name] > had {
			news.Spells = append(news.Spells, spells...)
		}
	}
	if whole {
		news.Samples = slices.Collect(maps.Values(h.samples))
	} else {
		for key, version := range h.sampleNews {
			if version > had {
				news.Samples = append(news.Samples, h.samples[key])
			}
		}
	}
	newestFirst := func(a, b *v1.LagSample) int { return cmp.Compare(b.GetFromSeconds(), a.GetFromSeconds()) }
	slices.SortFunc(news.GetSamples(), newestFirst)
	return news, h.version
}

func (h *hour) all() *v1.Hour {
	whole, _ := h.since(0)
	return whole
}

func (h *hour) countSpellsAdded() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.spellsAdded
}
