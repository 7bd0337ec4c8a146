package health

import "github.com/prometheus/client_golang/prometheus"

// FullShare is that of a healthy node, in percent.
const FullShare = 100

// DrainedReason is that of a drained node in the metrics.
const DrainedReason = "drained"

var (
	avoidedDesc = prometheus.NewDesc("tarn_node_avoided",
		"1 for each running node that gets no work. The reason is drained, or the signal that it is slow on. Only a few healthy nodes report it.",
		[]string{"node", "reason"}, nil)
	shareDesc = prometheus.NewDesc("tarn_node_share_percent",
		"How much of a healthy node's work this one may have: 0 if it is avoided or drained.", nil, nil)
)

// A Collector is the metrics of the nodes that get no work.
type Collector struct {
	Self string
	// Share returns this node's, in percent.
	Share func() int
	// Reasons returns them by node. All but a few healthy nodes return none: a slow one may not be scraped.
	Reasons func() map[string]string
}

// Describe implements prometheus.Collector.
func (c Collector) Describe(to chan<- *prometheus.Desc) {
	to <- avoidedDesc
	to <- shareDesc
}

// Collect implements prometheus.Collector.
func (c Collector) Collect(to chan<- prometheus.Metric) {
	to <- prometheus.MustNewConstMetric(shareDesc, prometheus.GaugeValue, float64(c.Share()))
	// So that the series exists in a healthy cluster.
	to <- prometheus.MustNewConstMetric(avoidedDesc, prometheus.GaugeValue, 0, c.Self, "none")
	for node, reason := range c.Reasons() {
		to <- prometheus.MustNewConstMetric(avoidedDesc, prometheus.GaugeValue, 1, node, reason)
	}
}
