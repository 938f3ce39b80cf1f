package identity

// Only a name's latest revocation is kept, and that does not tell when or why an earlier key of a core lost its standing.
// An archive's reader must know both. So the authority also signs an ending, which is a revocation under a name of its own
// that no holder can have. It goes wherever revocations go, and none of the core's takes its place.
//
//	CORE/revoked       an operator has revoked the core's keys, so others may have had them since any time
//	CORE/MILLISECONDS  the core was removed then

import (
	"fmt"
	"strings"
	"time"
)

const (
	endingMark    = "/"
	revokedSuffix = endingMark + "revoked"
)

// IsEnding reports whether the revocation is no holder's.
func (r Revocation) IsEnding() bool { return strings.Contains(r.name, endingMark) }

// Ending is how a core's key has lost its standing. The zero Ending tells of neither way.
type Ending struct {
	// Revoked says that its signatures prove nothing, whatever their dates.
	Revoked bool
	// Removed is when the core was first removed with that key.
	Removed time.Time
}

// EndingOf returns what some revocations, by folded name, tell of the key that a core was issued at some time.
func EndingOf(revocations map[string]Revocation, core string, issued time.Time) (e Ending) {
	prefix := FoldName(core) + endingMark
	for name, r := range revocations {
		switch upTo := time.Unix(0, r.UpTo); {
		case !strings.HasPrefix(name, prefix) || issued.After(upTo):
		case strings.HasSuffix(name, revokedSuffix):
			e.Revoked = true
		case e.Removed.IsZero() || upTo.Before(e.Removed):
			e.Removed = upTo
		}
	}
	return e
}

// EndAsRevoked returns, in PEM, the ending for an operator's revocation of a core.
func (a *Authority) EndAsRevoked(r Revocation) ([]byte, error) {
	return a.signRevocation(Revocation{name: r.name + revokedSuffix, UpTo: r.UpTo})
}

// EndAsRemoved is EndAsRevoked for the revocation that comes with a removal.
func (a *Authority) EndAsRemoved(r Revocation) ([]byte, error) {
	return a.signRevocation(Revocation{name: fmt.Sprint(r.name, endingMark, time.Unix(0, r.UpTo).UnixMilli()), UpTo: r.UpTo})
}
