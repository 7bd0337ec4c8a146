package group

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	groups                          prometheus.Gauge
	heldBack                        *prometheus.GaugeVec
	offsets, txns, keys, bytes      prometheus.Counter
	loads, failures, oldConnections prometheus.Counter
	unpublished                     prometheus.Counter
}

func newMetrics(reg prometheus.Registerer) metrics {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(reg).NewCounter(prometheus.CounterOpts{Name: "tarn_group_" + name + "_total", Help: help})
	}
	return metrics{
		groups: promauto.With(reg).NewGauge(prometheus.GaugeOpts{Name: "tarn_group_loaded", Help: "Groups in this broker's memory."}),
		heldBack: promauto.With(reg).NewGaugeVec(prometheus.GaugeOpts{
			Name: "tarn_group_held_back_by_commits",
			Help: "1 for a group that lags because it waits for its commits. If its commit.durability is bucket, catalog cures that.",
		}, []string{"group", "commit_durability"}),
		offsets:        counter("offsets", "Offsets that clients asked to commit."),
		txns:           counter("catalog_txns", "Catalog transactions sent for groups."),
		keys:           counter("catalog_keys", "Writes and deletions in those transactions."),
		bytes:          counter("catalog_bytes", "Bytes of keys and values in those transactions."),
		unpublished:    counter("unpublished_commits", "Commits that were stored, but may not have been copied to __consumer_offsets."),
		loads:          counter("loads", "Times that a group was read from the catalog."),
		failures:       counter("failures", "Times that a group was forgotten, after a conflict or a catalog error."),
		oldConnections: counter("old_connections", "Requests refused because offsets may have been changed since they were sent."),
	}
}
