package leaseapi

import (
	"errors"
	"strings"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/health"
)

var errCutOff = errors.New("no core can be reached from here, though other receivers feed this one: check the network")

// describe keeps a receiver from being ready while its lease service cannot answer, or else a
// rolling restart would stop the next service before this one can renew anything.
func (s *Server) describe(n *node.Node, status *v1.NodeStatus) {
	s.mu.Lock()
	trouble, credentials := s.current.trouble, s.credentials
	s.mu.Unlock()
	if trouble == nil && s.cutOff.Load() {
		trouble = errCutOff
	}
	if trouble != nil && status.GetWaitingFor() == "" {
		status.WaitingFor = health.NotServing + "leases: " + trouble.Error()
	}
	if credentials == nil {
		return
	}
	warnings := n.CredentialWarnings(credentials)
	if self := credentials.Self(); self.MayPublish(identity.AnyApplication) && !self.MayPublish(Application) {
		warnings = append(warnings, "the credentials are an operator's, or from before v0.4.0, and publish no table of leases; "+
			"replace them with those of tidewater issue --renew client NAME --publish "+Application+", or --no-publish")
	}
	for _, warning := range warnings {
		status.Warnings = append(status.Warnings, "--leases: "+warning)
	}
}

// waitingFor returns what a receiver waits for, other than one of its services.
func waitingFor(receiver *tidewater.Receiver) string {
	if missing := receiver.Status().GetWaitingFor(); !strings.HasPrefix(missing, health.NotServing) {
		return missing
	}
	return ""
}
