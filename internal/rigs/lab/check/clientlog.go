package check

import (
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/stream"
)

// Outcome is what a client was told about a command.
type Outcome uint8

// The outcomes. A command that is never answered is Unknown.
const (
	Unknown Outcome = iota
	Committed
	Refused
)

const (
	tagSize     tag = iota // bytes of the commands that follow
	tagSent                // fingerprint
	tagMarked              // fingerprint
	tagAnswered            // outcome | zigzag(index - last index) << 2
)

// ClientLog records what one client sent and was told. It is safe for
// concurrent use.
type ClientLog struct {
	id scenario.ID

	mu        sync.Mutex // guards the rest
	out       *recorder
	sent      uint64
	size      int
	marked    bool
	lastIndex uint64
}

// NewClientLog starts the record of a client in dir.
func NewClientLog(dir string, id scenario.ID) (*ClientLog, error) {
	out, err := newRecorder(dir, id, clientFile)
	if err != nil {
		return nil, err
	}
	return &ClientLog{id: id, out: out}, nil
}

// Mark overwrites the start of some payloads, so that they can be seen on their
// way to the cores' disks. Call it before Sent, with the same payload.
func (l *ClientLog) Mark(payload []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.marked = l.sent%markEvery == 0 && len(payload) >= markBytes; l.marked {
		binary.LittleEndian.PutUint64(payload[copy(payload, markMagic):], markToken(l.id, l.sent))
	}
}

// AppendMark is Mark for a payload that must stay whole.
func (l *ClientLog) AppendMark(payload []byte) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.marked = l.sent%markEvery == 0 && len(payload)+markBytes <= stream.MaxCommandBytes
	if !l.marked {
		return payload
	}
	return binary.LittleEndian.AppendUint64(append(payload, markMagic...), markToken(l.id, l.sent))
}

// Sent records the client's next command, and when it was due.
func (l *ClientLog) Sent(due time.Time, payload []byte) {
	sum := fingerprint(payload)
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(payload) != l.size {
		l.size = len(payload)
		l.out.add(tagSize, time.Time{}, uint64(l.size))
	}
	t := tagSent
	if l.marked {
		t, l.marked = tagMarked, false
	}
	l.out.add(t, due)
	l.out.word(sum)
	l.sent++
	if len(l.out.buf) > 16<<10 {
		_ = l.out.flush() // Close reports the error
	}
}

// Answered records the answer to the oldest command that has none.
func (l *ClientLog) Answered(at time.Time, outcome Outcome, index uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if outcome != Committed {
		index = l.lastIndex
	}
	l.out.add(tagAnswered, at, zigzag(int64(index-l.lastIndex))<<2|uint64(outcome))
	l.lastIndex = index
}

// Close ends the record, and reports any failure to write it.
func (l *ClientLog) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.out.close()
}

// command is what a client knows of one command.
type command struct {
	due, answered time.Duration
	index         uint64
	fingerprint   uint32
	size          int32
	outcome       Outcome
	marked        bool
	timed         bool
}

// client is one client's commands, in the order sent.
type client struct {
	scenario.Member
	doubt    time.Duration
	commands []command
}

func (c *client) describe(n int) string {
	return fmt.Sprintf("command %d of %s, due at %s", n+1, c.Name, seconds(c.commands[n].due))
}

func (c *client) read(s *scanner) error {
	c.doubt = s.doubt
	var size int32
	var index uint64
	for answered := len(c.commands); s.Len() > 0; {
		switch t, at := s.next(); {
		case t == tagSize:
			size = int32(s.Int(1024 * stream.MaxCommandBytes))
		case t == tagSent || t == tagMarked:
			c.commands = append(c.commands, command{due: at, answered: endless, fingerprint: s.word(), size: size, marked: t == tagMarked})
		case t == tagAnswered && answered < len(c.commands):
			v, cmd := s.Uint(), &c.commands[answered]
			index += uint64(unzigzag(v >> 2))
			if outcome := Outcome(v & 3); outcome == Committed || outcome == Refused {
				cmd.answered, cmd.outcome, cmd.index = at, outcome, index
			}
			answered++
		default:
			s.Fail()
		}
	}
	if err := s.Err(); err != nil {
		return fmt.Errorf("%s: %w", s.path, err)
	}
	return nil
}
