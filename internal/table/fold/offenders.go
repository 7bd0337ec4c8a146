package fold

import (
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
)

const (
	// maxOffenders bounds the series of the metric, and with nameFor the rate of the log lines.
	maxOffenders = 20
	nameFor      = 5 * time.Minute
)

var offenderDesc = prometheus.NewDesc("tarn_fold_costly_topic",
	"Topics whose events were far more work than their bytes in the last five minutes, twenty at most. "+
		"The reason is set_aside if the table is folded apart from the others, and kept_whole if values got a _kafka_error for it.",
	[]string{"topic", "reason"}, nil)

// offenders names the topics whose events are costly to fold.
type offenders struct {
	logger *slog.Logger

	mu    sync.Mutex
	named map[offence]naming
}

type offence struct{ topic, reason string }

type naming struct{ logged, seen time.Time }

// costly takes nil for a topic that has been deleted.
func (o *offenders) costly(t *topic.Topic, band index.Band) {
	if t != nil && o.note(offence{t.Name, "set_aside"}) {
		o.logger.Warn("a table's events have far more column entries than bytes; it is folded apart from the others, and may lag",
			"topic", t.Name, "band", band)
	}
}

func (o *offenders) keptWhole(t *topic.Topic, rows int64) {
	if t != nil && o.note(offence{t.Name, "kept_whole"}) {
		o.logger.Warn("values have too many column entries for their size; they are kept whole, with a _kafka_error",
			"topic", t.Name, "rows", rows)
	}
}

// note reports whether it is time for a log line.
func (o *offenders) note(what offence) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.forget()
	n, known := o.named[what]
	if !known && len(o.named) >= maxOffenders {
		return false
	}
	n.seen = time.Now()
	due := !known || n.seen.Sub(n.logged) >= nameFor
	if due {
		n.logged = n.seen
	}
	o.named[what] = n
	return due
}

func (o *offenders) forget() {
	maps.DeleteFunc(o.named, func(_ offence, n naming) bool { return time.Since(n.seen) > nameFor })
}

// Describe implements prometheus.Collector.
func (o *offenders) Describe(out chan<- *prometheus.Desc) { out <- offenderDesc }

// Collect implements prometheus.Collector.
func (o *offenders) Collect(out chan<- prometheus.Metric) {
	o.mu.Lock()
	o.forget()
	named := maps.Clone(o.named)
	o.mu.Unlock()
	for what := range named {
		out <- prometheus.MustNewConstMetric(offenderDesc, prometheus.GaugeValue, 1, what.topic, what.reason)
	}
}
