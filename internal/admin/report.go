package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/quorum"
	"tidewater.example/tidewater/internal/fleet"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node/health"
)

// Report is a cluster's state.
type Report struct {
	Cluster string `json:"cluster"`
	// Leader is a core's name, or empty if no core that answered is in touch with one.
	Leader    string `json:"leader"`
	LastIndex uint64 `json:"last_index"`
	Cores     int    `json:"cores"`
	// Voting counts the cores that answered, and add to a majority now.
	Voting int `json:"voting"`
	// Format is the one in force, or 0 if no core answered.
	Format uint32 `json:"format"`
	// Retention is how much of the log every core keeps. It is empty if no core sets a limit.
	Retention string `json:"retention,omitempty"`
	// Archives are those that are registered.
	Archives []Archive `json:"archives,omitempty"`
	// Problems say what is wrong and what to do, the gravest first.
	Problems []string `json:"problems"`
	// Warnings say where the fleet has less room than an ordinary one, and what to know of the retention. Nothing is wrong yet.
	Warnings []string `json:"warnings,omitempty"`
	// Fleet is set if the receivers' reports were asked for, and a core had them.
	Fleet *Fleet `json:"fleet,omitempty"`
	// Nodes has the cores first, in their order, and then the receivers, the worst first.
	Nodes []Node `json:"nodes"`

	// catchingUp counts the cores that would vote if they were level.
	catchingUp int
	// subscriptions is as in fleet.Picture, if Fleet is set.
	subscriptions map[string][]string
}

// Node is one node's part of a Report.
type Node struct {
	Name      string        `json:"name"`
	Role      identity.Role `json:"role"`
	Address   string        `json:"address"`
	State     health.State  `json:"state"`
	LastIndex uint64        `json:"last_index"`
	Neighbors int           `json:"neighbors"`
	// Error says why the node is down.
	Error string `json:"error,omitempty"`
	// SilentSeconds is the time since the cores had word from a node that is down or silent, and
	// NeverHeard is set if a receiver has no such word on record. Both come with the fleet's view.
	SilentSeconds *float64 `json:"silent_seconds,omitempty"`
	NeverHeard    bool     `json:"never_heard,omitempty"`
	// Problems say what is wrong with it, and what to do.
	Problems []string `json:"problems,omitempty"`
	// Reported is what a receiver has told the cores.
	Reported *Reported `json:"reported,omitempty"`
	Detail   Detail    `json:"detail,omitzero"`
	// Refuses says that it runs, and does not take the caller's credentials.
	Refuses bool `json:"-"`

	room *v1.Room
	// known is what the cores know of a receiver.
	known fleet.Receiver
}

// Detail is a node's own status, which is nil if it is down or silent.
type Detail struct{ *v1.NodeStatus }

// MarshalJSON writes Protobuf's JSON, with the field names of the .proto file.
func (d Detail) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(d.NodeStatus)
}

// Answered reports whether any node gave its status.
func (r Report) Answered() bool {
	return slices.ContainsFunc(r.Nodes, func(n Node) bool { return n.Detail.NodeStatus != nil })
}

func newReport(credentials *identity.Credentials, answers []answer, now time.Time) Report {
	r := Report{Cluster: credentials.Cluster(), Cores: credentials.Cores(), Problems: []string{}, Nodes: []Node{}}
	names := credentials.CoreNames()
	if list := latestList(answers); list.GetListed() {
		names, r.Cores = nil, health.Members(list)
		for _, core := range list.GetCores() {
			names = append(names, core.GetName())
		}
		answers = slices.DeleteFunc(answers, func(a answer) bool { return a.Role == identity.Core && a.err != nil && !lists(list, a.Address) })
	}
	answers = named(answers, names)
	var ballot uint64
	up := map[string]bool{}
	for _, a := range answers {
		up[a.Name] = a.err == nil
	}
	for _, a := range answers {
		n := Node{Name: a.Name, Role: a.Role, Address: a.Address, Problems: troubles(a, up)}
		n.setStatus(a.status)
		if a.err != nil {
			n.Error = a.err.Error()
			_, n.Refuses = errors.AsType[deniedError](a.err)
		}
		r.Nodes = append(r.Nodes, n)
		if agreement := a.status.GetAgreement(); agreement != nil {
			r.LastIndex = max(r.LastIndex, n.LastIndex)
			if health.Votes(agreement) {
				r.Voting++
			} else if agreement.GetVoting() && !agreement.GetDiskHangs() {
				r.catchingUp++
			}
			if inTouchWithLeader(agreement) && agreement.GetBallot() >= ballot {
				r.Leader, ballot = agreement.GetLeader(), agreement.GetBallot()
			}
		}
	}
	r.addFleet(answers)
	slices.SortStableFunc(r.Nodes, worstFirst)
	r.diagnoseQuorum()
	r.diagnoseNodes()
	r.diagnoseRemovedCores(answers)
	r.diagnoseRoom()
	r.addRetention()
	r.addArchives()
	r.addFormat()
	if self := credentials.Self(); self.RenewalDue(now) {
		r.problem("The credentials in use, those of %s, end at %s. Run tidewater renew.", self, self.Expiry.Format(time.RFC3339))
	}
	return r
}

// latestList returns the view of the core that knows the latest list of cores.
func latestList(answers []answer) (latest *v1.Agreement) {
	for _, a := range answers {
		if agreement := a.status.GetAgreement(); agreement.GetGeneration() > latest.GetGeneration() {
			latest = agreement
		}
	}
	return latest
}

func lists(list *v1.Agreement, address string) bool {
	return slices.ContainsFunc(list.GetCores(), func(c *v1.CorePeer) bool { return c.GetAddress() == address })
}

// named gives each answer the best name known, keeps one for each node, and sorts them.
func named(answers []answer, cores []string) []answer {
	names := map[string]string{} // by address
	for _, a := range answers {
		for _, core := range a.status.GetAgreement().GetCores() {
			names[core.GetAddress()] = core.GetName()
		}
	}
	for i, a := range answers {
		answers[i].Name = cmp.Or(a.status.GetName(), a.Name, names[a.Address], a.Address)
	}
	failed := func(a answer) string { return fmt.Sprint(a.err != nil) } // "false" sorts first
	slices.SortStableFunc(answers, func(a, b answer) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), slices.Index(cores, a.Name)-slices.Index(cores, b.Name),
			compareNames(a.Name, b.Name), cmp.Compare(failed(a), failed(b)))
	})
	return slices.CompactFunc(answers, func(a, b answer) bool { return a.Name == b.Name })
}

// compareNames puts receiver-9 before receiver-10.
func compareNames(a, b string) int {
	stem := func(name string) string { return strings.TrimRight(name, "0123456789") }
	return cmp.Or(cmp.Compare(stem(a), stem(b)), cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
}

func (n *Node) setStatus(s *v1.NodeStatus) {
	n.State, n.LastIndex, n.Neighbors, n.Detail = health.StateOf(s), s.GetLastIndex(), len(s.GetNeighbors()), Detail{s}
}

// worstFirst leaves the cores in their order, before all receivers.
func worstFirst(a, b Node) int {
	if a.Role == identity.Core || b.Role == identity.Core {
		return cmp.Compare(a.Role, b.Role)
	}
	lag := func(n Node) float64 {
		if n.State.Good() {
			return 0
		}
		return n.Detail.GetLagSeconds()
	}
	// Those that never ran would bury all other trouble, and one that has just died is the news.
	group := func(n Node) int {
		return slices.Index([]bool{!n.State.Good() && !n.NeverHeard, n.NeverHeard, true}, true)
	}
	silence := func(n Node) float64 { return *cmp.Or(n.SilentSeconds, new(0.0)) }
	return cmp.Or(group(a)-group(b), health.Compare(a.State, b.State), cmp.Compare(silence(a), silence(b)), cmp.Compare(lag(b), lag(a)),
		len(b.Problems)-len(a.Problems), compareNames(a.Name, b.Name))
}

func inTouchWithLeader(a *v1.Agreement) bool {
	return a.GetLeading() || slices.ContainsFunc(a.GetCores(), func(c *v1.CorePeer) bool {
		return c.GetName() == a.GetLeader() && c.GetConnected()
	})
}

func (r *Report) problem(format string, args ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, args...))
}

func (r *Report) diagnoseQuorum() {
	switch majority := quorum.Majority(r.Cores); {
	case r.Voting < majority && r.Voting+r.catchingUp >= majority && r.Leader != "":
		r.problem("Only %d of %d cores are level, so commits rest on those that are catching up. Restart none, and bring back the cores below.", r.Voting, r.Cores)
	case r.Voting < majority:
		r.problem("Only %d of %d cores answer and vote, and nothing commits with fewer than %d. Bring back the cores below.", r.Voting, r.Cores, majority)
		r.blameCores()
	case r.Leader == "":
		r.problem("No core leads. If this lasts for more than a few seconds, check the links between the cores.")
		r.blameCores()
	case r.Voting == 2 && r.Cores == 2:
		r.Warnings = append(r.Warnings, "With two cores, nothing commits while either is down. Add a third.")
	case r.Voting == majority && r.Cores > 1:
		r.problem("Only %d of %d cores answer and vote: one more failure stops commits. Restart none of them.", r.Voting, r.Cores)
	}
}

// blameCores clears the lines of the receivers that wait, since there is nothing to hear.
func (r *Report) blameCores() {
	for _, n := range r.Nodes {
		if i := slices.Index(n.Problems, n.Detail.GetWaitingFor()); i >= 0 && n.Role == identity.Receiver {
			n.Problems[i] = "waiting for the cores, which commit nothing. Mend them first."
			for _, p := range n.Detail.GetProgress() {
				if p.GetCause() == health.Line {
					p.Cause = health.Cores
				}
			}
		}
	}
}

// someOf lists the first few names.
func someOf(names []string) string {
	const shown = 7
	if len(names) > shown {
		return fmt.Sprintf("%s, and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
	}
	return strings.Join(names, ", ")
}

// diagnoseNodes says each thing once, with all the nodes that it is true of.
func (r *Report) diagnoseNodes() {
	var texts []string
	nodes := map[string][]string{}
	for _, n := range r.Nodes {
		for _, text := range n.Problems {
			if nodes[text] == nil {
				texts = append(texts, text)
			}
			nodes[text] = append(nodes[text], n.Name)
		}
	}
	for _, text := range texts {
		r.problem("%s: %s", someOf(nodes[text]), text)
	}
}

func troubles(a answer, up map[string]bool) (texts []string) {
	switch {
	case errors.Is(a.err, identity.ErrUntrusted):
		return []string{a.err.Error() + ". Check the address and the credentials."}
	case errors.Is(a.err, errNoAnswer):
		return []string{"no answer in time. Check that the machine runs, and that the network lets its port through."}
	case errors.Is(a.err, syscall.ECONNREFUSED):
		return []string{"nothing listens at its address. Start the node, and read its log to learn why it stopped."}
	case a.err != nil:
		return []string{a.err.Error()}
	}
	texts = health.Advice(a.status)
	if a.viewErr != nil {
		texts = append(texts, fmt.Sprintf("did not tell of its receivers, so they may show as silent: %v", a.viewErr))
	}
	for _, core := range a.status.GetAgreement().GetCores() {
		if isUp, asked := up[core.GetName()]; !asked {
			texts = append(texts, fmt.Sprintf("%s is a core too, but no address that was given leads to it. Check the list of cores.", core.GetName()))
		} else if !core.GetConnected() && core.GetName() != a.Name && isUp {
			texts = append(texts, fmt.Sprintf("cannot reach %s, which is up, at %s (%s). Check that address and the network between them.",
				core.GetName(), core.GetAddress(), cmp.Or(core.GetError(), "no answer")))
		}
	}
	return append(texts, a.status.GetWarnings()...)
}
