package kafka

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"
)

type metrics struct {
	latency                  []prometheus.Observer // by key
	receivedBytes, sentBytes prometheus.Counter
	// These count the same bytes again, by where the client is.
	sameZoneBytes, otherZoneBytes, noZoneBytes prometheus.Counter
	dropped, failures, steered                 *prometheus.CounterVec
	warnings                                   prometheus.Counter
}

func newMetrics(s *Server) *metrics {
	with := promauto.With(s.cfg.Registerer)
	opts := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "tarn_kafka_" + name, Help: help}
	}
	m := &metrics{
		latency:       make([]prometheus.Observer, len(s.apis)),
		receivedBytes: with.NewCounter(opts("received_bytes_total", "Bytes of requests.")),
		sentBytes:     with.NewCounter(opts("sent_bytes_total", "Bytes of replies.")),
		dropped:       with.NewCounterVec(opts("dropped_connections_total", "Connections that the broker closed for a reason."), []string{"reason"}),
		warnings:      with.NewCounter(opts("silence_warnings_total", "Times that clients were made to ask for metadata, because another broker had gone silent.")),
		failures:      with.NewCounterVec(opts("partition_errors_total", "Errors given for a partition."), []string{"request", "error"}),
		steered:       with.NewCounterVec(opts("replay_moves_total", "Partitions whose consumer was sent to a spare to replay, or back to their writer."), []string{"role"}),
	}
	byZone := with.NewCounterVec(opts("zone_bytes_total",
		"Bytes of requests and replies, by whether the client's id names this broker's zone, another, or none."), []string{"client"})
	m.sameZoneBytes = byZone.WithLabelValues("same")
	m.otherZoneBytes = byZone.WithLabelValues("other")
	m.noZoneBytes = byZone.WithLabelValues("none")
	latency := with.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "tarn_kafka_request_seconds",
		Help:    "Time from reading a request to having its reply.",
		Buckets: []float64{.001, .01, .05, .1, .2, .3, .5, .75, 1, 2, 5, 30},
	}, []string{"request"})
	for _, a := range s.apis {
		if a != nil {
			m.latency[a.key] = latency.WithLabelValues(a.key.Name())
		}
	}
	with.NewGaugeFunc(prometheus.GaugeOpts(opts("connections", "Open connections.")),
		func() float64 { return float64(s.admission.Connections()) })
	with.NewGauge(prometheus.GaugeOpts(opts("connections_limit", "The most connections that may be open."))).Set(float64(s.admission.MaxConnections()))
	describeMemory := func(name string, used, waiting func() int64, limit int) {
		gauge := func(metric, help string, value func() int64) {
			o := prometheus.GaugeOpts(opts(metric, help))
			o.ConstLabels = prometheus.Labels{"budget": name}
			with.NewGaugeFunc(o, func() float64 { return float64(value()) })
		}
		gauge("memory_bytes", "Memory that connections, requests and replies hold.", used)
		gauge("memory_waiters", "Connections that wait for memory.", waiting)
		gauge("memory_limit_bytes", "The most that they may hold.", func() int64 { return int64(limit) })
	}
	for _, b := range s.admission.Budgets() {
		describeMemory(b.Name(), b.Used, b.Waiting, b.Limit())
	}
	describeMemory("connections", s.admission.Held, func() int64 { return 0 }, s.admission.HeldLimit())
	return m
}

func (m *metrics) failed(r *request, err error) {
	m.failures.WithLabelValues(r.api.key.Name(), errorKind(err).Message).Inc()
}

// zoneBytes returns the counter for a caller's traffic.
func (s *Server) zoneBytes(who *caller) *prometheus.Counter {
	switch s.cfg.Router.Current().ZoneOf(who.wishes.Zone) {
	case "":
		return &s.metrics.noZoneBytes
	case s.cfg.Router.Self().Zone:
		return &s.metrics.sameZoneBytes
	}
	return &s.metrics.otherZoneBytes
}

// bytes returns how many have been received and sent.
func (m *metrics) bytes() float64 {
	var received, sent dto.Metric
	_ = m.receivedBytes.Write(&received) // a counter's cannot fail
	_ = m.sentBytes.Write(&sent)
	return received.GetCounter().GetValue() + sent.GetCounter().GetValue()
}
