package agreement

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
)

// pipe carries payloads at a limited rate. The links that share it take turns, as
// connections do.
type pipe struct {
	w              *world
	bytesPerSecond float64
	// turns has the links with parcels, of which the first is sending.
	turns   []*link
	parcels map[*link][]parcel
	// busyUntil takes the place of both under TCP, where all share one queue.
	busyUntil time.Duration
}

func (p *pipe) timeFor(bytes int) time.Duration {
	return time.Duration(float64(bytes) / p.bytesPerSecond * float64(time.Second))
}

type parcel struct {
	bytes int
	then  func()
}

// squeeze runs then once a message has passed the pipes. Those without a payload
// have connections of their own, and do not queue.
func (l *link) squeeze(m paxos.Message, pipes []*pipe, then func()) {
	payload, bulk := paxos.Payload(m)
	if !bulk || len(pipes) == 0 {
		then()
		return
	}
	p := pipes[0]
	if p.parcels == nil {
		p.parcels = map[*link][]parcel{}
	}
	p.parcels[l] = append(p.parcels[l], parcel{len(payload), func() { l.squeeze(m, pipes[1:], then) }})
	if len(p.parcels[l]) == 1 {
		if p.turns = append(p.turns, l); len(p.turns) == 1 {
			p.send()
		}
	}
}

func (p *pipe) send() {
	const turnBytes = 4 << 10
	l := p.turns[0]
	bytes := min(p.parcels[l][0].bytes, turnBytes)
	p.w.After(p.timeFor(bytes), func() {
		first := &p.parcels[l][0]
		if first.bytes -= bytes; first.bytes == 0 {
			first.then()
			p.parcels[l] = p.parcels[l][1:]
		}
		if p.turns = p.turns[1:]; len(p.parcels[l]) > 0 {
			p.turns = append(p.turns, l)
		}
		if len(p.turns) > 0 {
			p.send()
		}
	})
}
