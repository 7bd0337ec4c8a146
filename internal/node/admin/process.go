package admin

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tarnhq/tarn/internal/base/headroom"
	"github.com/tarnhq/tarn/internal/base/processors"
)

// WatchProcess lets a node's parts, and its operator, know what the process is short of.
func (s *Server) WatchProcess() {
	processors.Watch()
	metrics := promauto.With(s.Registry)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tarn_node_short_of_cpu", Help: "1 while this process mostly waits for a processor, or uses all that it may.",
	}, func() float64 {
		if processors.Short() {
			return 1
		}
		return 0
	})
	metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "tarn_node_memory_waits_total", Help: "Garbage collections that work had to wait for, to stay within --memory-mib.",
	}, func() float64 { return float64(headroom.Collections()) })
}
