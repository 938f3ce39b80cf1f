package subscribe

import (
	"crypto/tls"
	"net"
	"testing"
)

func TestOnlyAnAlertAboutCertificatesIsFinal(t *testing.T) {
	const badRecord, badCertificate, internalError, certificateRequired = 20, 42, 80, 116
	for alert, final := range map[tls.AlertError]bool{badRecord: false, badCertificate: true, internalError: false, certificateRequired: true} {
		if AboutCredentials(&net.OpError{Op: "remote error", Err: alert}) != final {
			t.Errorf("%q: want final = %v", alert, final)
		}
	}
}
