package progress

// An instance stands for one process, but a program that is not in Go picks its own, and two may have copied the same.
// Their calls then look like those of one process that tries again. So whatever may be a second process holds the
// position back for as long as it may run. The worker is shared once no single process can explain the calls, or
// a page is asked for again on another connection while its first caller may be applying it. See journal 5200 and 9203.

import (
	"slices"
	"time"
)

const (
	// deadCallLasts is the longest that a node takes to end the call of a caller that has vanished, with slack.
	deadCallLasts = time.Minute
	// repeatsApart bounds the repeats on a trail: those that are closer together are kept as one.
	repeatsApart = MissedAfter / 10
)

// trail is what the calls under one instance show of how many processes make them. Its zero value has seen none.
type trail struct {
	// pageEnd is the index after the last page, or 0 if the caller may have read elsewhere since.
	// furthest is the highest that it has been.
	pageEnd, furthest uint64
	// repeats are the places from which a second process may be applying commands, the oldest first.
	repeats []repeat
	// overlapUntil is MissedAfter past the last start of a call beside another. That has kept happening since overlapFrom.
	overlapFrom, overlapUntil time.Duration
	// line is that of the last call, and keepsLine says that it carried the one before too.
	line      Line
	keepsLine bool
	// commandsEnd is the index after the last command of that call's page, which went out at pagedAt. It is 0 without any.
	commandsEnd uint64
	pagedAt     time.Duration
	// two says that the calls are taken for those of two processes.
	two bool
}

// repeat is a position that lies before commands which the instance has had already.
type repeat struct {
	Position
	since time.Duration
}

// changeLine comes before begin. It takes who calls, and the positions of the last call and this one.
func (t *trail) changeLine(now time.Duration, who Subscriber, was, at Position) {
	moved := t.line != nil && t.line != who.Line
	// A process that keeps its connection has ended or given up its page, if that connection has.
	mayApply := moved && t.commandsEnd > 0 && now-t.pagedAt < MissedAfter && (!t.keepsLine || !t.line.Ended())
	t.line, t.keepsLine = who.Line, t.line == who.Line
	switch {
	case !mayApply:
	case at.Index <= was.Index, who.Instance == 0 && at.Index < t.commandsEnd:
		t.two = true
	case who.Instance == 0: // Nothing says that this is the caller who got that page.
		t.hold(now, was)
	}
	t.commandsEnd = 0
}

// begin takes the start of a call, and how many are open with it.
func (t *trail) begin(now time.Duration, at Position, open int) {
	if at.Index < t.furthest {
		t.hold(now, at)
	}
	// One has gone back for an earlier page, and another goes on where it was.
	t.two = t.two || (t.pageEnd > 0 && t.pageEnd < at.Index && at.Index == t.furthest)
	t.pageEnd = 0
	if open < 2 {
		return
	}
	if now >= t.overlapUntil {
		t.overlapFrom = now
	}
	t.overlapUntil = now + MissedAfter
}

// page takes the index after a page, or 0 for a piece of a snapshot, and that after its last command, or 0.
func (t *trail) page(now time.Duration, end, commandsEnd uint64) {
	t.pageEnd, t.furthest, t.commandsEnd, t.pagedAt = end, max(t.furthest, end), commandsEnd, now
}

// report takes a reported position, the one before it, and how many calls are open.
func (t *trail) report(now time.Duration, was, at Position, open int) {
	t.pageEnd = 0
	if at.Index >= t.commandsEnd {
		t.commandsEnd = 0
	}
	if at.Index < was.Index {
		t.hold(now, at)
		t.two = t.two || (open > 1 && now >= t.overlapUntil)
	}
}

// end takes the end of a call, and how many are open with it. A stream beside another may be
// a dead one of the same process, but only an instance says so, and only for a while.
func (t *trail) end(now time.Duration, open int, paged, hasInstance bool) {
	sideBySide := now - (t.overlapUntil - MissedAfter)
	switch {
	case open < 2:
	case paged:
		t.two = t.two || (now < t.overlapUntil && now-t.overlapFrom > MissedAfter)
	case hasInstance:
		t.two = t.two || sideBySide > deadCallLasts
	default:
		t.two = t.two || sideBySide > MissedAfter
	}
}

// hold has a position count until a process that was there would have called again.
func (t *trail) hold(now time.Duration, at Position) {
	t.expire(now)
	last := len(t.repeats) - 1
	switch {
	case last < 0 || now-t.repeats[last].since >= repeatsApart:
		t.repeats = append(t.repeats, repeat{at, now})
	case at.Index < t.repeats[last].Index:
		t.repeats[last].Position = at
	}
}

func (t *trail) expire(now time.Duration) {
	t.repeats = slices.DeleteFunc(t.repeats, func(r repeat) bool { return now-r.since >= MissedAfter+repeatsApart })
}

// lowest returns the lowest position that a process may still need, given the last that was told.
func (t *trail) lowest(now time.Duration, last Position) Position {
	t.expire(now)
	for _, r := range t.repeats {
		if r.Index < last.Index {
			last = r.Position
		}
	}
	return last
}
