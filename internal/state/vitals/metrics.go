package vitals

import "github.com/prometheus/client_golang/prometheus"

var (
	delayDesc = prometheus.NewDesc("tarn_broker_delay_seconds",
		"The lasting delays by which this broker is compared with other seats: cpu, pauses, store, store_reads, catalog and network.", []string{"signal"}, nil)
	noiseDesc = prometheus.NewDesc("tarn_broker_noise",
		"A grade for this broker's late timers and stolen CPU. 0 is quiet, and each grade is twice the one before.", nil, nil)
)

// Describe implements prometheus.Collector.
func (m *Meter) Describe(to chan<- *prometheus.Desc) {
	to <- delayDesc
	to <- noiseDesc
}

// Collect implements prometheus.Collector.
func (m *Meter) Collect(to chan<- prometheus.Metric) {
	v := m.Report()
	to <- prometheus.MustNewConstMetric(noiseDesc, prometheus.GaugeValue, float64(v.Noise))
	for _, signal := range []Signal{CPU, Stalls, Upload, Download, Catalog, Network} {
		to <- prometheus.MustNewConstMetric(delayDesc, prometheus.GaugeValue, float64(v.Delays[signal].LastingMs)/1000, string(signal))
	}
}
