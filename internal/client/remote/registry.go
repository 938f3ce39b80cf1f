package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/stream"
)

// maxProblemBytes is how much of a problem's text goes into the metadata.
const maxProblemBytes = 500

// Registry is a cluster's archive.Registry, for the archive at one location.
type Registry struct {
	Cluster  *Cluster
	Location string
	// Name, unless empty, is that under which Admit registers the archive.
	Name string
	// Replace lets it take that name from any other archive, and says after a restore that its store is the archive.
	Replace bool
	// Open, unless nil, leads ConfirmOthers to the store at a location.
	Open func(location string) (archive.Store, error)

	// epoch and branch are those of the last report.
	epoch, branch uint64
}

// Caller implements archive.Registry.
func (r *Registry) Caller() *identity.Credentials { return r.Cluster.credentials }

// Admit implements archive.Registry. It refuses to let another archive, such as a bare mount point or a copy, stand
// in for a registered one.
func (r *Registry) Admit(ctx context.Context, id string, marking archive.Marking) (claimed uint64, _ error) {
	registered, err := r.Cluster.Archives(ctx)
	if err != nil {
		return 0, err
	}
	own, meant := r.find(id, registered)
	// A writer that reads format 6 marks its place before it reports.
	isMarked := stream.FormatOf(own.GetReadsFormat()) >= stream.Format6
	copied := marking == archive.MarkedElsewhere || (marking == archive.Unmarked && isMarked)
	if copied || own == nil {
		if err := r.doubt(ctx, id, meant, registered); err != nil {
			return 0, err
		}
	}
	moved := copied || (own != nil && own.GetLocation() != r.Location)
	if own == nil {
		err = r.checkNewcomer(id, meant, registered)
	} else if moved || marking == archive.MarkedByOthers {
		err = r.judgeMove(own, moved)
	}
	switch {
	case err != nil:
		return 0, err
	case moved:
		return 0, archive.ErrMoved
	case id == "" || r.Name == "":
		return own.GetNextIndex(), nil
	default:
		return own.GetNextIndex(), r.register(ctx, id)
	}
}

// checkNewcomer is for an archive that is not registered under its id. It refuses before anything is stored, or returns ErrMoved.
func (r *Registry) checkNewcomer(id string, meant *v1.Archive, registered []*v1.Archive) error {
	switch {
	case meant == nil && r.Name != "" && len(registered) > 0:
		other := metadata.Archives{registered[0].GetName(): {Location: registered[0].GetLocation()}}
		return &archive.RefusedError{Cause: other.RefuseAnother().Err()}
	case r.Replace && archive.Succeeds(meant.GetId(), id): // Or the copy that it replaces would pass for a move again.
		return archive.ErrMoved
	case meant == nil || r.Replace:
		return nil
	case !archive.Succeeds(id, meant.GetId()):
		return r.refuseStandIn(id, meant)
	case r.Name == "":
		return refuse("the cores do not know that the archive %s was moved; give --register %[1]s once", meant.GetName())
	default:
		return nil
	}
}

// judgeMove returns ErrMoved, or a refusal, for a registered archive that has surely moved, or may be a clone.
func (r *Registry) judgeMove(own *v1.Archive, surely bool) error {
	switch {
	case own.GetName() != r.Name && surely:
		return refuse("this archive was moved or copied from the one that is registered at %s. If it has moved, give "+
			"--register %s. If it is a copy, first delete its object 'archive'", own.GetLocation(), own.GetName())
	case own.GetName() != r.Name:
		return refuse("the archive %s has had no writer with this machine, server or name, so this may be a clone of it. If it is "+
			"the archive itself, give --register %[1]s once. If it is a clone, delete its object 'archive' and use another path",
			own.GetName())
	default:
		return archive.ErrMoved
	}
}

// find returns the registration of an id, and any other that the writer's name or location points to.
func (r *Registry) find(id string, registered []*v1.Archive) (own, meant *v1.Archive) {
	for _, a := range registered {
		if a.GetId() == id {
			own = a
		} else if a.GetName() == r.Name || (r.Name == "" && a.GetLocation() == r.Location) {
			meant = a
		}
	}
	return own, meant
}

// doubt has the cores keep all, if a copy or a stand-in lies where an archive is registered. If that archive is
// well on another machine, its own writer ends this. Status shows it.
func (r *Registry) doubt(ctx context.Context, id string, meant *v1.Archive, registered []*v1.Archive) error {
	i := slices.IndexFunc(registered, func(a *v1.Archive) bool {
		return a.GetLocation() == r.Location && (a == meant || archive.Origin(a.GetId()) == archive.Origin(id))
	})
	if i < 0 {
		return nil
	}
	a := registered[i]
	head, err := r.Cluster.Head(ctx, false)
	if err != nil {
		return err
	}
	epoch, err := head.Epoch()
	if err != nil {
		return err
	}
	return r.report(ctx, a.GetId(), a.GetReadsFormat(), epoch.Number, stream.Header{},
		"a copy or another store lies where it is registered; run 'tidewater archive --register "+a.GetName()+"' there")
}

func refuse(format string, args ...any) error {
	return &archive.RefusedError{Cause: fmt.Errorf(format, args...)}
}

func (r *Registry) refuseStandIn(id string, a *v1.Archive) error {
	if archive.Origin(id) == archive.Origin(a.GetId()) {
		return refuse("the archive %s, at %s, has moved on since this copy of it was made. To go on with the copy, run "+
			"once with --register %[1]s --replace", a.GetName(), a.GetLocation())
	}
	return refuse("%s does not hold the archive that is registered as %s, at %s; is it mounted? To begin a new one, "+
		"run once with --register %[2]s --replace", r.Location, a.GetName(), a.GetLocation())
}

// register may take the name from the archive's earlier id.
func (r *Registry) register(ctx context.Context, id string) error {
	request := &v1.RegisterArchiveRequest{Name: r.Name, Id: id, Location: r.Location, Replace: r.Replace}
	_, err := call(ctx, r.Cluster, patience, request, service.RegisterArchive)
	return err
}

// Standing implements archive.Registry.
func (r *Registry) Standing(ctx context.Context, id string) (archive.Standing, error) {
	registered, err := r.Cluster.Archives(ctx)
	own, _ := r.find(id, registered)
	return archive.Standing{
		Claimed: own.GetNextIndex(), Reported: own.GetReadsFormat() > 0, Question: questionFor(own),
		ReportedTime: stream.Time(own.GetTime().AsTime().UnixMicro()),
		HasToken:     own.GetHasToken(), Token: own.GetToken(), Doubt: own.GetDoubt(), Replace: r.Replace,
	}, err
}

// PassToken implements archive.Registry.
func (r *Registry) PassToken(ctx context.Context, id, from, to string) error {
	request := &v1.PassTokenRequest{Id: id, From: from, To: to, Chosen: r.Replace}
	response, err := call(ctx, r.Cluster, patience, request, service.PassToken)
	if err == nil && !response.GetPassed() {
		return archive.ErrTokenPassed
	}
	return err
}

func questionFor(a *v1.Archive) metadata.Question {
	q := a.GetQuestion()
	return metadata.Question{LastIndex: q.GetLastIndex(), AskedIn: q.GetAskedInBlock(), Expiring: q.GetExpiringBeforeIndex()}
}

// Confirm implements archive.Registry. The core may first have to ask the other cores, and the fleet.
func (r *Registry) Confirm(ctx context.Context, q metadata.Question, found archive.Finding) error {
	request := &v1.ConfirmArchiveRequest{
		Id: found.ID, Epoch: found.Epoch, Branch: found.Branch, NextIndex: found.NextIndex, Arrives: found.Arrives,
		Question: &v1.ArchiveQuestion{LastIndex: q.LastIndex, AskedInBlock: q.AskedIn, ExpiringBeforeIndex: q.Expiring},
	}
	_, err := call(ctx, r.Cluster, 2*patience, request, service.ConfirmArchive)
	return err
}

// CancelTrim calls off a trim that waits for the archive's writer. It returns that one's index, or 0 if there is none.
func (c *Cluster) CancelTrim(ctx context.Context) (before uint64, _ error) {
	response, err := call(ctx, c, patience, &v1.CancelTrimRequest{}, service.CancelTrim)
	return response.GetBeforeIndex(), err
}

// Archives returns those that are registered, as one core knows them.
func (c *Cluster) Archives(ctx context.Context) ([]*v1.Archive, error) {
	list, err := call(ctx, c, patience, &v1.ListArchivesRequest{}, service.ListArchives)
	return list.GetArchives(), err
}

// currentArchives is Archives at a core that has a majority, and knows of every report. It also learns that core's
// revocations.
func (c *Cluster) currentArchives(ctx context.Context) (archive.Head, []*v1.Archive, error) {
	head, err := c.Head(ctx, true)
	if err == nil {
		_, err = c.credentials.AddRevocations(head.Revocations)
	}
	if err != nil {
		return head, nil, err
	}
	registered, err := c.Archives(ctx)
	return head, registered, err
}

// Report implements archive.Registry.
func (r *Registry) Report(ctx context.Context, id string, epoch uint64, reach stream.Header, problem string) error {
	if r.epoch != 0 && (epoch != r.epoch || reach.Branch.Number != r.branch) {
		// A restore or old copies may have undone the registration.
		registered, err := r.Cluster.Archives(ctx)
		if err == nil && !slices.ContainsFunc(registered, func(a *v1.Archive) bool { return a.GetId() == id }) {
			_, err = r.Admit(ctx, id, archive.MarkedHere)
		}
		if err != nil {
			return err
		}
	}
	r.epoch, r.branch = epoch, reach.Branch.Number
	return r.report(ctx, id, uint32(stream.Latest), epoch, reach, problem)
}

// report takes the format that the archive's own writer reads.
func (r *Registry) report(ctx context.Context, id string, readsFormat uint32, epoch uint64, reach stream.Header, problem string,
) error {
	problem = strings.ToValidUTF8(problem[:min(len(problem), maxProblemBytes)], "")
	request := &v1.ReportArchiveRequest{
		Id: id, Epoch: epoch, Header: reach.Append(nil), Problem: strings.ReplaceAll(problem, "\n", "; "),
		ReadsFormat: readsFormat,
	}
	_, err := call(ctx, r.Cluster, patience, request, service.ReportArchive)
	return err
}

// NoteCopies implements archive.Registry.
func (r *Registry) NoteCopies(ctx context.Context, id string, copied []stream.Snapshot) error {
	request := &v1.NoteCopiesRequest{Id: id}
	for _, s := range copied {
		request.Numbers = append(request.Numbers, metadata.NumberOf(s))
	}
	_, err := call(ctx, r.Cluster, patience, request, service.NoteCopies)
	return err
}

// Release ends an archive's registration.
func (c *Cluster) Release(ctx context.Context, name string) error {
	_, err := call(ctx, c, patience, &v1.ReleaseArchiveRequest{Name: name}, service.ReleaseArchive)
	return err
}

// CheckReach returns nil if a store holds a registered archive, or a copy, with all that the cores take it to have.
func (c *Cluster) CheckReach(ctx context.Context, store archive.Store) error {
	head, registered, err := c.currentArchives(ctx)
	if err != nil {
		return err
	}
	stored, err := archive.Open(ctx, store)
	if err != nil {
		return err
	}
	id, idErr := stored.ID(ctx)
	h, err := stored.History(ctx, 0)
	if err := errors.Join(idErr, err); err != nil {
		return err
	}
	i := slices.IndexFunc(registered, func(a *v1.Archive) bool { return a.GetId() == id })
	if i < 0 {
		return fmt.Errorf("the archive in %s is not registered, or is an old copy of one that is", store)
	}
	claimed := registered[i].GetNextIndex()
	epoch, epochErr := head.Epoch()
	found, err := archive.Reach(ctx, store, id, c, claimed)
	if err := errors.Join(epochErr, err); err != nil {
		return err
	}
	shared := max(found, epoch.FirstIndex) // Earlier epochs have what was restored.
	if reach := min(h.End.NextIndex, shared); reach < claimed {
		return fmt.Errorf("%s has the cores' commands up to %d, but the archive %s had the commands up to %d. If it was put "+
			"back to an earlier copy, run 'tidewater archive --register %[3]s --replace'", store, reach-1, registered[i].GetName(), claimed-1)
	}
	return h.Trust(ctx, c.credentials)
}
