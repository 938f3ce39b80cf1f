package check

import (
	"slices"
	"testing"
)

func TestStateFromASnapshotIsChecked(t *testing.T) {
	for _, wrong := range []uint32{0, 1} {
		p := newPlay(t, "snapshots: {mib: 1, every: 1s}")
		// The west receiver loads the first 50 commands, which were due in the warm-up.
		all := p.deliveries[westReceiver][0]
		p.loaded = func() State {
			s := State{Next: 51, Digest: wrong}
			for _, d := range all[:50] {
				s.Digest += term(d.index, fingerprint(d.payload))
			}
			return s
		}
		p.deliveries[westReceiver] = [][]delivery{all[50:]}
		violations := p.judge().Violations
		if caught := slices.ContainsFunc(violations, func(v Violation) bool { return v.Rule == ruleSameState.text }); caught != (wrong != 0) || len(violations) != int(wrong) {
			t.Errorf("with the state off by %d: %+v", wrong, violations)
		}
	}
}
