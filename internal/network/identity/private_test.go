package identity_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
)

func TestAKeyThatOthersCanReadIsRefused(t *testing.T) {
	cluster := identitytest.New(t, 1)
	core, authority := cluster.File(identity.Core, "core-1"), filepath.Join(t.TempDir(), "authority.pem")
	operator, client := cluster.File(identity.Operator, "operator"), cluster.File(identity.Client, "app")
	secret, err := cluster.Marshal()
	check(t, err)
	check(t, os.WriteFile(authority, secret, 0o600))
	running, err := identity.Load(core)
	check(t, err)

	for mode, private := range map[os.FileMode]bool{0o600: true, 0o400: true, 0o640: os.Geteuid() == 0, 0o660: false, 0o604: false} {
		check(t, os.Chmod(core, mode))
		check(t, os.Chmod(authority, mode))
		check(t, os.Chmod(operator, mode))
		check(t, os.Chmod(client, mode))
		_, clientErr := identity.Load(client)
		_, operatorErr := identity.Load(operator)
		_, coreErr := identity.Load(core)
		_, authorityErr := identity.LoadAuthority(authority)
		for _, err := range []error{coreErr, operatorErr, clientErr, authorityErr, running.Reload()} {
			if private {
				check(t, err)
			} else {
				wantError(t, err, "chmod 600")
			}
		}
	}
}
