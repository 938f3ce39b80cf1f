package gossip

import (
	"fmt"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/internal/codec"
)

// Conn names a connection. The driver picks it: never 0, and never reused.
type Conn uint64

// Reader names one reader of the stream on this node. The driver picks it.
type Reader uint64

// Block is a block whose signature the driver has checked. The machine never
// looks inside, so a simulator can leave Data nil.
type Block struct {
	// Number, FirstIndex and Count are those of its stream.Header.
	Number, FirstIndex, Count uint64
	// Size is its length on the wire and in memory.
	Size int
	Data any
}

// Tick is a core's signed word that the stream is alive.
type Tick struct {
	// Stamp orders ticks: the core's wall clock, in nanoseconds.
	Stamp uint64
	// Number is the last block at that time.
	Number uint64
	Data   any
}

// Archive is the run of blocks that a source can read from its log.
type Archive struct {
	// First and Last are block numbers; Last is 0 for an empty log.
	First, Last uint64
	// FirstIndex is the oldest index that readers may have.
	FirstIndex uint64
}

// Envelope goes in front of a block on the wire, and differs for each copy.
type Envelope struct {
	// Sent is the sender's clock.
	Sent time.Duration
	// Timed asks for a prompt report of how long the block took.
	Timed bool
}

// Append appends the encoding of e.
func (e Envelope) Append(b []byte) []byte {
	return codec.AppendBool(codec.AppendUint(b, e.Sent), e.Timed)
}

// ReadEnvelope reads what Envelope.Append wrote.
func ReadEnvelope(r *codec.Reader) Envelope {
	return Envelope{Sent: readClock(r), Timed: r.Bool()}
}

// Actions is what a Machine asks of its driver. No method may block or call
// back into the Machine, but through a function that it is given.
//
// All that is sent on one connection must arrive in order, messages and blocks
// alike. The machine counts unacknowledged bytes itself and keeps them under
// MaxUnackedBytes; a driver whose queue overflows all the same closes the
// connection.
type Actions interface {
	// Send sends a message. Neither side changes it afterwards.
	Send(Conn, Message)
	// SendBlock sends a block behind its envelope.
	SendBlock(Conn, Envelope, Block)
	// Recall offers the blocks that have not begun to leave, oldest first, and
	// drops those for which the function returns true.
	Recall(Conn, func(Envelope, Block) bool)
	// SendTick sends a tick.
	SendTick(Conn, Tick)
	// Dial must lead to Connected or DialFailed, within a bounded time.
	Dial(address string)
	// Close ends a connection once what was sent has left, or after a bounded
	// time. The machine has forgotten it, and ignores further events on it.
	Close(Conn)
	// Load reads a block from a source's log, and must lead to Loaded or
	// LoadFailed.
	Load(number uint64)
	// Locate finds the block that holds an index in a source's log, and must
	// lead to Located.
	Locate(index uint64)
	// Wake says that Next has something for a reader that it had turned away.
	Wake(Reader)
	// Release is called once for each block that was handed to the machine,
	// when the machine no longer holds it.
	Release(Block)
}

// Config describes a node.
type Config struct {
	// Address is where others reach this node. It is also its name.
	Address string
	// Seeds are addresses to start from. Address may be among them.
	Seeds []string
	// Source is true on a core, which publishes blocks and takes none.
	Source bool
	// Lanes is the same on every node. 0 means DefaultLanes; other values are
	// for experiments.
	Lanes   int
	Policy  Policy
	Rand    *rand.Rand
	Actions Actions
}

// Bounds that hold whatever a policy or a neighbor says.
const (
	// DefaultLanes is the number of lanes that blocks are dealt into.
	DefaultLanes = 4
	// MaxLanes is the most that Config.Lanes may be.
	MaxLanes = 8
	// MaxHeldBytes bounds the blocks that a node keeps.
	MaxHeldBytes = 96 << 20
	// MaxUnackedBytes bounds the blocks on their way to one neighbor.
	MaxUnackedBytes = 12 << 20
	// MaxMessageBytes bounds an encoded Message.
	MaxMessageBytes = 160 << 10
)

// TrimmedError tells a reader that the cores no longer have its next index.
type TrimmedError struct {
	// Oldest is the oldest index left.
	Oldest uint64
}

func (e *TrimmedError) Error() string {
	return fmt.Sprintf("the log was trimmed: the oldest index left is %d", e.Oldest)
}

// maxClock bounds times from the wire, so that sums of them cannot overflow.
const maxClock = 1 << 60

func readClock(r *codec.Reader) time.Duration { return time.Duration(r.UpTo(maxClock)) }
