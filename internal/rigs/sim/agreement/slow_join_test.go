package agreement_test

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/sim/agreement"
)

// expectSlowJoin marks the two runs that show this open bug. Any other failure of theirs still counts.
func expectSlowJoin(t *testing.T, o agreement.Options, err error) bool {
	shows := o.Retentions == "none" && !o.RandomPolicies && (o.Seed == 365 || o.Seed == 662)
	if !shows || (err != nil && !strings.Contains(err.Error(), "the cores are still changing")) {
		return false
	}
	knownbug.Always(t, "A core that joins a lone voter can stay behind under load", err)
	return true
}
