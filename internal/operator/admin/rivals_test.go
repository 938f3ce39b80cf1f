package admin_test

import (
	"net"
	"testing"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/operator/admin"
)

func TestAHangUpShowsAStoppedCoreOnlyAtAConfiguredAddress(t *testing.T) {
	folder, err := admin.CreateFolder(t.TempDir(), "test", []string{"a"})
	if err != nil {
		t.Fatal(err)
	}
	own, err := identity.Load(folder.CredentialsFile("a"))
	if err != nil {
		t.Fatal(err)
	}
	forwarder, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = forwarder.Close() }()
	go func() {
		for reads := false; ; reads = !reads { // With nothing unread, a close is no reset.
			conn, err := forwarder.Accept()
			if err != nil {
				return
			}
			if reads {
				_, _ = conn.Read(make([]byte, 1<<16))
			}
			_ = conn.Close()
		}
	}()
	at := []string{forwarder.Addr().String()}
	for _, given := range [][]string{nil, nil, at, at} {
		old := admin.OldCores{List: facts.Founders(own.Cluster(), "a"), Founders: at, Given: given}
		reason, err := admin.Client{Credentials: own}.WhyNotSign(t.Context(), folder, old)
		if err != nil || (reason == "") != (given == nil) {
			t.Errorf("given %v, the reason is %q, and the error %v", given, reason, err)
		}
	}
}
