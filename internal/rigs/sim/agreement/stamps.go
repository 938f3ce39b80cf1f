package agreement

// A batch that is ordered again leaves no trace while its commands are committed, or are sent
// again anyway. But it can deliver one that was refused. So each batch gets a stamp: an entry of
// a client that does not exist, whose outcome shows every time that a core applies it.

import (
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// firstStamper is above the id of any client.
const firstStamper stream.ClientID = 1 << 62

// stamps are a process's own, and the last that it has applied of each other.
type stamps struct {
	own     sequencer.Submitted
	applied map[stream.ClientID]uint64
}

func newStamps(run record.Run) stamps {
	origin := &sequencer.Origin{Client: firstStamper + stream.ClientID(run>>2)}
	return stamps{own: sequencer.Submitted{Origin: origin}, applied: map[stream.ClientID]uint64{}}
}

func (s *stamps) stamp(batch []sequencer.Submitted) []sequencer.Submitted {
	s.own.Seq++
	return append(batch, s.own)
}

// takeStamps checks the outcomes of stamps, and returns the others.
func (p *process) takeStamps(outcomes []sequencer.Outcome) (others []sequencer.Outcome) {
	for _, o := range outcomes {
		switch last := p.stamps.applied[o.Client]; {
		case o.Client < firstStamper:
			others = append(others, o)
		case o.Seq <= last:
			p.w.fail(ExactlyOnce, "core %d applies batch %d of run %x after its batch %d", p.id, o.Seq, o.Client-firstStamper, last)
		default:
			p.stamps.applied[o.Client] = o.Seq + o.Count - 1
		}
	}
	return others
}
