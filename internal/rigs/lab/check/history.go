package check

import (
	"iter"
	"math"
	"sort"
	"time"
)

// history is all that a node recorded, over all starts of its process. Only a
// few are in memory at a time.
type history struct {
	runs         []run
	seals        []seal
	moves        []move
	states       []stateRecord
	samples      []sample
	descriptions []description
	peakKiB      uint64
}

// run is indexes from first up to but without end, delivered together.
type run struct {
	first, end uint64
	at         time.Duration
}

// seal is the digest of the indexes from first up to but without end.
type seal struct {
	first, end uint64
	digest     uint32
}

// move is a subscription or a snapshot's load, or else a delivery that was not of the index expected.
type move struct {
	at              time.Duration
	asked           bool
	expected, index uint64
	// reached is the first index that no earlier run had got to.
	reached uint64
}

// sample is the growth of the counters up to a time.
type sample struct {
	at     time.Duration
	growth counters
}

type description struct {
	at       time.Duration
	leading  bool
	last     uint64  // index
	readings []named // float32 bits
	parents  []named // a bit for each lane
}

type named struct {
	name  string
	value uint64
}

func (n named) float() float64 { return float64(math.Float32frombits(uint32(n.value))) }

func readHistory(sources []source) (*history, error) {
	h := new(history)
	for _, src := range sources {
		s, err := src.open()
		if err != nil {
			return nil, err
		}
		h.read(s)
	}
	return h, nil
}

// read adds one file, up to its first torn record.
func (h *history) read(s *scanner) {
	var names []string
	var next, sealed, rss uint64
	reached := h.reached()
	for s.Len() > 0 {
		switch t, at := s.next(); t {
		case tagSubscribed, tagJump:
			m := move{at: at, asked: t == tagSubscribed, expected: next, index: s.Uint(), reached: reached}
			next, sealed = m.index, m.index
			h.moves = keep(s, h.moves, m)
		case tagRun:
			first := next
			next += uint64(s.Int(math.MaxInt32))
			reached = max(reached, next)
			h.runs = keep(s, h.runs, run{first, next, at})
		case tagDigest:
			h.seals = keep(s, h.seals, seal{sealed, next, s.word()})
			sealed = next
		case tagSample:
			sample := sample{at: at}
			for i := range sample.growth {
				sample.growth[i] = s.Uint()
			}
			rss += sample.growth[peakKiB]
			h.samples = keep(s, h.samples, sample)
		case tagState:
			state := readState(s.Reader, at)
			if h.states = keep(s, h.states, state); state.kind == stateLoaded {
				h.moves = keep(s, h.moves, move{at: at, asked: true, index: state.Next, reached: state.Next})
				next, sealed, reached = state.Next, state.Next, max(reached, state.Next)
			}
		case tagName:
			names = append(names, string(s.Bytes()))
		case tagDescribed:
			h.descriptions = keep(s, h.descriptions, description{at, s.Bool(), s.Uint(), readNamed(s, names), readNamed(s, names)})
		default:
			s.Fail()
		}
	}
	h.peakKiB = max(h.peakKiB, rss)
}

func keep[T any](s *scanner, list []T, record T) []T {
	if !s.whole() {
		return list
	}
	return append(list, record)
}

func readNamed(s *scanner, names []string) []named {
	list := make([]named, s.Count())
	for i := range list {
		n := s.Uint()
		if n >= uint64(len(names)) {
			s.Fail()
			return nil
		}
		list[i] = named{names[n], s.Uint()}
	}
	return list
}

// describedAt returns how the node last described itself by a time.
func (h *history) describedAt(at time.Duration) (description, bool) {
	n := sort.Search(len(h.descriptions), func(i int) bool { return h.descriptions[i].at > at })
	if n == 0 {
		return description{}, false
	}
	return h.descriptions[n-1], true
}

// nextAt returns the index that the application was waiting for at a time.
func (h *history) nextAt(at time.Duration) uint64 {
	n := sort.Search(len(h.runs), func(i int) bool { return h.runs[i].at > at })
	if n == 0 {
		return 1
	}
	return h.runs[n-1].end
}

// feeds yields the name of each neighbor that pushes, with each lane that it does.
func (d description) feeds() iter.Seq2[string, int] {
	return func(yield func(string, int) bool) {
		for _, parent := range d.parents {
			for lane := 0; parent.value>>lane != 0; lane++ {
				if parent.value>>lane&1 != 0 && !yield(parent.name, lane) {
					return
				}
			}
		}
	}
}

// pushers returns the name of a neighbor that pushes each lane.
func (d description) pushers() map[int]string {
	pushers := map[int]string{}
	for name, lane := range d.feeds() {
		pushers[lane] = name
	}
	return pushers
}

// reached returns the first index beyond all that were delivered.
func (h *history) reached() uint64 {
	reached := uint64(1)
	for _, r := range h.runs {
		reached = max(reached, r.end)
	}
	for _, s := range h.loadsIn(span{-endless, endless}) {
		reached = max(reached, s.Next)
	}
	return reached
}
