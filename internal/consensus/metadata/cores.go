package metadata

import (
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// Role is a core's part in quorums. The zero Role is that of an empty seat.
type Role string

// The roles.
const (
	// Voter is a member. Every quorum has one.
	Voter Role = "voter"
	// Aside is a member that has long been away, and Covered one that the voters alone can vouch for
	// meanwhile. Both vote, but they make no quorum among themselves.
	Aside   Role = "aside"
	Covered Role = "covered"
	// Learner follows the log, on its way in or out. It is no member.
	Learner Role = "learner"
)

// Seat is one place in the list of cores.
type Seat struct {
	Name string `json:"name,omitempty"`
	// Ticket tells the seat's holder from earlier ones, and is in its credentials. A founder's is 0.
	Ticket uint64 `json:"ticket,omitempty"`
	// Address is empty until an operator first changes the list.
	Address string `json:"address,omitempty"`
	// Since is that of the last record.Spare that the list has taken. The address in its certificate then counts no more.
	Since uint64 `json:"since,omitempty"`
	Role  Role   `json:"role,omitempty"`
	// Leaving says that the core is being removed. Its Revocation goes on record when it is gone.
	Leaving    bool       `json:"leaving,omitempty"`
	Revocation Revocation `json:"revocation,omitzero"`
}

// Cores is the list of a cluster's cores. internal/consensus/paxos/members.go has the rules by which it changes.
type Cores struct {
	// Cluster is whose list it is. A backup may bring another's, which does not count.
	Cluster string `json:"cluster"`
	// Generation counts the changes.
	Generation uint64                `json:"generation"`
	Seats      [record.MaxCores]Seat `json:"seats"`
	// Frozen says that the generations before and after this one have the same roles.
	Frozen bool `json:"frozen,omitempty"`
}

// Founders returns the list with which a cluster begins.
func Founders(cluster string, names ...string) Cores {
	c := Cores{Cluster: cluster}
	for place, name := range names {
		c.Seats[place] = Seat{Name: name, Role: Voter}
	}
	return c
}

// InForce returns a log's list, or the founders if it has none of their cluster.
func (c Cores) InForce(founders Cores) Cores {
	if c.Generation > 0 && c.Cluster == founders.Cluster {
		return c
	}
	founders.Generation = c.Generation
	return founders
}

// Find returns the place of a name, in any case.
func (c Cores) Find(name string) (_ record.Core, found bool) {
	place := slices.IndexFunc(c.Seats[:], func(s Seat) bool { return s.Role != "" && strings.EqualFold(s.Name, name) })
	return record.Core(max(place, 0)), place >= 0
}

// Holds reports whether a place is that of the core with a ticket.
func (c *Cores) Holds(place record.Core, ticket uint64) bool {
	return c.Seats[place].Role != "" && c.Seats[place].Ticket == ticket
}

// With returns the list with the addresses of the spares that it has yet to take.
func (c Cores) With(spares record.Spares) Cores {
	for place, spare := range spares {
		seat := &c.Seats[place]
		if seat.Role != "" && spare.Replaces(seat.Ticket, seat.Since) && !spare.Lost() {
			seat.Address, seat.Since = spare.Address, spare.Since
		}
	}
	return c
}

// Encode returns the list as it is sent.
func (c Cores) Encode() []byte { return encode(c) }

// DecodeCores reads what Cores.Encode returned.
func DecodeCores(data []byte) (c Cores, err error) {
	err = decode(data, &c)
	return c, err
}

// Overtaken is the refusal of a change that was made from metadata which have changed since.
const Overtaken Refusal = "overtaken"

// Reseat replaces the list of cores by its next generation.
type Reseat struct {
	Cores Cores `json:"cores"`
}

const reseatKind = "reseat"

// Kind implements Change.
func (Reseat) Kind() string { return reseatKind }

func (r Reseat) apply(s *State, block stream.Header) Verdict {
	if r.Cores.Generation != s.Cores.Generation+1 {
		return refuse(Overtaken, "the cores have changed meanwhile; try again")
	}
	for place, was := range s.Cores.Seats {
		if was.Revocation.PEM != "" && r.Cores.Seats[place].Role == "" {
			Revoke{Names: Revocations{strings.ToLower(was.Name): was.Revocation}}.apply(s, block)
		}
	}
	s.Cores = r.Cores
	return Verdict{}
}

// ReseatIn returns the Reseat that a batch is.
func ReseatIn(batch []byte) (change Reseat, ok bool) {
	entry, _ := ChangeIn(batch)
	r := codec.NewReader(entry.Data)
	r.Fixed()
	if string(r.Bytes()) != reseatKind {
		return change, false
	}
	err := decode(r.Rest(), &change)
	return change, err == nil
}

// Reseats reports whether a batch is a Reseat.
func Reseats(batch []byte) bool {
	entry, is := ChangeIn(batch)
	if !is {
		return false
	}
	r := codec.NewReader(entry.Data)
	r.Fixed()
	return string(r.Bytes()) == reseatKind
}
