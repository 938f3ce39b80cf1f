package paxos

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

// A message is one byte for its kind, then its fields in the order of their
// declaration. Numbers are uvarints, but runs take 8 bytes; times count
// microseconds; a list has its length first; a payload runs to the end.
const (
	kindStatus byte = iota + 1
	kindBatch
	kindFetchBatches
	kindFetchSlots
	kindSlots
	kindFetchBlocks
	kindBlock
	kindBase
)

const maxTableBytes = 256 << 20

// Decode reads a message with its payload. The payload aliases b.
func Decode(b []byte) (Message, error) {
	r := codec.NewReader(b)
	var m Message
	switch byte(r.Int(math.MaxInt8)) {
	case kindStatus:
		m = readStatus(r)
	case kindBatch:
		id, tree, sentAt := record.ReadBatchID(r), readPerCore(r, readSet), readTime(r)
		m = Batch{Batch: record.Batch{ID: id, Entries: r.Rest()}, Tree: tree, SentAt: sentAt}
	case kindFetchBatches:
		m = FetchBatches{IDs: readList(r, record.ReadBatchID)}
	case kindFetchSlots:
		m = FetchSlots{From: r.Uint()}
	case kindSlots:
		m = Slots{Values: readList(r, record.ReadAccept)}
	case kindFetchBlocks:
		m = FetchBlocks{Cursor: r.Uint(), From: r.Uint(), EarlyBytes: r.Int(maxWindowBytes), WindowBytes: r.Int(maxWindowBytes)}
	case kindBlock:
		header, epoch, sentAt, flight := stream.ReadHeader(r), r.Uint(), readTime(r), r.Int(math.MaxInt32)
		m = Block{Block: stream.Block{Header: header, Body: r.Rest()}, Epoch: epoch, SentAt: sentAt, FlightBytes: flight}
	case kindBase:
		m = Base{Header: stream.ReadHeader(r), Offset: r.Int(maxTableBytes), Total: r.Int(maxTableBytes), SentAt: readTime(r), Piece: r.Rest()}
	default:
		r.Fail()
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	return m, nil
}

// Append implements Message.
func (m Batch) Append(b []byte) []byte {
	b = m.ID.Append(append(b, kindBatch))
	for _, children := range m.Tree {
		b = codec.AppendUint(b, children)
	}
	return appendTimes(b, m.SentAt)
}

// Append implements Message.
func (m FetchBatches) Append(b []byte) []byte { return appendList(append(b, kindFetchBatches), m.IDs) }

// Append implements Message.
func (m FetchSlots) Append(b []byte) []byte {
	return codec.AppendUint(append(b, kindFetchSlots), m.From)
}

// Append implements Message.
func (m Slots) Append(b []byte) []byte { return appendList(append(b, kindSlots), m.Values) }

// Append implements Message.
func (m FetchBlocks) Append(b []byte) []byte {
	return appendUints(append(b, kindFetchBlocks), m.Cursor, m.From, uint64(m.EarlyBytes), uint64(m.WindowBytes))
}

// Append implements Message.
func (m Block) Append(b []byte) []byte {
	return codec.AppendUint(appendTimes(codec.AppendUint(m.Header.Append(append(b, kindBlock)), m.Epoch), m.SentAt), m.FlightBytes)
}

// Append implements Message.
func (m Base) Append(b []byte) []byte {
	return appendTimes(codec.AppendUint(codec.AppendUint(m.Header.Append(append(b, kindBase)), m.Offset), m.Total), m.SentAt)
}

// Append implements Message.
func (s *Status) Append(b []byte) []byte {
	b = codec.AppendFixed(codec.AppendUint(append(b, kindStatus), s.From), uint64(s.Run))
	b = appendCharter(s.Epoch.Append(codec.AppendUint(b, s.Seq)), s.Charter)
	b = codec.AppendUint(appendTimes(appendTimes(b, s.SentAt), s.Echo[:]...), s.Clock)
	b = s.Ballot.Append(codec.AppendUint(s.Incarnations.Append(codec.AppendBool(b, s.Sure)), s.Branch))
	b = codec.AppendUint(codec.AppendBool(b, s.Leading), s.Proposed)
	b = s.Chosen.append(s.Vote.append(b))
	b = codec.AppendBool(appendUints(b, s.Applied, s.Dropped, s.LastBlock), s.Disk.Low)
	b = appendUints(appendUints(b, s.Disk.Base, s.Closed), s.Have[:]...)
	b = appendList(s.Opinion.append(b), s.Proposals)
	b = codec.AppendBool(b, s.Ledger != nil)
	if s.Ledger != nil {
		b = s.Ledger.append(b)
	}
	return b
}

func readStatus(r *codec.Reader) *Status {
	s := &Status{
		From: record.ReadCore(r), Run: readRun(r), Seq: r.Uint(),
		Epoch: stream.ReadEpoch(r), Charter: readCharter(r),
		SentAt: readTime(r), Echo: readPerCore(r, readTime), Clock: stream.Time(r.Uint()),
		Sure: r.Bool(), Incarnations: record.ReadIncarnations(r), Branch: r.Uint(),
		Ballot: record.ReadBallot(r), Leading: r.Bool(), Proposed: r.Uint(),
		Vote: readPrefix(r), Chosen: readPrefix(r),
		Applied: r.Uint(), Dropped: r.Uint(), LastBlock: r.Uint(), Disk: Disk{Low: r.Bool(), Base: r.Uint()},
		Closed: r.Uint(), Have: readPerCore(r, (*codec.Reader).Uint),
	}
	s.Opinion, s.Proposals = readOpinion(r), readList(r, record.ReadAccept)
	if r.Bool() {
		s.Ledger = readLedger(r)
	}
	return s
}

func (o Opinion) append(b []byte) []byte {
	b = appendUints(b, uint64(o.Deaf), uint64(o.Gone), uint64(o.Heir))
	b = codec.AppendBool(codec.AppendBool(codec.AppendBool(b, o.Complains), o.Fit), o.Late)
	return appendTimes(appendTimes(codec.AppendUint(b, o.Parent), o.RoundTrip[:]...), o.Price[:]...)
}

func readOpinion(r *codec.Reader) Opinion {
	return Opinion{
		Deaf: readSet(r), Gone: readSet(r), Heir: record.ReadCore(r),
		Complains: r.Bool(), Fit: r.Bool(), Late: r.Bool(),
		Parent: readSet(r), RoundTrip: readPerCore(r, readTime), Price: readPerCore(r, readTime),
	}
}

func (l *Ledger) append(b []byte) []byte {
	b = codec.AppendBool(l.Voter.Incarnations.Append(l.Voter.Promised.Append(b)), l.Voter.Whole)
	for _, run := range l.Heard {
		b = codec.AppendFixed(b, uint64(run))
	}
	return appendList(b, l.Accepts)
}

func readLedger(r *codec.Reader) *Ledger {
	return &Ledger{
		Voter: record.Voter{Promised: record.ReadBallot(r), Incarnations: record.ReadIncarnations(r), Whole: r.Bool()},
		Heard: readPerCore(r, readRun), Accepts: readList(r, record.ReadAccept),
	}
}

func appendCharter(b []byte, c *record.Charter) []byte {
	if b = codec.AppendBool(b, c != nil); c == nil {
		return b
	}
	return c.Append(b)
}

func readCharter(r *codec.Reader) *record.Charter {
	if !r.Bool() {
		return nil
	}
	return new(record.ReadCharter(r))
}

func (p Prefix) append(b []byte) []byte { return codec.AppendUint(p.Ballot.Append(b), p.To) }

func readPrefix(r *codec.Reader) Prefix { return Prefix{Ballot: record.ReadBallot(r), To: r.Uint()} }

func readSet(r *codec.Reader) Set { return Set(r.Int(1<<record.MaxCores - 1)) }

func readRun(r *codec.Reader) record.Run { return record.Run(r.Fixed()) }

func readTime(r *codec.Reader) time.Duration {
	return time.Duration(r.Int(math.MaxInt64/int(time.Microsecond))) * time.Microsecond
}

func appendTimes(b []byte, times ...time.Duration) []byte {
	for _, t := range times {
		b = codec.AppendUint(b, max(t, 0).Microseconds())
	}
	return b
}

func appendUints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = codec.AppendUint(b, v)
	}
	return b
}

func appendList[T interface{ Append(b []byte) []byte }](b []byte, list []T) []byte {
	b = codec.AppendUint(b, len(list))
	for _, item := range list {
		b = item.Append(b)
	}
	return b
}

func readList[T any](r *codec.Reader, read func(*codec.Reader) T) (list []T) {
	for n := r.Int(maxAheadSlots); n > 0 && r.Err() == nil; n-- {
		list = append(list, read(r))
	}
	return list
}

func readPerCore[T any](r *codec.Reader, read func(*codec.Reader) T) (each [record.MaxCores]T) {
	for i := range each {
		each[i] = read(r)
	}
	return each
}
