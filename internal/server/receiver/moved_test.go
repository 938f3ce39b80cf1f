package receiver

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/loopback"
)

func TestSavedCoresCountOnlyInTheirCluster(t *testing.T) {
	addresses, release, err := loopback.Reserve(2, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	given, saved, dir := addresses[0], addresses[1], t.TempDir()
	// Format 4 names no cluster.
	if err := os.WriteFile(filepath.Join(dir, coresFile), []byte(saved+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	first := identitytest.New(t, 1).Credentials(identity.Receiver, "depot")
	second := identitytest.New(t, 1).Credentials(identity.Receiver, "depot")
	for _, start := range []struct {
		name        string
		credentials *identity.Credentials
		want        []string
		told        string
	}{
		{"after an upgrade", first, addresses, saved},
		{"in another cluster", second, []string{given}, saved},
		{"after a restart there", second, addresses, given},
	} {
		config := node.Config{Credentials: start.credentials, Listen: "127.0.0.1:0", DataDir: dir}
		r, err := Start(t.Context(), Config{Node: config, Seeds: []string{given}})
		if err != nil {
			t.Fatal(err)
		}
		if got := r.seeds.all(); !slices.Equal(got, start.want) {
			t.Errorf("%s it dials %v, want %v", start.name, got, start.want)
		}
		r.seeds.learn([]string{start.told})
		if err := r.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
