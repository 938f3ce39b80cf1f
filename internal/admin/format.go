package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/consensus/quorum"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node/health"
	"tidewater.example/tidewater/internal/stream"
)

// Finalize asks each core to put a format in force.
func (c Client) Finalize(ctx context.Context, cores []string, format uint32) []Outcome {
	return c.callAll(ctx, cores, func(ctx context.Context, admin tidewaterv1connect.AdminServiceClient) (uint64, error) {
		_, err := admin.Finalize(ctx, connect.NewRequest(&v1.FinalizeRequest{Format: format}))
		return uint64(format), err
	})
}

// addFormat notes the one in force, and whether the cores are ready for a later one.
func (r *Report) addFormat() {
	var least uint32
	for _, n := range r.Nodes {
		if reads := n.Detail.GetReadsFormat(); n.Detail.GetAgreement() != nil {
			least = min(cmp.Or(least, reads), reads)
		}
		if n.Detail.GetAgreement().GetVoting() { // Another may have been formatted by mistake.
			r.Format = max(r.Format, n.Detail.GetFormat(), uint32(stream.Format5))
		}
	}
	if r.Format > 0 && least > r.Format {
		r.Warnings = append(r.Warnings, fmt.Sprintf("The cores read format %d, and %d is in force, so the upgrade can "+
			"still be rolled back. When you are sure of it, run tidewater finalize.", least, r.Format))
	}
}

// CheckCores returns an error if a format would stop a core that runs, or if too few run to tell.
func (r Report) CheckCores(format uint32) error {
	var old []string
	for _, n := range r.Nodes {
		if n.Detail.GetAgreement() != nil && n.Detail.GetReadsFormat() < format {
			old = append(old, Plain(n.Name))
		}
	}
	switch {
	case len(old) > 0:
		return fmt.Errorf("format %d would stop %s; upgrade every core that runs", format, someOf(old))
	case r.Voting < quorum.Majority(r.Cores):
		return fmt.Errorf("only %d of %d cores answer and vote; see tidewater status", r.Voting, r.Cores)
	}
	return r.checkArchives(format)
}

// CheckNoneIsTooOld returns an error if stream.Oldest would stop a node that runs, or if too few cores answer to tell.
func (r Report) CheckNoneIsTooOld() error {
	var old []string
	for _, n := range r.Nodes {
		if n.Detail.NodeStatus != nil && n.Detail.GetReadsFormat() < uint32(stream.Oldest) {
			old = append(old, Plain(n.Name))
		}
	}
	if len(old) > 0 {
		return fmt.Errorf("it would stop %s. This release rolls only from v0.5.0: roll all nodes to that first, "+
			"or stop the older ones", someOf(old))
	}
	return r.CheckCores(uint32(stream.Oldest))
}

// HasHeardAll reports whether every core, and every receiver on the roster, has told its status.
func (r Report) HasHeardAll() bool {
	return r.Fleet != nil && !slices.ContainsFunc(r.Nodes, func(n Node) bool { return n.Detail.NodeStatus == nil })
}

// CannotRead says, a line for each, who cannot read a format or may not. The report must have the fleet.
func (r Report) CannotRead(format uint32) (whom []string) {
	note := func(who string, reads uint32) {
		if reads < format {
			whom = append(whom, fmt.Sprintf("%s reads up to format %d", Plain(who), reads))
		}
	}
	doubt := func(who, why string) { whom = append(whom, fmt.Sprintf("%s may not: %s", Plain(who), why)) }
	if r.Fleet == nil {
		doubt("any receiver", "no core has told of the fleet")
	}
	for _, n := range r.Nodes {
		switch {
		case n.Detail.NodeStatus == nil:
			doubt(n.Name, "it is "+string(n.State))
		case n.State == health.Duplicate:
			doubt(n.Name, "several processes run under its name")
		default:
			note(n.Name, n.Detail.GetReadsFormat())
		}
		for _, p := range n.Detail.GetProgress() {
			who := fmt.Sprintf("the subscription %s/%s", n.Name, p.GetName())
			if p.GetName() == "" {
				who = "a subscription without a name at " + n.Name
			}
			switch reads := p.GetReadsFormat(); {
			case reads > 0 && reads < format:
				note(who, reads)
			case reads == 0 && p.GetNextIndex() == 0:
				doubt(who, "it has not run since its receiver started")
			case p.GetShort(): // The format is only that of those that are left.
				doubt(who, fmt.Sprintf("several processes have shared it; give each an id, and run 'tidewater retire %s'",
					Plain(n.Name+"/"+p.GetName())))
			}
		}
		for _, worker := range r.subscriptions[identity.FoldName(n.Name)] {
			shown := slices.ContainsFunc(n.Detail.GetProgress(), func(p *v1.Progress) bool { return p.GetName() == worker })
			if !shown && n.Detail.NodeStatus != nil {
				doubt(fmt.Sprintf("the subscription %s/%s", n.Name, worker), "it has not run since its receiver started")
			}
		}
	}
	for _, a := range r.Archives {
		if who := "the writer of the archive " + a.Name; a.ReadsFormat > 0 {
			note(who, a.ReadsFormat)
		} else {
			doubt(who, "it has never reported")
		}
	}
	// A call does not say which archive it is for, so an old caller may be one that is named above.
	if slices.ContainsFunc(r.Archives, func(a Archive) bool { return a.ReadsFormat < format }) {
		return whom
	}
	for _, n := range r.Nodes {
		if reads := n.Detail.GetAgreement().GetWritersReadFormat(); reads > 0 {
			note("an archive's writer that is connected to "+n.Name, reads)
		}
	}
	return whom
}
