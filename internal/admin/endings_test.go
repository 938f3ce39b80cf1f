package admin

import (
	"strings"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
)

func TestARemovalKeepsItsDateAndLeavesNoPlaceForASpare(t *testing.T) {
	f, err := CreateFolder(t.TempDir(), "test", []string{"East"})
	check(t, err)
	former, operator := holderIn(t, f, "East").Self(), holderIn(t, f, FirstOperator)
	remove := func() {
		_, err := f.record(operator, func() ([]byte, error) { return f.removalOf("East") })
		check(t, err)
	}
	remove()
	first := identity.EndingOf(operator.RevocationsByName(), "East", former.Issued)
	if err := f.Replace(identity.Request{Name: "East"}, "spare:7400"); err == nil || !strings.Contains(err.Error(), "was removed") {
		t.Errorf("a spare for a removed core: %v", err)
	}
	time.Sleep(2 * time.Millisecond) // so that the next date differs
	remove()
	check(t, f.Issue(identity.Request{Role: identity.Core}, []string{"East"}, true))
	check(t, f.Replace(identity.Request{Name: "East"}, "spare:7400"))
	spare := holderIn(t, f, "East")
	if got := identity.EndingOf(spare.RevocationsByName(), "East", former.Issued); got != first || got.Revoked || got.Removed.IsZero() {
		t.Errorf("the ending was %+v, and is %+v", first, got)
	}
	if got := identity.EndingOf(spare.RevocationsByName(), "East", spare.Self().Issued); got != (identity.Ending{}) || spare.RevokedNames() != 1 {
		t.Errorf("the spare has the ending %+v, and knows of %d revoked names", got, spare.RevokedNames())
	}
}

func TestACoreWithoutAListDoesNotHoldUpTheFirstChange(t *testing.T) {
	knowing := func(name, address string) Node {
		agreement := &v1.Agreement{Cores: []*v1.CorePeer{{Name: "east", Address: address}}}
		return Node{Name: name, Detail: Detail{&v1.NodeStatus{Agreement: agreement}}}
	}
	if unasked, err := compareAddresses([]Node{knowing("added", ""), knowing("east", "east:7400")}); unasked != "" || err != nil {
		t.Errorf("it lacks an answer of %q: %v", unasked, err)
	}
}
