// Package intake is a core's side of submitting. It queues clients' commands
// fairly and in bounded memory, hands them to the core in batches, and routes
// the outcomes back.
//
// Every method that the core calls is safe for concurrent use and never blocks.
package intake

import (
	"slices"
	"sync"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// State says whether a core takes commands.
type State struct {
	kind   v1.CoreState
	reason string
}

// Serving is the state of a core that can get commands committed.
var Serving = State{kind: v1.CoreState_CORE_STATE_SERVING}

// Away sends clients to other cores, where they send again all that is
// unanswered. Clients with nowhere to go stay, and their commands are queued.
func Away(reason string) State { return State{v1.CoreState_CORE_STATE_AWAY, reason} }

// Refusing refuses every command that has not been taken.
func Refusing(reason string) State { return State{v1.CoreState_CORE_STATE_REFUSING, reason} }

func (s State) refuses() bool { return s.kind == v1.CoreState_CORE_STATE_REFUSING }

func (s State) away() bool { return s.kind == v1.CoreState_CORE_STATE_AWAY }

// Core is what an intake asks of its core, from any goroutine.
type Core struct {
	// Recall is sequencer.Sequencer.Recall.
	Recall func(from sequencer.Origin, first uint64, count int) []sequencer.Outcome
	// Sessions is sequencer.Sequencer.Sessions.
	Sessions func(owner sequencer.Holder) []sequencer.Session
	// ReadBlock is the log's, and starts a repair if it meets damage. It returns ErrComing while that may succeed.
	ReadBlock func(number uint64) (stream.Block, error)
	// ReadIndex tells where the cluster's history ends.
	ReadIndex current.ReadFunc
}

// Intake stands between a core and its clients.
type Intake struct {
	core      Core
	ready     wake.Signal
	closed    chan struct{}
	close     sync.Once
	anonymous anonymous
	// uploadPatience is the constant of that name, but in tests.
	uploadPatience time.Duration

	mu        sync.Mutex // guards all below, and the fields of every caller and holder
	state     State
	lastIndex uint64
	applied   applied
	// clientFloor is below the ids that are asked for now.
	clientFloor stream.ClientID
	// cores is what clients are told, and coresCount how often it has changed.
	cores      []string
	coresCount int
	queue      queue
	large      large
	callers    map[*caller]struct{}
	holders    map[sequencer.Holder]*holder
	// connections holds those of HTTP that have a call, by their remote address.
	connections map[string]*connection
	// listeners holds the callers that want each client's outcomes.
	listeners map[stream.ClientID][]*caller
	// registering holds the callers that wait for the verdict on an opening, by their request's number.
	registering map[uint64]*caller
	// registeredAt is when the last of them was queued.
	registeredAt time.Time
	// misses has an entry for each holder whose search runs, with what waits for the next.
	misses map[sequencer.Holder][]sequencer.Outcome
}

// New returns an Intake that is Away until SetState says otherwise.
func New(core Core) *Intake {
	return &Intake{
		core:           core,
		uploadPatience: uploadPatience,
		ready:          wake.New(),
		closed:         make(chan struct{}),
		anonymous:      anonymous{standIns: map[sequencer.Holder]standIn{}},
		state:          Away("the core is starting"),
		queue:          queue{memory: memory{limit: claimBytes}},
		large:          large{began: time.Now()},
		holders:        map[sequencer.Holder]*holder{},
		connections:    map[string]*connection{},
		callers:        map[*caller]struct{}{},
		listeners:      map[stream.ClientID][]*caller{},
		registering:    map[uint64]*caller{},
		misses:         map[sequencer.Holder][]sequencer.Outcome{},
	}
}

// Ready is signalled whenever entries are added.
func (in *Intake) Ready() <-chan struct{} { return in.ready }

// Waiting returns about how many bytes Take could return. It is 0 only if no
// entry waits.
func (in *Intake) Waiting() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.queue.bytes
}

// Take returns a batch of stream entries, or nil if none waits. Holders get
// equal shares of its bytes, and so do a holder's clients. Each client's entries
// keep their order. The batch is over maxBytes only if it is a single entry.
func (in *Intake) Take(maxBytes int) []byte {
	in.mu.Lock()
	entries, floor := in.queue.take(maxBytes, &in.applied), in.clientFloor
	in.mu.Unlock()
	if len(entries) == 0 {
		return nil
	}
	return sequencer.EncodeBatch(entries, floor)
}

// SetClientFloor has the openings that are taken from now on ask for ids and turns above a floor.
func (in *Intake) SetClientFloor(floor stream.ClientID) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.clientFloor = floor
}

// Resolve answers the clients that wait here. It takes the outcomes of all
// ordered entries, whichever core took them, and does not keep the slice.
//
// Abandoned says that what was taken may be ordered out of turn or never, or that
// its outcomes were missed. Clients then send again all that is unanswered.
func (in *Intake) Resolve(outcomes []sequencer.Outcome, abandoned bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.tell(outcomes)
	if abandoned {
		in.abandon()
	}
}

func (in *Intake) tell(outcomes []sequencer.Outcome) {
	for i := range outcomes {
		o := &outcomes[i]
		if o.Opening {
			in.answerOpening(o)
			continue
		}
		if o.Verdict == sequencer.Committed {
			in.lastIndex = max(in.lastIndex, o.Index+o.Count-1)
		}
		for _, s := range in.listeners[o.Client] {
			in.hear(s, o)
		}
	}
}

func (in *Intake) abandon() {
	for s := range in.callers {
		if s.listening || s.opening != nil {
			in.withdraw(s)
			s.response().Resend = true
		}
	}
}

// SetState tells clients of a new state. It is cheap if nothing changes.
func (in *Intake) SetState(state State) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if state == in.state {
		return
	}
	news := state.kind != in.state.kind
	in.state = state
	if !news {
		return // the new reason goes out with the next response
	}
	in.applied.announce()
	for s := range in.callers {
		s.response()
		if state.refuses() {
			in.dropQueued(s, v1.Verdict_VERDICT_REFUSED)
			if len(in.queue.remove(registrations, s)) > 0 {
				in.endRegistration(s)
				s.response().Resend = true
			}
		}
	}
}

// SetCores tells clients the cores' addresses.
func (in *Intake) SetCores(addresses []string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if slices.Equal(addresses, in.cores) {
		return
	}
	in.cores, in.coresCount = addresses, in.coresCount+1
	for s := range in.callers {
		s.response()
	}
}

// Close ends every call. Commands without an answer stay unknown.
func (in *Intake) Close() {
	in.close.Do(func() { close(in.closed) })
	in.anonymous.close()
}
