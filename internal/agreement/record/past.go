package record

// A backup knows nothing of the restores that came after it, but the authority has signed them. So before it signs a draft, it
// amends three things there: the count of restores, the lead of client ids, and the epochs that are recalled. The manifest's
// origin covers all three, so a core takes them only with the signature. A core of v0.4.0 would take an amended draft for
// one of another backup, so a log of format 5 stays as it is.

import (
	"cmp"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// maxFounded is how many restored histories a Past keeps, the latest.
const maxFounded = 64

// Past is what the authority knows of a cluster's restores. The zero Past knows of none.
type Past struct {
	// latest is the restore that was last signed for, as amended. Its Founders are the logs that are known to belong to it.
	latest Charter
	// founded has the restored histories that a core was seen to hold, in that order.
	founded []Charter
}

// Amendable reports whether c is of a restore that takes amendments.
func (c Charter) Amendable() bool { return c.Opener.Format >= stream.Format6 }

// AmendedAs returns the draft c with the amendments of another.
func (c Charter) AmendedAs(other Charter) Charter {
	if c.Amendable() {
		c.Epoch = c.Epoch.RecallingAs(other.Epoch)
		c.Opener.Restores, c.Opener.LastClient = other.Opener.Restores, other.Opener.LastClient
	}
	return c
}

// DraftedLike reports whether two drafts were both formatted, or made from equal backups.
func (c Charter) DraftedLike(other Charter) bool {
	c = c.AmendedAs(other)
	return c.Epoch == other.Epoch && c.Opener == other.Opener
}

// WithFounders returns c with another's founders in the places for which it has none.
func (c Charter) WithFounders(other Charter) Charter {
	for place, id := range other.Founders {
		c.Founders[place] = cmp.Or(c.Founders[place], id)
	}
	return c
}

// HasFounders reports whether all of another's founders are among those of c.
func (c Charter) HasFounders(other Charter) bool { return other.WithFounders(c).Founders == c.Founders }

// ClientLead returns how far a history's client ids are ahead of the clocks. Its founding keeps that as it is in the draft.
func (c Charter) ClientLead() stream.ClientID {
	number := stream.ClientID(cmp.Or(c.Epoch.Number, c.Epoch.Parent))
	return max(c.Opener.LastClient, number) - number
}

// Note takes the charter of any core.
func (p *Past) Note(c Charter) {
	if c.Stage != Founded || c.Opener.Number == 0 {
		return
	}
	if c.Opener.Restores >= p.latest.Opener.Restores {
		p.latest.Stage = Founded // Its count is spent.
	}
	if !slices.ContainsFunc(p.founded, func(known Charter) bool { return known.Epoch == c.Epoch }) {
		p.founded = append(p.founded, Charter{Stage: Founded, Epoch: c.Epoch, Opener: c.Opener})
		p.founded = p.founded[max(len(p.founded)-maxFounded, 0):]
	}
}

// Outranks reports whether a restore is known to take the place of a history that the authority has not signed for.
func (p *Past) Outranks(h History) bool {
	signed := func(c Charter) bool { return c.Opener.Format >= stream.Format5 }
	return h.Manifest.Rank == FirstRank && slices.ContainsFunc(p.founded, signed)
}

// Amend returns a draft as it is to be signed. Its Founders are the logs that the signature is for.
func (p *Past) Amend(draft Charter) Charter {
	if !draft.Amendable() {
		return draft
	}
	if !p.goesOnWith(draft) {
		next := Charter{Stage: Drafted, Epoch: draft.Epoch, Opener: draft.Opener}.after(p.latest)
		for _, past := range slices.Backward(p.founded) {
			next = next.after(past)
			next.Epoch = next.Epoch.Recalling(next.Opener.Branch, past.Epoch, past.Opener.Branch)
		}
		p.latest = next
	}
	p.latest = p.latest.WithFounders(draft)
	return draft.AmendedAs(p.latest)
}

// after returns the draft c with a higher count of restores than another's, and at least its lead.
func (c Charter) after(other Charter) Charter {
	c.Opener.Restores = max(c.Opener.Restores, other.Opener.Restores+1)
	c.Opener.LastClient = max(c.Opener.LastClient, stream.ClientID(c.Epoch.Parent)+other.ClientLead())
	return c
}

// goesOnWith reports whether a draft belongs to the latest restore. One restore takes many signatures, but has one log for each core.
func (p *Past) goesOnWith(draft Charter) bool {
	return p.latest.Stage == Drafted && draft.DraftedLike(p.latest) && p.latest.WithFounders(draft).HasFounders(draft)
}

// Append appends the encoding of p: the first parts of its charters, from the latest draft on.
func (p *Past) Append(b []byte) []byte {
	b = p.latest.AppendFounding(b)
	for _, c := range p.founded {
		b = c.AppendFounding(b)
	}
	return b
}

// ReadPast reads all that Past.Append wrote.
func ReadPast(r *codec.Reader) Past {
	p := Past{latest: ReadFounding(r)}
	for r.Len() > 0 && r.Err() == nil {
		p.founded = append(p.founded, ReadFounding(r))
	}
	return p
}
