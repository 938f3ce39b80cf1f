package agreement_test

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/rigs/sim/agreement"
)

func TestBlackoutsWithDisksDeclaredLost(t *testing.T) {
	for i := range uint64(seedsToRun()+3) / 4 {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := agreement.Run(agreement.Options{Seed: seed, RandomPolicies: *random, DeclareLost: true}); err != nil {
				t.Error(err)
			}
		})
	}
}
