package agreement_test

import (
	"testing"

	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/sim/agreement"
)

func TestTheRulesHoldHoweverBatchesAreCompressed(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(40) {
		if _, err := agreement.Run(agreement.Options{Seed: seed + 1, Compressed: true}); err != nil {
			t.Errorf("seed %d: %v", seed+1, err)
		}
	}
}
