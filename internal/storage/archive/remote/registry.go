package remote

import (
	"context"
	"fmt"
	"slices"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/stream"
)

// maxProblemBytes is how much of a problem's text goes into the facts.
const maxProblemBytes = 500

// Registry is a cluster's archive.Registry, for the archive at one location.
type Registry struct {
	Cluster  *Cluster
	Location string
	// Name, unless empty, is that under which Admit registers the archive.
	Name string

	// epoch and branch are those of the last report.
	epoch, branch uint64
}

// Admit implements archive.Registry. It refuses to let another archive, such as a bare mount point, stand
// in for a registered one.
func (r *Registry) Admit(ctx context.Context, id string) error {
	list, err := call(ctx, r.Cluster, patience, &v1.ListArchivesRequest{}, service.ListArchives)
	if err != nil {
		return err
	}
	known := slices.ContainsFunc(list.GetArchives(), func(a *v1.Archive) bool { return a.GetId() == id })
	for _, a := range list.GetArchives() {
		meant := a.GetName() == r.Name || (r.Name == "" && a.GetLocation() == r.Location)
		if a.GetId() == id && a.GetLocation() != r.Location && r.Name == "" {
			return &archive.RefusedError{Cause: fmt.Errorf("this archive is registered at %s. If it has moved, give "+
				"--register %s. If it is a copy, first delete its object 'archive'", a.GetLocation(), a.GetName())}
		}
		if meant && !known {
			return &archive.RefusedError{Cause: fmt.Errorf("%s does not hold the archive that is registered as %s, at %s; "+
				"is it mounted? To begin a new one, first run 'tidewater archives release %[2]s'", r.Location, a.GetName(),
				a.GetLocation())}
		}
	}
	if id != "" && r.Name != "" {
		request := &v1.RegisterArchiveRequest{Name: r.Name, Id: id, Location: r.Location}
		_, err = call(ctx, r.Cluster, patience, request, service.RegisterArchive)
	}
	return err
}

// Report implements archive.Registry.
func (r *Registry) Report(ctx context.Context, id string, epoch uint64, reach stream.Header, problem string) error {
	if r.epoch != 0 && (epoch != r.epoch || reach.Branch.Number != r.branch) {
		// A restore or old copies may have undone the registration.
		if err := r.Admit(ctx, id); err != nil {
			return err
		}
	}
	r.epoch, r.branch = epoch, reach.Branch.Number
	problem = strings.ToValidUTF8(problem[:min(len(problem), maxProblemBytes)], "")
	request := &v1.ReportArchiveRequest{
		Id: id, Epoch: epoch, Header: reach.Append(nil), Problem: strings.ReplaceAll(problem, "\n", "; "),
		ReadsFormat: uint32(stream.Latest),
	}
	_, err := call(ctx, r.Cluster, patience, request, service.ReportArchive)
	return err
}

// Release ends an archive's registration.
func (c *Cluster) Release(ctx context.Context, name string) error {
	_, err := call(ctx, c, patience, &v1.ReleaseArchiveRequest{Name: name}, service.ReleaseArchive)
	return err
}
