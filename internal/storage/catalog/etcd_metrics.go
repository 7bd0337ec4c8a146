package catalog

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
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

	// These come from a member's status, so they cover an etcd that others run.
	available, alarms, usedBytes, quotaBytes prometheus.Gauge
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
	gauge := func(name, help string) prometheus.Gauge {
		return with.NewGauge(prometheus.GaugeOpts(counter(name, help)))
	}
	m := etcdMetrics{
		available:     gauge("available", "1 if this node last reached a member that has a leader."),
		alarms:        gauge("alarms", "Alarms that the catalog reports, and one for being nearly full. Writes are refused while there is one."),
		usedBytes:     gauge("used_bytes", "How much of the catalog's database is in use."),
		quotaBytes:    gauge("quota_bytes", "The size at which the catalog refuses writes."),
		txns:          with.NewCounterVec(counter("txns_total", "Commits, by outcome: applied, conflict or unknown."), []string{"outcome"}),
		parts:         with.NewCounterVec(counter("parts_total", "Parts of applied commits, by outcome: applied or conflict."), []string{"outcome"}),
		keysWritten:   with.NewCounter(counter("keys_written_total", "Keys put by commits known to have applied.")),
		bytesWritten:  with.NewCounter(counter("bytes_written_total", "Bytes of those keys and their values.")),
		commitSeconds: seconds("commit_seconds", "Time taken by a commit."),
		readSeconds:   seconds("read_seconds", "Time taken by a read, with all its pages and retries."),
		watches:       with.NewGauge(prometheus.GaugeOpts{Name: "tarn_catalog_watches", Help: "Open watches."}),
		reroutes:      with.NewCounter(counter("reroutes_total", "Times that calls moved to another member or a new leader.")),
	}
	for _, outcome := range []string{"applied", "conflict", "unknown"} {
		m.txns.WithLabelValues(outcome)
	}
	return m
}

// probed records the status of the member in use, which is nil if there is none.
func (m etcdMetrics) probed(status *pb.StatusResponse) {
	if status == nil {
		m.available.Set(0)
		return
	}
	m.available.Set(1)
	m.alarms.Set(float64(len(alarmsOf(status))))
	m.usedBytes.Set(float64(status.DbSizeInUse))
	m.quotaBytes.Set(float64(status.DbSizeQuota))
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
