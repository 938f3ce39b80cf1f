package admin

// Adding, removing and moving cores.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/gossip/membership"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// listGrace is how long the other cores have to tell of a later list, once one has answered.
	listGrace = stream.DeliveryDeadline / 8
	// changeTimeout bounds all tries to have a change decided.
	changeTimeout = 2 * callTimeout
	// tellReceiversFor is three of the polls that bring a receiver the list.
	tellReceiversFor = 3 * stream.DeliveryDeadline
)

// ListCores returns the list that compareLists ranks highest, of those that the cores tell of. It leaves out those for which stale is true, unless that is nil.
func (c Client) ListCores(ctx context.Context, cores []string, stale func(*v1.ListCoresResponse) bool) (best *v1.ListCoresResponse, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lists := make(chan *v1.ListCoresResponse, len(cores))
	outcomes := callEach(ctx, c, cores, tidewaterv1connect.NewCoreListServiceClient, func(ctx context.Context, core tidewaterv1connect.CoreListServiceClient) (uint64, error) {
		r, err := core.ListCores(ctx, connect.NewRequest(&v1.ListCoresRequest{}))
		if err != nil {
			return 0, err
		}
		if stale != nil && stale(r.Msg) {
			return 0, errors.New("its list is out of date, or of another history")
		}
		lists <- r.Msg
		time.AfterFunc(listGrace, cancel)
		return 0, nil
	})
	for close(lists); len(lists) > 0; {
		if list := <-lists; best == nil || compareLists(list, best) > 0 {
			best = list
		}
	}
	if best == nil {
		return nil, fmt.Errorf("no core answers: %s", failures(outcomes))
	}
	return best, nil
}

// compareLists ranks the list of a majority highest, and next that of a founding. A core that a restore has left behind may have counted more changes than either.
func compareLists(a, b *v1.ListCoresResponse) int {
	rank := func(list *v1.ListCoresResponse) int {
		switch {
		case !list.GetOutOfTouch():
			return 2
		case list.GetFounding():
			return 1
		default:
			return 0
		}
	}
	return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.GetEpoch(), b.GetEpoch()), cmp.Compare(a.GetGeneration(), b.GetGeneration()))
}

func failures(outcomes []Outcome) string {
	var texts []string
	for _, o := range outcomes {
		texts = append(texts, fmt.Sprintf("%s: %s", o.Address, Plain(o.Err.Error())))
	}
	return strings.Join(texts, "; ")
}

// Changer changes the cores of a running cluster.
type Changer struct {
	client Client
	cores  []string
	list   *v1.ListCoresResponse
}

// NewChanger finds the cluster through some of its cores.
func (c Client) NewChanger(ctx context.Context, cores []string) (*Changer, error) {
	changer := &Changer{client: c, cores: slices.Clone(cores)}
	return changer, changer.refresh(ctx)
}

func (c *Changer) refresh(ctx context.Context) (err error) {
	if c.list, err = c.client.ListCores(ctx, c.cores, nil); err != nil {
		return err
	}
	for _, seat := range c.list.GetSeats() {
		if address := seat.GetAddress(); address != "" && !slices.Contains(c.cores, address) {
			c.cores = append(c.cores, address)
		}
	}
	return nil
}

// awaitCurrent returns once the list is that of a majority, or of a founding.
func (c *Changer) awaitCurrent(ctx context.Context) error {
	for start := time.Now(); c.list.GetOutOfTouch() && !c.list.GetFounding(); {
		if time.Since(start) > changeTimeout {
			return errors.New("no core that answers is in touch with a majority, so none can tell who the cores are; see tidewater status")
		}
		if err := errors.Join(wake.After(ctx, listGrace), c.refresh(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// Seats returns the list as it was last seen.
func (c *Changer) Seats() []*v1.Seat { return c.list.GetSeats() }

func (c *Changer) seat(name string) *v1.Seat {
	for _, seat := range c.Seats() {
		if strings.EqualFold(seat.GetName(), name) {
			return seat
		}
	}
	return nil
}

// change asks one core after another, until one has a verdict.
func (c *Changer) change(ctx context.Context, r *v1.ChangeCoresRequest) error {
	if !slices.ContainsFunc(c.Seats(), func(s *v1.Seat) bool { return s.GetAddress() != "" }) {
		if err := c.client.CheckConfiguredAlike(ctx, c.cores); err != nil {
			return err
		}
	}
	var failed []Outcome
	for start := time.Now(); time.Since(start) < changeTimeout && ctx.Err() == nil; _ = wake.After(ctx, listGrace) {
		failed = nil
		for _, address := range c.cores {
			var refused bool
			o := callEach(ctx, c.client, []string{address}, tidewaterv1connect.NewCoreListServiceClient, func(ctx context.Context, core tidewaterv1connect.CoreListServiceClient) (uint64, error) {
				_, err := core.ChangeCores(ctx, connect.NewRequest(r))
				refused = connect.CodeOf(err) == connect.CodeInvalidArgument || connect.CodeOf(err) == connect.CodeFailedPrecondition
				return 0, err
			})[0]
			if refused {
				return &RefusedError{Plain(o.Err.Error())}
			}
			if o.Err == nil {
				return c.refresh(ctx)
			}
			failed = append(failed, o)
		}
	}
	return fmt.Errorf("no core has confirmed the change, and it is safe to run this again: %s", failures(failed))
}

// CheckConfiguredAlike refuses the first change unless the running cores are configured alike. That change
// puts one core's addresses in the log, and from then on no configuration can mend a wrong one.
func (c Client) CheckConfiguredAlike(ctx context.Context, cores []string) error {
	var targets []Target
	for _, address := range cores {
		targets = append(targets, Target{Role: identity.Core, Address: address})
	}
	for start := time.Now(); ; _ = wake.After(ctx, listGrace) {
		unasked, err := compareAddresses(c.Survey(ctx, targets, false).Nodes)
		if err != nil || unasked == "" {
			return err
		}
		if time.Since(start) > changeTimeout || ctx.Err() != nil {
			return &RefusedError{fmt.Sprintf("the first change compares the addresses of all running cores, and has no answer from %s", Plain(unasked))}
		}
	}
}

// compareAddresses returns a core that may run and has given no list, if the lists that were given agree.
func compareAddresses(nodes []Node) (unasked string, _ error) {
	type word struct{ by, address string }
	first, answered, running := map[string]word{}, map[string]bool{}, []string(nil)
	for _, n := range nodes {
		agreement := n.Detail.GetAgreement()
		if answered[n.Name] = agreement != nil; agreement.GetListed() {
			return "", nil
		}
		for _, core := range agreement.GetCores() {
			if core.GetConnected() {
				running = append(running, core.GetName())
			}
			if core.GetAddress() == "" { // An added core has no list until it is on it.
				continue
			}
			if w, said := first[core.GetName()]; !said {
				first[core.GetName()] = word{n.Name, core.GetAddress()}
			} else if w.address != core.GetAddress() {
				return "", &RefusedError{fmt.Sprintf("%s has %s at %s, and %s has it at %s; the first change puts one list in the log for all, so restart the cores with the same --cores",
					w.by, Plain(core.GetName()), Plain(w.address), n.Name, Plain(core.GetAddress()))}
			}
		}
	}
	if len(first) == 0 {
		return "any of them", nil
	}
	if i := slices.IndexFunc(running, func(name string) bool { return !answered[name] }); i >= 0 {
		return running[i], nil
	}
	return "", nil
}

// CheckCoreAddress accepts an address that a core can have in the list.
func CheckCoreAddress(address string) error {
	host, port, _ := net.SplitHostPort(address)
	if host == "" || net.ParseIP(host).IsUnspecified() || port == "0" || len(address) > membership.MaxAddressBytes {
		return fmt.Errorf("%.80q is not a host:port that others can dial", address)
	}
	return transport.CheckAddresses([]string{address})
}

// RefusedError is a change that was not made.
type RefusedError struct{ Reason string }

func (e *RefusedError) Error() string { return "refused: " + e.Reason }

// Add issues a new core's credentials, and puts it on the list. The credentials come first, so that
// whatever fails, a core that is on the list can be started.
func (c *Changer) Add(ctx context.Context, folder *Folder, request identity.Request, address string) error {
	if err := identity.CheckName(request.Name); err != nil {
		return err
	}
	if last := cmp.Or(folder.LastRole(request.Name), identity.Core); (folder.Has(request.Name) || last != identity.Core) && !folder.issuedCore(request.Name) {
		return fmt.Errorf("%s has credentials in another role; choose another name", request.Name)
	}
	for request.Role = identity.Core; ; {
		if err := c.awaitCurrent(ctx); err != nil {
			return err
		}
		if listed := c.seat(request.Name); listed != nil {
			return confirm(folder, request, listed, address)
		}
		place := c.freePlace()
		if place == record.MaxCores {
			return &RefusedError{fmt.Sprintf("a cluster has at most %d cores; remove one first, or move one", record.MaxCores)}
		}
		request.Seat = identity.Seat{Place: place, Ticket: rand.Uint64() | 1}
		takeBack, err := folder.issueOnTrial(request)
		if err != nil {
			return err
		}
		add := &v1.AddCore{Address: address, Place: uint32(place), Ticket: request.Seat.Ticket}
		err = c.change(ctx, &v1.ChangeCoresRequest{Name: request.Name, Change: &v1.ChangeCoresRequest_Add{Add: add}})
		// A refusal stands unless another request has just taken the place or the name.
		if _, refused := errors.AsType[*RefusedError](err); !refused || c.refresh(ctx) != nil {
			return err
		}
		if c.freePlace() == place && c.seat(request.Name) == nil {
			return errors.Join(err, takeBack())
		}
	}
}

// confirm accepts a core that is on the list, by an earlier try or by a restore, and sees to it that
// the folder has its credentials. Those in the folder may be of a later add, which the restore has undone.
func confirm(folder *Folder, request identity.Request, listed *v1.Seat, address string) error {
	var seat identity.Seat // a founder's
	if listed.GetTicket() != 0 {
		seat = identity.Seat{Place: record.Core(listed.GetPlace()), Ticket: listed.GetTicket()}
	}
	issued := folder.seatOf(request.Name) == seat
	if issued && seat.Ticket == 0 || listed.GetLeaving() || cmp.Or(listed.GetAddress(), address) != address {
		return &RefusedError{request.Name + " is a core already"}
	}
	if issued && folder.requested != nil && !folder.signedBefore[identity.FoldName(request.Name)] {
		return &RefusedError{request.Name + " is on the list with another key; give that request to tidewater cores replace"}
	}
	if issued {
		return nil
	}
	return folder.issue(request, []string{request.Name}, true, func(string) identity.Seat { return seat })
}

// freePlace returns record.MaxCores if there is none.
func (c *Changer) freePlace() (place record.Core) {
	for place < record.MaxCores && slices.ContainsFunc(c.Seats(), func(s *v1.Seat) bool { return s.GetPlace() == uint32(place) }) {
		place++
	}
	return place
}

// Remove returns once a core has left the list, and its credentials are revoked.
func (c *Changer) Remove(ctx context.Context, folder *Folder, name string, shortenRetention bool) error {
	if err := c.awaitCurrent(ctx); err != nil {
		return err
	}
	if c.seat(name) == nil && !folder.issuedCore(name) {
		return &RefusedError{name + " is not among the cores"}
	}
	revocation, err := folder.revocationOf(name)
	if err != nil {
		return err
	}
	removal := &v1.RemoveCore{Revocation: revocation, ShortenRetention: shortenRetention}
	if err := c.change(ctx, &v1.ChangeCoresRequest{Name: name, Change: &v1.ChangeCoresRequest_Remove{Remove: removal}}); err != nil {
		return err
	}
	for start := time.Now(); c.seat(name) != nil; {
		if time.Since(start) > changeTimeout {
			return fmt.Errorf("%s is yet to leave, and does once the others are a live majority without it. While it runs, they first read their logs "+
				"for damage that only it could mend, and one that keeps as much must be among them, so leave it running; see tidewater status, and run this again", name)
		}
		if err := errors.Join(wake.After(ctx, listGrace/8), c.refresh(ctx)); err != nil {
			return err
		}
	}
	// The removal may have begun with the revocation of an earlier try, which lacks what was issued since.
	all, err := folder.record(c.client.Credentials, func() ([]byte, error) { return folder.removalOf(name) })
	if err != nil {
		return err
	}
	return c.handOver(ctx, all)
}

// handOver returns once a core of the list has taken revocations. It passes them on.
func (c *Changer) handOver(ctx context.Context, revocations []byte) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan Outcome, len(c.cores))
	for _, address := range c.cores { // The removed one is refused as revoked.
		go func() { outcomes <- c.client.Revoke(ctx, []string{address}, revocations)[0] }()
	}
	var failed []Outcome
	for range c.cores {
		o := <-outcomes
		if o.Err == nil {
			return nil
		}
		failed = append(failed, o)
	}
	return fmt.Errorf("the core is removed, but no other has taken its revocation; run this again: %s", failures(failed))
}

// issuedCore reports whether the folder has a core's credentials for a name.
func (f *Folder) issuedCore(name string) bool {
	return f.seatOf(name).Ticket != 0 || slices.Contains(f.CoreNames(), name)
}

// seatOf returns the seat in a name's credentials, or none if they cannot be read.
func (f *Folder) seatOf(name string) identity.Seat {
	file, _ := bounded.ReadFile(f.CredentialsFile(name), bounded.Text)
	seat, _ := identity.SeatOf(file)
	return seat
}

// Move gives a stopped core another address. A lone core runs, and is given time to tell its receivers, since no other can.
func (c *Changer) Move(ctx context.Context, name, address string) error {
	err := c.change(ctx, &v1.ChangeCoresRequest{Name: name, Change: &v1.ChangeCoresRequest_Move{Move: &v1.MoveCore{Address: address}}})
	if err != nil || len(c.Seats()) > 1 {
		return err
	}
	return wake.After(ctx, tellReceiversFor)
}
