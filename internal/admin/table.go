package admin

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
)

// WriteTable writes the report for a person at a terminal.
func (r Report) WriteTable(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "cluster %s: leader %s, last index %d, %d of %d cores voting\n",
		r.Cluster, Plain(cmp.Or(r.Leader, "none")), r.LastIndex, r.Voting, r.Cores)
	if r.Fleet != nil {
		fmt.Fprintln(table, r.Fleet)
	}
	if r.Retention != "" {
		fmt.Fprintln(table, "retention:", Plain(r.Retention))
	}
	r.WriteArchives(table)
	r.writeVersions(table)
	r.writeZones(table)
	fmt.Fprintln(table, "\nNODE\tADDRESS\tSTATE\tINDEX\tLAG\tNEIGHBORS\tLOG\tDISK FREE\tCERTIFICATE UNTIL\tVERSION\tZONE")
	for _, n := range r.Nodes {
		index, lag, neighbors, log, free, until := "-", "-", "-", "-", "-", "-"
		if s := n.Detail.NodeStatus; s != nil {
			index, neighbors = fmt.Sprint(n.LastIndex), fmt.Sprint(n.Neighbors)
			lag = duration(s.GetLagSeconds())
			until = s.GetCertificateExpiry().AsTime().Format(time.DateOnly)
		}
		if n.SilentSeconds != nil {
			lag = "no word for " + duration(math.Floor(*n.SilentSeconds))
		}
		if a := n.Detail.GetAgreement(); a != nil {
			log, free = humanize.Bytes(a.GetDiskUsedBytes()), humanize.Bytes(a.GetDiskFreeBytes())
		}
		version, zone := Plain(cmp.Or(n.Detail.GetVersion(), "-")), Plain(cmp.Or(n.zone(), "-"))
		row := []string{Plain(n.Name), Plain(n.Address), string(n.State), index, lag, neighbors, log, free, until, version, zone}
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	r.writeSubscriptions(table)
	r.writeLate(table)
	if lines := r.SnapshotLines(); len(lines) > 0 {
		fmt.Fprintln(table)
		writeSnapshots(table, lines)
	}
	fmt.Fprintln(table)
	for _, problem := range r.Problems {
		fmt.Fprintln(table, "!", Plain(problem))
	}
	for _, warning := range r.Warnings {
		fmt.Fprintln(table, "warning:", Plain(warning))
	}
	if len(r.Problems)+len(r.Warnings) == 0 {
		fmt.Fprintln(table, "All is well.")
	}
	return table.Flush()
}

// writeVersions counts the nodes of each version, while there are several.
func (r Report) writeVersions(table io.Writer) {
	counts := map[string]int{}
	for _, n := range r.Nodes {
		if version := n.Detail.GetVersion(); version != "" {
			counts[version]++
		}
	}
	var parts []string
	for _, version := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d on %s", counts[version], Plain(version)))
	}
	if len(parts) > 1 {
		fmt.Fprintln(table, "versions:", strings.Join(parts, ", "))
	}
}

// writeZones counts the nodes of each zone, if any has a name. A misspelled name shows here.
func (r Report) writeZones(table io.Writer) {
	all, troubled := map[string]int{}, map[string]int{}
	for _, n := range r.Nodes {
		all[n.zone()]++
		if !n.State.Good() {
			troubled[n.zone()]++
		}
	}
	if all[""] == len(r.Nodes) {
		return
	}
	var parts []string
	for _, zone := range slices.Sorted(maps.Keys(all)) {
		part := fmt.Sprintf("%d in %s", all[zone], Plain(cmp.Or(zone, "none that is known")))
		if troubled[zone] > 0 {
			part += fmt.Sprintf(" (%d in trouble)", troubled[zone])
		}
		parts = append(parts, part)
	}
	fmt.Fprintln(table, "zones:", strings.Join(parts, ", "))
}

// writeSubscriptions lists those that have a name, or are late.
func (r Report) writeSubscriptions(table io.Writer) {
	heading := "\nNODE\tSUBSCRIPTION\tSUBSCRIBERS\tAPPLIED\tCOMMANDS BEHIND\tLAG\tCAUSE\n"
	for _, n := range r.Nodes {
		for _, p := range n.Detail.GetProgress() {
			if p.GetName() == "" && p.GetCause() == "" {
				continue
			}
			applied, behind, lag := "-", "-", "-"
			if p.GetNextIndex() > 0 {
				applied, behind, lag = fmt.Sprint(p.GetNextIndex()-1), fmt.Sprint(p.GetLagCommands()), duration(p.GetLagSeconds())
			}
			name := cmp.Or(p.GetName(), "(no name, "+cmp.Or(p.GetHolder(), "embedded")+")")
			fmt.Fprintf(table, "%s%s\t%s\t%d\t%s\t%s\t%s\t%s\n", heading, Plain(n.Name), Plain(name), p.GetSubscribers(), applied, behind, lag, Plain(cmp.Or(p.GetCause(), "-")))
			heading = ""
		}
	}
}

func duration(seconds float64) string {
	d := time.Duration(seconds * float64(time.Second))
	if d >= time.Minute {
		return d.Round(time.Second).String()
	}
	return d.Round(time.Millisecond).String()
}

// Plain replaces what a terminal would act on, in a text from another machine.
func Plain(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return unicode.ReplacementChar
	}, text)
}
