package latest

import (
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/node/health"
)

// describe keeps a receiver from being ready while its view refuses, or else a rolling restart would stop the next too soon.
func (s *Server) describe(status *v1.NodeStatus) {
	s.mu.Lock()
	defer s.mu.Unlock()
	status.Latest = &v1.LatestView{Prefixes: s.prefixes, PublishedIndex: s.published}
	if s.view != nil {
		status.Latest.NextIndex = s.view.store.next.Load()
	} else if s.building != nil {
		status.Latest.NextIndex = s.building.next.Load()
	}
	if trouble := s.hindrance(); trouble != nil {
		status.Latest.Refusal = asText(trouble)
		if status.GetWaitingFor() == "" {
			status.WaitingFor = health.NotServing + "the latest commands: " + trouble.Error()
		}
	}
	if s.unpublished != nil {
		status.Warnings = append(status.Warnings, "--latest: the view is not published: "+s.unpublished.Error())
	}
}

// asText is for an error that may quote a file's name, since Protobuf takes only UTF-8.
func asText(err error) string { return strings.ToValidUTF8(err.Error(), "?") }
