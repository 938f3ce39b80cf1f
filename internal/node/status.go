package node

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/base/version"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node/health"
)

const keptDecisions = 32

// Describe adds a function that fills in its part of the status, whose Counters
// are never nil. Such functions run in the order added, on the goroutine of any
// caller of Status, and must not wait for the disk or the network.
func (n *Node) Describe(describe func(*v1.NodeStatus)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.describers = append(n.describers, describe)
}

// Decided notes a choice that the node made, for its status and its page.
func (n *Node) Decided(text string) {
	n.log.Debug("decided", "what", text)
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.decisions) == keptDecisions {
		n.decisions = slices.Delete(n.decisions, 0, 1)
	}
	n.decisions = append(n.decisions, &v1.Decision{Time: timestamppb.Now(), Text: asText(text)})
}

// AddReadings appends a policy's readings to a status.
func AddReadings(s *v1.NodeStatus, readings []estimate.Reading) {
	for _, r := range readings {
		s.Readings = append(s.Readings, &v1.Reading{Name: r.Name, Value: r.Value, Basis: r.Basis, BasisValue: r.BasisValue})
	}
}

// Status describes the node as it is now.
func (n *Node) Status() *v1.NodeStatus {
	warnings := n.CredentialWarnings(n.Credentials())
	warnings = append(warnings, n.renewals.Warnings()...)
	self := n.Credentials().Self()
	s := &v1.NodeStatus{
		Name:               self.Name,
		Role:               string(self.Role),
		Cluster:            n.Credentials().Cluster(),
		Version:            version.String(),
		Address:            n.address,
		Zone:               n.zone,
		Started:            timestamppb.New(n.started),
		CertificateExpiry:  timestamppb.New(self.Expiry),
		CertificateRenewal: timestamppb.New(self.RenewalTime()),
		Revocations:        uint32(n.Credentials().RevokedNames()),
		Bbr:                transport.BBR(),
		Warnings:           warnings,
		Counters: &v1.Counters{
			WireBytesIn:  n.endpoint.Meter.In.Load(),
			WireBytesOut: n.endpoint.Meter.Out.Load(),
			Refusals:     n.refusals.Load(),
		},
	}
	if !s.Bbr && runtime.GOOS == "linux" { // Elsewhere nobody could act on it.
		s.Warnings = append(s.Warnings, "BBR is not available, so a lossy wide-area link will be slow: "+
			"load tcp_bbr and add bbr to net.ipv4.tcp_allowed_congestion_control")
	}

	n.mu.Lock()
	describers := n.describers
	s.Decisions = slices.Clone(n.decisions)
	n.mu.Unlock()
	if err := n.revocations.SaveError(); err != nil {
		s.Warnings = append(s.Warnings, fmt.Sprintf("revocations are not saved: %v; repair the data folder", err))
	}
	for _, describe := range describers {
		describe(s)
	}
	s.WaitingFor = asText(s.GetWaitingFor())
	for i, warning := range s.GetWarnings() {
		s.Warnings[i] = asText(warning)
	}
	for _, core := range s.GetAgreement().GetCores() {
		if core.GetError() != "" {
			core.Error = asText(core.GetError())
		}
	}
	s.State, s.Advice = string(health.StateOf(s)), health.Advice(s)
	return s
}

// asText is for a message that may quote another machine or a file's name. One byte
// that is not UTF-8 would keep Protobuf from encoding the whole status.
func asText(message string) string { return strings.ToValidUTF8(message, "?") }

// CredentialWarnings picks up a renewal of credentials that the node uses, and says what is wrong with them.
func (n *Node) CredentialWarnings(credentials *identity.Credentials) (warnings []string) {
	if err := credentials.Reload(); err != nil {
		warnings = append(warnings, fmt.Sprintf("the credentials file is unusable, so the old certificate stays in force: %v; put a good file there", err))
	}
	n.renewals.Tend(credentials)
	self := credentials.Self()
	if err := n.Credentials().CheckRevoked(self); err != nil {
		warnings = append(warnings, err.Error())
	}
	date := self.Expiry.Format(time.DateOnly)
	if self.Expired() {
		warnings = append(warnings, fmt.Sprintf("the certificate expired on %s: run tidewater renew %s", date, self.Name))
	} else if self.RenewalDue(time.Now()) {
		warnings = append(warnings, fmt.Sprintf("the certificate ends on %s: run tidewater renew, "+
			"or if issue --renew has made a later file, install that", date))
	}
	return warnings
}
