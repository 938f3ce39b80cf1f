package metrics_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/node/metrics"
)

// The alert for a bare majority is worked out from this metric.
func TestACoreThatIsJoiningIsNotCounted(t *testing.T) {
	cores := []*v1.CorePeer{{Name: "a", Role: "voter"}, {Name: "b", Role: "aside"}, {Name: "c", Role: "covered"}, {Name: "d", Role: "learner"}}
	handler := metrics.Handler(func() *v1.NodeStatus { return &v1.NodeStatus{Agreement: &v1.Agreement{Cores: cores}} })
	answer := httptest.NewRecorder()
	handler.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	if !strings.Contains(answer.Body.String(), "\ntidewater_cores 3\n") {
		t.Errorf("want 3 cores in:\n%s", answer.Body)
	}
}
