package catalog

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type etcdMetrics struct {
	txns          *prometheus.CounterVec
	parts         *prometheus.CounterVec
	keysWritten   prometheus.Counter
	bytesWritten  prometheus.Counter
	commitSeconds prometheus.Histogram
	readSeconds   prometheus.Histogram
	watches       prometheus.Gauge
	reroutes      prometheus.Counter
}

func newEtcdMetrics(reg prometheus.Registerer) etcdMetrics {
	with := promauto.With(reg)
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "tarn_catalog_" + name, Help: help}
	}
	seconds := func(name, help string) prometheus.Histogram {
		return with.NewHistogram(prometheus.HistogramOpts{
			Name: "tarn_catalog_" + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		})
	}
	return etcdMetrics{
		txns:          with.NewCounterVec(counter("txns_total", "Commits, by outcome: applied, conflict or unknown."), []string{"outcome"}),
		parts:         with.NewCounterVec(counter("parts_total", "Parts of applied commits, by outcome: applied or conflict."), []string{"outcome"}),
		keysWritten:   with.NewCounter(counter("keys_written_total", "Keys put by commits known to have applied.")),
		bytesWritten:  with.NewCounter(counter("bytes_written_total", "Bytes of those keys and their values.")),
		commitSeconds: seconds("commit_seconds", "Time taken by a commit."),
		readSeconds:   seconds("read_seconds", "Time taken by a read, with all its pages and retries."),
		watches:       with.NewGauge(prometheus.GaugeOpts{Name: "tarn_catalog_watches", Help: "Open watches."}),
		reroutes:      with.NewCounter(counter("reroutes_total", "Times that calls moved to another member or a new leader.")),
	}
}

// applied counts what txn wrote.
func (m etcdMetrics) applied(txn Txn, result Result) {
	var keys, bytes, applied int
	count := func(ops []Op) {
		for _, op := range ops {
			if !op.delete {
				keys++
				bytes += op.keys.bytes() + len(op.value)
			}
		}
	}
	count(txn.Then)
	for i, part := range result.Parts {
		if part.Applied {
			applied++
			count(txn.Parts[i].Then)
		}
	}
	m.txns.WithLabelValues("applied").Inc()
	m.parts.WithLabelValues("applied").Add(float64(applied))
	m.parts.WithLabelValues("conflict").Add(float64(len(result.Parts) - applied))
	m.keysWritten.Add(float64(keys))
	m.bytesWritten.Add(float64(bytes))
}
