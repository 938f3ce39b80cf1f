package restore_test

import (
	"bytes"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/storage/restore/restoretest"
)

func (r *rig) accept(slots int) {
	for range slots {
		r.decide(r.batch(), false)
	}
}

// save keeps the disk as it is, as a folder and as a backup. It returns both.
func (r *rig) save(dir string) []string {
	r.fs.Replace(dir, r.fs.Snapshot("/data"))
	r.backUp(dir + "-backup")
	return []string{dir, dir + "-backup"}
}

// pairs returns one of each list, in both orders.
func pairs(some, others []string) (all [][]string) {
	for _, a := range some {
		for _, b := range others {
			all = append(all, []string{a, b}, []string{b, a})
		}
	}
	return all
}

func TestTheHighestBallotStandsAmongTheDisksAccepts(t *testing.T) {
	for shared := range 3 {
		r := newRig(t)
		r.grow(1)
		old := r.fs.Snapshot("/data")
		r.accept(shared + 4)
		cutOff := r.save("/cut-off")
		r.putBack(old, 0)
		r.word, r.round = "command", 1
		r.accept(shared)
		r.word = "acknowledged"
		r.accept(1)
		want := r.blocks[len(r.blocks)-1]
		for _, from := range pairs(cutOff, r.save("/good")) {
			r.refuses("accepted different commands", whole, from...)
			_, err := r.restore(whole, restoretest.Anyhow, from...)
			r.must(err)
			log, state := r.open("/restored")
			got, err := log.ReadBlock(state.Last.Number)
			if err != nil || got.Header != want.Header || !bytes.Equal(got.Body, want.Body) {
				t.Errorf("from %v the log ends with %q, %v; want %q", from, got.Body, err, want.Body)
			}
			r.must(log.Close())
		}
	}
}

func TestAHigherBallotThatRepeatsSomeAcceptsDropsNoOther(t *testing.T) {
	r := newRig(t)
	r.grow(1)
	old := r.fs.Snapshot("/data")
	r.accept(3)
	long, blocks := r.save("/long"), slices.Clone(r.blocks)
	r.putBack(old, 0)
	r.word, r.round = "command", 1
	r.accept(1)
	r.blocks = blocks
	for _, from := range pairs(long, r.save("/later")) {
		r.restores(1, 12, whole, from...)
	}
}

func TestBlocksThatWereUndoneOverruleNoAccept(t *testing.T) {
	r := newRig(t)
	r.grow(1)
	old := r.fs.Snapshot("/data")
	r.grow(10)
	undone := r.save("/undone")
	r.putBack(old, 80)
	r.grow(1)
	r.accept(1)
	for _, from := range pairs(undone, r.save("/last")) {
		r.restores(1, 9, whole, from...)
	}
}
