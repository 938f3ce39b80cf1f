package history

import (
	"cmp"
	"slices"
)

// Spell is the time for which a holder worked under a lease, until it was done or told to stop.
type Spell struct {
	Name, Holder string
	Token        uint64
	From, To     Time
}

// checkSpells requires that those of one name follow each other in real time, with rising
// tokens, and that no two of any names have one token.
func (c *checker) checkSpells() {
	previous, tokens := map[string]Spell{}, map[uint64]Spell{}
	for _, s := range slices.SortedFunc(slices.Values(c.Spells), func(a, b Spell) int { return cmp.Compare(a.From, b.From) }) {
		p, follows := previous[s.Name]
		if follows && s.From < p.To {
			c.breach(OneHolder, "%s began on %q at %s, and %s worked on it for %v more", s.Holder, s.Name, clock(s.From), p.Holder, p.To-s.From)
		}
		if first, again := tokens[s.Token]; again {
			c.breach(FreshToken, "%s had token %d at %s, and %s at %s", first.Holder, s.Token, clock(first.From), s.Holder, clock(s.From))
		} else if follows && s.Token < p.Token {
			c.breach(FreshToken, "the token of %q fell from %d to %d at %s", s.Name, p.Token, s.Token, clock(s.From))
		}
		previous[s.Name], tokens[s.Token] = s, s
	}
}
