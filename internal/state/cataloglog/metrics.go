package cataloglog

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func (r *Recorder) registerMetrics() {
	auto := promauto.With(r.cfg.Registerer)
	r.logObjects = auto.NewCounterVec(prometheus.CounterOpts{
		Name: "tarn_backup_images_total", Help: "Log objects of the catalog stored, by kind: backup, transcript (of keys) or entries.",
	}, []string{"kind"})
	r.logObjects.WithLabelValues(backupKind) // so that rate() sees the first
	r.bytes = auto.NewCounterVec(prometheus.CounterOpts{Name: "tarn_backup_bytes_total", Help: "Their size."}, []string{"kind"})
	r.failures = auto.NewCounter(prometheus.CounterOpts{Name: "tarn_backup_failures_total", Help: "Log objects that could not be stored."})
	r.damaged = auto.NewCounter(prometheus.CounterOpts{
		Name: "tarn_backup_damaged_reads_total", Help: "Reads of the catalog in which a value failed its check, and was not copied.",
	})
	auto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tarn_backup_stalled_seconds", Help: "How long the catalog log has stood still while it lacks a commit of this node.",
	}, func() float64 {
		_, lag := r.turn.lag()
		return lag.Seconds()
	})
}

// countedReads tells what the log objects cost the catalog.
type countedReads struct {
	catalog.Reader
	ranges, keys, bytes prometheus.Counter
}

func countReads(cat catalog.Reader, reg prometheus.Registerer) countedReads {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(reg).NewCounter(prometheus.CounterOpts{Name: "tarn_backup_read_" + name + "_total", Help: help})
	}
	return countedReads{
		Reader: cat,
		ranges: counter("ranges", "Ranges read from the catalog for backups and the catalog log."),
		keys:   counter("keys", "Keys that those reads returned."),
		bytes:  counter("bytes", "Bytes of those keys and their values."),
	}
}

func (c countedReads) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	view, err := c.Reader.Read(ctx, at, ranges...)
	var keys, bytes int
	for _, items := range view.Ranges {
		keys += len(items)
		for _, item := range items {
			bytes += len(item.Key) + len(item.Value)
		}
	}
	c.ranges.Add(float64(len(ranges)))
	c.keys.Add(float64(keys))
	c.bytes.Add(float64(bytes))
	return view, err
}
