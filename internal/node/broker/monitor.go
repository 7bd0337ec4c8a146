package broker

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/table/lag"
)

// monitor reports on the cluster as a whole, until ctx ends.
func (p *parts) monitor(ctx context.Context) {
	c := &p.cfg
	if c.Registerer == nil {
		return
	}
	promauto.With(c.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tarn_cluster_read_only", Help: "1 while a restore waits for an operator to accept it.",
	}, func() float64 {
		if p.member.ReadOnly() {
			return 1
		}
		return 0
	})
	promauto.With(c.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tarn_cluster_format_level", Help: "The cluster's format level, which `tarn upgrade` raises.",
	}, func() float64 { return float64(p.member.Level()) })
	tables := lag.NewMonitor(lag.Config{
		Log: lane.Log{Catalog: p.catalog, Store: c.Store}, Topics: p.topics, Now: c.Now, Logger: c.Logger,
		Mine: func() bool { return p.router.Current().Coordinator("table lag").ID == c.Self.ID },
	})
	c.Registerer.MustRegister(tables)
	tables.Run(ctx)
}
