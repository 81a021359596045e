package node

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/transport"
	"voltra.dev/voltra/internal/wire"
)

// nodeMetrics holds the metrics that are updated as events occur. All others are read on each scrape.
type nodeMetrics struct {
	registry          *prometheus.Registry
	delays            *delayMetrics
	syncSeconds       prometheus.Histogram
	registerSeconds   *prometheus.HistogramVec
	registerFailures  prometheus.Counter
	finalizedPayments prometheus.Counter
	appliedPayments   prometheus.Counter
}

func newNodeMetrics(n *node) *nodeMetrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), scrapeCollector{n})
	factory := promauto.With(registry)
	return &nodeMetrics{
		registry: registry, delays: newDelayMetrics(registry),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "voltra_fsync_seconds", Help: "Duration of an fsync of the write-ahead log.", Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
		}),
		registerSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "voltra_register_seconds", Help: "Duration of a successful request to the fencing register.", Buckets: prometheus.ExponentialBuckets(0.00025, 2, 12),
		}, []string{"operation"}),
		registerFailures:  factory.NewCounter(prometheus.CounterOpts{Name: "voltra_register_failures_total", Help: "Requests to the fencing register that have failed."}),
		finalizedPayments: factory.NewCounter(prometheus.CounterOpts{Name: "voltra_round_final_payments_total", Help: "Payments that became final by rounds."}),
		appliedPayments:   factory.NewCounter(prometheus.CounterOpts{Name: "voltra_applied_payments_total", Help: "Payments that checkpoints applied."}),
	}
}

// timedStore measures the syncs of the write-ahead log, without the requests to a fencing register.
type timedStore struct {
	*storage.Store
	node *node
}

func (s *session) getTimedStore() timedStore { return timedStore{s.store, s.node} }

func (s timedStore) SyncRecords() error {
	startTime := time.Now()
	err := s.Store.SyncRecords()
	duration := time.Since(startTime)
	s.node.metrics.syncSeconds.Observe(duration.Seconds())
	s.node.health.lastSync.Store(int64(duration))
	return err
}

// scrapeCollector reads the status, the store and the transport on each scrape.
type scrapeCollector struct{ node *node }

// Describe sends nothing, which makes this an unchecked prometheus.Collector.
func (scrapeCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c scrapeCollector) Collect(channel chan<- prometheus.Metric) {
	output := metricOutput(channel)
	status, current := c.node.server.GetDiagnosedStatus(), c.node.health.status.Load()
	hasRegisterAccess := c.node.health.getRegisterFailure() == nil
	output.addFlag("ready", "1 if the validator answers terminals.", current.IsReady && hasRegisterAccess)
	output.addFlag("voting", "1 if the validator votes.", current.State == replica.StateVoting && hasRegisterAccess)
	output.addFlag("stale", "1 if the disk is marked stale.", current.IsStale)
	output.addGauge("fault_margin", "Further validators that can fail before checkpoints stop.", float64(status.Connectivity.FaultMargin))
	output.addLabelledGauge("diagnosis", "1, with the current diagnosis as labels.", 1, prometheus.Labels{"fault": string(status.Diagnosis.Fault), "code": status.Diagnosis.Code})
	output.addLabelledGauge("build_info", "1, with the versions as labels.", 1, prometheus.Labels{"version": GetBuildVersion(), "wire_version": strconv.Itoa(status.WireVersion)})
	output.addGauge("active_wire_version", "Wire version of the current configuration.", float64(status.ActiveWireVersion))
	output.addFlag("upgrade_due", "1 if enough seats support a wire version that this binary lacks, so that the network will activate it.", current.IsUpgradeDue)
	if certificates := c.node.health.certificates.Load(); certificates != nil && certificates.current.Load() != nil {
		output.addGauge("tls_certificate_expiry_timestamp_seconds", "Unix time at which the served TLS certificate or its issuer expires.", float64(findExpiryTime(certificates.current.Load()).Unix()))
	}
	output.addRegister(c.node.health, current.Checkpoint)
	output.addGauge("checkpoint", "Number of the last applied checkpoint.", float64(current.Checkpoint))
	output.addGauge("checkpoint_lag", "Agreed checkpoints that are not applied yet.", float64(max(current.HighestCertificate, current.Checkpoint)-current.Checkpoint))
	output.addGauge("checkpoint_age_seconds", "Time since a checkpoint was applied.", float64(status.CheckpointAgeMillis)/1000)
	output.addGauge("checkpoint_view", "Leader changes in the checkpoint that is being formed.", float64(current.View))
	output.addGauge("pending_entries", "Entries that are not decided.", float64(current.PendingEntryCount))
	output.addGauge("oldest_pending_age_seconds", "Age of the oldest entry that is not decided.", current.OldestPendingAge.Seconds())
	output.addGauge("open_conflicts", "Coins with undecided rivals.", float64(current.OpenConflictCount))
	output.addCounter("conflicts_total", "Coins whose rivals have reached the vote.", uint64(current.Conflicts.Contested), nil)
	for cause, count := range map[string]int{
		"rounds": current.Conflicts.ByRounds, "checkpoint": current.Conflicts.ByCheckpoint, "left_out": current.Conflicts.LeftOut,
	} {
		output.addCounter("conflicts_ended_total", "Votes between rivals that have ended.", uint64(count), prometheus.Labels{"cause": cause})
	}
	output.addGauge("tracked_payments", "Payments that this validator tracks as a gateway.", float64(current.TrackedPaymentCount))
	output.addGauge("status_bytes", "Size of the last status.", float64(current.StatusBytes))
	output.addGauge("sample_response_ratio", "Fraction of the sample that answers.", current.SampleResponseRate)
	output.addGauge("heard_peers", "Other validators from which a message arrived in the last 10 s.", float64(status.HeardPeerCount))
	output.addGauge("clock_offset_seconds", "The clock in the last own report minus the time of that checkpoint.", current.ClockOffset.Seconds())
	c.node.readStore(func(store *storage.Store) {
		output.addGauge("disk_cap_bytes", "Limit of the data directory.", float64(store.GetDiskCap()))
		output.addGauge("disk_usage_bytes", "Size of the data directory.", float64(store.GetDiskUsage()))
	})
	if opened := c.node.health.archive.Load(); opened != nil {
		output.addArchive(opened.GetHealth(), current.Checkpoint)
	}

	output.addGauge("admission_limit", "Payments that may wait for an entry at this gateway.", current.Admission.Limit)
	for resource, delay := range current.Admission.Delays {
		labels := prometheus.Labels{"resource": admission.Resource(resource).String()}
		output.addLabelledGauge("admission_queue_delay_seconds", "Estimated time that the queues of the resource add to a payment.", delay.Seconds(), labels)
	}
	for class, state := range current.Egress {
		labels := prometheus.Labels{"class": egress.Class(class).String()}
		output.addLabelledGauge("egress_queue_delay_seconds", "Queue delay of the link, plus the wait of the class for its rate.", state.QueueDelay.Seconds(), labels)
		output.addLabelledGauge("egress_limit_bytes_per_second", "Current upload limit of the class, or 0 without one.", float64(state.BytesPerSecond), labels)
	}
	if c.node.transport == nil { // The validator waits for its admission.
		return
	}
	stats := c.node.transport.GetStats()
	output.addTraffic("sent", stats.SentDatagrams, stats.SentStreamBytes, stats.SentByKind)
	output.addTraffic("received", stats.ReceivedDatagrams, stats.ReceivedStreamBytes, stats.ReceivedByKind)
	for cause, count := range map[string]uint64{
		"send_queue": stats.SendDropCount, "send_error": stats.SendErrorCount, "receive_queue": stats.ReceiveDropCount,
		"rate_limit": stats.RateLimitDropCount, "invalid": stats.InvalidPacketCount,
	} {
		output.addCounter("transport_drops_total", "Messages and packets that the transport dropped.", count, prometheus.Labels{"cause": cause})
	}
}

type metricOutput chan<- prometheus.Metric

func (o metricOutput) addGauge(name, help string, value float64) {
	o.addLabelledGauge(name, help, value, nil)
}

func (o metricOutput) addLabelledGauge(name, help string, value float64, labels prometheus.Labels) {
	o <- prometheus.MustNewConstMetric(prometheus.NewDesc("voltra_"+name, help, nil, labels), prometheus.GaugeValue, value)
}

func (o metricOutput) addFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	o.addGauge(name, help, value)
}

func (o metricOutput) addCounter(name, help string, value uint64, labels prometheus.Labels) {
	o <- prometheus.MustNewConstMetric(prometheus.NewDesc("voltra_"+name, help, nil, labels), prometheus.CounterValue, float64(value))
}

// addTraffic counts datagrams without a kind, because one datagram can hold messages of several kinds.
func (o metricOutput) addTraffic(direction string, datagrams transport.Traffic, streamBytes uint64, byKind map[wire.Kind]transport.Traffic) {
	labels := prometheus.Labels{"direction": direction}
	o.addCounter("datagrams_total", "UDP datagrams between validators.", datagrams.Count, labels)
	o.addCounter("datagram_bytes_total", "UDP payload bytes between validators.", datagrams.Bytes, labels)
	o.addCounter("stream_bytes_total", "TCP bytes between validators.", streamBytes, labels)
	for kind, traffic := range byKind {
		labels := prometheus.Labels{"direction": direction, "kind": getKindName(kind)}
		o.addCounter("messages_total", "Messages between validators, once per peer.", traffic.Count, labels)
		o.addCounter("message_bytes_total", "Payload bytes of messages between validators, once per peer.", traffic.Bytes, labels)
	}
}

func getKindName(kind wire.Kind) string {
	number := strconv.Itoa(int(kind))
	switch name, isNamed := kind.FindName(); {
	case isNamed:
		return name
	case kind.IsCheckpoint():
		return "checkpoint_" + number
	case kind.IsStateSync():
		return "state_sync_" + number
	}
	return number
}
