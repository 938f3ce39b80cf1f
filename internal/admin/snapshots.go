package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"connectrpc.com/connect"
	"github.com/dustin/go-humanize"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
)

// ChangeSnapshots makes a call at one core after another, until one gives the cluster's verdict.
func (c Client) ChangeSnapshots(ctx context.Context, cores []string, call func(context.Context, tidewaterv1connect.SnapshotAdminServiceClient) error) error {
	var failures []error
	for _, core := range cores {
		outcome := callEach(ctx, c, []string{core}, tidewaterv1connect.NewSnapshotAdminServiceClient,
			func(ctx context.Context, service tidewaterv1connect.SnapshotAdminServiceClient) (uint64, error) {
				return 0, call(ctx, service)
			})[0]
		if outcome.Err == nil {
			return nil
		}
		failures = append(failures, fmt.Errorf("%s: %s", core, Plain(outcome.Err.Error())))
		if code := outcome.Code; code == connect.CodeNotFound || code == connect.CodeAlreadyExists || code == connect.CodeInvalidArgument || code == connect.CodePermissionDenied {
			if len(failures) == 1 {
				return errors.New(Plain(outcome.Err.Error()))
			}
			break // a core that did not answer may have made the change
		}
	}
	return fmt.Errorf("it is not known whether that took effect; see \"tidewater snapshots\":\n%w", errors.Join(failures...))
}

// SnapshotLines returns the lines as the leader knows them, or else the core that has got furthest.
func (r Report) SnapshotLines() []*v1.SnapshotLine {
	var best *v1.NodeStatus
	for _, n := range r.Nodes {
		if n.Name == r.Leader && n.Detail.NodeStatus != nil {
			return n.Detail.GetSnapshotLines()
		}
		if n.Detail.GetAgreement() != nil && n.Detail.GetLastBlock() >= best.GetLastBlock() {
			best = n.Detail.NodeStatus
		}
	}
	return best.GetSnapshotLines()
}

// WriteSnapshots lists the lines for a person at a terminal.
func (r Report) WriteSnapshots(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if lines := r.SnapshotLines(); len(lines) > 0 {
		writeSnapshots(table, lines)
	} else {
		fmt.Fprintln(table, "The cluster has no snapshots.")
	}
	return table.Flush()
}

func writeSnapshots(table io.Writer, lines []*v1.SnapshotLine) {
	fmt.Fprintln(table, "APPLICATION\tSNAPSHOT\tSIZE\tTHE ONE BEFORE\tHOLDS BACK")
	for _, line := range lines {
		newest, size, before := "-", "-", "-"
		for place, s := range line.GetSnapshots() {
			if place == 0 {
				newest, size = fmt.Sprint(s.GetIndex()), humanize.Bytes(s.GetSize())
			} else {
				before = fmt.Sprint(s.GetIndex())
			}
		}
		var holds []string
		if line.GetHoldsTrims() {
			holds = append(holds, "trims")
		}
		if line.GetHoldsRetention() {
			holds = append(holds, "retention")
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", Plain(cmp.Or(line.GetApplication(), "(unnamed)")), newest, size, before, cmp.Or(strings.Join(holds, ", "), "-"))
	}
}
