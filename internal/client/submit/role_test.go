package submit

import (
	"errors"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
)

func TestCredentialsThatMayNotSubmitAreToldWhichMay(t *testing.T) {
	cluster := identitytest.New(t, 1)
	for _, role := range []identity.Role{identity.Receiver, identity.Reader, identity.Monitor} {
		_, err := Start(Config{Credentials: cluster.File(role, "depot"), Cores: []string{"127.0.0.1:1"}})
		want := "credentials of " + string(role) + " depot, and only a client or an operator may submit"
		if !errors.Is(err, ErrDenied) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v", err)
		}
	}
}
