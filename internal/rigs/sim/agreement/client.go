package agreement

import (
	"encoding/binary"
	"strconv"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// clientWindow is the most commands that a client has unanswered.
const clientWindow = 8

// client pipelines commands, sends them again to any core when an answer is
// late, and now and then to two cores at once.
type client struct {
	w    *world
	home *core
	// name is that of its session, if it has one.
	name string
	id   stream.ClientID
	// origin is nil until opening is granted.
	origin  *sequencer.Origin
	opening *sequencer.Opening

	lastSeq uint64
	open    []*command // by rising seq
	// sentAt is when the oldest open command or the request was last sent.
	sentAt, patience time.Duration
	hedgeShare       float64

	lastAckedWasSentAt time.Duration
}

// command is all that is known of one command.
type command struct {
	// askedAt is when it was first sent, by world.fastestClock.
	askedAt time.Duration
	content
	key, data []byte
	// It was first sent to firstCore, at sentAt.
	firstCore           record.Core
	sentAt, committedAt time.Duration
	// sealedAt is when the first core ended its block.
	sealedAt time.Duration
	// after is the highest index that any client had been told when it was sent.
	after uint64
	index uint64 // 0 until it is committed
	acked bool
	// group may be nil.
	group    *group
	rejected bool
}

type commandName struct {
	client stream.ClientID
	seq    uint64
}

func newClient(w *world) *client {
	c := &client{w: w, home: pick(w.rng, w.cores...), hedgeShare: pick(w.rng, 0, 0.1, 0.9)}
	c.patience = w.between(w.shape.beat, 500*time.Millisecond) + 20*time.Millisecond
	if w.faulty && (w.options.Seed+uint64(len(w.clients)))%2 == 0 {
		c.name = strconv.Itoa(len(w.clients))
	}
	c.beginAnew()
	c.tick()
	return c
}

func (c *client) idle() bool { return len(c.open) == 0 }

// beginAnew gives up the identity, and with it all that is open.
func (c *client) beginAnew() {
	c.id, c.origin, c.open = 0, nil, nil
	c.askToReplace(0)
}

func (c *client) tick() {
	w := c.w
	w.After(w.upTo(2*w.shape.sendEvery), c.tick)
	if (c.origin == nil || !c.idle()) && w.Now()-c.sentAt > c.patience {
		c.home = pick(w.rng, w.cores...)
		for c.home.gone {
			c.home = pick(w.rng, w.cores...)
		}
		c.resend()
	}
	if w.faulty && c.name != "" && w.chance(0.03) {
		c.crash()
	}
	if c.origin == nil || !w.loaded {
		return
	}
	if w.faulty && c.name == "" && w.chance(0.01) {
		c.beginAnew()
		return
	}
	if c.idle() {
		c.sentAt = w.Now()
	}
	count := min(1+w.rng.IntN(3), clientWindow-len(c.open))
	for range count {
		c.newCommand()
	}
	added := c.open[len(c.open)-count:]
	w.join(added)
	c.send(c.entriesOf(added))
}

func (c *client) newCommand() {
	w := c.w
	data := binary.LittleEndian.AppendUint64(nil, w.rng.Uint64())[:w.rng.IntN(9)]
	data = append(data, make([]byte, w.shape.leastBytes)...)
	if w.chance(w.shape.largeShare) {
		data = append(data, make([]byte, w.rng.IntN(2*sequencer.MaxSlotBytes))...)
	}
	var key []byte
	if c.name != "" {
		key = binary.AppendUvarint(nil, c.origin.Turn)
	}
	if w.racing != nil {
		key, data = w.racing.drawKey(), append(data, key...)
	}
	c.lastSeq++
	next := &command{
		content: contentOf(stream.Command{Client: c.id, Seq: c.lastSeq, Key: key, Data: data}), key: key, data: data,
		firstCore: c.home.id, sentAt: w.Now(), askedAt: w.fastestClock(), after: w.check.highestAcked,
	}
	c.open, w.check.commands[next.name] = append(c.open, next), next
}

// unanswered returns the client's opening, or else its open commands.
func (c *client) unanswered() []sequencer.Submitted {
	if c.origin == nil {
		return []sequencer.Submitted{{Opening: c.opening}}
	}
	return c.entriesOf(c.open)
}

func (c *client) entriesOf(commands []*command) (entries []sequencer.Submitted) {
	origin := *c.origin
	origin.Acknowledged = c.lastSeq - uint64(len(c.open))
	for _, open := range commands {
		if open.group == nil {
			entries = append(entries, sequencer.Submitted{Origin: &origin, Seq: open.name.seq, Key: open.key, Data: open.data})
		} else if open == open.first() {
			entries = append(entries, sequencer.Submitted{Origin: &origin, Seq: open.name.seq, Group: &open.group.Group})
		}
	}
	return entries
}

func (c *client) resend() {
	c.sentAt = c.w.Now()
	c.send(c.unanswered())
}

func (c *client) send(entries []sequencer.Submitted) {
	if len(entries) == 0 {
		return
	}
	c.travel(c.deliverTo(c.home, entries))
	if c.w.chance(c.hedgeShare) {
		c.travel(c.deliverTo(pick(c.w.rng, c.w.cores...), entries))
	}
}

func (c *client) deliverTo(to *core, entries []sequencer.Submitted) func() {
	return func() { to.offer(c, entries) }
}

// travel crosses the way between the client and a core, in the cores' weather.
func (c *client) travel(arrive func()) {
	w := c.w
	delay := w.shape.beat/8 + w.upTo(w.net.jitter)
	if w.chance(w.net.stragglers) {
		delay += w.upTo(3 * time.Second)
	}
	if !w.chance(w.net.loss) {
		w.After(delay, arrive)
	}
}

// tell sends the client those of a core's outcomes that are for it.
func (c *client) tell(outcomes []sequencer.Outcome) {
	for _, o := range outcomes {
		if o.Client == c.id || o.Seq == c.opening.Request {
			c.travel(func() { c.hear(o) })
		}
	}
}

func (c *client) hear(o sequencer.Outcome) {
	switch {
	case o.Opening:
		if c.origin == nil && o.Seq == c.opening.Request {
			c.hearOpening(o)
		}
	case c.origin == nil || o.Client != c.id || o.Turn != c.origin.Turn:
	case o.Verdict == sequencer.Superseded || (o.Verdict == sequencer.Forgotten && c.name != ""):
		c.w.fail(ExactlyOnce, "%+v, but no process has opened that session since", o)
	case o.Verdict == sequencer.Forgotten:
		c.w.result.Forgotten++
		c.beginAnew()
	case o.Verdict == sequencer.Committed || o.Verdict == sequencer.Rejected || o.Verdict == sequencer.Uncached:
		c.acknowledge(o)
	case o.Verdict == sequencer.Expired:
		for _, open := range c.open {
			if open.name.seq-o.Seq < o.Count && !open.acked {
				c.w.fail(ExactlyOnce, "%+v, but the client waits for %+v within its window", o, open.name)
			}
		}
	}
}

func (c *client) acknowledge(o sequencer.Outcome) {
	for _, open := range c.open {
		if open.name.seq-o.Seq < o.Count {
			open.acked, c.lastAckedWasSentAt = true, max(c.lastAckedWasSentAt, open.sentAt)
			c.w.check.highestAcked = max(c.w.check.highestAcked, open.index)
		}
	}
	for len(c.open) > 0 {
		whole := c.open[:1+c.open[0].last().name.seq-c.open[0].name.seq]
		if !all(whole, func(cmd *command) bool { return cmd.acked }) {
			break
		}
		c.open, c.sentAt = c.open[len(whole):], c.w.Now()
	}
}
