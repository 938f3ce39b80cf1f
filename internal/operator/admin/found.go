package admin

// Signing the history that formatted or restored cores wait to found.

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
	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

// Founded is what came of Found.
type Founded struct {
	// History is the highest that any core has. Signed says that Found signed its manifest.
	History record.History
	Signed  bool
	// Ended names the cores that it has replaced, and Silent has the addresses that did not answer.
	Ended, Silent []string
}

// historyAnswer is what the core at one address says. It has no response if that was silent.
type historyAnswer struct {
	*v1.GetHistoryResponse
	at  string
	err error
}

// founder is one run of Found.
type founder struct {
	client      Client
	folder      *Folder
	revocations []byte
	consent     func(serving, silent []string) error
	addresses   []string
	answers     []historyAnswer
	// renewed has the addresses that have taken the renewals.
	renewed []string
	// start is when the run began, or had consent.
	start time.Time
	// manifest is the latest that it has signed, and firstRank that of the first.
	manifest  record.Manifest
	firstRank uint64
}

// Found signs a manifest for the cores that wait for one, and returns once they have founded it. They get the
// authority's revocations first. It then tells every core that it can reach, which stops those of earlier
// histories. That last step is all that it does if no core waits, so it is safe to repeat. It asks consent before it signs
// while other cores still serve, or silent ones could, and takes any error for a no.
func (c Client) Found(ctx context.Context, folder *Folder, cores []string, patience time.Duration, consent func(serving, silent []string) error) (Founded, error) {
	revocations, err := folder.Revocations()
	if err != nil {
		return Founded{}, err
	}
	f := &founder{client: c, folder: folder, revocations: revocations, consent: consent, addresses: slices.Clone(cores)}
	renewals, _ := folder.Renewals() // A folder that was rebuilt may have no credentials.
	for f.start = time.Now(); ; {
		f.ask(ctx)
		if err := f.noteCharters(); err != nil {
			return Founded{}, err
		}
		f.renew(ctx, renewals)
		waiting := f.waiting()
		if f.founded() {
			result, err := f.announce(ctx)
			return result, errors.Join(err, f.checkNotOutranked(result.History))
		}
		late := time.Since(f.start) > patience
		// A silent core may be one that is about to wait, and those that have just founded are about to serve.
		if f.firstRank == 0 && len(waiting) == 0 && (late || len(f.silent()) == 0 && len(f.serving()) > 0) {
			result, err := f.announce(ctx)
			return result, errors.Join(err, f.checkAnyServes(), f.checkNotOutranked(result.History))
		}
		if late {
			return Founded{}, fmt.Errorf("the cores have not founded the history yet, and it is safe to run this again:\n%s", f.describe())
		}
		if len(waiting) > 0 {
			err = f.authorize(ctx, waiting, time.Since(f.start) < patience/2)
		}
		if err := errors.Join(err, wake.After(ctx, listGrace)); err != nil {
			return Founded{}, err
		}
	}
}

// founded reports whether the cores have founded what this run has signed for. They may have
// pledged under an earlier run's manifest just before they got this one's.
func (f *founder) founded() bool {
	counting := f.client.Credentials.History().Manifest
	underEarlier := counting.Origin.SamePlace(f.manifest.Origin) && len(f.serving()) > 0 && len(f.waiting()) == 0
	return f.firstRank > 0 && (counting.Rank >= f.firstRank || underEarlier)
}

func (f *founder) callHistory(ctx context.Context, addresses []string, call func(context.Context, tidewaterv1connect.HistoryServiceClient) error) []Outcome {
	ctx, cancel := context.WithTimeout(ctx, stream.Promise)
	defer cancel()
	return callEach(ctx, f.client, addresses, tidewaterv1connect.NewHistoryServiceClient,
		func(ctx context.Context, core tidewaterv1connect.HistoryServiceClient) (uint64, error) {
			return 0, call(ctx, core)
		})
}

// ask renews the answers. It also asks at the addresses that waiting cores have for the others.
func (f *founder) ask(ctx context.Context) {
	f.answers = nil
	for len(f.answers) < len(f.addresses) {
		f.answers = append(f.answers, f.askAt(ctx, f.addresses[len(f.answers):])...)
		for _, a := range f.waiting() {
			for _, address := range a.wanted().Addresses() {
				if !slices.Contains(f.addresses, address) {
					f.addresses = append(f.addresses, address)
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
				if err == nil {
					a.GetHistoryResponse = r.Msg
					_, err = f.client.Credentials.AddHistory(r.Msg.GetHistory())
				}
				return err
			})[0].Err
		})
	}
	calls.Wait()
	return answers
}

func (a historyAnswer) wanted() record.Manifest {
	return record.ReadManifest(codec.NewReader(a.GetWantedManifest()))
}

// charter is zero for a core of v0.4.0.
func (a historyAnswer) charter() record.Charter {
	return record.ReadFounding(codec.NewReader(a.GetCharter()))
}

// noteCharters lets a later restore recall the histories that it undoes, and a later run what outranks a plain format.
func (f *founder) noteCharters() error {
	if err := f.folder.noteFounded(f.client.Credentials.History()); err != nil {
		return err
	}
	return f.folder.updatePast(func(past *record.Past) {
		for _, a := range f.answers {
			past.Note(a.charter())
		}
	})
}

func (f *founder) waiting() []historyAnswer {
	return slices.DeleteFunc(slices.Clone(f.answers), func(a historyAnswer) bool { return a.GetWantedManifest() == nil })
}

// isFounded reports whether a draft has only yet to hear that its history is founded.
func (f *founder) isFounded(draft record.Charter) bool {
	return slices.ContainsFunc(f.answers, func(a historyAnswer) bool {
		theirs := a.charter()
		return theirs.Stage == record.Founded && theirs.HasFounders(draft)
	})
}

func (f *founder) serving() (names []string) {
	for _, a := range f.answers {
		if name := Plain(a.GetName()); a.err == nil && a.GetWaitingFor() == "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

func (f *founder) silent() (addresses []string) {
	for _, a := range f.answers {
		if a.err != nil {
			addresses = append(addresses, a.at)
		}
	}
	return addresses
}

// unreachable returns the silent addresses, but for those of revoked cores, which announce does reach.
func (f *founder) unreachable() (addresses []string) {
	for _, a := range f.answers {
		if a.err != nil && !errors.Is(a.err, identity.ErrNoLongerTrusted) {
			addresses = append(addresses, a.at)
		}
	}
	return addresses
}

// silentMajority returns the unreachable addresses, if cores there could go on with an earlier history by themselves.
// One that the manifest lacks shows that their list has changed since the backup, so any number could. Without such
// an address, it adds the names of the cores that the authority has added since, and that have not answered.
func (f *founder) silentMajority(wanted record.Manifest) ([]string, error) {
	silent, listed := f.unreachable(), wanted.Addresses()
	if slices.ContainsFunc(silent, func(address string) bool { return !slices.Contains(listed, address) }) {
		return silent, nil
	}
	unasked, err := f.folder.addedCores(func(name string) bool {
		return slices.ContainsFunc(wanted.Cores[:], func(hint record.Hint) bool { return hint.Name == name }) ||
			slices.ContainsFunc(f.answers, func(a historyAnswer) bool { return a.GetName() == name })
	})
	if len(silent) > len(listed)/2 || len(unasked) > 0 {
		return append(silent, unasked...), err
	}
	return nil, err
}

// renew hands the renewals, which a backup lacks, to each core that has turned up. Its own file may have expired.
func (f *founder) renew(ctx context.Context, renewals []identity.Certificate) {
	var lacking []string
	for _, a := range f.answers {
		up := a.err == nil || errors.Is(a.err, identity.ErrExpired)
		if up && len(renewals) > 0 && !slices.Contains(f.renewed, a.at) {
			lacking = append(lacking, a.at)
		}
	}
	for _, outcome := range f.client.HandRenewals(ctx, lacking, renewals) {
		if outcome.Err == nil {
			f.renewed = append(f.renewed, outcome.Address)
		}
	}
}

func (f *founder) checkAnyServes() error {
	if len(f.silent()) == len(f.answers) {
		return fmt.Errorf("no core answers:\n%s", f.describe())
	}
	if len(f.serving()) == 0 {
		return fmt.Errorf("no core waits for a signature, and none serves:\n%s", f.describe())
	}
	return nil
}

func (f *founder) checkNotOutranked(history record.History) error {
	if history.Manifest.Rank != record.FirstRank {
		return nil
	}
	known, err := f.folder.outranking()
	if err != nil {
		return err
	}
	outranked := known.outrank(history.Epoch.Number)
	err = f.folder.updatePast(func(past *record.Past) { outranked = outranked || past.Outranks(history) })
	if outranked {
		return errors.New("the authority has signed for a history that outranks the one that these cores serve, and they stop for good once any node tells of its founding. " +
			"To keep their commands, restore every core from one of them. To start over, use 'tidewater format --authority'")
	}
	if slices.Contains(known, signedFormat) { // Nobody tells the authority whether that was founded.
		return errors.New("cannot tell whether these cores will last: their history is unsigned, and the authority has signed a 'tidewater format --authority'. " +
			"If no cores ever served from that format, all is well, and these need no 'found'. " +
			"Otherwise it outranks their history, and they stop for good once any node tells of it: to keep their commands, restore every core from one of them")
	}
	return err
}

// authorize hands the waiting cores a manifest. It signs another whenever a core has turned up at a new address.
// While it is early, it would rather wait for silent cores than ask about them.
func (f *founder) authorize(ctx context.Context, waiting []historyAnswer, early bool) error {
	wanted, draft := waiting[0].wanted(), waiting[0].charter()
	var addresses []string
	for _, a := range waiting {
		theirs := a.wanted()
		draft = draft.WithFounders(a.charter())
		if theirs.Origin != wanted.Origin && a.charter().AmendedAs(draft).Origin() != wanted.Origin {
			return unlike(waiting[0], a)
		}
		wanted.Rank, addresses = max(wanted.Rank, theirs.Rank), append(addresses, a.at)
	}
	if draft.Stage == record.Drafted && f.isFounded(draft) {
		return nil
	}
	if f.firstRank > 0 && f.manifest.Origin.SamePlace(wanted.Origin) {
		wanted.Cores, wanted.Moved = f.manifest.Cores, f.manifest.Moved
	}
	for _, a := range waiting {
		for place, hint := range a.wanted().Cores {
			known := wanted.Cores[place]
			wanted.Moved = wanted.Moved || (hint.Since != known.Since && hint.Address != known.Address)
			if hint.Since > known.Since {
				wanted.Cores[place] = hint
			}
		}
	}
	wanted.Rank = max(wanted.Rank, f.client.Credentials.History().Manifest.Rank)
	for place, hint := range wanted.Cores {
		wanted.Cores[place].Address = f.addressOf(hint)
		wanted.Moved = wanted.Moved || wanted.Cores[place] != hint
	}
	silent, err := f.silentMajority(wanted)
	if err != nil {
		return err
	}
	if serving := f.serving(); len(serving)+len(silent) > 0 && f.firstRank == 0 {
		if len(serving) == 0 && early {
			return nil
		}
		if err := f.consent(serving, silent); err != nil {
			return err
		}
		f.start = time.Now()
	}
	return f.hand(ctx, addresses, wanted, draft)
}

// unlike is the error for two cores whose drafts differ. A draft does not say which release has made it.
func unlike(a, b historyAnswer) error {
	ours, theirs := a.wanted().Origin, b.wanted().Origin
	how := fmt.Sprintf("their logs go on at index %d of epoch %d, and at %d of %d", ours.FirstIndex, ours.Parent, theirs.FirstIndex, theirs.Parent)
	if ours.SamePlace(theirs) {
		how = fmt.Sprintf("their logs differ, although both go on at index %d of epoch %d", ours.FirstIndex, ours.Parent)
	}
	cause := "were not restored from the same backup, or not by the same release"
	if (a.charter() == record.Charter{}) != (b.charter() == record.Charter{}) {
		cause = "run different releases, which can restore even the same backup differently"
	}
	return fmt.Errorf("%s and %s %s: %s. Install the newest release on every core, and then restore them all again, from the same sources",
		Plain(a.GetName()), Plain(b.GetName()), cause, how)
}

// hand gives the cores at some addresses the revocations, and then a manifest. It signs one unless the last is as wanted.
func (f *founder) hand(ctx context.Context, addresses []string, wanted record.Manifest, draft record.Charter) (err error) {
	request := &v1.AuthorizeHistoryRequest{}
	if draft.Amendable() {
		draft, err = f.folder.Amend(draft)
		if err != nil {
			return err
		}
		wanted.Origin, request.Charter = draft.Origin(), draft.AppendFounding(nil)
	}
	if wanted.Origin != f.manifest.Origin || wanted.Cores != f.manifest.Cores || wanted.Moved != f.manifest.Moved {
		f.manifest, err = f.folder.SignNext(wanted)
		if err != nil {
			return err
		}
		f.firstRank = cmp.Or(f.firstRank, f.manifest.Rank)
	}
	request.Manifest = identity.ManifestPEM(f.manifest)
	var informed []string
	for _, o := range f.client.Revoke(ctx, addresses, f.revocations) {
		if o.Err == nil {
			informed = append(informed, o.Address)
		}
	}
	f.callHistory(ctx, informed, func(ctx context.Context, core tidewaterv1connect.HistoryServiceClient) error { // The next round shows how it went.
		_, err := core.AuthorizeHistory(ctx, connect.NewRequest(request))
		return err
	})
	return nil
}

// addressOf keeps a core's address, unless it answers only elsewhere. It then goes by the core's own word.
func (f *founder) addressOf(hint record.Hint) string {
	address := hint.Address
	for _, a := range f.answers {
		if a.err != nil || a.GetEnded() || a.GetName() != hint.Name {
			continue
		}
		if a.at == hint.Address {
			return hint.Address
		}
		address = a.GetAddress()
	}
	return address
}

// announce hands the highest history to every core that answers, also to revoked ones, which nobody else dials.
func (f *founder) announce(ctx context.Context) (_ Founded, err error) {
	history := f.client.Credentials.History()
	f.client.Credentials, err = f.client.Credentials.WithoutRevocations()
	if err != nil {
		return Founded{}, err
	}
	silent := f.unreachable()
	answering := slices.DeleteFunc(slices.Clone(f.addresses), func(address string) bool { return slices.Contains(silent, address) })
	f.client.Revoke(ctx, answering, slices.Concat(f.revocations, identity.HistoryPEM(history)))
	result := Founded{History: history, Signed: f.firstRank > 0, Silent: silent}
	for _, a := range f.askAt(ctx, answering) {
		if name := Plain(a.GetName()); a.GetEnded() && !slices.Contains(result.Ended, name) {
			result.Ended = append(result.Ended, name)
		}
	}
	return result, nil
}

func (f *founder) describe() string {
	var lines []string
	for _, a := range f.answers {
		if a.err != nil {
			lines = append(lines, fmt.Sprintf("  %s: %s", Plain(a.at), Plain(a.err.Error())))
		} else {
			lines = append(lines, fmt.Sprintf("  %s: %s", Plain(a.GetName()), Plain(cmp.Or(a.GetWaitingFor(), "it serves"))))
		}
	}
	return strings.Join(lines, "\n")
}
