package gossip

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/membership"
)

// Message is anything that neighbors send each other, but for pieces and ticks.
type Message interface {
	// fields visits the message's fields in the order of the wire.
	fields(*wire)
	kind() byte
}

// ID names a subscription. The child picks it: never 0, and never reused.
type ID uint64

// Envelope goes in front of a piece, and differs for each copy.
type Envelope struct {
	// Subscription is 0 for a piece that was not asked for.
	Subscription ID
	// Sent is the sender's clock, and Waited how long it had had the piece by then.
	Sent, Waited time.Duration
	// Age is how long the piece has waited or queued on its whole way.
	Age time.Duration
	// Timed asks for an Ack at once.
	Timed bool
}

// Hello opens a connection, from both ends.
type Hello struct{ Address string }

// Contacts names other nodes. With Referral, they answer a Refer.
type Contacts struct {
	List     []membership.Contact
	Referral bool
}

// Refer asks who else offers a lane from a position.
type Refer struct {
	Lane int
	From Position
}

// Status is a heartbeat that also says what the sender offers.
type Status struct {
	// Sent is the sender's clock. Echo is the Sent of the last Status that it got,
	// plus one, and Held the time since.
	Sent, Echo, Held time.Duration
	// Probe asks for a Status in return, and Wanted asks that the link stay open.
	Probe, Wanted bool
	TickStamp     uint64
	// OldestIndex is the oldest that a source has.
	OldestIndex uint64
	// Nearest, Capacity, Share and Most are from the sender's View and Tuning.
	// Load is the lanes that it feeds, in hundredths.
	Nearest                     time.Duration
	Capacity, Share, Most, Load int
	// Home is the lane that it feeds most.
	Home int
	// Rate is the stream's, in bytes a second.
	Rate int
	// HandOver has a bit for each lane that the addressee should take over from
	// the sender, which gets it too slowly across a long link.
	HandOver uint32
	Offers   []Offer
}

// Subscribe asks for a lane from a position on, up to but without the block Until.
type Subscribe struct {
	ID    ID
	Lane  int
	From  Position
	Until uint64
	// Credit is as in that message.
	Credit int64
	// The parent accepts if its price for a child of this Weight is within Limit.
	Weight int
	Limit  time.Duration
}

// Verdict answers a Subscribe. One that does not accept may also come later, and
// ends the subscription.
type Verdict struct {
	ID       ID
	Accepted bool
}

// Unsubscribe ends a subscription.
type Unsubscribe struct{ ID ID }

// Credit raises the bytes that a subscription may carry in all.
type Credit struct {
	ID    ID
	Bytes int64
	// Descendants is how many nodes the child passes the lane on to, at any depth.
	Descendants int
}

// Advert says that the parent holds back a subscription's next piece.
type Advert struct{ ID ID }

// Pull answers an Advert, and has the parent send what it holds back.
type Pull struct{ ID ID }

// Ack answers a timed piece or a Filler, and covers all before it.
type Ack struct {
	Sent time.Duration
	// Queue is how much longer the quickest of them took to arrive than the
	// quickest message of late.
	Queue time.Duration
	// Shared is the least queue that the pieces of its other parents have met of late.
	Shared time.Duration
}

// Filler times an uplink that has nothing else to send.
type Filler struct {
	Sent  time.Duration
	Bytes int
}

// Find asks which block holds an index.
type Find struct{ Index uint64 }

// Found answers a Find. It is a hint, which the signed block then proves.
type Found struct{ Index, Number uint64 }

// MaxFillerBytes bounds a Filler.
const MaxFillerBytes = 128 << 10

// kinds makes a message of each kind, by the byte that stands for it on the wire.
var kinds = [...]func() Message{
	blank[Hello], blank[Contacts], blank[Refer], blank[Status], blank[Subscribe], blank[Verdict], blank[Unsubscribe],
	blank[Credit], blank[Advert], blank[Pull], blank[Ack], blank[Filler], blank[Find], blank[Found],
}

func blank[T any, P interface {
	*T
	Message
}]() Message {
	return P(new(T))
}

func (*Hello) kind() byte       { return 0 }
func (*Contacts) kind() byte    { return 1 }
func (*Refer) kind() byte       { return 2 }
func (*Status) kind() byte      { return 3 }
func (*Subscribe) kind() byte   { return 4 }
func (*Verdict) kind() byte     { return 5 }
func (*Unsubscribe) kind() byte { return 6 }
func (*Credit) kind() byte      { return 7 }
func (*Advert) kind() byte      { return 8 }
func (*Pull) kind() byte        { return 9 }
func (*Ack) kind() byte         { return 10 }
func (*Filler) kind() byte      { return 11 }
func (*Find) kind() byte        { return 12 }
func (*Found) kind() byte       { return 13 }

// AppendMessage appends the encoding of m.
func AppendMessage(b []byte, m Message) []byte {
	w := wire{out: append(b, m.kind())}
	m.fields(&w)
	return w.out
}

// ParseMessage reads what AppendMessage wrote.
func ParseMessage(b []byte) (Message, error) {
	w := wire{in: codec.NewReader(b)}
	m := kinds[w.in.Int(len(kinds)-1)]()
	m.fields(&w)
	return m, w.in.Close()
}

// Append appends the encoding of e.
func (e Envelope) Append(b []byte) []byte {
	w := wire{out: b}
	e.fields(&w)
	return w.out
}

// ReadEnvelope reads what Envelope.Append wrote.
func ReadEnvelope(r *codec.Reader) (e Envelope) {
	e.fields(&wire{in: r})
	return e
}

// MaxEnvelopeBytes bounds an encoded Envelope.
const MaxEnvelopeBytes = 41

func (e *Envelope) fields(w *wire) {
	w.id(&e.Subscription)
	w.clocks(&e.Sent)
	w.spans(&e.Waited, &e.Age)
	w.flags(&e.Timed)
}

func (m *Hello) fields(w *wire) {
	if w.in != nil {
		m.Address = membership.ReadAddress(w.in)
	} else {
		w.out = codec.AppendBytes(w.out, m.Address)
	}
}

func (m *Contacts) fields(w *wire) {
	if w.in != nil {
		m.List = membership.ReadContacts(w.in)
	} else {
		w.out = membership.AppendContacts(w.out, m.List)
	}
	w.flags(&m.Referral)
}

func (m *Refer) fields(w *wire) {
	number(w, &m.Lane, Lanes-1)
	w.positions(&m.From)
}

func (m *Status) fields(w *wire) {
	w.clocks(&m.Sent, &m.Echo, &m.Held)
	w.flags(&m.Probe, &m.Wanted)
	w.numbers(&m.TickStamp, &m.OldestIndex)
	w.spans(&m.Nearest)
	w.counts(&m.Capacity, &m.Share, &m.Most, &m.Rate, &m.Load)
	number(w, &m.Home, Lanes-1)
	number(w, &m.HandOver, 1<<Lanes-1)
	for i := range list(w, &m.Offers, maxOffers) {
		for lane := range m.Offers[i] {
			r := &m.Offers[i][lane]
			w.positions(&r.From, &r.Next)
			w.spans(&r.Delay, &r.Lag)
			w.flags(&r.Fed, &r.Closing, &r.Gateway)
			for j := range list(w, &r.Path, maxDepth) {
				number(w, &r.Path[j], math.MaxUint32)
			}
		}
	}
}

func (m *Subscribe) fields(w *wire) {
	w.id(&m.ID)
	number(w, &m.Lane, Lanes-1)
	w.positions(&m.From)
	number(w, &m.Until, maxNumber)
	number(w, &m.Credit, maxCredit)
	number(w, &m.Weight, maxWeight)
	w.spans(&m.Limit)
}

func (m *Verdict) fields(w *wire) {
	w.id(&m.ID)
	w.flags(&m.Accepted)
}

func (m *Credit) fields(w *wire) {
	w.id(&m.ID)
	number(w, &m.Bytes, maxCredit)
	number(w, &m.Descendants, maxDescendants)
}

func (m *Ack) fields(w *wire) {
	w.clocks(&m.Sent)
	w.spans(&m.Queue, &m.Shared)
}

var zeros [MaxFillerBytes]byte

func (m *Filler) fields(w *wire) {
	w.clocks(&m.Sent)
	if number(w, &m.Bytes, MaxFillerBytes); w.in != nil {
		w.in.Take(m.Bytes)
	} else {
		w.out = append(w.out, zeros[:m.Bytes]...)
	}
}

func (m *Unsubscribe) fields(w *wire) { w.id(&m.ID) }
func (m *Advert) fields(w *wire)      { w.id(&m.ID) }
func (m *Pull) fields(w *wire)        { w.id(&m.ID) }
func (m *Find) fields(w *wire)        { w.numbers(&m.Index) }
func (m *Found) fields(w *wire)       { w.numbers(&m.Index, &m.Number) }
