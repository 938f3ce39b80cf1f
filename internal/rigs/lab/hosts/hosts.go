// Package hosts spreads a scenario over machines. Every machine works out the
// same placement from the same list, and none takes orders from another: all
// they can do is read each other's clock and progress from a Beacon.
package hosts

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// DefaultPort is a host's first port, unless its entry names another. It lies
// below every common range of ephemeral ports.
const DefaultPort = 12000

// Host is one machine.
type Host struct {
	Name string
	// Port is the beacon's. The host's nodes listen on the ports after it.
	Port int

	// The host takes only members of these regions and kinds; empty means any.
	regions []int
	kinds   []scenario.Kind
}

// Address returns the host:port of the beacon, or with n above 0, of the n-th node.
func (h Host) Address(n int) string { return net.JoinHostPort(h.Name, strconv.Itoa(h.Port+n)) }

// Parse reads entries of the form NAME[:PORT][+TAG]..., where a tag is a region
// of s, or core, receiver or client.
func Parse(s *scenario.Scenario, entries []string) ([]Host, error) {
	var all []Host
	for _, entry := range entries {
		words := strings.Split(strings.TrimSpace(entry), "+")
		h := Host{Name: words[0], Port: DefaultPort}
		if name, port, err := net.SplitHostPort(words[0]); err == nil {
			number, err := strconv.ParseUint(port, 10, 16)
			if err != nil || number == 0 {
				return nil, fmt.Errorf("host %q: %q is not a port", entry, port)
			}
			h.Name, h.Port = name, int(number)
		}
		if h.Name == "" || slices.ContainsFunc(all, func(o Host) bool { return o.Address(0) == h.Address(0) }) {
			return nil, fmt.Errorf("host %q has no name, or is listed twice", entry)
		}
		for _, tag := range words[1:] {
			if kind := scenario.Kind(tag); kind == scenario.Core || kind == scenario.Receiver || kind == scenario.Client {
				h.kinds = append(h.kinds, kind)
			} else if region := s.Regions.Index(tag); region >= 0 {
				h.regions = append(h.regions, region)
			} else {
				return nil, fmt.Errorf("host %q: %q is neither a region nor core, receiver or client", entry, tag)
			}
		}
		all = append(all, h)
	}
	return all, nil
}

func (h Host) takes(m scenario.Member) bool {
	return (h.regions == nil || slices.Contains(h.regions, m.Region)) && (h.kinds == nil || slices.Contains(h.kinds, m.Kind))
}

// Place returns the place in hosts of each member of s. Members of one kind are
// dealt evenly to the hosts that take them. Those who share a line go together, as
// only one machine can keep its queue.
func Place(s *scenario.Scenario, hosts []Host) ([]int, error) {
	world := scenario.NewWorld(s)
	members := world.Members()
	places := make([]int, len(members))
	held := map[scenario.Kind][]int{}
	for _, kind := range []scenario.Kind{scenario.Core, scenario.Receiver, scenario.Client} {
		held[kind] = make([]int, len(hosts))
	}
	for _, m := range members {
		together, what := []scenario.ID{m.ID}, "a "+string(m.Kind)
		if group := world.GroupOf(m.ID); group != scenario.NoGroup {
			together, what = world.Groups()[group].Members, what+" and all who share its line"
		}
		if together[0] != m.ID {
			continue
		}
		counts, best := held[m.Kind], -1
		for i, h := range hosts {
			refuses := func(id scenario.ID) bool { return !h.takes(members[id]) }
			if !slices.ContainsFunc(together, refuses) && (best < 0 || counts[i] < counts[best]) {
				best = i
			}
		}
		if best < 0 {
			return nil, fmt.Errorf("no host takes %s in %s", what, s.Regions[m.Region].Name)
		}
		for _, id := range together {
			places[id] = best
			held[members[id].Kind][best]++
		}
	}
	return places, nil
}
