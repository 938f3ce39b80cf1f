package admin_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/network/identity"
)

func TestAClockThatIsSetBackAltersNoRevocation(t *testing.T) {
	type step = func(*admin.Folder, *identity.Credentials) error
	names := []string{"core-1"}
	reissue := func(f *admin.Folder, _ *identity.Credentials) error {
		return f.Issue(identity.Request{Role: identity.Core}, names, true)
	}
	revoke := func(keepLatest bool) step {
		return func(f *admin.Folder, operator *identity.Credentials) error {
			_, err := f.Revoke(operator, names, keepLatest)
			return err
		}
	}
	remove := func(file string) step {
		return func(f *admin.Folder, _ *identity.Credentials) error {
			return os.Remove(filepath.Join(filepath.Dir(f.CredentialsFile("")), file))
		}
	}
	for name, steps := range map[string][]step{
		"revoke in a folder of v0.4.0":     {remove("../issued.json"), revoke(false), reissue},
		"revoke a file that was taken out": {remove("core-1.pem"), revoke(false), reissue},
		"keep the latest":                  {reissue, revoke(true)},
		"replace": {func(f *admin.Folder, _ *identity.Credentials) error {
			return f.Replace(identity.Request{Name: names[0]}, "192.0.2.1:7400")
		}},
	} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(10 * time.Minute)
			if _, err := admin.CreateFolder(dir, "test", []string{"core-1", "core-2", "core-3"}); err != nil {
				t.Fatal(err)
			}
		})
		synctest.Test(t, func(t *testing.T) { // Its clock starts anew.
			folder, openErr := admin.OpenFolder(dir)
			operator, operatorErr := identity.Load(folder.CredentialsFile(admin.FirstOperator))
			old, err := identity.Load(folder.CredentialsFile(names[0]))
			for _, do := range steps {
				err = errors.Join(err, do(folder, operator))
			}
			fresh, freshErr := identity.Load(folder.CredentialsFile(names[0]))
			if err := errors.Join(openErr, operatorErr, err, freshErr); err != nil {
				t.Fatal(name, err)
			}
			_, err = operator.AddRevocations(fresh.Revocations())
			if err != nil || operator.CheckRevoked(old.Self()) == nil || operator.CheckRevoked(fresh.Self()) != nil {
				t.Errorf("%s: the old file gives %v, and the new one %v: %v",
					name, operator.CheckRevoked(old.Self()), operator.CheckRevoked(fresh.Self()), err)
			}
		})
	}
}

func TestAFastClockPostdatesNoOtherName(t *testing.T) {
	dir := t.TempDir()
	var folder *admin.Folder
	synctest.Test(t, func(t *testing.T) {
		var err error
		if folder, err = admin.CreateFolder(dir, "test", []string{"core-1"}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(12 * time.Hour)
		if err := folder.Issue(identity.Request{Role: identity.Client}, []string{"west"}, false); err != nil {
			t.Fatal(err)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		operator, err := identity.Load(folder.CredentialsFile(admin.FirstOperator))
		if err == nil {
			_, err = folder.Revoke(operator, []string{"core-1"}, false)
		}
		if err != nil || operator.RevocationsByName()["core-1"].UpTo > time.Now().UnixNano() {
			t.Errorf("the revocation reaches into the future, or failed: %v", err)
		}
	})
}
