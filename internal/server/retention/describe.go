package retention

// What an operator is told of the retentions.

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

// Room is a core's own log and disk.
type Room struct {
	// Oldest is where the log begins, and Bytes how large it can grow.
	Oldest uint64
	Bytes  int64
	// BytesPerSecond is how fast it has grown, or 0 if that is not known yet.
	BytesPerSecond float64
}

// Advice is the retention's part of a core's status.
type Advice struct {
	// Retention is what the cluster keeps. It is empty if no core sets a limit.
	Retention string
	// Warnings tell of what is wrong, and Notes of what may be meant, or may pass.
	Warnings, Notes []string
}

// Advise says what holds, and what an operator may have to do.
func (s Survey) Advise(room Room) (a Advice) {
	asks := s.Asked()
	holding := slices.DeleteFunc(slices.Clone(asks), func(ask Ask) bool {
		return slices.ContainsFunc(asks, func(other Ask) bool { return other != ask && other.Covers(ask.Retention) })
	})
	var kept []string
	for _, ask := range holding {
		kept = append(kept, describe(ask.Retention))
	}
	if len(asks) > 1 || (len(asks) == 1 && !asks[0].KeepsAll()) {
		a.Retention = strings.Join(kept, ", and at least ")
	}
	if len(asks) > 1 {
		a.Notes = append(a.Notes, s.differences(asks, a.Retention))
	}
	for _, ask := range asks {
		s.judgeRoom(ask, room, &a)
	}
	s.noteUnevenLogs(room, &a)
	return a
}

// CheckRemoval returns an error if the cluster would keep less without a core.
func (s Survey) CheckRemoval(c record.Core) error {
	own := s.Keeps[c].Retention
	successors := s.Askers.Where(func(p record.Core) bool {
		return p != c && !s.Cores.Seats[p].Leaving && s.Keeps[p].Retention.Covers(own) && s.Told[p].Covers(own)
	})
	if successors != 0 || !s.Askers.Has(c) {
		return nil
	}
	return fmt.Errorf("%s keeps %s, and no core that would stay keeps as much, so older commands would be deleted at once. "+
		"Give another core that retention first, or let them go with --shorten-retention", s.Cores.Seats[c].Name, describe(own))
}

func (s Survey) differences(asks []Ask, kept string) string {
	var each []string
	for _, ask := range asks {
		each = append(each, s.names(ask.Cores)+": "+describe(ask.Retention))
	}
	return fmt.Sprintf("the cores' retentions differ, so every core keeps %s (%s); give all cores the same. "+
		"One that is away holds what it last asked for, or all commands, until it is back or removed", kept, strings.Join(each, "; "))
}

// judgeRoom warns of a retention that this core's disk cannot hold. With an age, that rests on a stream that may change.
func (s Survey) judgeRoom(ask Ask, room Room, a *Advice) {
	const remedy = "ask for less on every core, or add space. Submits are refused once the disks are full"
	self, holds := s.names(paxos.Only(s.Self)), humanize.Bytes(uint64(max(room.Bytes, 0)))
	needed := room.BytesPerSecond * ask.Age.Seconds()
	fitsBySize := ask.Bytes > 0 && ask.Bytes <= room.Bytes
	switch {
	case ask.KeepsAll() || fitsBySize:
	case ask.Age == 0:
		a.Warnings = append(a.Warnings, fmt.Sprintf("the retention of %s is %s, and the disk of %s holds only %s of log; %s",
			s.names(ask.Cores), describe(ask.Retention), self, holds, remedy))
	case needed > float64(room.Bytes):
		a.Notes = append(a.Notes, fmt.Sprintf("at the stream's rate so far, the retention of %s takes %s, and the disk of %s holds only %s of log; %s",
			describe(ask.Retention), humanize.Bytes(uint64(needed)), self, holds, remedy))
	}
}

func (s Survey) noteUnevenLogs(room Room, a *Advice) {
	for place, keep := range s.Keeps {
		if left := keep.Leftover; left.First > 0 {
			a.Notes = append(a.Notes, fmt.Sprintf("%s has the commands %d to %d from before the upgrade, which most cores had deleted. "+
				"No reader gets them, but 'tidewater export --from %[2]d' does while that core is stopped. "+
				"They go with 'tidewater trim --before %[4]d', or when every core's retention has passed them",
				s.Cores.Seats[place].Name, left.First, left.Next-1, left.Next))
		}
	}
	if room.Oldest <= s.TrimPoint {
		return
	}
	lacks := fmt.Sprintf("%s lacks the commands %d to %d, since the cores' logs began apart at the upgrade",
		s.names(paxos.Only(s.Self)), s.TrimPoint, room.Oldest-1)
	if s.MostAreShort {
		a.Warnings = append(a.Warnings, fmt.Sprintf("%s. Most cores lack some of those, so replace no other disk before you have emptied "+
			"this data folder and let it refill, or given them up with 'tidewater trim --before %d'", lacks, room.Oldest))
		return
	}
	a.Notes = append(a.Notes, lacks+". Readers get those from other cores. To have them there too, empty its data folder and let it refill")
}

func (s Survey) names(cores paxos.Set) string {
	var names []string
	for c := range cores.All() {
		names = append(names, s.Cores.Seats[c].Name)
	}
	return strings.Join(names, ", ")
}

func describe(r metadata.Retention) (text string) {
	size, age := humanize.Bytes(uint64(r.Bytes)), r.Age.String()
	if day := 24 * time.Hour; r.Age%day == 0 {
		age = fmt.Sprintf("%dd", r.Age/day)
	} else if r.Age%time.Hour == 0 {
		age = fmt.Sprintf("%dh", r.Age/time.Hour)
	}
	switch {
	case r.KeepsAll():
		return "all commands"
	case r.Age == 0:
		text = size
	case r.Bytes == 0:
		text = age
	default:
		text = age + " up to " + size
	}
	if r.PastSnapshot {
		text += " even past snapshots"
	}
	return text
}
