package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/fleet"
	"tidewater.example/tidewater/internal/health"
	"tidewater.example/tidewater/internal/identity"
)

// Fleet sums up the receivers.
type Fleet struct {
	Expected int `json:"expected"`
	// States counts them by state.
	States map[health.State]int `json:"states"`
	// History has one sample for each SampleSeconds, the newest first.
	History       []LagSample `json:"history"`
	SampleSeconds float64     `json:"sample_seconds"`
}

// LagSample has the worst lag of the receivers that reported, whose it was if it was late, and how many were.
type LagSample struct {
	WorstLagSeconds float32 `json:"worst_lag_seconds"`
	Worst           string  `json:"worst,omitempty"`
	Late            uint32  `json:"late"`
}

// Reported is what the cores have heard under one receiver's name.
type Reported struct {
	// AgeSeconds is the age of the newest report.
	AgeSeconds float64 `json:"age_seconds"`
	// Processes are those that run now, the youngest first.
	Processes []Process `json:"processes"`
	// RecentLagSeconds has the lag in the last few samples, the newest first, if any was late.
	RecentLagSeconds []float32 `json:"recent_lag_seconds,omitempty"`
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
	return text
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
	r.Nodes = slices.DeleteFunc(r.Nodes, func(n Node) bool { return n.State == health.Down && picture.Retired[identity.FoldName(n.Name)] })
	for i, n := range r.Nodes {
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
		n.addReports(known)
		r.Nodes = append(r.Nodes, n)
	}

	r.Fleet = &Fleet{States: map[health.State]int{}, SampleSeconds: fleet.SampleEvery.Seconds()}
	for _, n := range r.Nodes {
		if n.Role == identity.Receiver {
			r.Fleet.Expected++
			r.Fleet.States[n.State]++
		}
	}
	for _, sample := range picture.History {
		r.Fleet.History = append(r.Fleet.History, LagSample{sample.GetWorstLagSeconds(), sample.GetWorst(), sample.GetLate()})
	}
}

// addReports lets a report stand in for the status of a receiver that gave none itself.
func (n *Node) addReports(known fleet.Receiver) {
	if known.Last == nil {
		return
	}
	n.Reported = &Reported{AgeSeconds: known.Last.GetAgeSeconds(), Processes: []Process{}}
	if len(known.Running) == 0 {
		return
	}
	youngest := known.Running[0]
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
