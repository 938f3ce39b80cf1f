package main

import (
	"fmt"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// A call is a read, a conditional write on what it gave, or both. The program in node/ prints the same.
type call struct {
	Key string
	// Seen is the Number of the write that it read, or 0, and Current says that the read was to miss none.
	Seen    uint64
	Current bool
	// Number is 0 if it only read. Position is 0 unless it won.
	Number, Position uint64
	Began, Ended     time.Duration
}

// A write is as the follower got it.
type write struct {
	key              string
	number, position uint64
}

// checkCalls holds every read and every verdict against the order of the writes.
func checkCalls(calls []call, writes []write) error {
	winners := map[uint64]call{}
	for _, c := range calls {
		if c.Position != 0 {
			winners[c.Number] = c
		}
	}
	type value struct {
		key    string
		number uint64
	}
	latest, successors := map[string]uint64{}, map[value]call{}
	for _, w := range writes {
		c := winners[w.number]
		if c.Position != w.position || c.Key != w.key || c.Seen != latest[w.key] {
			return fmt.Errorf("%+v follows the write of call %d, and its caller has %+v", w, latest[w.key], c)
		}
		successors[value{w.key, c.Seen}], latest[w.key] = c, w.number
	}
	if len(winners) != len(writes) {
		return fmt.Errorf("%d calls won, and there are %d writes", len(winners), len(writes))
	}
	for _, c := range calls {
		next, changed := successors[value{c.Key, c.Seen}]
		switch source := winners[c.Seen]; {
		case c.Seen != 0 && (source.Key != c.Key || source.Began > c.Ended):
			return fmt.Errorf("%+v read what nobody had written there", c)
		case c.Current && changed && next.Ended < c.Began:
			return fmt.Errorf("%+v missed %+v", c, next)
		case c.Number != 0 && c.Position == 0 && (!changed || next.Began > c.Ended):
			return fmt.Errorf("%+v lost, though its key was unchanged", c)
		}
	}
	return nil
}

// A tally is of the calls in some time.
type tally struct {
	seconds   float64
	won, lost int
	waits     *hdr.Histogram
}

// count leaves out the first quarter of a load, as its warm-up.
func count(calls []call, from, length time.Duration) tally {
	t := tally{seconds: length.Seconds() * 3 / 4, waits: hdr.New(1, time.Hour.Microseconds(), 3)}
	for _, c := range calls {
		if c.Ended < from+length/4 || c.Ended >= from+length {
			continue
		}
		_ = t.waits.RecordValue((c.Ended - c.Began).Microseconds()) // No run lasts an hour.
		if c.Position != 0 {
			t.won++
		} else if c.Number != 0 {
			t.lost++
		}
	}
	return t
}

func (t tally) commits() string {
	return fmt.Sprintf("%.0f (%d%%)", float64(t.won)/t.seconds, 100*t.lost/max(1, t.won+t.lost))
}

func (t tally) rate() string { return fmt.Sprintf("%.0f", float64(t.waits.TotalCount())/t.seconds) }

func (t tally) quantiles() string {
	return fmt.Sprintf("%.2f / %.2f", float64(t.waits.ValueAtPercentile(50))/1000, float64(t.waits.ValueAtPercentile(99))/1000)
}
