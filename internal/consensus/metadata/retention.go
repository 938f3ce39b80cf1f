package metadata

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// Retention is how much of the log a core asks the cluster to keep. A zero field sets no limit.
type Retention struct {
	Bytes int64         `json:"bytes,omitempty"`
	Age   time.Duration `json:"age,omitempty"`
	// PastSnapshot says that the limits hold even for commands that a line of snapshots needs.
	PastSnapshot bool `json:"pastSnapshot,omitempty"`
}

// KeepsAll reports whether there is no limit.
func (r Retention) KeepsAll() bool { return r.Bytes == 0 && r.Age == 0 }

// Covers reports whether r keeps every command that another retention does, whatever the load.
func (r Retention) Covers(other Retention) bool {
	reaches := func(limit, other int64) bool { return limit == 0 || other != 0 && limit >= other }
	return reaches(r.Bytes, other.Bytes) && reaches(int64(r.Age), int64(other.Age)) && (!r.PastSnapshot || other.PastSnapshot)
}

// Keep is what one core keeps. The zero Keep is that of a core which has yet to say, and keeps all.
type Keep struct {
	// Ticket is that of the core's seat.
	Ticket    uint64    `json:"ticket,omitempty"`
	Retention Retention `json:"retention,omitzero"`
	// Leftover is what it has from before the trim point: see State.LackedBefore.
	Leftover stream.Indexes `json:"leftover,omitzero"`
}

// Keeps has a Keep for each place in the list of cores.
type Keeps [record.MaxCores]Keep

// Of returns the Keep of a seat's holder. An earlier holder's does not count.
func (k *Keeps) Of(place record.Core, ticket uint64) Keep {
	if k[place].Ticket != ticket {
		return Keep{}
	}
	return k[place]
}

// Retain puts on record what each core keeps.
type Retain struct {
	// Version is State.KeepsVersion as the leader saw it.
	Version uint64 `json:"version"`
	Keeps   Keeps  `json:"keeps"`
}

// Kind implements Change.
func (Retain) Kind() string { return "retain" }

func (r Retain) apply(s *State, _ stream.Header) Verdict {
	if r.Version != s.KeepsVersion {
		return refuse(Overtaken, "the retentions have changed meanwhile")
	}
	s.Keeps, s.KeepsVersion = r.Keeps, s.KeepsVersion+1
	s.forgetExpiry()
	return Verdict{}
}

// Expire deletes the commands before an index, which every core's retention has passed,
// or as many of them as the lines can spare. Beside a registered archive it only records a Wish.
type Expire struct {
	// Version is that of the retentions, and Generation that of the list of cores, by which it was worked out.
	Version    uint64 `json:"version"`
	Generation uint64 `json:"generation,omitempty"`
	Before     uint64 `json:"before"`
	Reach      Reach  `json:"reach,omitempty"`
	// Urgent is as in a Wish. It needs format 7.
	Urgent bool `json:"urgent,omitempty"`
}

// Kind implements Change.
func (Expire) Kind() string { return "expire" }

func (e Expire) apply(s *State, block stream.Header) Verdict {
	if e.Version != s.KeepsVersion || e.Generation != s.Cores.Generation {
		return refuse(Overtaken, "the cores or their retentions have changed meanwhile")
	}
	wish := e.wish(*s, block)
	switch {
	case !s.recordsWishes():
		s.ExpiredBefore = max(s.ExpiredBefore, s.expireOnLooks(wish.Before, e.Reach, block))
	case len(s.Archives) == 0:
		s.ExpiredBefore = max(s.ExpiredBefore, wish.Before)
	case e.Advances(*s, block):
		s.Wishes.Expiry = wish
	}
	s.ReleasedBefore = max(s.ReleasedBefore, s.ExpiredBefore)
	return Verdict{}
}

func (e Expire) wish(s State, block stream.Header) Wish {
	floor, _ := s.Current().Floor(e.Reach)
	wish := Wish{
		Before: min(e.Before, floor, block.NextIndex()), Reach: e.Reach,
		Restores: block.Restores, Generation: e.Generation, Urgent: e.Urgent,
	}
	if e.Urgent && e.Reach != PastSnapshots { // That reach is a setting, whose change calls the wish off.
		wish.Until = block.Time.Add(tightWishLife)
	}
	return wish
}

// Advances reports whether the change is worth proposing after a block.
func (e Expire) Advances(s State, block stream.Header) bool {
	wish, deleted := e.wish(s, block), max(s.DeletedBefore(), 1)
	switch {
	case wish.Before <= deleted:
		return false
	case len(s.Archives) == 0:
		return true
	case s.recordsWishes():
		open := s.OpenWishes(block).Expiry
		isFading := open.lapsesBy(block.Time.Add(tightWishLife / 2))
		return wish.Before > s.dueToLines(open) || wish.Urgent && (!open.Urgent || isFading)
	default: // In format 5 it would delete on the word of a report.
		return s.needsLooks(block.Format) && (wish.Before > s.expiring() || s.expirable(block.Format) > deleted)
	}
}

// Lack moves the trim point up to where the logs of an upgraded cluster begin. It deletes nothing.
type Lack struct {
	Before uint64 `json:"before"`
}

// Kind implements Change.
func (Lack) Kind() string { return "lack" }

func (l Lack) apply(s *State, block stream.Header) Verdict {
	s.LackedBefore = max(s.LackedBefore, min(l.Before, block.NextIndex()))
	s.ReleasedBefore = max(s.ReleasedBefore, s.LackedBefore)
	return Verdict{}
}
