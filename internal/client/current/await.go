package current

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/stream"
)

const (
	maxTimeout = time.Hour
	// watchEvery and hedgeAfter together are what a core that hangs costs those who wait at it.
	watchEvery = stream.DeliveryDeadline / 10
)

// ErrNotExpected says that there is nobody to wait for.
var ErrNotExpected = errors.New("no depot is expected to have the subscription")

// ErrRosterIncomplete says that all known depots have applied an index, and that there may be others.
var ErrRosterIncomplete = errors.New(
	`the restored roster may lack depots that joined after the backup; run "tidewater found" on the admin machine`)

var errOldCore = errors.New("the core that answered is of v0.5.0, and leaves out depots that have never run the subscription; " +
	"upgrade all cores, or await only declared workers (--declared)")

// Arrival is what Await waits for. Its fields are as in v1.AwaitRequest.
type Arrival struct {
	Index, Epoch uint64
	Name, Zone   string
	Timeout      time.Duration
	Declared     bool
}

// Check accepts what can be waited for.
func (a Arrival) Check() error {
	switch {
	case a.Index == 0 || stream.IsChunk(a.Index):
		return fmt.Errorf("no command can have the index %d", a.Index)
	case a.Timeout < 0 || a.Timeout > maxTimeout:
		return fmt.Errorf("the timeout is %v, and must be from 0 to an hour", a.Timeout)
	}
	return cmp.Or(progress.CheckName(a.Name), identity.CheckZone(a.Zone))
}

// NotExpected returns ErrNotExpected, with the names that may be misspelled.
func (a Arrival) NotExpected() error {
	where := ""
	if a.Zone != "" {
		where = fmt.Sprintf(" in the zone %q", a.Zone)
	}
	return fmt.Errorf("%w %q%s; see tidewater status --fleet", ErrNotExpected, a.Name, where)
}

// Straggler is as in v1.Straggler.
type Straggler struct {
	Depot, Reason string
	Applied       uint64
}

// StragglersError says that some depots had not applied an index at the timeout.
type StragglersError struct {
	Index      uint64
	Expected   int
	Stragglers []Straggler
}

func (e *StragglersError) Error() string {
	const shown = 5
	var names []string
	for _, s := range e.Stragglers[:min(len(e.Stragglers), shown)] {
		names = append(names, s.Depot)
	}
	if len(e.Stragglers) > shown {
		names = append(names, "...")
	}
	text := fmt.Sprintf("index %d is not applied at %d of %d depots: %s",
		e.Index, len(e.Stragglers), e.Expected, strings.Join(names, ", "))
	for _, r := range remedies {
		if slices.ContainsFunc(e.Stragglers, func(s Straggler) bool { return s.Reason == r.reason }) {
			text += fmt.Sprintf(". %q means that %s", r.reason, r.text)
		}
	}
	return text
}

// remedies has the reasons that waiting may not end.
var remedies = []struct{ reason, text string }{
	{"absent", "the subscription has never run there: start it, excuse the depot with tidewater retire DEPOT/NAME, " +
		"or await only declared workers (--declared)"},
	{"unattended", "a worker is missing: start it, or retire it. tidewater status --fleet names it"},
	{"shared", "several processes have run as one worker: give each an id of its own (--worker), " +
		"and then run tidewater retire DEPOT/NAME"},
	{"crowded", fmt.Sprintf("the depot has over %d workers: retire those that have gone", progress.MaxWorkers)},
	{"unknown", "a restore may have lost some of its workers: start all that belong there, " +
		"and say so with tidewater expect DEPOT, or once for all cores with tidewater expect CORE"},
}

// Await is Ask, with errors for all but a yes. It returns how many depots have applied the index.
func (c *Client) Await(ctx context.Context, a Arrival) (depots int, err error) {
	response, err := c.Ask(ctx, &a)
	switch {
	case connect.CodeOf(err) == connect.CodeNotFound:
		return 0, a.NotExpected()
	case connect.CodeOf(err) == connect.CodeAborted:
		return 0, ErrRosterIncomplete
	case err != nil:
		return 0, cmp.Or(a.undone(err), err)
	case response.GetApplied() && !a.Declared && !response.GetWholeRoster():
		return 0, errOldCore
	}
	expected := int(response.GetExpected())
	if response.GetApplied() {
		return expected, nil
	}
	late := &StragglersError{Index: a.Index, Expected: expected}
	for _, s := range response.GetStragglers() {
		late.Stragglers = append(late.Stragglers, Straggler{s.GetReceiver(), s.GetReason(), s.GetAppliedIndex()})
	}
	return expected - len(late.Stragglers), late
}

// undone returns nil unless a core says that the command is, or may be, of another history.
func (a Arrival) undone(err error) error {
	return subscribe.FinalError(err, subscribe.Position{Index: a.Index, Epoch: a.Epoch})
}

// Ask waits at a core, and at another if that one fails or hangs. It returns the answer as it came.
// It gives the Arrival an epoch if there is a restore meanwhile.
func (c *Client) Ask(ctx context.Context, a *Arrival) (*v1.AwaitResponse, error) {
	if err := a.Check(); err != nil {
		return nil, err
	}
	until := time.Now().Add(a.Timeout)
	ctx, cancel := context.WithDeadline(ctx, until.Add(roundLimit))
	defer cancel()
	finding, stopFinding := context.WithTimeout(ctx, max(a.Timeout, stream.DeliveryDeadline))
	defer stopFinding()
	var firstEpoch uint64
	for {
		core := c.read(finding)
		if core.err != nil {
			return nil, core.err
		}
		// After a restore during the wait, the index may be another command's.
		firstEpoch = cmp.Or(firstEpoch, core.at.Next.LastEpoch)
		if core.at.Next.LastEpoch != firstEpoch {
			a.Epoch = cmp.Or(a.Epoch, firstEpoch)
		}
		a.Timeout = max(time.Until(until), 0)
		response, err := c.awaitAt(ctx, core.node, *a)
		code := connect.CodeOf(err)
		if err == nil || code == connect.CodeNotFound || code == connect.CodeAborted || a.undone(err) != nil {
			return response, err
		}
		if code != connect.CodeCanceled {
			_ = wake.After(finding, retryAfter) // see below
		}
		if finding.Err() != nil {
			return nil, err
		}
	}
}

// awaitAt makes one call. It cancels that once another core has given a read index in this one's place,
// unless so little time is left that the answer is due.
func (c *Client) awaitAt(ctx context.Context, core string, a Arrival) (*v1.AwaitResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		watching, stop := context.WithTimeout(ctx, a.Timeout-watchEvery)
		defer stop()
		for wake.After(watching, watchEvery) == nil {
			if other := c.read(watching); other.err == nil && other.node != core {
				cancel()
			}
		}
	}()
	service := tidewaterv1connect.NewAwaitServiceClient(c.HTTP, "https://"+core, connect.WithReadMaxBytes(transport.MaxFrameBytes))
	response, err := service.Await(ctx, connect.NewRequest(&v1.AwaitRequest{
		Index: a.Index, Epoch: a.Epoch, Name: a.Name, Zone: a.Zone, TimeoutMs: uint32(a.Timeout.Milliseconds()),
		Declared: a.Declared,
	}))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}
