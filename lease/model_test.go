package lease_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/lease"
)

const modelTurn, modelTTL = 2000, 1000

// model is what the manual promises of one name. It knows requests and verdicts, and nothing of the table.
type model struct {
	holder      string
	token       uint64
	until       int // the lease's end, or since when the name is free
	ended       map[string]bool
	places      map[string]*place
	lastTicket  int
	grants      int
	passedOver  int
	refusedFree int
}

// place is a waiter's. One that may have lost it has a ticket between its earliest and its latest.
type place struct {
	earliest, latest int
	asked            int
	// silentFrom is when another first got through, while the name was free, since this one asked. It is -1 until then.
	silentFrom int
	mayBeGone  bool
}

// pass takes a request at a time, before it is obeyed.
func (m *model) pass(ms int, id string) {
	if m.holder != "" && m.until <= ms {
		m.ended[m.holder], m.holder = true, ""
	}
	for other, p := range m.places {
		if other == id || m.holder != "" {
			continue
		}
		if p.silentFrom < 0 {
			p.silentFrom = ms
		}
		if ms-p.silentFrom >= modelTurn*3/4 && ms-max(p.asked, m.until) >= modelTurn {
			p.mayBeGone = true
		}
	}
}

func (m *model) queue(ms int, id string) {
	m.lastTicket++
	p := m.places[id]
	if p == nil {
		p = &place{earliest: m.lastTicket, mayBeGone: true}
		m.places[id] = p
	}
	if p.mayBeGone {
		p.latest = m.lastTicket
	}
	p.asked, p.silentFrom, p.mayBeGone = ms, -1, false
}

// acquired takes the verdict on a request to acquire, and the name's token after it.
func (m *model) acquired(ms int, id string, waits bool, verdict error, token uint64) error {
	switch {
	case m.ended[id] != errors.Is(verdict, lease.ErrEnded):
		return fmt.Errorf("has the attempt ended: %v", m.ended[id])
	case m.ended[id]:
		return nil
	case m.holder == id && (verdict != nil || token != m.token):
		return errors.New("the holder's repeat does not extend its lease")
	case m.holder == id:
		m.until = ms + modelTTL
		return nil
	case waits:
		m.queue(ms, id)
	}
	if verdict == nil {
		return m.granted(ms, id, token)
	}
	if m.holder != "" {
		return nil
	}
	m.refusedFree++
	for other, p := range m.places {
		if own := m.places[id]; other != id && (own == nil || own.mayBeGone || p.earliest < own.latest) {
			return nil
		}
	}
	return errors.New("a free name is refused, and nobody is ahead")
}

func (m *model) granted(ms int, id string, token uint64) error {
	if m.holder != "" || token <= m.token {
		return fmt.Errorf("token %d is granted while %q holds, after token %d", token, m.holder, m.token)
	}
	own := m.places[id]
	delete(m.places, id)
	for other, p := range m.places {
		if own == nil || p.latest < own.earliest {
			if !p.mayBeGone {
				return fmt.Errorf("it passes %s", other)
			}
			delete(m.places, other)
			m.passedOver++
		}
		p.silentFrom = -1
	}
	m.holder, m.token, m.until = id, token, ms+modelTTL
	m.grants++
	return nil
}

func (m *model) end(ms int, id string) {
	m.ended[id] = true
	delete(m.places, id)
	if m.holder == id {
		m.holder, m.until = "", ms
	}
}

// Callers ask, leave, withdraw and fall silent at random. Then one asks steadily, and must be served.
func TestTheTableKeepsToItsModel(t *testing.T) {
	for seed := range uint64(200) {
		random, table := rand.New(rand.NewPCG(seed, 7)), new(lease.Table)
		m := model{ended: map[string]bool{}, places: map[string]*place{}}
		var index uint64
		ms := 0
		apply := func(id, data string) error {
			index++
			m.pass(ms, id)
			return table.Apply(tidewater.Command{Index: index, Time: at(ms), LeaseTime: at(ms), Format: 7, Data: []byte(data)})
		}
		acquire := func(id string, turn int) {
			verdict := apply(id, fmt.Sprintf(`{"lease":"acquire","name":"a","holder":"h","id":%q,"ttl_ms":%d,"turn_ms":%d}`, id, modelTTL, turn))
			l, _ := table.Get("a", at(ms))
			if err := m.acquired(ms, id, turn > 0, verdict, l.Token); err != nil {
				t.Fatalf("seed %d, command %d of %s, verdict %v: %v", seed, index, id, verdict, err)
			}
		}
		for step := range 400 {
			ms += random.IntN([]int{10, 300, 300, 300, 3000}[random.IntN(5)])
			id := fmt.Sprint(step/6 + random.IntN(8))
			switch kind := random.IntN(20); {
			case kind < 14:
				acquire(id, modelTurn)
			case kind < 16:
				acquire(id, 0)
			case kind < 17:
				_ = apply(id, withdraw(id))
				m.end(ms, id)
			case kind < 18:
				_ = apply(id, fmt.Sprintf(`{"lease":"leave","name":"a","id":%q}`, id))
				if p := m.places[id]; p != nil {
					p.mayBeGone = true
				}
			case kind < 19:
				verdict := apply("", fmt.Sprintf(`{"lease":"release","name":"a","token":%d}`, m.token))
				if (verdict == nil) != (m.holder != "") {
					t.Fatalf("seed %d: the release of %q: %v", seed, m.holder, verdict)
				}
				if verdict == nil {
					m.end(ms, m.holder)
				}
			default:
				table = reloaded(t, table)
			}
		}
		for began := ms; m.holder != "sound"; ms += 100 {
			if ms-began > modelTTL+2*modelTurn {
				t.Fatalf("seed %d: the sound caller starves", seed)
			}
			acquire(fmt.Sprint("newcomer", ms), 0)
			acquire("sound", modelTurn)
		}
		if m.grants < 5 || m.passedOver == 0 || m.refusedFree == 0 {
			t.Errorf("seed %d tries too little: %+v", seed, m)
		}
	}
}
