package catalog

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics are the few that an operator needs. etcd serves all of its own on
// the client port.
type metrics struct {
	alarmsLifted prometheus.Counter
}

func newMetrics(reg prometheus.Registerer, m *Member) metrics {
	with := promauto.With(reg)
	gauge := func(name, help string, read func(*server) int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: "tarn_catalog_member_" + name, Help: help}, func() float64 {
			if etcd := m.etcd.Load(); etcd != nil {
				return float64(read(etcd))
			}
			return 0
		})
	}
	flag := func(name, help string, read func(*server) bool) {
		gauge(name, help, func(s *server) int64 {
			if read(s) {
				return 1
			}
			return 0
		})
	}
	flag("recovered", "1 once the member has caught up and may vote.", func(*server) bool { return true })
	flag("has_leader", "1 while the member knows of a leader.", (*server).led)
	flag("is_leader", "1 while the member leads.", (*server).leads)
	gauge("term", "The Raft term, which grows with each election.", func(s *server) int64 { return int64(s.Term()) })
	gauge("revision", "The catalog's revision, as this member has applied it.", func(s *server) int64 { return s.KV().Rev() })
	gauge("alarms", "Alarms that are raised. Writes are refused while there is one.", func(s *server) int64 { return int64(len(s.Alarms())) })
	gauge("db_bytes", "Size of the database file, which the quota limits.", func(s *server) int64 { return s.Backend().Size() })
	gauge("db_used_bytes", "How much of the database file is in use.", func(s *server) int64 { return s.Backend().SizeInUse() })
	gauge("quota_bytes", "The largest that the database file may grow.", func(*server) int64 { return m.cfg.QuotaBytes })
	return metrics{
		alarmsLifted: with.NewCounter(prometheus.CounterOpts{
			Name: "tarn_catalog_member_alarms_lifted_total", Help: "Times that the member found room in a full catalog.",
		}),
	}
}
