package ingest

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

type metrics struct {
	batches, records, segments, segmentBytes prometheus.Counter
	conflicts, unknowns, loads, recalls      prometheus.Counter
	checkpoints, checkpointErrors            prometheus.Counter
	mismatches, falseRetries                 prometheus.Counter
	refused                                  *prometheus.CounterVec

	uploadSeconds, commitSeconds, ackSeconds, transcriptSeconds prometheus.Histogram
}

func newMetrics(reg prometheus.Registerer) *metrics {
	f := promauto.With(reg)
	counter := func(name, help string) prometheus.Counter {
		return f.NewCounter(prometheus.CounterOpts{Name: "tarn_ingest_" + name + "_total", Help: help})
	}
	seconds := func(name, help string) prometheus.Histogram {
		return f.NewHistogram(prometheus.HistogramOpts{
			Name: "tarn_ingest_" + name + "_seconds", Help: help, Buckets: prometheus.ExponentialBuckets(0.002, 1.5, 21),
		})
	}
	m := &metrics{
		batches:          counter("batches", "Batches acknowledged, retries included."),
		records:          counter("records", "Records acknowledged, retries included."),
		segments:         counter("segments", "Segments uploaded."),
		segmentBytes:     counter("segment_bytes", "Bytes of segments uploaded."),
		conflicts:        counter("conflicts", "Times that a lane had moved on, and was sequenced again."),
		unknowns:         counter("unknown_commits", "Times that a lane's commit had an unknown outcome."),
		loads:            counter("lane_loads", "Lane states rebuilt from a checkpoint and entries."),
		recalls:          counter("producer_recalls", "Idle producers looked up in the store."),
		checkpoints:      counter("checkpoints", "Lane checkpoints written."),
		checkpointErrors: counter("checkpoint_failures", "Lane checkpoints that failed."),
		mismatches:       counter("mismatches", "Segments that were refused because they did not read back as what producers sent."),
		falseRetries:     counter("false_retries", "Batches that were refused because they had a stored batch's sequence numbers, and other events."),
		refused: f.NewCounterVec(prometheus.CounterOpts{
			Name: "tarn_ingest_failed_batches_total", Help: "Batches that were not acknowledged, by reason.",
		}, []string{"reason"}),
		uploadSeconds: seconds("upload", "Time from a flush until its segment is in the store."),
		commitSeconds: seconds("commit", "Time of one catalog transaction."),
		ackSeconds:    seconds("ack", "Time from a flush until a lane's batches are answered."),

		transcriptSeconds: seconds("transcript_wait", "Time that acknowledgements waited for the transcript besides, in topics that ask for that."),
	}
	for _, reason := range []string{"backlog", "held", "moved", "overloaded", "refused", "sequence", "unknown"} {
		m.refused.WithLabelValues(reason)
	}
	return m
}

func (m *metrics) count(offers []*offer, outcomes []lane.Outcome) {
	var batches, records, moved, held, crowded, refused int
	for _, o := range offers {
		for i := range o.Batches {
			switch outcomes[i].Err {
			case nil:
				batches++
				records += int(o.Batches[i].Count)
			case lane.ErrWithdrawn:
				moved++
			case lane.ErrHeld:
				held++
			case lane.ErrCrowded:
				crowded++
			default:
				refused++
			}
		}
		outcomes = outcomes[len(o.Batches):]
		m.ackSeconds.Observe(time.Since(o.upload.flushed).Seconds())
	}
	m.batches.Add(float64(batches))
	m.records.Add(float64(records))
	if moved > 0 {
		m.refused.WithLabelValues("moved").Add(float64(moved))
	}
	if crowded > 0 {
		m.refused.WithLabelValues("crowded").Add(float64(crowded))
	}
	if held > 0 {
		m.refused.WithLabelValues("held").Add(float64(held))
	}
	if refused > 0 {
		m.refused.WithLabelValues("sequence").Add(float64(refused))
	}
}

func (w *Writer) reportFailure(id lane.ID, offers []*offer, err error) {
	reason := "refused"
	switch {
	case errors.Is(err, topic.ErrNotFound):
		return
	case errors.Is(err, ErrUnknown):
		reason = "unknown"
	}
	for _, o := range offers {
		w.metrics.refused.WithLabelValues(reason).Add(float64(len(o.batches)))
	}
	w.warn("cannot write batches", "lane", id, "error", err)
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
	gauge("lanes", "Lanes in this broker's memory.", func() int { return len(w.lanes) })
	gauge("lanes_loading", "Lanes that are being loaded or checkpointed.", func() int { return len(w.loads) })
}
