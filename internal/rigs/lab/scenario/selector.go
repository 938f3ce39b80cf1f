package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

// Role is the kind of node that a selector matches.
type Role string

// The roles. A selector that names none has AnyRole.
const (
	CoreRole     Role = "core"
	LeaderRole   Role = "leader"
	FollowerRole Role = "follower"
	ReceiverRole Role = "receiver"
	AnyRole      Role = "any"
)

// Pick is how a selector chooses among the nodes that match.
type Pick string

// The picks. A selector that names none has Random.
const (
	Random  Pick = "random"
	Busiest Pick = "busiest"
)

// Selector picks nodes. With neither Count nor Share it takes all that match.
type Selector struct {
	Role   Role     `yaml:"role"`
	Region string   `yaml:"region"`
	Count  *int     `yaml:"count"`
	Share  *float64 `yaml:"share"`
	Pick   Pick     `yaml:"pick"`
}

// NeedsLeader reports whether s, which may be nil, depends on who leads.
func (s *Selector) NeedsLeader() bool {
	return s != nil && (s.Role == LeaderRole || s.Role == FollowerRole)
}

// quota returns how many of n matches to take. A share above 0 takes at least one.
func (s *Selector) quota(n int) int {
	switch {
	case s.Count != nil:
		return min(*s.Count, n)
	case s.Share != nil && *s.Share > 0:
		return min(max(int(math.Round(*s.Share*float64(n))), 1), n)
	case s.Share != nil:
		return 0
	}
	return n
}

// View is what has been observed of the running fleet when an event fires.
type View struct {
	// Leader is the core that leads. With Nobody, neither the leader nor any
	// follower is picked.
	Leader ID
	// Sent gives the bytes that a node sent in the last 3 s. Nil means none.
	Sent func(ID) uint64
	// Host gives the machine of each member, and Here is the one that looks. A
	// machine sees only its own nodes' traffic, so it picks its share of the
	// busiest. Nil means one machine.
	Host []int
	Here int
}

// Lines resolves the entries of Scenario.Nodes. They cover receivers that join
// later too, except for an entry with a count.
func (w *World) Lines(v View) []Change {
	var changes []Change
	for i, line := range w.scenario.Nodes {
		c := Change{Firing: i - len(w.scenario.Nodes), Event: i}
		c.Who = w.pickAtStart(line.Who, v, 2*c.Firing)
		changes = append(changes, c)
	}
	return changes
}

func (w *World) pickAtStart(s *Selector, v View, draw int) []ID {
	ids := w.pick(s, v, draw, func(m Member) bool { return !m.Joins })
	if s.Count == nil {
		ids = append(ids, w.pick(s, v, draw, func(m Member) bool { return m.Joins })...)
	}
	return ids
}

// Resolve picks the members that f acts on, among the nodes that are running.
func (w *World) Resolve(f Firing, v View) Change {
	e := &w.scenario.Events[f.Event]
	c := Change{Firing: f.Number, Event: f.Event}
	running := func(m Member) bool { return w.Running(m.ID) }
	switch e.Do {
	case SetLink:
	case Join:
		c.Who = w.filter(func(m Member) bool { return m.Joins && m.Firing == f.Number })
	case SlowReader:
		c.Who = w.pick(e.Who, v, 2*f.Number, func(m Member) bool { return m.Kind == Receiver && running(m) })
	case Partition:
		c.Who = append(w.pick(e.Who, v, 2*f.Number, running), w.clientsAlong(e.Who)...)
		other := func(m Member) bool { return !slices.Contains(c.Who, m.ID) }
		if e.From == nil {
			c.From = w.filter(other)
			break
		}
		all := e.From.Count == nil && e.From.Share == nil
		c.From = w.pick(e.From, v, 2*f.Number+1, func(m Member) bool { return running(m) && (all || other(m)) })
		c.From = append(c.From, w.clientsAlong(e.From)...)
	default:
		c.Who = w.pick(e.Who, v, 2*f.Number, running)
	}
	return c
}

func (w *World) filter(keep func(Member) bool) []ID {
	var ids []ID
	for _, m := range w.members {
		if keep(m) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// clientsAlong returns the clients that a partition takes along with s.
func (w *World) clientsAlong(s *Selector) []ID {
	region := w.scenario.Regions.Index(s.Region)
	return w.filter(func(m Member) bool { return s.Role == AnyRole && m.Kind == Client && m.Region == region })
}

func (w *World) matches(s *Selector, m Member, leader ID) bool {
	if s.Region != "" && w.scenario.Regions[m.Region].Name != s.Region {
		return false
	}
	switch s.Role {
	case CoreRole:
		return m.Kind == Core
	case LeaderRole:
		return m.ID == leader
	case FollowerRole:
		return m.Kind == Core && leader != Nobody && m.ID != leader
	case ReceiverRole:
		return m.Kind == Receiver
	default:
		return m.Kind != Client
	}
}

// pick applies s to the eligible members. Each member's lot depends only on the
// seed, the draw and its ID, so machines that differ on who is running still
// rank the rest alike.
func (w *World) pick(s *Selector, v View, draw int, eligible func(Member) bool) []ID {
	ids := w.filter(func(m Member) bool { return w.matches(s, m, v.Leader) && eligible(m) })
	quota := s.quota(len(ids))
	lots := rand.New(rand.NewPCG(uint64(w.scenario.Seed), uint64(draw))).Perm(len(w.members))
	slices.SortFunc(ids, func(a, b ID) int { return cmp.Compare(lots[a], lots[b]) })
	if s.Pick == Busiest && v.Sent != nil && quota < len(ids) {
		if v.Host != nil {
			ids, quota = ownShare(ids, quota, v)
		}
		slices.SortStableFunc(ids, func(a, b ID) int { return cmp.Compare(v.Sent(b), v.Sent(a)) })
	}
	ids = ids[:quota]
	slices.Sort(ids)
	return ids
}

// ownShare narrows ids to this machine's, and quota to its part. The parts of
// all machines add up to the quota.
func ownShare(ids []ID, quota int, v View) ([]ID, int) {
	var own []ID
	before := 0
	for _, id := range ids {
		if v.Host[id] < v.Here {
			before++
		} else if v.Host[id] == v.Here {
			own = append(own, id)
		}
	}
	return own, (before+len(own))*quota/len(ids) - before*quota/len(ids)
}
