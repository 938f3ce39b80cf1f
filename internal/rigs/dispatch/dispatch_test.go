package dispatch

import (
	"crypto/sha256"
	"encoding/hex"
	"testing"
)

// Published figures can be compared only while the load stays the same.
func TestTheCommandsOfASeedNeverChange(t *testing.T) {
	for profile, want := range map[Profile]string{
		Typical: "14b2c5875c1c01c0", Signed: "6b019dd7f88faf5a", Opaque: "029b771d55ee5bc8",
	} {
		g, lines := New(1, profile), sha256.New()
		for range 20000 {
			lines.Write(append(g.Next(), '\n'))
		}
		if got := hex.EncodeToString(lines.Sum(nil)[:8]); got != want {
			t.Errorf("the SHA-256 of %s begins with %s, want %s", profile, got, want)
		}
	}
}

func BenchmarkNext(b *testing.B) {
	for g := New(1, Typical); b.Loop(); {
		g.Next()
	}
}
