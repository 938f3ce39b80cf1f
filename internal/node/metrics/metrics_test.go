package metrics_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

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

func TestTheTimeToCommitIsAHistogram(t *testing.T) {
	var times metrics.Durations
	for _, d := range []time.Duration{time.Millisecond, 3 * time.Millisecond, time.Minute} {
		times.Add(d)
	}
	handler := metrics.Handler(func() *v1.NodeStatus { return &v1.NodeStatus{Agreement: &v1.Agreement{CommitTimes: times.Describe()}} })
	answer := httptest.NewRecorder()
	handler.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	for _, want := range []string{`bucket{le="0.001"} 1`, `bucket{le="0.002"} 1`, `bucket{le="8.192"} 2`, `bucket{le="+Inf"} 3`, "sum 60.004"} {
		if !strings.Contains(answer.Body.String(), "\ntidewater_commit_seconds_"+want+"\n") {
			t.Errorf("want %s in:\n%s", want, answer.Body)
		}
	}
}
