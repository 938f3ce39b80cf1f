package admin

import (
	"cmp"
	"fmt"
	"io"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/stream"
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
	// TrimBefore is the index of a trim that waits for its writer, or 0.
	TrimBefore uint64 `json:"trim_before"`
	// Doubt says what an operator must do after a restore, before the cores delete anything.
	Doubt string `json:"doubt,omitempty"`
}

// addArchives takes the word of the core whose log is longest, among those of the latest release.
func (r *Report) addArchives() {
	var best Detail
	for _, n := range r.Nodes {
		order := cmp.Or(cmp.Compare(n.Detail.GetReadsFormat(), best.GetReadsFormat()), cmp.Compare(n.Detail.GetLastBlock(), best.GetLastBlock()))
		if n.Detail.GetAgreement().GetVoting() && order >= 0 {
			best = n.Detail
		}
	}
	for _, a := range best.GetAgreement().GetArchives() {
		r.Archives = append(r.Archives, Archive{a.GetName(), a.GetLocation(), max(a.GetNextIndex(), 1) - 1,
			a.GetLagSeconds(), a.GetReadsFormat(), a.GetTrimBeforeIndex(), a.GetDoubt()})
	}
}

// WaitingTrim returns the index of a trim that waits for an archive's writer, or 0.
func (r Report) WaitingTrim() (before uint64) {
	for _, a := range r.Archives {
		before = max(before, a.TrimBefore)
	}
	return before
}

// ArchiveDoubt returns that of the archive, as plain text.
func (r Report) ArchiveDoubt() (doubt string) {
	for _, a := range r.Archives {
		doubt = cmp.Or(doubt, Plain(a.Doubt))
	}
	return doubt
}

// checkArchives returns an error if the cores would refuse a format because of the archives.
func (r Report) checkArchives(format uint32) error {
	if stream.FormatOf(format) < stream.Format7 {
		return nil
	}
	var names []string
	for _, a := range r.Archives {
		names = append(names, Plain(a.Name))
	}
	return metadata.CheckOnlyOne(names).Err()
}

// WriteArchives writes a line for each, and one for a trim that waits.
func (r Report) WriteArchives(w io.Writer) {
	for _, a := range r.Archives {
		fmt.Fprintf(w, "archive %s: up to index %d, %s behind, at %s\n", Plain(a.Name), a.LastIndex,
			duration(a.LagSeconds), Plain(a.Location))
	}
	if before := r.WaitingTrim(); before > 0 {
		fmt.Fprintf(w, "a trim before index %d waits for the archive's writer; 'tidewater trim --cancel' calls it off\n", before)
	}
}
