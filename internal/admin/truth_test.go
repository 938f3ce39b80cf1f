package admin

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestASlipInTheListOfCoresHidesNoDeadCore(t *testing.T) {
	virtual.Test(t, testASlipInTheListOfCoresHidesNoDeadCore)
}

func testASlipInTheListOfCoresHidesNoDeadCore(t *testing.T) {
	f := newFleetRig(t, 5)
	f.cores[4].stop()
	for twice, want := range map[string]string{
		f.addresses[3]: "core-5: nothing listens",
		"[::ffff:" + strings.Replace(f.addresses[3], ":", "]:", 1): "core-5 is a core too",
	} {
		targets := f.targets()
		targets[4].Address = twice
		eventually(t, "status says that "+want, func() bool {
			return strings.Contains(strings.Join(f.client.Survey(t.Context(), targets, false).Problems, "\n"), want)
		})
	}
}

func TestAReceiverCannotAnswerUnderAnotherName(t *testing.T) {
	virtual.Test(t, testAReceiverCannotAnswerUnderAnotherName)
}

func testAReceiverCannotAnswerUnderAnotherName(t *testing.T) {
	f := newFleetRig(t, 1)
	liar := serve(t, f.Credentials(identity.Receiver, "depot-1"), func(s *v1.NodeStatus) { s.Name = "depot-2" })
	eventually(t, "status names the lie", func() bool {
		r := f.client.Survey(t.Context(), []Target{{Role: identity.Receiver, Address: liar.Address()}}, false)
		if r.Answered() {
			t.Fatalf("status believes it:\n%s", table(t, r))
		}
		return strings.Contains(table(t, r), `it has the credentials of depot-1, and gives the name "depot-2"`)
	})
}

func TestTheFleetShowsARenewedCertificatesDate(t *testing.T) {
	virtual.Test(t, testTheFleetShowsARenewedCertificatesDate)
}

func testTheFleetShowsARenewedCertificatesDate(t *testing.T) {
	f := newFleetRig(t, 1)
	renewed := time.Now().AddDate(2, 0, 0).UTC()
	f.depot("depot", func(s *v1.NodeStatus) { s.CertificateExpiry = timestamppb.New(renewed) })
	if shown := f.await("1 expected, 1 ready").Nodes[1].Detail.GetCertificateExpiry().AsTime(); !shown.Equal(renewed) {
		t.Errorf("the certificate ends at %v, and the fleet's view says %v", renewed, shown)
	}
}

// The alerts compare how many report with how many are expected, where a dead depot would make up for a doubled one.
func TestADoubledDepotCountsAsTroubled(t *testing.T) {
	virtual.Test(t, testADoubledDepotCountsAsTroubled)
}

func testADoubledDepotCountsAsTroubled(t *testing.T) {
	f := newFleetRig(t, 3)
	awaitTrouble := func(what string, want bool) {
		eventually(t, what, func() bool {
			return want == slices.ContainsFunc(f.cores, func(c member) bool { return c.Status().GetFleet().GetTroubled() > 0 })
		})
	}
	f.depot("depot", healthy)
	f.await("1 expected, 1 ready")
	for _, seed := range f.addresses[:2] {
		double := f.depot("depot", healthy, seed)
		awaitTrouble("a core counts the double at "+seed, true)
		double.stop()
		awaitTrouble("the trouble ends with the double", false)
	}
}
