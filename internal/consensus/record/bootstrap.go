package record

import (
	"cmp"
	"crypto/sha256"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// Stage is how far a log has come in the founding of its epoch.
type Stage uint8

const (
	// Blank is a log that began empty, and has joined no epoch yet.
	Blank Stage = iota
	// Drafted is a log that was formatted or restored. Its epoch has no number yet.
	Drafted
	// Pledged is a log that has taken a bootstrap record from the authority, which a majority may not have.
	Pledged
	// Founded is a log whose bootstrap record a majority has stored. Only then does the
	// core vote, sign or serve.
	Founded
)

// Bootstrap says which history a log holds. Package paxos has the rules by which
// it goes from stage to stage.
type Bootstrap struct {
	Stage Stage
	Epoch stream.Epoch
	// Opener is the empty block that follows the backup in a restored epoch. It is
	// zero in any other.
	Opener stream.Header
	// Founders has the id of each log that was drafted for this epoch, by core.
	// A Drafted log knows only its own.
	Founders [MaxCores]uint64
	// Manifest is the authority's. It is zero in a draft.
	Manifest Manifest
	// Ended says that another history has replaced this one. Successor is that one, if it is signed.
	Ended     bool
	Successor History
	// lead is the ClientLead of a history that has no Opener.
	lead stream.ClientID
}

// ID returns the place of the log's history among the others.
func (c Bootstrap) ID() HistoryID { return HistoryID{c.Manifest.Rank, c.Epoch.Number} }

// IsRestore reports whether the history goes on from a backup.
func (c Bootstrap) IsRestore() bool { return c.Opener.Number > 0 }

// Origin returns what a manifest must say to be that of c.
func (c Bootstrap) Origin() Origin {
	return Origin{
		Parent: c.Epoch.Parent, Block: max(c.Opener.Number, 1) - 1, FirstIndex: c.Epoch.FirstIndex,
		Hash: sha256.Sum256(codec.AppendUint(c.AppendFounding(nil), c.lead)),
	}
}

// DraftedLike reports whether two logs were both formatted, or made from equal backups. It leaves out what a founding adds.
func (c Bootstrap) DraftedLike(other Bootstrap) bool {
	c.Epoch = c.Epoch.RecallingAs(other.Epoch)
	c.Epoch.Number, c.Opener.Restores, c.Opener.LastClient = other.Epoch.Number, other.Opener.Restores, other.Opener.LastClient
	return c.Epoch == other.Epoch && c.Opener == other.Opener
}

// SameLog reports whether two bootstrap records name the same log for a core.
func (c Bootstrap) SameLog(other Bootstrap, core Core) bool {
	return c.Founders[core] == other.Founders[core]
}

// Waits reports whether the log was formatted or restored, and its history is not founded yet.
func (c Bootstrap) Waits() bool { return c.Stage == Drafted || c.Stage == Pledged }

// Takes reports whether a core whose log has c may take a signed bootstrap record as a founder.
func (c Bootstrap) Takes(next Bootstrap, core Core) bool {
	return c.Waits() && next.Stage >= Pledged && next.ID().After(c.ID()) && c.SameLog(next, core) && c.DraftedLike(next)
}

// ClientLead returns how far a history's client ids are ahead of the clocks at its start. See lead.go.
func (c Bootstrap) ClientLead() stream.ClientID {
	number := stream.ClientID(cmp.Or(c.Epoch.Number, c.Epoch.Parent))
	return max(c.Opener.LastClient, number+c.lead) - number
}

// Append appends the encoding of c, in two parts.
func (c Bootstrap) Append(b []byte) []byte { return c.AppendSigned(c.AppendFounding(b)) }

// AppendFounding appends the part that a bootstrap record has had since format 2:
//
//	stage | epoch | the opener's header | seven founders' log ids
func (c Bootstrap) AppendFounding(b []byte) []byte {
	b = c.Opener.Append(c.Epoch.Append(codec.AppendUint(b, c.Stage)))
	for _, id := range c.Founders {
		b = codec.AppendUint(b, id)
	}
	return b
}

// AppendSigned appends the other part, as a run of fields. It is empty while they are all zero:
//
//	manifest | ended (1) | the history that ended it | a format's lead of client ids
func (c Bootstrap) AppendSigned(b []byte) []byte {
	return codec.AppendFields(b, func(b []byte) []byte {
		if c.Manifest.Rank > 0 || c.Ended {
			b = c.Manifest.Append(b)
		}
		if c.Ended || c.lead > 0 {
			b = c.Successor.Append(codec.AppendBool(b, c.Ended))
		}
		if c.lead > 0 {
			b = codec.AppendUint(b, c.lead)
		}
		return b
	})
}

// ReadBootstrap reads what Bootstrap.Append wrote.
func ReadBootstrap(r *codec.Reader) Bootstrap {
	c := ReadFounding(r)
	c.ReadSigned(r)
	return c
}

// ReadSigned reads what AppendSigned wrote.
func (c *Bootstrap) ReadSigned(r *codec.Reader) {
	r.Fields(func() {
		c.Manifest, c.Ended, c.Successor, c.lead = ReadManifest(r), r.Bool(), ReadHistory(r), stream.ClientID(r.Uint())
	})
}

// ReadFounding reads what Bootstrap.AppendFounding wrote.
func ReadFounding(r *codec.Reader) Bootstrap {
	c := Bootstrap{Stage: Stage(r.Int(int(Founded))), Epoch: stream.ReadEpoch(r), Opener: stream.ReadHeader(r)}
	for i := range c.Founders {
		c.Founders[i] = r.Uint()
	}
	return c
}
