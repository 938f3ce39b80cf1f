package paxos

import (
	"cmp"
	"math"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

// A message is one byte for its kind, the size of its fields, the fields, and to the end any
// payload. Numbers are uvarints, but runs take 8 bytes; times count microseconds; a list
// has its length first. A new field goes last in its message, its Opinion or its Promise,
// and a new kind last here: see codec.Reader.Fields.
const (
	kindStatus byte = iota + 1
	kindBatch
	kindFetchBatches
	kindFetchSlots
	kindSlots
	kindFetchBlocks
	kindBlock
	kindBase
	kindSeating
	kindDetour
	kindAskAccepted
	kindAccepted
	kindBlockPiece
)

const (
	maxTableBytes = 256 << 20
	// maxListItems is what a promise may have: accepts after the applied slots, within gaps, and past the last gap.
	maxListItems = 3 * maxAheadSlots
)

// Decode reads a message with its payload, which aliases b. It may return codec.ErrUnknownKind.
func Decode(b []byte) (Message, error) {
	r := codec.NewReader(b)
	var m Message
	kind := byte(r.Int(math.MaxInt8))
	r.Fields(func() { m = readFields(r, kind) })
	if m == nil {
		return nil, cmp.Or(r.Err(), codec.ErrUnknownKind)
	}
	m = withPayload(m, r)
	if err := r.Close(); err != nil {
		return nil, err
	}
	return m, nil
}

func readFields(r *codec.Reader, kind byte) Message {
	switch kind {
	case kindStatus:
		return readStatus(r)
	case kindBatch:
		m := Batch{Batch: record.Batch{ID: record.ReadBatchID(r)}, Tree: readPerCore(r, readSet), SentAt: readTime(r)}
		m.Compressed = readCompressedFlag(r)
		return m
	case kindFetchBatches:
		return FetchBatches{IDs: readList(r, record.ReadBatchID)}
	case kindFetchSlots:
		return FetchSlots{From: r.Uint()}
	case kindSlots:
		return Slots{Values: readList(r, record.ReadAccept)}
	case kindFetchBlocks:
		return FetchBlocks{
			Cursor: r.Uint(), From: r.Uint(), EarlyBytes: r.Int(maxWindowBytes), WindowBytes: r.Int(maxWindowBytes),
			Until: r.Uint(), Leap: r.Bool(), BytesPerSecond: r.Uint(), Pieces: r.Bool(),
		}
	case kindBlock:
		return Block{
			Block: stream.Block{Header: stream.ReadHeader(r)}, Epoch: r.Uint(), SentAt: readTime(r),
			FlightBytes: r.Int(math.MaxInt32), Compressed: readCompressedFlag(r),
		}
	case kindBlockPiece:
		return BlockPiece{Whole: readWhole(r), Offset: r.Int(stream.MaxBodyBytes), SentAt: readTime(r), FlightBytes: r.Int(math.MaxInt32)}
	case kindBase:
		return Base{
			Header: stream.ReadHeader(r), Offset: r.Int(maxTableBytes), Total: r.Int(maxTableBytes), SentAt: readTime(r),
			Oldest: stream.Header{Number: r.Uint(), FirstIndex: r.Uint()}, Branch: stream.ReadBranch(r),
		}
	case kindSeating:
		return readSeating(r)
	case kindDetour:
		return readDetour(r)
	case kindAskAccepted:
		return readAskAccepted(r)
	case kindAccepted:
		return readAccepted(r)
	default:
		return nil
	}
}

// withPayload is the reverse of Payload.
func withPayload(m Message, r *codec.Reader) Message {
	switch m := m.(type) {
	case Batch:
		m.Entries, m.Compressed = readPayload(r, m.Compressed)
		return m
	case Block:
		m.Body, m.Compressed = readPayload(r, m.Compressed)
		m.Runs = compress.RunsOf(m.Compressed)
		return m
	case BlockPiece:
		m.Piece = r.Rest()
		return m
	case Base:
		m.Piece = r.Rest()
		return m
	default:
		return m
	}
}

// Append implements Message.
func (m Batch) Append(b []byte) []byte {
	return codec.AppendFields(append(b, kindBatch), func(b []byte) []byte {
		b = m.ID.Append(b)
		for _, children := range m.Tree {
			b = codec.AppendUint(b, children)
		}
		return codec.AppendBool(appendTimes(b, m.SentAt), m.Compressed != nil)
	})
}

// Append implements Message.
func (m FetchBatches) Append(b []byte) []byte {
	return codec.AppendFields(append(b, kindFetchBatches), func(b []byte) []byte { return appendList(b, m.IDs) })
}

// Append implements Message.
func (m FetchSlots) Append(b []byte) []byte {
	return codec.AppendFields(append(b, kindFetchSlots), func(b []byte) []byte { return codec.AppendUint(b, m.From) })
}

// Append implements Message.
func (m Slots) Append(b []byte) []byte {
	return codec.AppendFields(append(b, kindSlots), func(b []byte) []byte { return appendList(b, m.Values) })
}

// Append implements Message.
func (m FetchBlocks) Append(b []byte) []byte {
	return codec.AppendFields(append(b, kindFetchBlocks), func(b []byte) []byte {
		b = appendUints(b, m.Cursor, m.From, uint64(m.EarlyBytes), uint64(m.WindowBytes), m.Until)
		b = codec.AppendUint(codec.AppendBool(b, m.Leap), m.BytesPerSecond)
		return codec.AppendBool(b, m.Pieces)
	})
}

// Append implements Message.
func (m Block) Append(b []byte) []byte {
	return codec.AppendFields(append(b, kindBlock), func(b []byte) []byte {
		b = codec.AppendUint(appendTimes(codec.AppendUint(m.Header.Append(b), m.Epoch), m.SentAt), m.FlightBytes)
		return codec.AppendBool(b, m.Compressed != nil)
	})
}

// Append implements Message.
func (m BlockPiece) Append(b []byte) []byte {
	return codec.AppendFields(append(b, kindBlockPiece), func(b []byte) []byte {
		w := m.Whole
		b = codec.AppendBool(codec.AppendUint(w.Header.Append(b), w.Epoch), w.Compressed)
		b = appendUints(b, uint64(w.Bytes), uint64(w.BodyBytes), uint64(w.Sum), uint64(m.Offset))
		return codec.AppendUint(appendTimes(b, m.SentAt), m.FlightBytes)
	})
}

func readWhole(r *codec.Reader) Whole {
	return Whole{
		Header: stream.ReadHeader(r), Epoch: r.Uint(), Compressed: r.Bool(),
		Bytes: r.Int(stream.MaxBodyBytes), BodyBytes: r.Int(stream.MaxBodyBytes), Sum: uint32(r.Uint()),
	}
}

// Append implements Message.
func (m Base) Append(b []byte) []byte {
	return codec.AppendFields(append(b, kindBase), func(b []byte) []byte {
		b = appendTimes(codec.AppendUint(codec.AppendUint(m.Header.Append(b), m.Offset), m.Total), m.SentAt)
		return m.Branch.Append(appendUints(b, m.Oldest.Number, m.Oldest.FirstIndex))
	})
}

// Append implements Message.
func (m Seating) Append(b []byte) []byte {
	return codec.AppendFields(append(b, kindSeating), func(b []byte) []byte {
		b = m.Last.Append(codec.AppendBytes(m.Bootstrap.Append(b), m.Cores.Encode()))
		return codec.AppendBool(codec.AppendUint(b, m.Ticket), m.Quorate)
	})
}

// Append implements Message.
func (m Detour) Append(b []byte) []byte {
	return codec.AppendFields(append(b, kindDetour), func(b []byte) []byte {
		return m.Request.Append(appendUints(b, uint64(m.From), uint64(m.To), uint64(m.Passed)))
	})
}

func readDetour(r *codec.Reader) Detour {
	d := Detour{From: record.ReadCore(r), To: record.ReadCore(r), Passed: readSet(r)}
	switch kind := byte(r.Int(math.MaxInt8)); kind {
	case kindFetchBatches, kindFetchSlots, kindFetchBlocks, kindAskAccepted, kindAccepted:
		r.Fields(func() { d.Request = readFields(r, kind) })
	default:
		r.Fail()
	}
	return d
}

func readSeating(r *codec.Reader) Seating {
	bootstrap := record.ReadBootstrap(r)
	cores, err := metadata.DecodeCores(r.Bytes())
	if err != nil {
		r.Fail()
	}
	return Seating{Bootstrap: bootstrap, Cores: cores, Last: stream.ReadHeader(r), Ticket: r.Uint(), Quorate: r.Bool()}
}

// Append implements Message.
func (s *Status) Append(b []byte) []byte { return codec.AppendFields(append(b, kindStatus), s.append) }

func (s *Status) append(b []byte) []byte {
	b = codec.AppendFixed(codec.AppendUint(b, s.From), uint64(s.Run))
	b = appendBootstrap(s.Epoch.Append(codec.AppendUint(b, s.Seq)), s.Bootstrap)
	b = codec.AppendUint(appendTimes(appendTimes(b, s.SentAt), s.Echo[:]...), s.Clock)
	b = s.Ballot.Append(codec.AppendUint(s.Incarnations.Append(codec.AppendBool(b, s.Recovered)), s.Branch))
	b = codec.AppendUint(codec.AppendBool(b, s.Leading), s.Proposed)
	b = s.Chosen.append(s.Vote.append(b))
	b = codec.AppendBool(appendUints(b, s.Applied, s.Dropped, s.LastBlock), s.Disk.Low)
	b = appendUints(appendUints(b, s.Disk.Base, s.Disk.Oldest, s.Closed), s.Have[:]...)
	b = appendList(codec.AppendFields(b, s.Opinion.append), s.Proposals)
	b = codec.AppendBool(b, s.Promise != nil)
	if s.Promise != nil {
		b = codec.AppendFields(b, s.Promise.append)
	}
	b = s.InBranch.Append(codec.AppendBool(appendUints(b, s.Ticket, s.Generation, s.VotedIn), s.Disk.Fetching))
	b = codec.AppendBool(appendTimes(codec.AppendUint(b, uint64(s.Retention.Bytes)), s.Retention.Age), s.Retention.PastSnapshot)
	b = codec.AppendUint(b, s.NextIndex)
	b = codec.AppendBool(appendUints(b, s.UnsyncedBlocks, s.Disk.Aside.First, s.Disk.Aside.Next), s.Disk.Stocked)
	b = appendList(appendUints(b, s.LackedBefore, s.DeletedBefore), s.Holes)
	if len(s.Holes) == maxToldHoles {
		b = s.HolesIn.Append(b)
	}
	b = appendUints(codec.AppendUint(b, s.Call), s.Answers[:]...)
	b = s.Spares.Append(appendList(codec.AppendBool(b, s.Listening), s.Sightings))
	b = codec.AppendBool(codec.AppendUint(b, s.Disk.KeptTo), s.Hung)
	return appendUints(codec.AppendBool(b, s.Disk.Faulty), s.Passed, s.AppliedIn, s.Trail)
}

// Append appends the encoding of s.
func (s Sighting) Append(b []byte) []byte { return appendTimes(codec.AppendFixed(b, s.Trail), s.Age) }

func readSighting(r *codec.Reader) Sighting { return Sighting{Trail: r.Fixed(), Age: readTime(r)} }

func readStatus(r *codec.Reader) *Status {
	s := &Status{
		From: record.ReadCore(r), Run: readRun(r), Seq: r.Uint(),
		Epoch: stream.ReadEpoch(r), Bootstrap: readBootstrap(r),
		SentAt: readTime(r), Echo: readPerCore(r, readTime), Clock: stream.Time(r.Uint()),
		Recovered: r.Bool(), Incarnations: record.ReadIncarnations(r), Branch: r.Uint(),
		Ballot: record.ReadBallot(r), Leading: r.Bool(), Proposed: r.Uint(),
		Vote: readPrefix(r), Chosen: readPrefix(r),
		Applied: r.Uint(), Dropped: r.Uint(), LastBlock: r.Uint(), Disk: Disk{Low: r.Bool(), Base: r.Uint(), Oldest: r.Uint()},
		Closed: r.Uint(), Have: readPerCore(r, (*codec.Reader).Uint),
	}
	r.Fields(func() { s.Opinion = readOpinion(r) })
	s.Proposals = readList(r, record.ReadAccept)
	if r.Bool() {
		r.Fields(func() { s.Promise = readPromise(r) })
	}
	s.Ticket, s.Generation, s.VotedIn, s.Disk.Fetching = r.Uint(), r.Uint(), r.Uint(), r.Bool()
	s.InBranch = stream.ReadBranch(r)
	s.Retention = metadata.Retention{Bytes: int64(r.Uint()), Age: readTime(r), PastSnapshot: r.Bool()}
	s.NextIndex = r.Uint()
	s.UnsyncedBlocks, s.Disk.Aside.First, s.Disk.Aside.Next = r.Uint(), r.Uint(), r.Uint()
	s.Disk.Stocked, s.LackedBefore, s.DeletedBefore = r.Bool(), r.Uint(), r.Uint()
	s.Holes = readList(r, record.ReadHole)
	if len(s.Holes) == maxToldHoles {
		s.HolesIn = record.ReadHole(r)
	}
	s.Call, s.Answers = r.Uint(), readPerCore(r, (*codec.Reader).Uint)
	s.Listening, s.Sightings = r.Bool(), readList(r, readSighting)
	s.Spares = record.ReadSpares(r)
	s.Disk.KeptTo, s.Hung, s.Disk.Faulty = r.Uint(), r.Bool(), r.Bool()
	s.Passed, s.AppliedIn, s.Trail = r.Uint(), r.Uint(), r.Uint()
	return s
}

func (o Opinion) append(b []byte) []byte {
	b = appendUints(b, uint64(o.Deaf), uint64(o.Gone), uint64(o.Successor))
	b = codec.AppendBool(codec.AppendBool(codec.AppendBool(b, o.Complains), o.Fit), o.Late)
	b = appendTimes(appendTimes(codec.AppendUint(b, o.Parent), o.RoundTrip[:]...), o.Price[:]...)
	b = appendTimes(appendTimes(b, o.Delay[:]...), o.Rest, o.RoundEvery)
	b = codec.AppendBool(appendTimes(b, o.Lateness[:]...), o.Overflow)
	return codec.AppendBool(appendTimes(codec.AppendUint(b, o.Seldom), o.SeldomEvery), o.Ahead)
}

func readOpinion(r *codec.Reader) Opinion {
	return Opinion{
		Deaf: readSet(r), Gone: readSet(r), Successor: record.ReadCore(r),
		Complains: r.Bool(), Fit: r.Bool(), Late: r.Bool(),
		Parent: readSet(r), RoundTrip: readPerCore(r, readTime), Price: readPerCore(r, readTime),
		Delay: readPerCore(r, readTime), Rest: readTime(r), RoundEvery: readTime(r),
		Lateness: readPerCore(r, readTime), Overflow: r.Bool(), Seldom: readSet(r), SeldomEvery: readTime(r),
		Ahead: r.Bool(),
	}
}

func (l *Promise) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendBool(l.Voter.Incarnations.Append(l.Voter.Promised.Append(b)), l.Voter.Whole), l.Voter.Branch)
	b = codec.AppendUint(b, l.Unsynced)
	for _, run := range l.Heard {
		b = codec.AppendFixed(b, uint64(run))
	}
	b = l.Voter.Spares.Append(appendList(appendTimes(codec.AppendFixed(b, l.Trail), l.Age), l.Accepts))
	return l.Gap.Append(b)
}

func readPromise(r *codec.Reader) *Promise {
	l := &Promise{
		Voter:    record.Voter{Promised: record.ReadBallot(r), Incarnations: record.ReadIncarnations(r), Whole: r.Bool(), Branch: r.Uint()},
		Unsynced: r.Uint(), Heard: readPerCore(r, readRun), Trail: r.Fixed(), Age: readTime(r), Accepts: readList(r, record.ReadAccept),
	}
	l.Voter.Spares, l.Gap = record.ReadSpares(r), record.ReadGap(r)
	return l
}

func appendBootstrap(b []byte, c *record.Bootstrap) []byte {
	if b = codec.AppendBool(b, c != nil); c == nil {
		return b
	}
	return c.Append(b)
}

func readBootstrap(r *codec.Reader) *record.Bootstrap {
	if !r.Bool() {
		return nil
	}
	return new(record.ReadBootstrap(r))
}

func (p Prefix) append(b []byte) []byte { return codec.AppendUint(p.Ballot.Append(b), p.To) }

func readPrefix(r *codec.Reader) Prefix { return Prefix{Ballot: record.ReadBallot(r), To: r.Uint()} }

func readSet(r *codec.Reader) Set { return Set(r.Int(int(allPlaces))) }

func readRun(r *codec.Reader) record.Run { return record.Run(r.Fixed()) }

func readTime(r *codec.Reader) time.Duration {
	return time.Duration(r.UpTo(math.MaxInt64/uint64(time.Microsecond))) * time.Microsecond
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
	for n := r.Int(min(maxListItems, r.Len())); n > 0 && r.Err() == nil; n-- {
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
