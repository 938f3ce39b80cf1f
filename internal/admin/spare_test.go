package admin

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/knownbug"
)

func holderIn(t *testing.T, f *Folder, name string) *identity.Credentials {
	t.Helper()
	credentials, err := identity.Load(f.CredentialsFile(name))
	check(t, err)
	return credentials
}

func TestASpareRevokesAllBeforeItAndOutlastsARenewal(t *testing.T) {
	f, err := CreateFolder(t.TempDir(), "test", []string{"east"})
	check(t, err)
	added := identity.Request{Role: identity.Core, Seat: identity.Seat{Place: 3, Ticket: 7}, Zone: new("west")}
	check(t, f.Issue(added, []string{"added"}, false))
	for _, name := range []string{"east", "added", "added"} {
		running := holderIn(t, f, name)
		former := running.Self()
		check(t, f.Replace(identity.Request{Name: name}, "[::1]:7500"))
		spare := holderIn(t, f, name)
		is := spare.Self()
		if spare.CheckRevoked(former) == nil || spare.CheckRevoked(is) != nil || !is.Spare.Replaces(former.Ticket, former.Spare.Since) {
			t.Errorf("%+v does not replace %+v", is, former)
		}
		if is.Core != former.Core || is.Zone != former.Zone || is.Spare.Address != "[::1]:7500" {
			t.Errorf("the spare for %+v is %+v", former, is)
		}
		if running.Reload() == nil {
			t.Errorf("the running %s has taken its spare's file", name)
		}
		check(t, f.Issue(identity.Request{Role: identity.Core}, []string{name}, true))
		check(t, spare.Reload())
		if got := spare.Self(); got.Spare != is.Spare || !got.Issued.After(is.Issued) {
			t.Errorf("the renewal of %+v is %+v", is, got)
		}
	}
	added.Seat.Ticket++
	check(t, f.Issue(added, []string{"added"}, true))
	if got := holderIn(t, f, "added").Self().Spare; got != (record.Spare{}) {
		t.Errorf("a core that is added anew is the spare %+v", got)
	}
}

func TestARefusedSpareRevokesNothing(t *testing.T) {
	f, err := CreateFolder(t.TempDir(), "test", []string{"east"})
	check(t, err)
	for _, c := range []struct{ name, address, host, want string }{
		{"eats", "spare:7400", "spare", "none of the founders"},
		{FirstOperator, "spare:7400", "spare", "none of the founders"},
		{"east", "0.0.0.0:7400", "spare", "that others can dial"},
		{"east", "spare:port", "spare", "not a host:port"},
		{"east", "spare:7400", "no host", "is no host name"},
	} {
		err := f.Replace(identity.Request{Name: c.name, Hosts: []string{c.host}}, c.address)
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v gives %v", c, err)
		}
	}
	f.requested = identity.RequestedKeys{}
	if err := f.Replace(identity.Request{Name: "east"}, "spare:7400"); err == nil || !strings.Contains(err.Error(), "none of the requests") {
		t.Errorf("a request in another name gives %v", err)
	}
	if _, err := os.Stat(f.dir + "/" + revocationsFile); err == nil {
		t.Error("something is revoked")
	}
}

func TestOnlyItsOwnSpareShutsAMachineOut(t *testing.T) {
	f, err := CreateFolder(t.TempDir(), "test", []string{"a", "b", "c"})
	check(t, err)
	former := holderIn(t, f, "a").Self()
	check(t, f.Replace(identity.Request{Name: "a"}, "unused:7400"))
	check(t, f.Replace(identity.Request{Name: "b"}, "spare:7400"))
	check(t, f.Issue(identity.Request{Role: identity.Receiver}, []string{"depot"}, false))
	check(t, f.Issue(identity.Request{Role: identity.Core}, []string{"a"}, true))
	for _, name := range []string{"a", "b", "depot"} {
		if revoked := holderIn(t, f, name).CheckRevoked(former) != nil; revoked != (name == "a") {
			t.Errorf("the file of %s revokes the machine of a: %v", name, revoked)
		}
	}
}

func TestKeepingAnUnusedSparesFileRevokesNoRunningMachine(t *testing.T) {
	f, err := CreateFolder(t.TempDir(), "test", []string{"a"})
	check(t, err)
	operator := holderIn(t, f, FirstOperator)
	check(t, f.Replace(identity.Request{Name: "a"}, "unused:7400"))
	if _, err := f.Revoke(operator, []string{"a"}, true); err == nil || !strings.Contains(err.Error(), "unused spare") {
		t.Errorf("before the spare has started: %v", err)
	}
	_, err = operator.AddRevocations(holderIn(t, f, "a").Revocations())
	check(t, err)
	_, err = f.Revoke(operator, []string{"a"}, true)
	check(t, err)
}

func TestKeepingAnUnusedSparesFileRevokesNoMachineWhoseFileWasTakenOut(t *testing.T) {
	for name, before := range map[string]func(*Folder, *identity.Credentials){
		"the first machine": func(*Folder, *identity.Credentials) {},
		"an earlier spare": func(f *Folder, operator *identity.Credentials) {
			check(t, f.Replace(identity.Request{Name: "a"}, "runs:7400"))
			_, err := operator.AddRevocations(holderIn(t, f, "a").Revocations())
			check(t, err)
		},
		"a key that the record lacks, as after v0.4.0": func(f *Folder, operator *identity.Credentials) {
			_, err := f.Revoke(operator, []string{"a"}, false)
			check(t, err)
			noted, err := f.issues()
			check(t, err)
			check(t, f.Issue(identity.Request{Role: identity.Core}, []string{"a"}, true))
			check(t, f.saveIssues(noted))
		},
	} {
		f, err := CreateFolder(t.TempDir(), "test", []string{"a"})
		check(t, err)
		operator := holderIn(t, f, FirstOperator)
		before(f, operator)
		running := holderIn(t, f, "a").Self()
		check(t, os.Remove(f.CredentialsFile("a")))
		check(t, f.Replace(identity.Request{Name: "a"}, "unused:7400"))
		_, err = f.Revoke(operator, []string{"a"}, true)
		if err == nil || !strings.Contains(err.Error(), "unused spare") || operator.CheckRevoked(running) != nil {
			t.Errorf("%s runs, and its spare has not started: %v", name, err)
		}
		_, err = operator.AddRevocations(holderIn(t, f, "a").Revocations())
		check(t, err)
		_, err = f.Revoke(operator, []string{"a"}, true)
		check(t, err)
	}
}

// runningSpare returns a folder whose core "a" runs on a spare, and an operator who has heard of that.
func runningSpare(t *testing.T) (*Folder, *identity.Credentials) {
	f, err := CreateFolder(t.TempDir(), "test", []string{"a"})
	check(t, err)
	operator := holderIn(t, f, FirstOperator)
	check(t, f.Replace(identity.Request{Name: "a"}, "runs:7400"))
	_, err = operator.AddRevocations(holderIn(t, f, "a").Revocations())
	check(t, err)
	return f, operator
}

func TestKeepingTheFileOfASpareThatTheRecordLacksRevokesNoRunningMachine(t *testing.T) {
	f, operator := runningSpare(t)
	noted, err := f.issues()
	check(t, err)
	check(t, f.Replace(identity.Request{Name: "a"}, "unused:7400"))
	check(t, f.saveIssues(noted)) // an old copy
	if _, err := f.Revoke(operator, []string{"a"}, true); err == nil || !strings.Contains(err.Error(), "unused spare") {
		t.Errorf("before the second spare has started: %v", err)
	}
}

func TestAKeyIsRotatedAfterASpareWasDiscarded(t *testing.T) {
	f, operator := runningSpare(t)
	oldKey := holderIn(t, f, "a").Self()
	running, err := os.ReadFile(f.CredentialsFile("a"))
	check(t, err)
	check(t, f.Replace(identity.Request{Name: "a"}, "unused:7400"))
	discarded := holderIn(t, f, "a").Self()
	check(t, os.WriteFile(f.CredentialsFile("a"), running, 0o600))
	check(t, f.Issue(identity.Request{Role: identity.Core}, []string{"a"}, true))
	revocations, err := f.Revoke(operator, []string{"a"}, true)
	check(t, err)
	_, err = operator.AddRevocations(revocations)
	check(t, err)
	old, spare, kept := operator.CheckRevoked(oldKey), operator.CheckRevoked(discarded), operator.CheckRevoked(holderIn(t, f, "a").Self())
	if old == nil || spare == nil || kept != nil {
		t.Errorf("the old key: %v; the discarded spare: %v; the new key: %v", old, spare, kept)
	}
}

func TestKeepingAnUnusedSpareOfTheLastReleaseRevokesNoRunningMachine(t *testing.T) {
	f, operator := runningSpare(t)
	running := holderIn(t, f, "a").Self()
	noted, err := f.issues()
	check(t, err)
	check(t, f.Replace(identity.Request{Name: "a"}, "unused:7400"))
	// v0.4.0 keeps no record of issues, and puts the spare's revocation among the folder's own.
	check(t, f.saveIssues(noted))
	check(t, os.WriteFile(filepath.Join(f.dir, revocationsFile), holderIn(t, f, "a").Revocations(), 0o600))
	var failure error
	if _, err := f.Revoke(operator, []string{"a"}, true); err == nil {
		failure = operator.CheckRevoked(running)
	} else if !strings.Contains(err.Error(), "unused spare") {
		t.Fatal(err)
	}
	knownbug.Always(t, "After a `cores replace` by v0.4.0, any `revoke` stops the former machine",
		"untrusted certificate: that of core a is revoked; *", failure)
}
