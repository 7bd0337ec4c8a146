package health

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// A requestKind is what a health check has sent a request for.
type requestKind string

const (
	storeProbe       requestKind = "store"
	catalogProbe     requestKind = "catalog"
	peerProbe        requestKind = "ping"
	suspicionRequest requestKind = "suspicion"
	reportRequest    requestKind = "report"
	judgeRequest     requestKind = "judge"
)

type metrics struct {
	requests *prometheus.CounterVec
	// Each of these is exported under its present name and an earlier one, which dashboards may use.
	suspicions []*prometheus.CounterVec
	rounds     []prometheus.Counter
}

func (m *metrics) count(kind requestKind) { m.requests.WithLabelValues(string(kind)).Inc() }

func (m *metrics) suspected(signal string) {
	for _, counter := range m.suspicions {
		counter.WithLabelValues(signal).Inc()
	}
}

func (m *metrics) tookTurn() {
	for _, counter := range m.rounds {
		counter.Inc()
	}
}

func newMetrics(m *Monitor) *metrics {
	with := promauto.With(m.cfg.Registerer)
	if m.cfg.Registerer != nil {
		share := func() int { return m.Standings().Share(m.cfg.Self.Name) }
		m.cfg.Registerer.MustRegister(Collector{Self: m.cfg.Self.Name, Share: share, Reasons: m.reasons})
	}
	all := &metrics{requests: with.NewCounterVec(prometheus.CounterOpts{
		Name: "tarn_health_requests_total",
		Help: "Requests of probe rounds, by kind: probes of the store, the catalog and peers (ping), and suspicion, report and judge, which go to the catalog.",
	}, []string{"kind"})}
	for _, name := range []string{"tarn_node_suspicions_total", "tarn_node_doubts_total"} {
		all.suspicions = append(all.suspicions, with.NewCounterVec(prometheus.CounterOpts{
			Name: name, Help: "Times that this node found its work slower than usual, and asked to be compared with its peers.",
		}, []string{"signal"}))
	}
	for _, name := range []string{"tarn_node_probe_rounds_total", "tarn_node_examinations_total"} {
		all.rounds = append(all.rounds, with.NewCounter(prometheus.CounterOpts{
			Name: name, Help: "Comparisons of suspects with their peers that this node has taken part in.",
		}))
	}
	return all
}

// reasons leaves the reporting to the judges.
func (m *Monitor) reasons() map[string]string {
	latest := m.news.Load()
	if len(latest.Verdicts)+len(latest.Drained) == 0 || !m.isJudge(latest) {
		return nil
	}
	reasons := map[string]string{}
	for _, node := range m.cfg.Nodes() {
		if latest.Share(node.Name) == 0 {
			reasons[node.Name] = latest.reason(node)
		}
	}
	return reasons
}

func (s *Standings) reason(node Node) string {
	if s.Drained[node.Name] {
		return DrainedReason
	}
	return s.Verdicts[node.Name].Signal
}
