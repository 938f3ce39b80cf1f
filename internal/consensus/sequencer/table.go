package sequencer

import (
	"cmp"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/stream"
)

type client struct {
	id stream.ClientID
	// owner registered the id, or was the first to use one of format 1, and alone may use it.
	owner Holder
	// name, turn and sum are a session's.
	name    string
	turn    uint64
	sum     Sum
	lastSeq uint64
	// lastRejected is the last number that a rejected group has used, or 0.
	lastRejected uint64
	// lastBlock is the block of its registration or its latest command or mark.
	lastBlock uint64

	// cache is this core's own. All above is the same on every core.
	cache cache
}

func byID(a, b *client) int { return cmp.Compare(a.id, b.id) }

func (c *client) refuses(sender Holder) bool { return c.owner != sender && c.owner != 0 && sender != 0 }

// adopt gives an id of format 1 to the sender that has used it.
func (c *client) adopt(run *run) {
	if c.owner == 0 && len(run.name) > 0 {
		c.owner = HolderOf(string(run.name))
	}
}

type table struct {
	limits  Limits
	clients map[stream.ClientID]*client
	// sessions are those of the clients that have a name, and sessionsOf counts them for each owner.
	sessions   map[sessionName]*client
	sessionsOf map[Holder]int
	lastID     stream.ClientID
	metaTable  metadata.Table
	// recent and trails are empty up to format 6.
	recent recent
	trails trails
	// sweptAt is the block at whose end the caches were last swept, or were empty. They have taken unswept since.
	sweptAt stream.Header
	unswept int
	// group is the one in hand.
	group *group
	// earlier is nil once format 5 is in force.
	earlier *earlier
}

// judge sets o to the verdict on an attempt of the client c, which may be nil, and changes nothing else.
// The Index of a Committed is 0 if the command comes next.
func (t *table) judge(o *Outcome, c *client, from *Origin, seq uint64) Digest {
	*o = Outcome{Holder: from.From, Client: from.Client, Turn: from.Turn, Seq: seq}
	switch {
	case c != nil && c.refuses(from.From):
		o.Verdict = Foreign
	case c == nil || from.Turn > c.turn || from.Acknowledged > c.lastSeq:
		o.Verdict = Forgotten
	case from.Turn < c.turn && (from.Turn != 0 || seq > c.lastSeq): // a caller without a turn may still repeat
		o.Verdict = Superseded
	case seq > c.lastSeq+1:
		o.Verdict, o.Index = Early, c.lastSeq+1
	}
	if o.Verdict != Committed {
		o.Call = from.Call
		return 0
	}
	o.Holder = cmp.Or(c.owner, from.From)
	switch back, latest := c.lastSeq-seq, c.cache.latest; {
	case seq > c.lastSeq:
	case back < uint64(len(latest)):
		command := latest[len(latest)-1-int(back)]
		if o.Index = command.index; o.Index == 0 {
			o.Verdict = Rejected
		}
		return command.digest
	case back < uint64(t.limits.Window):
		o.Verdict, o.Block = Uncached, c.cache.restBlock
	default:
		o.Verdict = Expired
	}
	return 0
}

// The version follows a zero byte at the start of an encoded table.
const (
	version5 = 5 // for blocks of formats 5 and 6
	version7 = 7
)

// snapshot returns a function that encodes the table as it is now, at the end of a block of the format. After the version
// come the metadata table as bytes, from version 7 on the memory of keys as bytes and the trails, and for each client:
//
//	id | last seq | last block | owner (8) | name as bytes | turn | sum | from version 7 on, last rejected seq
func (t *table) snapshot(format stream.Format) func() []byte {
	copies, metaTable := make([]client, 0, len(t.clients)), t.metaTable
	for _, c := range t.clients {
		copies = append(copies, *c)
	}
	version, appendClient, recent, trails := byte(version5), appendClient, t.recent.snapshot(), t.trails
	if t.earlier != nil {
		version, appendClient = t.earlier.encoder()
	} else if format >= stream.Format7 {
		version = version7
	}
	return func() []byte {
		all := make([]*client, len(copies))
		for i := range copies {
			all[i] = &copies[i]
		}
		slices.SortFunc(all, byID)
		b := codec.AppendBytes([]byte{0, version}, metaTable.Encode())
		if version == version7 {
			b = trails.appendTo(codec.AppendBytes(b, recent()))
		}
		for _, c := range all {
			b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, c.id), c.lastSeq), c.lastBlock)
			if b = appendClient(b, c); version == version7 {
				b = codec.AppendUint(b, c.lastRejected)
			}
		}
		return b
	}
}

func appendClient(b []byte, c *client) []byte {
	b = codec.AppendBytes(codec.AppendFixed(b, uint64(c.owner)), c.name)
	return codec.AppendUint(codec.AppendUint(b, c.turn), c.sum)
}

// readTableHead reads what comes before the clients. Version 1 has none of it, and version 2 no metadata table.
func readTableHead(r *codec.Reader) (version int, metaTable metadata.Table, err error) {
	if !r.Skip(0) {
		return 1, metaTable, nil
	}
	version = r.Int(version7)
	if version < 2 || (version > version5 && version < version7) {
		return 0, metaTable, codec.ErrMalformed
	}
	if version > 2 {
		metaTable, err = metadata.Decode(r.Bytes())
	}
	return version, metaTable, err
}

func decodeTable(limits Limits, last stream.Header, encoded []byte) (table, error) {
	r := codec.NewReader(encoded)
	version, metaTable, err := readTableHead(r)
	if err != nil {
		return table{}, err
	}
	t := table{
		limits: limits, lastID: last.LastClient, metaTable: metaTable, sweptAt: last,
		clients: map[stream.ClientID]*client{}, sessions: map[sessionName]*client{}, sessionsOf: map[Holder]int{},
		recent: newRecent(limits.Keys, last.NextIndex()), group: new(group),
	}
	if version < version5 {
		t.earlier = newEarlier(version)
	}
	if version == version7 {
		if t.recent, err = decodeRecent(limits.Keys, last.NextIndex(), r.Bytes()); err != nil {
			return table{}, err
		}
		t.trails = readTrails(r)
	}
	for r.Len() > 0 {
		c := &client{id: stream.ClientID(r.Uint()), lastSeq: r.Uint(), lastBlock: r.Uint()}
		if t.earlier != nil {
			t.earlier.readClient(r, c, version, limits)
		} else {
			c.owner, c.name, c.turn, c.sum = Holder(r.Fixed()), string(r.Bytes()), r.Uint(), Sum(r.Uint())
		}
		if version == version7 {
			c.lastRejected = r.Uint()
		}
		c.cache.restBlock, t.clients[c.id] = c.lastBlock, c
		if c.name != "" {
			t.addSession(c)
		}
	}
	return t, r.Close()
}
