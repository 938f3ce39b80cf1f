package history_test

import (
	"errors"
	"math"
	"testing"

	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

const founded, blackout, restored = 20 << 20, 70 << 20, 80 << 20

func proofOf(epoch stream.Epoch, block stream.Header) string {
	return history.Lineage{Epoch: epoch, Branch: block.Branch}.ProofText(block.Proof())
}

// afterBlackout returns a position whose last command is at index 4, in a branch that begins there.
func afterBlackout(format stream.Format) history.Position {
	block := stream.Header{Format: format, Number: 4, FirstIndex: 4, Count: 1, Time: 1 << 50, Lease: stream.LeaseClock{Time: 1, Trail: 9}}
	block.Branch = block.Branch.Next(blackout, block)
	return history.Position{Index: 5, Epoch: blackout, Proof: proofOf(stream.Epoch{Number: founded, FirstIndex: 1}, block)}
}

func TestARestoreUndoesNothingOfItsBackupForAReaderOfALaterBlackout(t *testing.T) {
	epoch := stream.Epoch{Number: founded, FirstIndex: 1}.Restored(3)
	epoch.Number = restored
	_, err := afterBlackout(stream.Format7).Admits(epoch, stream.Branch{})
	if undo, is := errors.AsType[*history.EpochError](err); !is || undo.FirstIndex != 3 || undo.KeptEpoch() != founded {
		t.Errorf("with its forks: %v", err)
	}
	for _, at := range []history.Position{afterBlackout(stream.Format6), {Index: 5, Epoch: blackout}} {
		if _, err := at.Admits(epoch, stream.Branch{}); undoneFrom(err) != unknown {
			t.Errorf("%+v: %v", at, err)
		}
	}
}

func TestAProofBeforeFormat7IsAsEarlierReleasesGaveIt(t *testing.T) {
	const stored = "AQMB4bWjqIuNmQN5-Hs-X6pQ2A"
	proof, err := history.Position{Index: 4, Epoch: founded, Proof: stored}.ReadProof()
	block := stream.Header{Format: stream.Format6, FirstIndex: 3, Count: 1, Time: proof.Time, Lease: stream.LeaseClock{Trail: proof.Trail}}
	if text := proofOf(stream.Epoch{Number: founded}, block); err != nil || text != stored {
		t.Errorf("got %q and %v", text, err)
	}
	if present := (history.Lineage{Epoch: stream.Epoch{Number: founded}}).Present(4, stream.Format6); present.Proof != "" {
		t.Errorf("a read index has the proof %q", present.Proof)
	}
}

func TestAProofWithForksIsRefusedIfCutOrChanged(t *testing.T) {
	at := afterBlackout(stream.Format7)
	whole, _ := at.ReadProof()
	text := at.Proof
	for i := range text {
		for _, at.Proof = range []string{text[:max(i, 1)], text[:i] + "A" + text[i+1:], text[:i] + "Q" + text[i+1:], text + text[:i+1]} {
			if proof, err := at.ReadProof(); proof != whole && !errors.Is(err, history.ErrBadProof) {
				t.Errorf("%q gave %+v and %v", at.Proof, proof, err)
			}
		}
	}
}

func TestTheLongestProofHasAtMost512Characters(t *testing.T) {
	const number, index = 1 << 53, 1 << 62
	epoch := stream.Epoch{Number: number, FirstIndex: 1}
	block := stream.Header{Format: stream.Format7, FirstIndex: index, Count: 1 << 32, Time: math.MaxUint64, Lease: stream.LeaseClock{Time: 1, Trail: 1}}
	for range 2 * stream.MaxForks {
		block.FirstIndex, block.Number = block.FirstIndex+1, block.FirstIndex
		epoch = epoch.Restored(block.FirstIndex)
		epoch.Number = number
		block.Branch = block.Branch.Next(number, block)
	}
	if text := proofOf(epoch, block); len(text) > 512 {
		t.Errorf("it has %d", len(text))
	}
}
