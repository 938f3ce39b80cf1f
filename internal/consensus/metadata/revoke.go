package metadata

import (
	"maps"

	"tidewater.example/tidewater/internal/stream"
)

// Revocation voids the credentials that were issued to a name up to a time.
type Revocation struct {
	// UpTo counts Unix nanoseconds.
	UpTo int64 `json:"upTo"`
	// PEM is the authority's signed word of it, which whoever puts it in force checks.
	PEM string `json:"pem"`
}

// Revocations has the latest for each name, in lower case.
type Revocations map[string]Revocation

// Beyond returns those of r that void more than known does.
func (r Revocations) Beyond(known Revocations) Revocations {
	news := Revocations{}
	for name, revocation := range r {
		if old, found := known[name]; !found || old.UpTo < revocation.UpTo {
			news[name] = revocation
		}
	}
	return news
}

// Revoke puts revocations on record. None can be taken back.
type Revoke struct {
	Names Revocations `json:"names"`
}

// Kind implements Change.
func (Revoke) Kind() string { return "revoke" }

func (r Revoke) apply(s *State, _ stream.Header) Verdict {
	all := make(Revocations, len(s.Revoked))
	maps.Copy(all, s.Revoked)
	maps.Copy(all, r.Names.Beyond(s.Revoked))
	s.Revoked = all
	return Verdict{}
}
