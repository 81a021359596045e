package api

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/payment"
)

var stageBucketSeconds = []float64{
	0.001, 0.005, 0.01, 0.015, 0.02, 0.025, 0.03, 0.04, 0.05, 0.06, 0.07, 0.08, 0.09, 0.1, 0.12, 0.14, 0.16, 0.18, 0.2,
	0.225, 0.25, 0.275, 0.3, 0.35, 0.4, 0.45, 0.5, 0.6, 0.7, 0.8, 1, 1.25, 1.5, 2, 3, 5, 10,
}

type serverMetrics struct {
	finalitySeconds prometheus.Histogram
	stageSeconds    *prometheus.HistogramVec
	submissions     *prometheus.CounterVec
	problems        *prometheus.CounterVec
	lastRejection   atomic.Pointer[limitRejection]
}

func newServerMetrics(registry prometheus.Registerer, limiter *httplimit.Limiter) *serverMetrics {
	factory := promauto.With(registry)
	for class, limit := range map[string]*httplimit.Quota{"payment": limiter.PaymentQuota, "query": limiter.QueryQuota} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "voltra_api_waiting_requests", Help: "Requests that wait for an outcome.", ConstLabels: prometheus.Labels{"class": class},
		}, func() float64 { return float64(limit.Waiting.GetTotal()) })
	}
	return &serverMetrics{
		finalitySeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "voltra_finality_seconds",
			Help:    "Time from the submission of a payment to this validator until its final answer, with any attestations.",
			Buckets: []float64{0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1, 1.25, 1.5, 2, 3, 5, 10, 30},
		}),
		stageSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "voltra_stage_seconds",
			Help:    "Stages of a final payment that this gateway forwarded: until its entry, its outcome and its attestations.",
			Buckets: stageBucketSeconds,
		}, []string{"stage"}),
		submissions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "voltra_api_submissions_total", Help: "Admitted submissions, by the status in their answer.",
		}, []string{"status"}),
		problems: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "voltra_api_problems_total", Help: "Error responses, by problem code.",
		}, []string{"code"}),
	}
}

func (m *serverMetrics) countSubmission(status payment.Status) {
	m.submissions.WithLabelValues(status.String()).Inc()
}

func (m *serverMetrics) countProblem(failure *problem) {
	m.problems.WithLabelValues(failure.Code).Inc()
	if failure.Status == http.StatusTooManyRequests {
		m.recordRejection(failure)
	}
}

func (m *serverMetrics) recordRejection(failure *problem) {
	m.lastRejection.Store(&limitRejection{failure: failure, rejectedAt: time.Now()})
}

func (m *serverMetrics) observeStages(reply *gateway.Reply) {
	if reply.Stages == nil {
		return
	}
	m.stageSeconds.WithLabelValues("entry").Observe(reply.Stages.Entry.Seconds())
	m.stageSeconds.WithLabelValues("outcome").Observe(reply.Stages.Outcome.Seconds())
	if len(reply.Attestations)+len(reply.BatchCertificate) > 0 {
		m.stageSeconds.WithLabelValues("attestations").Observe(reply.Stages.Attestations.Seconds())
	}
}
