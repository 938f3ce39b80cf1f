package intake

import (
	"math/rand/v2"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// lowDiskOpeningGap is the least time between openings while commands are refused.
const lowDiskOpeningGap = stream.DeliveryDeadline / 20

// register queues a request for an id or a turn. It also serves while commands are refused, since the application that
// could free the disk by a snapshot has to start first. But then it is slow, so that openings cannot fill the disk.
func (in *Intake) register(s *caller, r *v1.PipelineRequest) {
	switch {
	case in.state.refuses() && time.Since(in.registeredAt) < lowDiskOpeningGap:
		s.response() // which carries the state
	case s.opening == nil:
		open := r.GetOpen()
		s.opening = &sequencer.Opening{
			Request: rand.Uint64(), Owner: s.owner, Replaces: open.GetReplaces(),
			Name: open.GetSession(), Client: stream.ClientID(open.GetClient()), End: open.GetEnd(),
		}
		in.registeredAt, in.registering[s.opening.Request] = time.Now(), s
		in.queue.add(registrations, run{from: s, commands: [][]byte{nil}, opening: s.opening})
		in.ready.Raise()
	}
}

func (in *Intake) endRegistration(s *caller) {
	in.queue.remove(registrations, s)
	delete(in.registering, s.opening.Request)
	s.opening = nil
}

func (in *Intake) answerOpening(o *sequencer.Outcome) {
	s := in.registering[o.Seq]
	if s == nil {
		return
	}
	if s.opening.Name == "" {
		s.response().Registered = uint64(o.Client)
	} else {
		s.response().Opened = &v1.Opened{
			Verdict: verdicts[o.Verdict], Replaces: s.opening.Replaces, Sum: uint64(o.Sum) ^ o.LastRejected,
			Session: &v1.OpenResponse{Client: uint64(o.Client), Turn: o.Turn, LastSeq: new(o.Index), LastRejected: o.LastRejected},
		}
	}
	in.endRegistration(s)
}
