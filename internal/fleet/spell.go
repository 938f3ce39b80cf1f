package fleet

// A spell is a time during which a receiver was late. Nobody writes to one that is in a list.

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node/health"
	"tidewater.example/tidewater/internal/node/progress"
)

const (
	// maxSpells bounds those of one receiver. Beyond it, the two that are closest become one.
	maxSpells = 10
	// SpellGap is the least time between two spells: one report in between must have been on time.
	SpellGap = pollEvery + pollEvery/2
)

// The causes of a spell, besides those of a subscription's lag.
const (
	causeHung    = "hung"
	causeSilent  = string(health.Silent)
	causeWaiting = string(health.Waiting)
	// causeUnattended is that of a worker which has not come since its receiver's start.
	causeUnattended = string(health.Unattended)
)

// reportable has the causes that a receiver may give.
var reportable = []string{causeHung, causeWaiting, causeUnattended, health.Line, health.Application, health.History}

func millis(seconds float64) int64 { return int64(1000 * seconds) }

func stoodStill(s *v1.Spell) bool { return s.GetCause() == causeHung || s.GetCause() == causeSilent }

func silence(receiver string, fromMs, untilMs int64) *v1.Spell {
	lag := float32(untilMs-fromMs) / 1000
	return &v1.Spell{Receiver: receiver, FromMs: fromMs, UntilMs: untilMs, WorstLagSeconds: lag, Cause: causeSilent}
}

// spellOf returns the spell that a status shows, or nil. It reaches back by the lag, but not past the status before.
func spellOf(s *v1.NodeStatus, beforeMs, nowMs int64) *v1.Spell {
	lag := s.GetLagSeconds()
	if !health.Late(lag) {
		return nil
	}
	cause, worker := health.Line, ""
	for _, p := range s.GetProgress() {
		if p.GetLagSeconds() == lag && p.GetCause() != "" {
			cause, worker = p.GetCause(), p.GetName()
		}
		if p.GetLagSeconds() == lag && p.GetNextIndex() == 0 {
			cause, worker = causeUnattended, p.GetName()
			break
		}
	}
	if cause == health.Line {
		worker = ""
	}
	if cause == health.Line && s.GetWaitingFor() != "" {
		cause = causeWaiting
	}
	return &v1.Spell{FromMs: max(nowMs-millis(lag), beforeMs), UntilMs: nowMs, WorstLagSeconds: float32(lag), Cause: cause, Worker: worker}
}

// toBlame returns the earlier of two spells, unless the later one is far worse. The end of
// a spell says little: whoever catches up waits for its line.
func toBlame(a, b *v1.Spell) *v1.Spell {
	began := func(s *v1.Spell) int64 {
		if stoodStill(s) { // which explains a lag of about the same age
			return s.GetFromMs() - pollEvery.Milliseconds()
		}
		return s.GetFromMs()
	}
	if began(b) < began(a) {
		a, b = b, a
	}
	if b.GetWorstLagSeconds() > 2*a.GetWorstLagSeconds() {
		return b
	}
	return a
}

// carriedLag returns the lag at the end of a spell that goes on from an earlier one, or 0. A receiver that is silent tells
// no lag, and one that has restarted can tell only that since its start. So if nothing was applied, the lags add up.
func carriedLag(earlier, later *v1.Spell) float32 {
	untold := later.GetCause() == causeUnattended || later.GetCause() == causeSilent
	follows := later.GetFromMs()-earlier.GetUntilMs() < SpellGap.Milliseconds() && later.GetUntilMs() > earlier.GetUntilMs()
	stuck := millis(float64(earlier.GetWorstLagSeconds())) > earlier.GetUntilMs()-earlier.GetFromMs()-SpellGap.Milliseconds()
	if !untold || !follows || !stuck {
		return 0
	}
	return earlier.GetWorstLagSeconds() + float32(later.GetUntilMs()-earlier.GetUntilMs())/1000
}

// join returns a spell that covers two, which is the first if that does.
func join(a, b *v1.Spell) *v1.Spell {
	blamed := toBlame(a, b)
	both := &v1.Spell{
		Receiver: a.GetReceiver(), FromMs: min(a.GetFromMs(), b.GetFromMs()), UntilMs: max(a.GetUntilMs(), b.GetUntilMs()),
		WorstLagSeconds: max(a.GetWorstLagSeconds(), b.GetWorstLagSeconds(), carriedLag(a, b)),
		Cause:           blamed.GetCause(), Worker: blamed.GetWorker(),
	}
	if proto.Equal(both, a) {
		return a
	}
	return both
}

// addSpell returns a new list of one receiver's spells, the oldest first. Adding one again changes nothing.
func addSpell(spells []*v1.Spell, more *v1.Spell) []*v1.Spell {
	spells = append(slices.Clone(spells), more)
	slices.SortStableFunc(spells, func(a, b *v1.Spell) int { return cmp.Compare(a.GetFromMs(), b.GetFromMs()) })
	gapAfter := func(i int) int64 { return spells[i+1].GetFromMs() - spells[i].GetUntilMs() }
	for len(spells) > 1 {
		closest := 0
		for i := range len(spells) - 1 {
			if gapAfter(i) < gapAfter(closest) {
				closest = i
			}
		}
		if len(spells) <= maxSpells && gapAfter(closest) >= SpellGap.Milliseconds() {
			break
		}
		spells = slices.Replace(spells, closest, closest+2, join(spells[closest], spells[closest+1]))
	}
	return spells
}

// noteSpells records what a report shows, before its source takes it. It needs the mutex.
func (v *View) noteSpells(src *source, report *v1.Sighting) {
	name, now := identity.FoldName(report.GetStatus().GetName()), time.Now().UnixMilli()
	started := now - millis(report.GetUptimeSeconds())
	spells := report.GetSpells()
	for _, spell := range spells {
		spell.FromMs += started
		spell.UntilMs += started
	}
	if spell := spellOf(report.GetStatus(), max(started, src.heardAt.UnixMilli()), now); spell != nil {
		spells = append(spells, spell)
	}
	for _, spell := range spells {
		spell.Receiver = name
		if !slices.Contains(reportable, spell.GetCause()) {
			spell.Cause = health.Line
		}
		if progress.CheckWorker(spell.GetWorker()) != nil {
			spell.Worker = ""
		}
	}
	if !src.live {
		v.noteArrival(name, started)
	}
	if len(spells) > 0 {
		v.hour.note(&v1.Hour{Spells: spells})
	}
}
