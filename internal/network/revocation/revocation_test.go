package revocation

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/quota"
)

func TestANoticeDoesNotWaitForTheDisk(t *testing.T) {
	cluster, dataDir := identitytest.New(t, 1), t.TempDir()
	k := Open(cluster.Credentials(identity.Receiver, "depot"), &quota.Connections{}, dataDir, slog.New(slog.DiscardHandler))
	notice, err := cluster.Revoke("thief", time.Now())
	if err == nil {
		err = k.Hear(notice)
	}
	if err != nil {
		t.Fatal(err)
	}
	if saved, _ := Read(dataDir); k.Held() != 1 || len(saved) > 0 {
		t.Errorf("%d names are revoked, and the caller has written %d bytes", k.Held(), len(saved))
	}
	ended, end := context.WithCancel(t.Context())
	end()
	k.keepSaved(ended)
	if saved, err := Read(dataDir); !bytes.Equal(saved, notice) {
		t.Errorf("at the end the file has\n%s%v", saved, err)
	}
}
