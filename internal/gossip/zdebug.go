package gossip

import (
	"fmt"
	"os"
	"strings"
	"strconv"
	"time"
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

var xWeak, xWeakAge, xNoShed = int(XV("weak", 0)), time.Duration(XV("weakage", 0)*1e9), X("noshed")

// meetsQueue reports a lane that comes over a full link.
func (m *Machine) meetsQueue(l *lane) bool {
	p := l.parent.peer
	return p.Far && p.standing-m.hostWait() > m.tuning.Margin/3 && !m.choked(l.track) && !p.Status.overloaded()
}

var xTurn = XV("turn", 0)

var xLive, xStrong, xSize, xForget = XV("live", 0), XV("strong", 0), X("size"), time.Duration(XV("forget", 1.6)*1e9)

var xDesert, xAll, xStay, xReset = XV("desert", 0), XV("allw", 0), X("stay"), X("reset")

var xReader, xLeaf, xYield = X("reader"), X("leaf"), X("yield")
