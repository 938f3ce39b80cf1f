package tidewater

import (
	"fmt"
	"strconv"
	"strings"

	"tidewater.example/tidewater/internal/history"
)

// String returns the position as the command line has it: INDEX.EPOCH.PROOF.
func (p Position) String() string { return fmt.Sprintf("%d.%d.%s", p.Index, p.Epoch, p.Proof) }

// ParsePosition reads what [Position.String] returns. The proof may be left out.
func ParsePosition(text string) (Position, error) {
	indexText, rest, _ := strings.Cut(text, ".")
	epochText, proof, _ := strings.Cut(rest, ".")
	index, badIndex := strconv.ParseUint(indexText, 10, 64)
	epoch, badEpoch := strconv.ParseUint(epochText, 10, 64)
	if badIndex != nil || badEpoch != nil {
		return Position{}, fmt.Errorf(`%.40q is no position: give INDEX.EPOCH.PROOF, as "tidewater get --json" prints it`, text)
	}
	p := history.Position{Index: index, Epoch: epoch, Proof: proof}
	if _, err := p.ReadProof(); err != nil {
		return Position{}, err
	}
	return Position(p), nil
}
