// Package route decides which cores a client connects to, which it sends to, and when it gives up on
// one. It is pure: reports and the time go in, a Plan comes out. Package submit
// carries plans out, and is right for any plan.
package route

import (
	"math/bits"
	"time"
)

const (
	// None stands for no core.
	None = -1
	// MaxCores is the most addresses that a Set can hold.
	MaxCores = 64
)

// Set is a set of cores, by their place in the client's list of addresses.
type Set uint64

// Has reports whether a core is in the set.
func (s Set) Has(core int) bool { return s>>core&1 == 1 }

// Len returns how many cores are in the set.
func (s Set) Len() int { return bits.OnesCount64(uint64(s)) }

// All yields the cores in the set.
func (s Set) All(yield func(core int) bool) {
	for s != 0 && yield(bits.TrailingZeros64(uint64(s))) {
		s &= s - 1
	}
}

// State is what a client knows of a core.
type State uint8

// The states. All but Down are the core's own word.
const (
	Down State = iota
	Serving
	Away
	Refusing
)

// Report is what every response says of the core that sent it.
type Report struct {
	// Name is that in the core's credentials, if it has shown any.
	Name  string
	State State
	// Pong answers the ping that was outstanding.
	Pong bool
	// Holding says that the core has stopped reading, pings included.
	Holding bool
	// Receiving says that a large request has long been arriving there.
	Receiving bool
	LastIndex uint64
	// Backlog is for how long the core has not got through its queue.
	Backlog time.Duration
}

// Work is what the client waits for.
type Work struct {
	Waiting bool
	// Since is when the oldest unanswered command was submitted, and Bytes its size.
	Since time.Duration
	Bytes int
	// Answered counts the commands that have been answered so far, and AnsweredBytes their bytes.
	Answered, AnsweredBytes uint64
}

// Plan is what to do now.
type Plan struct {
	// Use is the core to send to, or None. A change sends all that is
	// unanswered to the new core.
	Use int
	// Resend does that without a change.
	Resend bool
	// Refuse fails the commands that cannot have been logged.
	Refuse bool
	// Keep are the cores to be connected to. The client hangs up on the others.
	Keep Set
	// Ping these cores, and connect anew to those in Drop.
	Ping, Drop Set
	// Linger is how long to gather commands after each message.
	Linger time.Duration
	// Wake is when to ask again, if nothing happens before.
	Wake time.Duration
}

// Policy makes a client's choices.
type Policy interface {
	// Probed reports how long it took to reach a core without a handshake, or that the try failed. Each address has one at least.
	Probed(now time.Duration, core int, took time.Duration, reached bool)
	// Connected and Lost report that a connection began, or ended or failed to begin.
	Connected(now time.Duration, core int)
	Lost(now time.Duration, core int)
	// Full follows Lost if the core had no room for the client.
	Full(now time.Duration, core int)
	// Heard reports a response.
	Heard(now time.Duration, core int, report Report)
	// Answered reports that the oldest work, submitted at since, was answered.
	Answered(now, since time.Duration)
	// Plan is asked after the events above, when work begins, and at Plan.Wake.
	Plan(now time.Duration, work Work) Plan
}
