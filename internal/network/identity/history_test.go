package identity_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/stream"
)

// historyOf returns a holder's word that an epoch was founded under a manifest of an authority.
func historyOf(t *testing.T, authority *identitytest.Cluster, signer *identity.Credentials, rank, epoch uint64) record.History {
	t.Helper()
	manifest, err := authority.SignManifest(record.Manifest{Rank: rank})
	if err != nil {
		t.Fatal(err)
	}
	history, err := signer.SignHistory(manifest, stream.Epoch{Number: epoch, FirstIndex: 1})
	if err != nil {
		t.Fatal(err)
	}
	return history
}

func TestAHolderKeepsTheHighestHistory(t *testing.T) {
	ours := identitytest.New(t, 1)
	holder, want := ours.Credentials(identity.Client, "app"), record.HistoryID{}
	for _, step := range []struct {
		id   record.HistoryID
		news bool
	}{
		{record.HistoryID{Rank: 1, Epoch: 50}, true},
		{record.HistoryID{Rank: 1, Epoch: 50}, false},
		{record.HistoryID{Rank: 1, Epoch: 60}, true},
		{record.HistoryID{Rank: 2, Epoch: 40}, true}, // A clock has gone back.
		{record.HistoryID{Rank: 1, Epoch: 70}, false},
	} {
		news, err := holder.AddHistory(identity.HistoryPEM(historyOf(t, ours, ours.Core(0), step.id.Rank, step.id.Epoch)))
		if step.news {
			want = step.id
		}
		if got := holder.History().ID(); err != nil || news != step.news || got != want {
			t.Errorf("after %+v it has %+v, with the news %v and the error %v", step.id, got, news, err)
		}
	}
}

func TestAHistoryTakesTheAuthorityAndACore(t *testing.T) {
	ours, theirs := identitytest.New(t, 1), identitytest.New(t, 1)
	good := historyOf(t, ours, ours.Core(0), 2, 50)
	otherRank, otherEpoch := good, good
	otherRank.Manifest.Rank, otherEpoch.Epoch.Number = 3, 51
	for name, history := range map[string]record.History{
		"a manifest that nobody has founded": {Manifest: good.Manifest},
		"another authority":                  historyOf(t, theirs, ours.Core(0), 2, 50),
		"another cluster's core":             historyOf(t, ours, theirs.Core(0), 2, 50),
		"a receiver's word":                  historyOf(t, ours, ours.Credentials(identity.Receiver, "depot"), 2, 50),
		"an operator's word":                 historyOf(t, ours, ours.Credentials(identity.Operator, "admin"), 2, 50),
		"a changed rank":                     otherRank,
		"a changed epoch":                    otherEpoch,
	} {
		holder := ours.Credentials(identity.Client, "app")
		if news, err := holder.AddHistory(identity.HistoryPEM(history)); news || err == nil || holder.History() != (record.History{}) {
			t.Errorf("%s is taken, or gives no error: %v", name, err)
		}
	}
}

func TestARevokedCoresWordOfAHistoryGivesWay(t *testing.T) {
	ours := identitytest.New(t, 3)
	byRevoked, byOther := historyOf(t, ours, ours.Core(0), 2, 50), historyOf(t, ours, ours.Core(1), 2, 50)
	revocation, err := ours.Revoke("core-1", time.Now())
	if err != nil {
		t.Fatal(err)
	}
	early, late := ours.Credentials(identity.Client, "early"), ours.Credentials(identity.Client, "late")
	if news, err := early.AddHistory(identity.HistoryPEM(byRevoked)); !news {
		t.Fatalf("a core's word is not taken: %v", err)
	}
	for _, holder := range []*identity.Credentials{early, late} {
		if _, err := holder.AddRevocations(revocation); err != nil {
			t.Fatal(err)
		}
		if news, err := holder.AddHistory(identity.HistoryPEM(byRevoked)); news || err != nil {
			t.Errorf("the revoked core's word gives the news %v and the error %v", news, err)
		}
		if _, err := holder.AddHistory(identity.HistoryPEM(byOther)); err != nil || holder.History() != byOther {
			t.Errorf("%s has no word that others would take: %v", holder.Self().Name, err)
		}
	}
}
