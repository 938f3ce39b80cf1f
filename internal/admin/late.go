package admin

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/fleet"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node/health"
)

// LateReceiver is one that was late in the last hour.
type LateReceiver struct {
	Name            string  `json:"name"`
	Zone            string  `json:"zone,omitempty"`
	WorstLagSeconds float32 `json:"worst_lag_seconds"`
	// Spells has the newest first.
	Spells []Spell `json:"spells"`
}

// Spell is a time during which a receiver was late, by the cores' clocks.
type Spell struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
	// Ongoing says that the receiver is still late.
	Ongoing         bool    `json:"ongoing"`
	WorstLagSeconds float32 `json:"worst_lag_seconds"`
	Cause           string  `json:"cause"`
	// Worker is the one with which the cause lay, if any.
	Worker string `json:"worker,omitempty"`
}

// lateReceivers lists the worst first.
func lateReceivers(picture fleet.Picture, nodes []Node) []LateReceiver {
	byName := map[string]Node{}
	for _, n := range nodes {
		byName[identity.FoldName(n.Name)] = n
	}
	all := []LateReceiver{}
	for name, spells := range picture.Spells {
		n := byName[name] // or none, if it has been retired
		lateNow := n.SilentSeconds != nil || health.Late(n.Detail.GetLagSeconds())
		late := LateReceiver{Name: cmp.Or(n.Name, name), Zone: n.zone()}
		for _, s := range slices.Backward(spells) {
			until := time.UnixMilli(s.GetUntilMs()).UTC()
			late.WorstLagSeconds = max(late.WorstLagSeconds, s.GetWorstLagSeconds())
			late.Spells = append(late.Spells, Spell{
				From: time.UnixMilli(s.GetFromMs()).UTC(), Until: until,
				Ongoing:         lateNow && picture.Now.Sub(until) < fleet.SpellGap,
				WorstLagSeconds: s.GetWorstLagSeconds(), Cause: s.GetCause(), Worker: s.GetWorker(),
			})
		}
		all = append(all, late)
	}
	slices.SortFunc(all, func(a, b LateReceiver) int {
		return cmp.Or(cmp.Compare(b.WorstLagSeconds, a.WorstLagSeconds), compareNames(a.Name, b.Name))
	})
	return all
}

// writeLate lists each spell of the last hour.
func (r Report) writeLate(table io.Writer) {
	if r.Fleet == nil || len(r.Fleet.Late) == 0 {
		return
	}
	fmt.Fprintln(table, "\nLATE IN THE LAST HOUR\tFROM (UTC)\tUNTIL\tWORST LAG\tCAUSE")
	for _, late := range r.Fleet.Late {
		for _, s := range late.Spells {
			until := s.Until.Format(time.TimeOnly)
			if s.Ongoing {
				until = "now"
			}
			cause := s.Cause
			if s.Worker != "" {
				cause += ": " + s.Worker
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n",
				Plain(late.Name), s.From.Format(time.DateTime), until, duration(float64(s.WorstLagSeconds)), Plain(cause))
		}
	}
}
