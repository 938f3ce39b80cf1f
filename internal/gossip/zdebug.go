package gossip

import (
	"fmt"
	"os"
"time"
"tidewater.example/tidewater/internal/membership"
	"strings"
	"strconv"
)

var xs = func() map[string]float64 {
	r := map[string]float64{}
	for _, s := range strings.Split(os.Getenv("X"), ",") {
		k, v, ok := strings.Cut(s, "=")
		r[k] = 1
		if ok { r[k], _ = strconv.ParseFloat(v, 64) }
	}
	return r
}()

func X(name string) bool { return xs[name] != 0 }
func XV(name string, d float64) float64 { if v, ok := xs[name]; ok { return v }; return d }

var Clock func() float64

func (m *Machine) Dump(all bool) {
	for l := range m.allLanes {
		if l.parent == nil { if all { fmt.Printf("   %s L%d orphan\n", m.address, l.number) }; continue }
		if !all && !l.parent.peer.Far { continue }
		pr := m.present(l)
		near, room, way := 0, 0, 0
		for _, p := range m.Peers {
			if q, ok := m.usable(p, l); ok && !p.Far {
				near++
				if m.withOwnFeeds(p, l, q).hasRoom() { room++ }
				if m.givesWay(l, q, p) { way++ }
			}
		}
		fmt.Printf("   %s L%d <- %s far %v behind %.2f pace %d desc %d share %d load %d/%d grade %d queue %d slow %d lag %d entry %d; near %d room %d way %d age %.1f\n", m.address, l.number, l.parent.peer.Address, l.parent.peer.Far,
			m.timeFor(m.head-min(m.head, l.cursor.block())).Seconds(), m.pace(l), m.descendants(l), m.tuning.Share, m.Load, m.tuning.Most, pr.grade, l.parent.peer.queue.Milliseconds(), m.slowness(l).Milliseconds(), l.route.Lag.Milliseconds(), l.route.Entry.Milliseconds(), near, room, way, (m.Now-l.parent.since).Seconds())
	}
}

func (m *Machine) dumpAsk(l *lane, pr, best candidate) {
	if !X("asks") || !best.peer.Far && !X("all") { return }
	near, room := 0, 0
	for _, p := range m.Peers {
		if q, ok := m.usable(p, l); ok && !p.Far {
			near++
			if m.withOwnFeeds(p, l, q).hasRoom() { room++ }
		}
	}
	s := "orphan"
	if pr.peer != nil { s = fmt.Sprintf("from %s far=%v slow %d lag %d shed %v load %d/%d", pr.peer.Address, pr.peer.Far, m.slowness(l).Milliseconds(), pr.quote.Lag.Milliseconds(), pr.peer.Status.sheds(l.number), pr.quote.Load, pr.quote.Most) }
	fmt.Printf("ASK %.2f %s L%d share %d behind %v grade %d->%d near %d room %d %s; to %s %d/%d\n", Clock(), m.address, l.number, m.tuning.Share, m.isBehind(l.cursor), pr.grade, best.grade, near, room, s, best.peer.Address, best.quote.Load, best.quote.Most)
}


var xCap, xNoShed, xRefer = XV("cap", 2.25), X("noshed"), X("refer")
func init() { membership.Headroom = int(XV("head", 0)) }
func (m *Machine) apart(p, asker *Peer) time.Duration {
	if xRefer && !asker.Far { if p.Far { return time.Second }; return 0 }
	return (p.Distance-asker.Distance).Abs()
}

var xScarce = int(XV("scarce", 0))
func (m *Machine) scarce() bool {
	strong, weak := 0, 0
	for _, p := range m.Peers {
		if !p.Far && !p.suspect { if p.Weak { weak++ } else { strong++ } }
	}
	return strong < xScarce && weak > strong
}
var xAvoid = time.Duration(XV("avoid", 0)*1e9)
