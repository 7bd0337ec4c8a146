package sequence

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Why a term was opened.
const (
	reasonTakeover   = "takeover"
	reasonSlowWriter = "slow_writer"
	reasonAbandoned  = "abandoned"
	reasonWithdrawn  = "withdrawn"
)

type metrics struct {
	claims, lateClaims, handovers, stalls prometheus.Counter
	conflicts, unknowns, loads, recalls   prometheus.Counter
	checkpoints, checkpointErrors         prometheus.Counter

	terms         *prometheus.CounterVec
	commitSeconds prometheus.Histogram
}

func newMetrics(s *Sequencer) *metrics {
	f := promauto.With(s.cfg.Registerer)
	counter := func(name, help string) prometheus.Counter {
		return f.NewCounter(prometheus.CounterOpts{Name: "tarn_" + name + "_total", Help: help})
	}
	gauge := func(name, help string, read func() int64) {
		f.NewGaugeFunc(prometheus.GaugeOpts{Name: "tarn_" + name, Help: help}, func() float64 { return float64(read()) })
	}
	m := &metrics{
		claims:     counter("sequencer_claims", "Claims issued: one for each band of each segment, and one more after a cut."),
		lateClaims: counter("sequencer_late_claims", "Claims that missed their segments, and that the sequencer stored itself."),
		handovers:  counter("sequencer_handovers", "Bands handed to the broker that routing prefers, or to another while this one stalls."),
		stalls:     counter("sequencer_stalls", "Times that a writer was told that this sequencer gets nothing committed."),
		terms: f.NewCounterVec(prometheus.CounterOpts{
			Name: "tarn_sequencer_terms_total", Help: "Terms opened, by reason. All but takeover are cuts.",
		}, []string{"reason"}),

		conflicts:        counter("ingest_conflicts", "Times that another broker, or a repair, had written to a band first."),
		unknowns:         counter("ingest_unknown_commits", "Times that a band's commit had an unknown outcome."),
		loads:            counter("ingest_lane_loads", "Lane states rebuilt from a checkpoint and entries."),
		recalls:          counter("ingest_producer_recalls", "Idle producers looked up in the store."),
		checkpoints:      counter("ingest_checkpoints", "Band checkpoints written."),
		checkpointErrors: counter("ingest_checkpoint_failures", "Band checkpoints that failed."),
		commitSeconds: f.NewHistogram(prometheus.HistogramOpts{
			Name: "tarn_ingest_commit_seconds", Help: "Time of one catalog transaction.", Buckets: prometheus.ExponentialBuckets(0.002, 1.5, 21),
		}),
	}
	for _, reason := range []string{reasonTakeover, reasonSlowWriter, reasonAbandoned, reasonWithdrawn} {
		m.terms.WithLabelValues(reason)
	}
	gauge("sequencer_bands", "Bands that this broker sequences.", func() int64 { return int64(s.tenures.Load()) })
	gauge("sequencer_producers", "Producers in memory. One that writes many partitions counts as several.", s.memory.all.Load)
	gauge("ingest_lanes_loading", "Lanes whose producers are being read from the store.", func() int64 { return int64(len(s.reads)) })
	return m
}
