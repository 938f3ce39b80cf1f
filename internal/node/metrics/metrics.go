// Package metrics gives a node's status in the format of Prometheus.
package metrics

import (
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/node/health"
)

// Handler serves the metrics of a node and of its process.
func Handler(status func() *v1.NodeStatus) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(statusCollector(status), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError})
}

// statusCollector turns one status into metrics, so that the metrics, the page
// and the status command cannot disagree.
type statusCollector func() *v1.NodeStatus

// Describe sends nothing, since the set of metrics depends on the node's role.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	s, m := c(), metrics(out)
	m.gauge("info", "Always 1.", 1, "name", s.GetName(), "role", s.GetRole(), "cluster", s.GetCluster(), "version", s.GetVersion())
	m.gauge("ready", "Whether the node can do its job.", one(s.GetWaitingFor() == ""))
	m.gauge("warnings", "Warnings in the node's status.", float64(len(s.GetWarnings())))
	m.gauge("bbr", "Whether sockets get BBR.", one(s.GetBbr()))
	m.gauge("certificate_expiry_timestamp_seconds", "When the node's certificate ends.", float64(s.GetCertificateExpiry().GetSeconds()))
	m.gauge("certificate_renewal_timestamp_seconds", "When the last tenth of its life begins.",
		float64(s.GetCertificateRenewal().GetSeconds()))
	m.gauge("revocations", "Revoked names that the node knows of.", float64(s.GetRevocations()))
	m.gauge("last_index", "The last index decided or ready for delivery.", float64(s.GetLastIndex()))
	m.gauge("oldest_index", "The oldest index that the node holds.", float64(s.GetOldestIndex()))
	if s.GetAgreement() != nil {
		m.gauge("snapshot_index", "The index of the newest snapshot that the core holds, or 0.", float64(s.GetSnapshotIndex()))
		m.gauge("snapshot_bytes", "The size of that snapshot.", float64(s.GetSnapshotBytes()))
	}
	m.gauge("lag_blocks", "Blocks that a core lacks, or that a receiver has yet to hand to its slowest subscription.", float64(s.GetLagBlocks()))
	m.gauge("lag_seconds", "The time since fresh word from the cores or, if longer, the lag of a core or of a receiver's slowest subscription.", s.GetLagSeconds())

	var lanesOut, queued float64
	for _, n := range s.GetNeighbors() {
		lanesOut += float64(len(n.GetLanesOut()))
		queued += float64(n.GetQueuedBytes())
	}
	m.gauge("neighbors", "Gossip neighbors.", float64(len(s.GetNeighbors())))
	m.gauge("pushed_lanes", "Lanes pushed, summed over the neighbors.", lanesOut)
	m.gauge("queued_bytes", "Bytes for neighbors that they have not yet acknowledged.", queued)
	m.gauge("held_bytes", "Bytes of blocks kept in memory.", float64(s.GetHeldBytes()))
	m.gauge("subscriptions", "Readers that the node serves.", float64(s.GetSubscriptions()))

	for _, r := range s.GetReadings() {
		m.gauge("tuned", "A value that the node tunes.", r.GetValue(), "setting", r.GetName(), "basis", r.GetBasis())
		m.gauge("tuned_basis", "The measurement behind a tuned value.", r.GetBasisValue(), "setting", r.GetName(), "basis", r.GetBasis())
	}

	counters := s.GetCounters().ProtoReflect()
	for fields, i := counters.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		name := string(fields.Get(i).Name())
		m.add(prometheus.CounterValue, name+"_total", "The count of "+strings.ReplaceAll(name, "_", " ")+".", float64(counters.Get(fields.Get(i)).Uint()))
	}
	if a := s.GetAgreement(); a != nil {
		m.agreement(a)
	}
	for _, p := range s.GetProgress() {
		m.progress(p)
	}
	if f := s.GetFleet(); f != nil {
		m.fleet(f)
	}
}

type metrics chan<- prometheus.Metric

func (m metrics) agreement(a *v1.Agreement) {
	m.gauge("leading", "Whether this core leads.", one(a.GetLeading()))
	m.gauge("voting", "Whether this core votes: it has caught up and is sure of its disk, and that does not hang.", one(health.Votes(a)))
	m.histogram("commit_seconds", "The time from when this core makes a batch of commands until it is committed.", a.GetCommitTimes())
	m.gauge("ballot", "The leader's ballot.", float64(a.GetBallot()))
	m.gauge("disk_used_bytes", "The size of the log.", float64(a.GetDiskUsedBytes()))
	m.gauge("disk_free_bytes", "The room left on the log's disk.", float64(a.GetDiskFreeBytes()))
	m.gauge("disk_reserve_bytes", "The room below which this core refuses submits.", float64(a.GetDiskReserveBytes()))
	m.gauge("disk_low", "Whether this core refuses submits for want of room.", one(a.GetDiskLow()))
	m.gauge("cores", "How many cores a majority is taken from. One that is joining does not count.", float64(health.Members(a)))
	for _, archive := range a.GetArchives() {
		label := []string{"archive", archive.GetName()}
		m.gauge("archive_lag_seconds", "The age of the oldest command that a registered archive lacks.", archive.GetLagSeconds(), label...)
		m.gauge("archive_last_index", "The last index that it has.", float64(max(archive.GetNextIndex(), 1)-1), label...)
	}
	for _, c := range a.GetCores() {
		m.gauge("core_connected", "Whether this core is in touch with a core.", one(c.GetConnected()), "core", c.GetName())
		m.gauge("core_round_trip_seconds", "The round trip to a core.", c.GetRoundTripSeconds(), "core", c.GetName())
	}
}

func (m metrics) progress(p *v1.Progress) {
	const label = "subscription"
	m.gauge("subscription_subscribers", "Subscribers that use the name now.", float64(p.GetSubscribers()), label, p.GetName())
	m.gauge("subscription_lag_seconds", "The age of the oldest command that the application has not applied.", p.GetLagSeconds(), label, p.GetName())
	m.gauge("subscription_lag_commands", "Commands that the application has not applied.", float64(p.GetLagCommands()), label, p.GetName())
	for _, cause := range []string{health.Line, health.Application, health.History} {
		m.gauge("subscription_late", "Whether the subscription is late for this cause.", one(p.GetCause() == cause), label, p.GetName(), "cause", cause)
	}
}

func (m metrics) fleet(f *v1.FleetCounts) {
	m.gauge("fleet_expected", "Receivers that the cluster expects.", float64(f.GetExpected()))
	m.gauge("fleet_reporting", "Receivers that report to this core.", float64(f.GetReporting()))
	m.gauge("fleet_troubled", "Receivers that report to this core, and are not ready.", float64(f.GetTroubled()))
	m.gauge("fleet_warning", "Receivers that report to this core, and have warnings.", float64(f.GetWarning()))
	m.gauge("fleet_worst_lag_seconds", "The worst lag that is reported to this core.", f.GetWorstLagSeconds())
}

// gauge takes labels as a name, its value, the next name, and so on.
func (m metrics) gauge(name, help string, value float64, labels ...string) {
	m.add(prometheus.GaugeValue, name, help, value, labels...)
}

func (m metrics) add(kind prometheus.ValueType, name, help string, value float64, labels ...string) {
	fixed := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		fixed[labels[i]] = strings.ToValidUTF8(labels[i+1], "?")
	}
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc("tidewater_"+name, help, nil, fixed), kind, value)
}

func one(yes bool) float64 {
	if yes {
		return 1
	}
	return 0
}
