package history_test

// The model knows every command of every history, and no two are equal. So it knows where two histories part.

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

// moment is a cluster's history at some time. Each command has a block to itself.
type moment struct {
	history.Lineage
	commands []command
	// forks counts the restores and blackouts since the format.
	forks int
}

type command struct {
	id, orderedIn uint64
	branch        stream.Branch
}

func (m moment) next() uint64 { return uint64(len(m.commands)) + 1 }

// partsFrom returns the first index at which one of two histories has a command that the other lacks.
func (m moment) partsFrom(other moment) uint64 {
	index := uint64(1)
	for index < min(m.next(), other.next()) && m.commands[index-1].id == other.commands[index-1].id {
		index++
	}
	return index
}

// positions returns all that a reader of the history may have: one after each command, and the read index.
func (m moment) positions() []history.Position {
	all := []history.Position{m.Present(m.next(), stream.Format7).Position}
	for i, c := range m.commands {
		index := uint64(i + 1)
		block := stream.Header{Format: stream.Format7, FirstIndex: index, Count: 1, Branch: c.branch, Lease: stream.LeaseClock{Trail: c.id}}
		all = append(all, history.Position{
			Index: index + 1, Epoch: m.Epoch.NumberBefore(c.branch, index+1), Proof: proofOf(m.Epoch, block),
		})
	}
	return all
}

// tree is all that has happened to a cluster. Each event starts from the disks or the backup of any earlier moment.
type tree struct {
	random *rand.Rand
	// lateClocks lets a number be just above its parent's. Releases up to v0.5.0 could draw the very next one.
	lateClocks, oldRelease bool
	number                 uint64
	moments, restores      []moment
}

func isOldRelease(seed uint64) bool { return seed%3 == 2 }

func drawTree(seed uint64, events int) []moment {
	t := tree{random: rand.New(rand.NewPCG(seed, 0)), lateClocks: seed%3 > 0, oldRelease: isOldRelease(seed), number: 1 << 20}
	t.add(t.format())
	for range events {
		m := t.moments[len(t.moments)-1]
		if t.random.IntN(3) == 0 {
			m = t.moments[t.random.IntN(len(t.moments))]
		}
		switch event := t.random.IntN(20); {
		case event == 0:
			m = t.format()
		case event < 8:
			m = t.restore(m)
		default:
			m = t.blackout(m)
		}
		t.add(m)
	}
	return t.moments
}

// add keeps the moment before any new command too, and a few later ones.
func (t *tree) add(m moment) {
	t.moments = append(t.moments, m)
	for range t.random.IntN(4) {
		m.commands = append(slices.Clip(m.commands), command{t.random.Uint64(), m.Number(), m.Branch})
		t.moments = append(t.moments, m)
	}
}

func (t *tree) draw(after moment) uint64 {
	switch {
	case !t.lateClocks || t.number != after.Number():
		t.number += 2
	case t.oldRelease:
		t.number++
	default:
		t.number = stream.DrawAbove(t.number, 0)
	}
	return t.number
}

func (t *tree) format() moment {
	return moment{Lineage: history.Lineage{Epoch: stream.Epoch{Number: t.draw(moment{}), FirstIndex: 1}}}
}

// blackout is a rollback, unless m is the newest moment.
func (t *tree) blackout(m moment) moment {
	m.Branch = m.Branch.Next(t.draw(m), stream.Header{Number: m.next(), FirstIndex: m.next(), Lease: stream.LeaseClock{Time: 1}})
	m.forks++
	return m
}

// restore may stop before the backup's end. The authority may or may not tell it of earlier restores.
func (t *tree) restore(m moment) moment {
	number := t.draw(m)
	if kept := len(m.commands) - t.random.IntN(4); kept > 0 && kept < len(m.commands) {
		m.commands, m.Branch = m.commands[:kept], m.commands[kept-1].branch
	}
	m.Epoch = m.Epoch.Restored(m.next())
	for _, past := range slices.Backward(t.restores) {
		if t.random.IntN(2) == 0 {
			m.Epoch = m.Epoch.Recalling(m.Branch, past.Epoch, past.Branch)
		}
	}
	m.Epoch.Number = number
	m.forks++
	t.restores = append(t.restores, m)
	return m
}

// eachPair visits two moments of a tree, in either order, since old disks may return.
func eachPair(seeds uint64, events int, visit func(seed uint64, then, now moment)) {
	for seed := range seeds {
		moments := drawTree(seed, events)
		random := rand.New(rand.NewPCG(seed, 1))
		for range 100 {
			visit(seed, moments[random.IntN(len(moments))], moments[random.IntN(len(moments))])
		}
	}
}

// goesOnAt returns the index that a verdict has a reader go on from, or 0 for Unknown.
func goesOnAt(at history.Position, v history.Verdict) uint64 {
	if v.Answer == history.Same {
		return at.Index
	}
	return v.Kept.Index
}

// atItsEnd returns m with the commands that its newest stretch has in another moment. A node that only lags gets those.
func (m moment) atItsEnd(other moment) moment {
	if m.partsFrom(other) < m.next() {
		return m
	}
	for _, c := range other.commands[len(m.commands):] {
		if c.orderedIn == m.Number() {
			m.commands = append(slices.Clip(m.commands), c)
		}
	}
	return m
}

func TestAVerdictIsExactOrUnknown(t *testing.T) {
	answers := map[history.Answer]int{}
	eachPair(300, 30, func(seed uint64, then, now moment) {
		now = now.atItsEnd(then)
		for _, proved := range then.positions() {
			for _, at := range []history.Position{proved, {Index: proved.Index, Epoch: proved.Epoch}} {
				verdict := now.Judge(at)
				answers[verdict.Answer]++
				got, want := goesOnAt(at, verdict), min(at.Index, then.partsFrom(now))
				if verdict.Answer != history.Unknown && got != want {
					t.Fatalf("seed %d: a reader of %+v at %+v goes on at %d in %+v, want %d", seed, then.Lineage, at, got, now.Lineage, want)
				}
			}
		}
	})
	if len(answers) != 3 {
		t.Errorf("the trees gave only the answers %v", answers)
	}
}

func TestAProofIsNeverUnknownWithinTheForksThatAreRecalled(t *testing.T) {
	eachPair(300, 12, func(seed uint64, then, now moment) {
		if max(then.forks, now.forks) >= stream.MaxForks {
			return
		}
		for _, at := range then.positions() {
			if now.Judge(at).Answer == history.Unknown {
				t.Fatalf("seed %d: %+v cannot tell of a reader of %+v at %+v", seed, now.Lineage, then.Lineage, at)
			}
		}
	})
}

func TestThePositionAfterAnUndoIsAsGoodAsACommands(t *testing.T) {
	for seed := range uint64(300) {
		moments := drawTree(seed, stream.MaxForks/2)
		then, now := moments[len(moments)/2], moments[len(moments)-1]
		for _, at := range then.positions() {
			verdict := now.Judge(at)
			if verdict.Answer != history.Undone {
				continue
			}
			for _, later := range moments {
				later = later.atItsEnd(then)
				got, want := goesOnAt(verdict.Kept, later.Judge(verdict.Kept)), min(verdict.Kept.Index, then.partsFrom(later))
				if got != want {
					t.Fatalf("seed %d: a reader that has undone to %+v goes on at %d in %+v, want %d", seed, verdict.Kept, got, later.Lineage, want)
				}
			}
		}
	}
}

func TestNoUndoneStatePassesForThePresent(t *testing.T) {
	eachPair(300, 12, func(seed uint64, then, now moment) {
		if isOldRelease(seed) {
			return
		}
		now = now.atItsEnd(then)
		present := now.Present(now.next(), stream.Format7)
		for _, at := range then.positions()[1:] {
			undone := at.Index > then.partsFrom(now)
			if undone && (present.Has(at) || at.Index >= present.Index && at.Epoch == present.Epoch) {
				t.Fatalf("seed %d: the undone state at %+v passes for %+v", seed, at, present)
			}
		}
	})
}
