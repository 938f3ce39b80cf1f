package dispatch

import (
	"crypto/sha256"
	"encoding/hex"
	"testing"
)

// Published figures can be compared only while the load stays the same.
func TestTheCommandsOfASeedNeverChange(t *testing.T) {
	g, lines := New(1, Typical), sha256.New()
	for range 20000 {
		lines.Write(append(g.Next(), '\n'))
	}
	if got, want := hex.EncodeToString(lines.Sum(nil)[:8]), "14b2c5875c1c01c0"; got != want {
		t.Errorf("their SHA-256 begins with %s, want %s", got, want)
	}
}
