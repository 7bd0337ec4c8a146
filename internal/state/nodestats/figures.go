package nodestats

import (
	"slices"

	dto "github.com/prometheus/client_model/go"
)

// latencyBounds are the upper ends of the latency buckets, in seconds. The last
// bucket also takes whatever is slower.
var latencyBounds = [...]float64{.001, .01, .05, .1, .2, .3, .5, .75, 1, 2, 5, 30}

// The places in figures. They are stored, so new ones go at the end.
const (
	// These two are levels. The others count what happened during a sample.
	memoryKiB  = iota
	tableLagMs // plus one, so that zero can mean that this node does not measure it

	cpuMs
	events
	refusedBatches
	bytesIn
	bytesOut
	foldedRows
	storePuts
	storeGets
	storeRequests
	storeFailures
	catalogTxns
	firstLatency

	figureCount = firstLatency + len(latencyBounds)
)

type figures [figureCount]int64

// A source is the metric that a figure is read from. All its series count, or
// those in which a label has one value.
type source struct {
	metric, label, value string
	scale                float64
}

var sources = [firstLatency]source{
	memoryKiB:      {"process_resident_memory_bytes", "", "", 1.0 / 1024},
	tableLagMs:     {"tarn_table_lag_seconds", "", "", 1000},
	cpuMs:          {"process_cpu_seconds_total", "", "", 1000},
	events:         {"tarn_ingest_records_total", "", "", 1},
	refusedBatches: {"tarn_ingest_failed_batches_total", "", "", 1},
	bytesIn:        {"tarn_kafka_received_bytes_total", "", "", 1},
	bytesOut:       {"tarn_kafka_sent_bytes_total", "", "", 1},
	foldedRows:     {"tarn_fold_rows_total", "", "", 1},
	storePuts:      {"tarn_objstore_requests_total", "op", "put", 1},
	storeGets:      {"tarn_objstore_requests_total", "op", "get", 1},
	storeRequests:  {"tarn_objstore_requests_total", "", "", 1},
	storeFailures:  {"tarn_objstore_failures_total", "", "", 1},
	catalogTxns:    {"tarn_catalog_txns_total", "", "", 1},
}

var latencySource = source{metric: "tarn_kafka_request_seconds", label: "request", value: "Produce"}

func (s source) series(families []*dto.MetricFamily) (found []*dto.Metric) {
	matches := func(l *dto.LabelPair) bool { return l.GetName() == s.label && l.GetValue() == s.value }
	for _, family := range families {
		if family.GetName() != s.metric {
			continue
		}
		for _, m := range family.GetMetric() {
			if s.label == "" || slices.ContainsFunc(m.GetLabel(), matches) {
				found = append(found, m)
			}
		}
	}
	return found
}

// totals reads the figures since the process began.
func totals(families []*dto.MetricFamily) (f figures) {
	for i, s := range sources {
		for _, m := range s.series(families) {
			if v := m.GetCounter().GetValue() + m.GetGauge().GetValue(); v > 0 {
				f[i] += int64(v * s.scale)
			}
		}
	}
	f[tableLagMs] += int64(len(sources[tableLagMs].series(families)))
	for _, m := range latencySource.series(families) {
		var counted uint64
		for _, b := range m.GetHistogram().GetBucket() {
			i, _ := slices.BinarySearch(latencyBounds[:len(latencyBounds)-1], b.GetUpperBound())
			f[firstLatency+i] += int64(b.GetCumulativeCount() - counted)
			counted = b.GetCumulativeCount()
		}
		f[firstLatency+len(latencyBounds)-1] += int64(m.GetHistogram().GetSampleCount() - counted)
	}
	return f
}

// since turns totals into what happened after earlier ones.
func (f figures) since(earlier figures) figures {
	for i := cpuMs; i < len(f); i++ {
		f[i] = max(f[i]-earlier[i], 0)
	}
	return f
}

// quantile estimates a latency from the buckets' counts, as Prometheus does. It
// reports false if they are all empty.
func quantile(q float64, counts []float64) (float64, bool) {
	var total float64
	for _, n := range counts {
		total += n
	}
	rank, lower := q*total, 0.0
	for i, upper := range latencyBounds {
		if n := counts[i]; n > 0 && rank <= n {
			return lower + (upper-lower)*rank/n, true
		}
		rank, lower = rank-counts[i], upper
	}
	return 0, false
}
