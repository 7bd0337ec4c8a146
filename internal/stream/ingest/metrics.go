package ingest

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tarnhq/tarn/internal/state/topic"
)

type metrics struct {
	batches, records, segments, segmentBytes prometheus.Counter
	lateClaims, resent                       prometheus.Counter
	mismatches, falseRetries                 prometheus.Counter
	refused                                  *prometheus.CounterVec

	claimSeconds, uploadSeconds, ackSeconds prometheus.Histogram
	stages                                  stages
}

// stages are the steps of an event's way in, in their order. Together they are its time in this broker.
type stages struct {
	gather, encode, claim, put, earlierClaims, commit prometheus.Observer
}

func secondsBuckets() []float64 { return prometheus.ExponentialBuckets(0.002, 1.5, 21) }

func newStages(f promauto.Factory) stages {
	seconds := f.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "tarn_ingest_stage_seconds",
		Help:    "Time of each step of a write: gather (the longest wait for a flush), encode, claim, put, earlier_claims and commit.",
		Buckets: secondsBuckets(),
	}, []string{"stage"})
	stage := func(name string) prometheus.Observer { return seconds.WithLabelValues(name) }
	return stages{
		gather: stage("gather"), encode: stage("encode"), claim: stage("claim"), put: stage("put"),
		earlierClaims: stage("earlier_claims"), commit: stage("commit"),
	}
}

func newMetrics(reg prometheus.Registerer) *metrics {
	f := promauto.With(reg)
	counter := func(name, help string) prometheus.Counter {
		return f.NewCounter(prometheus.CounterOpts{Name: "tarn_ingest_" + name + "_total", Help: help})
	}
	seconds := func(name, help string) prometheus.Histogram {
		return f.NewHistogram(prometheus.HistogramOpts{
			Name: "tarn_ingest_" + name + "_seconds", Help: help, Buckets: secondsBuckets(),
		})
	}
	m := &metrics{
		batches:      counter("batches", "Batches acknowledged, retries included."),
		records:      counter("records", "Records acknowledged, retries included."),
		segments:     counter("segments", "Segments uploaded."),
		segmentBytes: counter("segment_bytes", "Bytes of segments uploaded."),
		lateClaims:   counter("late_claims", "Offers whose segment was uploaded without their claim, which the sequencer then had to store."),
		resent:       counter("resent_offers", "Offers that were sent again, because their band had a new sequencer."),
		mismatches:   counter("mismatches", "Segments that were refused because they did not read back as what producers sent."),
		falseRetries: counter("false_retries", "Batches that were refused because they had a stored batch's sequence numbers, and other events."),
		refused: f.NewCounterVec(prometheus.CounterOpts{
			Name: "tarn_ingest_failed_batches_total", Help: "Batches that were not acknowledged, by reason.",
		}, []string{"reason"}),
		uploadSeconds: seconds("upload", "Time from a flush until its segment is in the store."),
		claimSeconds:  seconds("claim", "Time that an encoded segment waited for its claims."),
		ackSeconds:    seconds("ack", "Time from a flush until a band's batches are answered."),
		stages:        newStages(f),
	}
	for _, reason := range []string{"backlog", "held", "moved", "overloaded", "refused", "sequence", "unknown"} {
		m.refused.WithLabelValues(reason)
	}
	return m
}

func (w *Writer) reportFailure(o *offer) {
	reason := "refused"
	switch {
	case errors.Is(o.err, topic.ErrNotFound):
		return
	case errors.Is(o.err, ErrUnknown):
		reason = "unknown"
	}
	w.metrics.refused.WithLabelValues(reason).Add(float64(o.batches))
	if !o.timedOut || w.failures.TimedOut() {
		w.warn("cannot write batches", "band", o.band, "error", o.err)
	}
}

// warn logs at most once a second, since an outage fails every lane alike.
func (w *Writer) warn(message string, args ...any) {
	if now := time.Now().Unix(); w.warned.Swap(now) != now {
		w.cfg.Logger.Warn(message, args...)
	}
}

// reportQueues adds gauges that cost nothing until they are scraped.
func (w *Writer) reportQueues() {
	gauge := func(name, help string, read func() int) {
		promauto.With(w.cfg.Registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: "tarn_ingest_" + name, Help: help}, func() float64 {
			w.mu.Lock()
			defer w.mu.Unlock()
			return float64(read())
		})
	}
	gauge("gathered_bytes", "Bytes that wait for the next flush.", func() int { return w.bytes })
	gauge("held_requests", "Requests that wait because the store is slower than the traffic.", func() int { return len(w.held) })
	gauge("lanes", "Lanes that this broker has written.", func() int { return len(w.lanes) })
}
