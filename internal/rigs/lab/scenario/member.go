package scenario

import "fmt"

// ID is a member's place in Scenario.Members. A core's ID is also its place
// among the cores.
type ID int

// Nobody is the ID of no member.
const Nobody ID = -1

// Kind is what a member is.
type Kind string

// The kinds of member.
const (
	Core     Kind = "core"
	Receiver Kind = "receiver"
	Client   Kind = "client"
)

// Member is one endpoint of the network: a node or a client.
type Member struct {
	ID   ID
	Name string
	Kind Kind
	// Region is a place in Scenario.Regions.
	Region int
	// Joins marks a receiver that the firing numbered Firing starts.
	Joins  bool
	Firing int
}

// Members returns the cores, the receivers, the receivers that join later, and
// the clients, in that order.
func (s *Scenario) Members() []Member {
	var all []Member
	numbers := map[Kind]int{}
	add := func(count int, m Member) {
		for range count {
			numbers[m.Kind]++
			m.ID = ID(len(all))
			m.Name = fmt.Sprintf("%s-%d", m.Kind, numbers[m.Kind])
			all = append(all, m)
		}
	}
	for i, r := range s.Regions {
		add(r.Cores, Member{Kind: Core, Region: i})
	}
	for i, r := range s.Regions {
		add(r.Receivers, Member{Kind: Receiver, Region: i})
	}
	for _, f := range s.Firings() {
		if e := s.Events[f.Event]; e.Do == Join {
			for n := range e.Count {
				region := n % len(s.Regions)
				if e.Region != "" {
					region = s.Regions.Index(e.Region)
				}
				add(1, Member{Kind: Receiver, Region: region, Joins: true, Firing: f.Number})
			}
		}
	}
	for n := range s.Load.Clients {
		region := n % len(s.Regions)
		if places := s.Load.Regions; len(places) > 0 {
			region = s.Regions.Index(places[n%len(places)])
		}
		add(1, Member{Kind: Client, Region: region})
	}
	return all
}
