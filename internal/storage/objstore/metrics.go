package objstore

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests       *prometheus.CounterVec
	requestBytes   *prometheus.CounterVec
	retriesRefused prometheus.Counter
	bytes          *prometheus.CounterVec
	failures       *prometheus.CounterVec
	seconds        *prometheus.HistogramVec
	hedgesRefused  prometheus.Counter
	eagerRefused   prometheus.Counter
}

func newMetrics(reg prometheus.Registerer) *metrics {
	with := promauto.With(reg)
	m := &metrics{
		requests: with.NewCounterVec(prometheus.CounterOpts{
			Name: "tarn_objstore_requests_total",
			Help: "Requests sent to the object store, by why: first, twin (an eager hedge), hedge, retry or probe.",
		}, []string{"op", "why"}),
		requestBytes: with.NewCounterVec(prometheus.CounterOpts{
			Name: "tarn_objstore_request_bytes_total",
			Help: "Bytes that those requests set out to write or read, by why. A read of a whole object counts as none.",
		}, []string{"op", "why"}),
		retriesRefused: with.NewCounter(prometheus.CounterOpts{
			Name: "tarn_objstore_retries_refused_total",
			Help: "Times that a retry was put off, because too few requests succeed.",
		}),
		bytes: with.NewCounterVec(prometheus.CounterOpts{
			Name: "tarn_objstore_bytes_total",
			Help: "Bytes written and read by calls that succeeded, without their hedges.",
		}, []string{"op"}),
		failures: with.NewCounterVec(prometheus.CounterOpts{
			Name: "tarn_objstore_failures_total",
			Help: "Calls that failed in spite of retries.",
		}, []string{"op"}),
		seconds: with.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "tarn_objstore_call_seconds",
			Help:    "Time that a caller waited, with hedges and retries.",
			Buckets: []float64{.01, .025, .05, .1, .15, .2, .3, .4, .5, .75, 1, 2.5, 5, 10, 30},
		}, []string{"op"}),
		hedgesRefused: with.NewCounter(prometheus.CounterOpts{
			Name: "tarn_objstore_hedges_refused_total",
			Help: "Hedges that were due but not sent, because too few calls succeed, or the store has a long queue.",
		}),
		eagerRefused: with.NewCounter(prometheus.CounterOpts{
			Name: "tarn_objstore_twins_refused_total",
			Help: "Urgent calls that got no eager hedge, because the store seems overloaded.",
		}),
	}
	// A series that is born with its first failure would hide that one from rate().
	for _, op := range []Op{OpPut, OpGet, OpList, OpDelete} {
		m.failures.WithLabelValues(string(op))
	}
	return m
}

// reportState adds gauges that cost nothing until they are scraped.
func (s *S3) reportState(reg prometheus.Registerer) {
	with := promauto.With(reg)
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tarn_objstore_queued_calls",
		Help: "Background calls that wait in this node, because the store is slow for all of them.",
	}, func() float64 { return float64(s.hedger.queue.length()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tarn_objstore_avoided_endpoints",
		Help: "Endpoints of the store that are passed over, because others answer what they are slow for or fail.",
	}, func() (count float64) {
		for _, e := range s.endpoints {
			if e.avoided() {
				count++
			}
		}
		return count
	})
}

func (m *metrics) sent(op Op, why reason, bytes int64) {
	m.requests.WithLabelValues(string(op), string(why)).Inc()
	m.requestBytes.WithLabelValues(string(op), string(why)).Add(float64(bytes))
}

func (m *metrics) called(op Op, took time.Duration, err error) {
	if errors.Is(err, context.Canceled) {
		return
	}
	m.seconds.WithLabelValues(string(op)).Observe(took.Seconds())
	if !isAnswer(err) && !errors.Is(err, ErrRange) {
		m.failures.WithLabelValues(string(op)).Inc()
	}
}
