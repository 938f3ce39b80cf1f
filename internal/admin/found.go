package admin

// Beginning the history that formatted or restored cores wait for. record.Past.Next has the rule.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

// foundEvery is the pause between two rounds of questions to the cores.
const foundEvery = stream.DeliveryDeadline / 40

// Founded is what came of Found.
type Founded struct {
	// Epoch is that of the cores that serve. Signed says that Found has begun it.
	Epoch  stream.Epoch
	Signed bool
	// Ended names the cores that it has replaced, and Silent has the addresses that did not answer.
	Ended, Silent []string
}

// historyAnswer is what the core at one address says. It has no response if that was silent.
type historyAnswer struct {
	*v1.GetHistoryResponse
	at        string
	bootstrap record.Bootstrap
	// offer is zero for a core of an earlier release.
	offer record.Offer
	err   error
}

func (a historyAnswer) serves() bool { return a.err == nil && a.GetWaitingFor() == "" }

// holds reports whether the core has a history that it serves, or may serve again.
func (a historyAnswer) holds() bool {
	return a.err == nil && a.bootstrap.Stage == record.Founded && !a.GetEnded()
}

// founder is one run of Found.
type founder struct {
	client      Client
	folder      *Folder
	revocations []byte
	renewals    []identity.Certificate
	consent     func(serving, silent []string) error
	// given are the operator's addresses. The drafts' lists add to them in addresses.
	given, addresses []string
	answers          []historyAnswer
	// renewed has the addresses that have taken the renewals.
	renewed []string
	// start is when the run began, or had consent.
	start     time.Time
	consented bool
	// handed is the bootstrap record that the run has last given to the cores.
	handed record.Bootstrap
}

// Found begins a history with the cores that are formatted or restored, and returns once they serve it. They get the
// authority's revocations first. It then tells every core that it can reach, which stops those of earlier
// histories. That last step is all that it does if no core waits, so it is safe to repeat. It asks consent before it signs
// while other cores still run an earlier history, or silent ones could, and takes any error for a no.
func (c Client) Found(ctx context.Context, folder *Folder, cores []string, patience time.Duration, consent func(serving, silent []string) error) (Founded, error) {
	revocations, err := folder.Revocations()
	if err != nil {
		return Founded{}, err
	}
	f := &founder{client: c, folder: folder, revocations: revocations, consent: consent, given: cores, addresses: slices.Clone(cores)}
	f.renewals, _ = folder.Renewals() // A folder that was rebuilt may have no credentials.
	for f.start = time.Now(); ; {
		f.ask(ctx)
		f.renew(ctx)
		next, obstacle := folder.nextBootstrap(f.offers())
		late := time.Since(f.start) > patience
		switch {
		case errors.Is(obstacle, record.ErrUnlike) || errors.As(obstacle, new(folderError)):
			return Founded{}, errors.New(Plain(obstacle.Error()))
		case f.isDone(obstacle, late):
			return f.finish(ctx)
		case late:
			return Founded{}, f.explain(obstacle)
		case obstacle == nil:
			err = f.begin(ctx, next)
		}
		if err := errors.Join(err, wake.After(ctx, foundEvery)); err != nil {
			return Founded{}, err
		}
	}
}

// isDone reports whether cores serve, and none is about to begin another history.
func (f *founder) isDone(obstacle error, late bool) bool {
	served := f.served()
	if f.handed.Stage != record.Blank {
		told := f.client.Credentials.History() // which finish passes on
		return min(served.Epoch.Number, told.Epoch.Number) >= f.handed.Epoch.Number
	}
	// A silent core may be one that is about to wait.
	return served.Stage == record.Founded && errors.Is(obstacle, record.ErrNoDraft) && (late || len(f.unreachable()) == 0)
}

// served returns the bootstrap record of the latest history that a core serves, or the zero one.
func (f *founder) served() (latest record.Bootstrap) {
	for _, a := range f.answers {
		if a.serves() && a.bootstrap.Epoch.Number > latest.Epoch.Number {
			latest = a.bootstrap
		}
	}
	return latest
}

// begin hands the drafts their bootstrap record, after the revocations. It signs one unless next is signed already.
func (f *founder) begin(ctx context.Context, next record.Bootstrap) error {
	if next.Manifest.Signature != "" {
		f.hand(ctx, next)
		return nil
	}
	if err := f.askConsent(next); err != nil {
		return err
	}
	for _, o := range f.client.Revoke(ctx, f.drafts(), f.revocations) {
		if o.Err != nil {
			return nil // The next round shows why.
		}
	}
	// Another run must not sign between this one's questions and its answer.
	lock, err := f.folder.lock()
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }() // which the end of the process does too
	met := f.offers()
	f.answers = f.askAt(ctx, f.addressesWhere(func(a historyAnswer) bool { return a.err == nil }))
	same := func(a, b record.Offer) bool { return a.Founder == b.Founder && a.Bootstrap == b.Bootstrap }
	if !slices.EqualFunc(met, f.offers(), same) {
		return nil
	}
	next, err = f.folder.nextBootstrap(f.offers())
	if err == nil {
		next, err = f.folder.signBootstrap(next)
	}
	if err == nil {
		f.hand(context.WithoutCancel(ctx), next) // What is recorded has ended the earlier histories.
	}
	return err
}

func (f *founder) hand(ctx context.Context, bootstrap record.Bootstrap) {
	f.handed = bootstrap
	request := &v1.AuthorizeHistoryRequest{Charter: bootstrap.Append(nil)}
	f.callHistory(ctx, f.drafts(), func(ctx context.Context, core tidewaterv1connect.HistoryServiceClient) error { // The next round shows how it went.
		_, err := core.AuthorizeHistory(ctx, connect.NewRequest(request))
		return err
	})
}

// askConsent asks once about the cores outside a bootstrap record, which could go on with an earlier history.
func (f *founder) askConsent(next record.Bootstrap) error {
	var serving []string
	for _, a := range f.answers {
		if name := Plain(a.GetName()); a.holds() && !slices.Contains(serving, name) {
			serving = append(serving, name)
		}
	}
	// A draft's list may have addresses that only the cores can reach. Those of a backup are where its history ran.
	silent := slices.DeleteFunc(f.unreachable(), func(address string) bool {
		return slices.Contains(next.Manifest.Addresses(), address) || !next.IsRestore() && !slices.Contains(f.given, address)
	})
	unasked, err := f.folder.holders(func(c identity.Certificate) bool {
		answered := slices.ContainsFunc(f.answers, func(a historyAnswer) bool { return a.GetName() == c.Name })
		return c.Role == identity.Core && c.Ticket != 0 && !answered
	})
	silent = append(silent, unasked...)
	if err != nil || f.consented || len(serving)+len(silent) == 0 {
		return err
	}
	err = f.consent(serving, silent)
	f.consented, f.start = err == nil, time.Now()
	return err
}

func (f *founder) callHistory(ctx context.Context, addresses []string, call func(context.Context, tidewaterv1connect.HistoryServiceClient) error) []Outcome {
	ctx, cancel := context.WithTimeout(ctx, stream.DeliveryDeadline)
	defer cancel()
	return callEach(ctx, f.client, addresses, tidewaterv1connect.NewHistoryServiceClient,
		func(ctx context.Context, core tidewaterv1connect.HistoryServiceClient) (uint64, error) {
			return 0, call(ctx, core)
		})
}

// ask renews the answers. It also asks at the addresses that drafts have for the others.
func (f *founder) ask(ctx context.Context) {
	f.answers = nil
	for len(f.answers) < len(f.addresses) {
		f.answers = append(f.answers, f.askAt(ctx, f.addresses[len(f.answers):])...)
		for _, o := range f.offers() {
			for _, hint := range o.Cores {
				if o.Founder != 0 && hint.Address != "" && !slices.Contains(f.addresses, hint.Address) {
					f.addresses = append(f.addresses, hint.Address)
				}
			}
		}
	}
}

func (f *founder) askAt(ctx context.Context, addresses []string) []historyAnswer {
	answers := make([]historyAnswer, len(addresses))
	var calls sync.WaitGroup
	for i, address := range addresses {
		calls.Go(func() {
			a := &answers[i]
			a.at = address
			a.err = f.callHistory(ctx, []string{address}, func(ctx context.Context, core tidewaterv1connect.HistoryServiceClient) error {
				r, err := core.GetHistory(ctx, connect.NewRequest(&v1.GetHistoryRequest{}))
				if err != nil {
					return err
				}
				a.GetHistoryResponse = r.Msg
				a.bootstrap = record.ReadFounding(codec.NewReader(r.Msg.GetCharter()))
				a.offer = record.ReadOffer(codec.NewReader(r.Msg.GetOffer()))
				a.offer.At = address
				_, err = f.client.Credentials.AddHistory(r.Msg.GetHistory())
				return err
			})[0].Err
		})
	}
	calls.Wait()
	return answers
}

func (f *founder) offers() (offers []record.Offer) {
	for _, a := range f.answers {
		if a.err == nil && a.offer.Name != "" {
			offers = append(offers, a.offer)
		}
	}
	return offers
}

func (f *founder) addressesWhere(keep func(historyAnswer) bool) (addresses []string) {
	for _, a := range f.answers {
		if keep(a) {
			addresses = append(addresses, a.at)
		}
	}
	return addresses
}

func (f *founder) drafts() []string {
	return f.addressesWhere(func(a historyAnswer) bool { return a.err == nil && a.offer.Founder != 0 })
}

// unreachable returns the silent addresses, but for those of revoked cores, which finish does reach.
func (f *founder) unreachable() []string {
	return f.addressesWhere(func(a historyAnswer) bool { return a.err != nil && !errors.Is(a.err, identity.ErrNoLongerTrusted) })
}

// renew hands the renewals, which a backup lacks, to each core that has turned up. Its own file may have expired.
func (f *founder) renew(ctx context.Context) {
	lacking := f.addressesWhere(func(a historyAnswer) bool {
		up := a.err == nil || errors.Is(a.err, identity.ErrExpired)
		return up && len(f.renewals) > 0 && !slices.Contains(f.renewed, a.at)
	})
	for _, outcome := range f.client.HandRenewals(ctx, lacking, f.renewals) {
		if outcome.Err == nil {
			f.renewed = append(f.renewed, outcome.Address)
		}
	}
}

// finish hands the highest history to every core that answers, also to revoked ones, which nobody else dials.
// It fails unless that is the one which the cores serve, and the last that the authority has begun.
func (f *founder) finish(ctx context.Context) (_ Founded, err error) {
	history := f.client.Credentials.History()
	f.client.Credentials, err = f.client.Credentials.WithoutRevocations()
	if err != nil {
		return Founded{}, err
	}
	result := Founded{Epoch: f.served().Epoch, Signed: f.handed.Stage != record.Blank, Silent: f.unreachable()}
	answering := f.addressesWhere(func(a historyAnswer) bool { return !slices.Contains(result.Silent, a.at) })
	f.client.Revoke(ctx, answering, slices.Concat(f.revocations, identity.HistoryPEM(history)))
	for _, a := range f.askAt(ctx, answering) {
		if name := Plain(a.GetName()); a.GetEnded() && !slices.Contains(result.Ended, name) {
			result.Ended = append(result.Ended, name)
		}
	}
	past, err := f.folder.past()
	if past.Replaces(result.Epoch) || history.Epoch.Number > result.Epoch.Number {
		return result, errors.New("the authority has begun a later history than the one that these cores serve, and they stop for good once any node tells of it. " +
			"To keep their commands, restore every core from one of them. Otherwise bring back the later history's disks, or restore its backup")
	}
	return result, err
}

// explain is the error of a run that has waited in vain.
func (f *founder) explain(obstacle error) error {
	headline := "the cores do not serve the new history yet, and it is safe to run this again"
	switch {
	case !slices.ContainsFunc(f.answers, func(a historyAnswer) bool { return a.err == nil }):
		headline = "no core answers"
	case f.handed.Stage != record.Blank || obstacle == nil:
	case errors.Is(obstacle, record.ErrNoDraft):
		headline = "no core waits for a signature, and none serves"
	default:
		headline = "nothing was signed: " + Plain(obstacle.Error())
	}
	lines := []string{headline + ":"}
	for _, a := range f.answers {
		switch {
		case a.err != nil:
			lines = append(lines, fmt.Sprintf("  %s: %s", Plain(a.at), Plain(a.err.Error())))
		case a.offer.Name == "" && !a.serves():
			lines = append(lines, fmt.Sprintf("  %s: it runs an earlier release; install this one there, and format or restore it again", Plain(a.GetName())))
		default:
			lines = append(lines, fmt.Sprintf("  %s: %s", Plain(a.GetName()), Plain(cmp.Or(a.GetWaitingFor(), "it serves"))))
		}
	}
	return errors.New(strings.Join(lines, "\n"))
}
