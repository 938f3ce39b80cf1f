package record

// No client id may be handed out twice, although a history may know nothing of those before it. So ids are the clock, in the
// form of an epoch's number, plus a lead. Two histories with one lead never meet, since the clock moves on between them.
// Two with different leads meet only when the clock has covered the difference.
//
// Format 7 therefore has one lead for all histories, which no earlier format reaches. Up to format 6 that is not
// possible, since each restore must make the ids jump. There the leads are at least far apart.

import "tidewater.example/tidewater/internal/stream"

const (
	// format7Lead leaves the ids below 2^53 until 2059.
	format7Lead stream.ClientID = 1 << 52
	// leadStep is 99 days of the clock. There is room for 64 such steps below lastStep, and later restores only jump.
	leadStep stream.ClientID = 1 << 45
	lastStep                 = format7Lead / 2
	// returnLead is for a restore from a history of format 7 to a block of an earlier format, whose lead that history
	// no longer knows. It is one of the steps, and leaves half of them for the restores before it.
	returnLead = lastStep / 2
)

// ClientLeadIn returns the ClientLead of a history once a format is in force.
func (c Bootstrap) ClientLeadIn(format stream.Format) stream.ClientID {
	if format >= stream.Format7 {
		return max(c.ClientLead(), format7Lead)
	}
	return c.ClientLead()
}

// ClientLeadBackIn returns the lead from which a restore of a history goes on, if it ends at a block of a format.
func (c Bootstrap) ClientLeadBackIn(format stream.Format) stream.ClientID {
	if format < stream.Format7 && c.ClientLead() >= format7Lead {
		return returnLead
	}
	return c.ClientLead()
}

// leadFor returns the ClientLead of a draft's history. An empty log reaches the latest format before it serves.
func (p Past) leadFor(draft Bootstrap) stream.ClientID {
	format := stream.Latest
	if draft.IsRestore() {
		format = draft.Opener.Format
	}
	lead := draft.ClientLeadIn(format)
	for _, earlier := range p {
		if theirs := earlier.ClientLead(); theirs < format7Lead || lead >= format7Lead {
			lead = max(lead, theirs)
		}
	}
	if lead < lastStep {
		return (lead + leadStep - 1) / leadStep * leadStep
	}
	return lead
}
