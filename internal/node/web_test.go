package node

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
)

func TestMetricsAndReadinessFollowTheStatus(t *testing.T) {
	cluster := identitytest.New(t, 3)
	n := start(t, Config{Credentials: cluster.Core(0)})
	var recovered atomic.Bool
	n.Describe(func(s *v1.NodeStatus) {
		if !recovered.Load() {
			s.WaitingFor = "waiting for core-2"
		}
		s.LastIndex, s.Counters.PullsSent = 77, 5
		s.Agreement = &v1.Agreement{Leading: true, Cores: []*v1.CorePeer{{Name: "core-2", Connected: true}, {Name: "core-3"}}}
		AddReadings(s, []estimate.Reading{{Name: "patience_seconds", Value: 0.25, Basis: "gap_seconds", BasisValue: 0.125}})
	})
	monitor := holder(cluster, identity.Monitor)
	expect := func(path string, wantCode int, lines ...string) {
		t.Helper()
		code, answer, err := request(t.Context(), n, monitor, path, "")
		check(t, err)
		for _, line := range lines {
			if code != wantCode || !strings.Contains(answer, line+"\n") {
				t.Errorf("%s gave %d, want %d and the line %q, in:\n%s", path, code, wantCode, line, answer)
			}
		}
	}

	expect("/healthz", http.StatusOK, "alive")
	expect("/readyz", http.StatusServiceUnavailable, "waiting for core-2")
	expect("/metrics", http.StatusOK,
		"tidewater_ready 0", "tidewater_last_index 77", "tidewater_leading 1", "tidewater_pulls_sent_total 5",
		`tidewater_core_connected{core="core-2"} 1`, `tidewater_core_connected{core="core-3"} 0`,
		`tidewater_tuned{basis="gap_seconds",setting="patience_seconds"} 0.25`,
		`tidewater_tuned_basis{basis="gap_seconds",setting="patience_seconds"} 0.125`)
	recovered.Store(true)
	expect("/readyz", http.StatusOK, "ready")
	expect("/metrics", http.StatusOK, "tidewater_ready 1")
}
