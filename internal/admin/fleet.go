package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/fleet"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node/health"
)

// Fleet sums up the receivers.
type Fleet struct {
	Expected int `json:"expected"`
	// States counts them by state.
	States map[health.State]int `json:"states"`
	// NeverHeard counts those that are expected, and of which no report is on record.
	NeverHeard int `json:"never_heard"`
	// History has one sample for each SampleSeconds, the newest first.
	History       []LagSample `json:"history"`
	SampleSeconds float64     `json:"sample_seconds"`
	// Late has the receivers that were late in the last hour, the worst first.
	Late []LateReceiver `json:"late"`
}

// LagSample has the worst lag of the receivers, whose it was if it was late, and how many were.
type LagSample struct {
	// From is when it begins, by the cores' clocks.
	From            time.Time `json:"from"`
	WorstLagSeconds float32   `json:"worst_lag_seconds"`
	Worst           string    `json:"worst,omitempty"`
	Late            uint32    `json:"late"`
	// Reporting is how many receivers the sample covers. Unheard more had run before: they
	// were silent, or reported to a core that hung or failed.
	Reporting uint32 `json:"reporting"`
	Unheard   uint32 `json:"unheard"`
}

// Reported is what the cores have heard under one receiver's name.
type Reported struct {
	// AgeSeconds is the age of the newest report.
	AgeSeconds float64 `json:"age_seconds"`
	// Zone is the one in that report.
	Zone string `json:"zone,omitempty"`
	// Processes are those that run now, the youngest first.
	Processes []Process `json:"processes"`
	// RecentLagSeconds has the lag in the last few samples, the newest first, if any was late.
	RecentLagSeconds []float32 `json:"recent_lag_seconds,omitempty"`
	// LastFedBy has by lane the parents in the last report, if no process runs.
	LastFedBy map[uint32]string `json:"last_fed_by,omitempty"`
}

// Process is one that runs under a receiver's name.
type Process struct {
	// Address is the one that it advertises, and Host the one that it reports from.
	Address       string  `json:"address"`
	Host          string  `json:"host"`
	UptimeSeconds float64 `json:"uptime_seconds"`
}

func (f Fleet) String() string {
	text := fmt.Sprintf("receivers: %d expected", f.Expected)
	for _, state := range slices.SortedFunc(maps.Keys(f.States), health.Compare) {
		text += fmt.Sprintf(", %d %s", f.States[state], state)
	}
	if f.NeverHeard > 0 {
		text += fmt.Sprintf("; %d of them have never reported", f.NeverHeard)
	}
	return text + fmt.Sprintf("\nlate in the last hour: %d", len(f.Late))
}

// addFleet adds the receivers that the cores know of to those that were asked directly.
func (r *Report) addFleet(answers []answer) {
	var views []*v1.FleetResponse
	for _, a := range answers {
		if a.view != nil {
			views = append(views, a.view)
		}
	}
	if len(views) == 0 {
		return
	}
	picture := fleet.Merge(views)
	r.subscriptions = picture.Subscriptions
	r.Nodes = slices.DeleteFunc(r.Nodes, func(n Node) bool { return n.State == health.Down && picture.Retired[identity.FoldName(n.Name)] })
	for i, n := range r.Nodes {
		if age, missing := picture.MissingCores[identity.FoldName(n.Name)]; missing && n.State == health.Down {
			r.Nodes[i].SilentSeconds = &age
		}
		if known, ok := picture.Receivers[identity.FoldName(n.Name)]; ok && n.Role == identity.Receiver {
			r.Nodes[i].addReports(known)
			delete(picture.Receivers, identity.FoldName(n.Name))
		}
	}
	for name, known := range picture.Receivers {
		last := known.Last.GetStatus()
		n := Node{Name: cmp.Or(last.GetName(), name), Role: identity.Receiver, Address: last.GetAddress(), LastIndex: last.GetLastIndex(), State: health.Silent, Problems: []string{
			"no report reaches the cores that answered. Check that it runs, and can reach their port. If it has gone for good, run tidewater retire.",
		}}
		if n.addReports(known); n.NeverHeard {
			n.Problems = []string{"no report from it is on record. Install it and start it. If it is not to run, run tidewater retire."}
		}
		r.Nodes = append(r.Nodes, n)
	}

	r.markExpired(views)

	r.Fleet = &Fleet{States: map[health.State]int{}, SampleSeconds: fleet.SampleEvery.Seconds()}
	r.Fleet.Late = lateReceivers(picture, r.Nodes)
	for _, n := range r.Nodes {
		if n.Role == identity.Receiver {
			r.Fleet.Expected++
			r.Fleet.States[n.State]++
		}
		if n.NeverHeard {
			r.Fleet.NeverHeard++
		}
	}
	for _, sample := range picture.History {
		r.Fleet.History = append(r.Fleet.History, LagSample{
			time.Unix(sample.GetFromSeconds(), 0).UTC(), sample.GetWorstLagSeconds(), sample.GetWorst(), sample.GetLate(),
			sample.GetReporting(), sample.GetKnown() - min(sample.GetReporting(), sample.GetKnown()),
		})
	}
}

// diagnoseRemovedCores names their workers, which no node's own status shows.
func (r *Report) diagnoseRemovedCores(answers []answer) {
	cores := map[string]bool{}
	for _, n := range r.Nodes {
		cores[identity.FoldName(n.Name)] = true
		for _, core := range n.Detail.GetAgreement().GetCores() {
			cores[identity.FoldName(core.GetName())] = true
		}
	}
	var left []string
	for _, a := range answers {
		for _, worker := range a.view.GetCoreSubscriptions() {
			if core, _, _ := strings.Cut(worker, "/"); !cores[core] {
				left = append(left, Plain(worker))
			}
		}
	}
	if slices.Sort(left); len(left) > 0 {
		r.problem("%s: its core has been removed, and await and a retention wait for it. Give it another first address, and run tidewater retire.",
			someOf(slices.Compact(left)))
	}
}

// markExpired tells the receivers that lack only a certificate from those that may have gone. One is known
// by its calls to a core, or else by its last report.
func (r *Report) markExpired(views []*v1.FleetResponse) {
	calling := map[string]bool{}
	for _, view := range views {
		for _, name := range view.GetExpired() {
			calling[name] = true
		}
	}
	for i, n := range r.Nodes {
		end := n.known.Last.GetStatus().GetCertificateExpiry()
		expired := calling[identity.FoldName(n.Name)] || (end != nil && time.Now().After(end.AsTime()))
		if expired && (n.State == health.Silent || n.State == health.Down) {
			r.Nodes[i].State = health.Expired
			r.Nodes[i].Problems = []string{"its certificate has expired. Run tidewater renew with its name, " +
				"or with --expired. It takes the renewal as soon as it runs and reaches a node."}
		}
	}
}

// zone returns the name of a node's zone, also while the node is silent.
func (n Node) zone() string {
	if n.Detail.NodeStatus == nil && n.Reported != nil {
		return n.Reported.Zone
	}
	return n.Detail.GetZone()
}

// addReports lets a report stand in for the status of a receiver that gave none itself.
func (n *Node) addReports(known fleet.Receiver) {
	n.known = known
	if len(known.Running) == 0 && n.Detail.NodeStatus == nil {
		n.SilentSeconds, n.NeverHeard = known.AgeSeconds, known.AgeSeconds == nil
	}
	if known.AgeSeconds == nil {
		return
	}
	n.Reported = &Reported{AgeSeconds: *known.AgeSeconds, Zone: known.Last.GetStatus().GetZone(), Processes: []Process{}}
	if len(known.Running) == 0 {
		n.Reported.LastFedBy = map[uint32]string{}
		for _, parent := range known.Last.GetStatus().GetNeighbors() {
			for _, lane := range parent.GetLanesIn() {
				n.Reported.LastFedBy[lane] = parent.GetName()
			}
		}
		return
	}
	youngest := known.Running[0]
	n.room = youngest.GetRoom()
	n.Reported.RecentLagSeconds = youngest.GetRecentLagSeconds()
	if s := youngest.GetStatus(); n.Detail.NodeStatus == nil {
		n.setStatus(s)
		n.Address, n.Neighbors, n.Error, n.Problems = s.GetAddress(), int(youngest.GetNeighbors()), "", append(health.Advice(s), s.GetWarnings()...)
	}
	var places []string
	for _, s := range known.Running {
		n.Reported.Processes = append(n.Reported.Processes, Process{s.GetStatus().GetAddress(), s.GetHost(), s.GetUptimeSeconds()})
		places = append(places, fmt.Sprintf("%.100s (from %s)", s.GetStatus().GetAddress(), s.GetHost()))
	}
	if len(places) > 1 {
		n.State = health.Duplicate
		n.Problems = slices.Insert(n.Problems, 0, fmt.Sprintf("%d processes run under this name, at %s. Stop all but one, or give each its own credentials.",
			len(places), strings.Join(places, " and ")))
	}
}
