package catalogserver

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics are the few that an operator needs. etcd serves all of its own on
// the client port.
type metrics struct {
	alarmsLifted, copiesRefused, scrubs prometheus.Counter
	takeOvers                           prometheus.Counter
	differing, commitCost, slow         prometheus.Gauge
}

// observeSpeed shows how this member would do as the leader, whether it leads or not.
func (m metrics) observeSpeed(all readings, self string, members int) {
	cost, _ := all.cost(self, members)
	m.commitCost.Set(cost.total().Seconds())
	if all.successor(self, members, slowRatio) == "" {
		m.slow.Set(0)
	} else {
		m.slow.Set(1)
	}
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
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tarn_catalog_member_last_damage_timestamp_seconds", Help: "When this member's disk was last found damaged, by this process or an earlier one; 0 if never.",
	}, func() float64 { return float64(m.lastDamage.Load()) })
	return metrics{
		takeOvers: with.NewCounter(prometheus.CounterOpts{
			Name: "tarn_catalog_member_takeovers_total", Help: "Times that this member took the leadership from a slow one.",
		}),
		commitCost: with.NewGauge(prometheus.GaugeOpts{
			Name: "tarn_catalog_member_commit_cost_seconds", Help: "What this member would add to a commit as the leader, at the worst moment of the last second.",
		}),
		slow: with.NewGauge(prometheus.GaugeOpts{
			Name: "tarn_catalog_member_slow", Help: "1 while this member's disk, CPU or network is too slow for it to lead.",
		}),
		copiesRefused: with.NewCounter(prometheus.CounterOpts{
			Name: "tarn_catalog_member_copies_refused_total", Help: "Databases that other members offered, and that were damaged.",
		}),
		scrubs: with.NewCounter(prometheus.CounterOpts{
			Name: "tarn_catalog_member_scrubs_total", Help: "Times that the running member has read its whole disk and found it sound.",
		}),
		differing: with.NewGauge(prometheus.GaugeOpts{
			Name: "tarn_catalog_member_differing_members", Help: "Other members whose data differed from this member's when they were last compared.",
		}),
		alarmsLifted: with.NewCounter(prometheus.CounterOpts{
			Name: "tarn_catalog_member_alarms_lifted_total", Help: "Times that the member found room in a full catalog.",
		}),
	}
}
