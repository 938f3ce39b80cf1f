package record

import (
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// Offer is what a running core tells the authority, for it to found a history with.
type Offer struct {
	Name      string
	Place     Core
	Bootstrap Bootstrap
	// Founder is the id by which a bootstrap record names its log. It is 0 if the core can take none.
	Founder uint64
	// Damaged says that its log may have lost something, as an old copy has. It makes no majority.
	Damaged bool
	// Cores is its list, and Generation that list's. Voters has a bit for each place that counts for a majority.
	Cores              [MaxCores]Hint
	Generation, Voters uint64
	// Latest is the highest history that it has heard of, and Draw an epoch's number by its clock.
	Latest HistoryID
	Draw   uint64
	// LeastClient is the lowest LastClient with which a restore of its log can open.
	LeastClient stream.ClientID
	// Address is where the core says that others reach it.
	Address string
	// At is where it was reached. Whoever has asked for the offer sets that.
	At string
}

// Append appends the encoding of o, without At.
func (o Offer) Append(b []byte) []byte {
	b = codec.AppendBytes(codec.AppendBytes(o.Bootstrap.Append(b), o.Name), o.Address)
	for _, v := range [...]uint64{uint64(o.Place), o.Founder, o.Generation, o.Voters, o.Latest.Rank, o.Latest.Epoch, o.Draw, uint64(o.LeastClient)} {
		b = codec.AppendUint(b, v)
	}
	for _, hint := range o.Cores {
		b = hint.append(b)
	}
	return codec.AppendBool(b, o.Damaged)
}

// ReadOffer reads what Offer.Append wrote.
func ReadOffer(r *codec.Reader) Offer {
	o := Offer{
		Bootstrap: ReadBootstrap(r), Name: string(r.Bytes()), Address: string(r.Bytes()),
		Place: ReadCore(r), Founder: r.Uint(), Generation: r.Uint(), Voters: r.Uint(),
		Latest: HistoryID{r.Uint(), r.Uint()}, Draw: r.Uint(), LeastClient: stream.ClientID(r.Uint()),
	}
	for place := range o.Cores {
		o.Cores[place] = readHint(r)
	}
	o.Damaged = r.Bool()
	return o
}
