package admin

import (
	"fmt"
	"io"
)

// Archive is one that is registered.
type Archive struct {
	Name     string `json:"name"`
	Location string `json:"location"`
	// LastIndex is the last that it has told the cores of.
	LastIndex uint64 `json:"last_index"`
	// LagSeconds is the age of the oldest command that it lacks.
	LagSeconds float64 `json:"lag_seconds"`
	// ReadsFormat is the latest that its writer reads, or 0 if that has never reported.
	ReadsFormat uint32 `json:"reads_format"`
}

// addArchives takes the word of the core whose log is longest.
func (r *Report) addArchives() {
	var best Detail
	for _, n := range r.Nodes {
		if n.Detail.GetAgreement().GetVoting() && n.Detail.GetLastBlock() >= best.GetLastBlock() {
			best = n.Detail
		}
	}
	for _, a := range best.GetAgreement().GetArchives() {
		r.Archives = append(r.Archives, Archive{a.GetName(), a.GetLocation(), max(a.GetNextIndex(), 1) - 1,
			a.GetLagSeconds(), a.GetReadsFormat()})
	}
}

// WriteArchives writes a line for each.
func (r Report) WriteArchives(w io.Writer) {
	for _, a := range r.Archives {
		fmt.Fprintf(w, "archive %s: up to index %d, %s behind, at %s\n", Plain(a.Name), a.LastIndex,
			duration(a.LagSeconds), Plain(a.Location))
	}
}
