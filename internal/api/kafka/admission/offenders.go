package admission

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/tarnhq/tarn/internal/stream/traffic"
)

const (
	// maxOffenders bounds the clients that metrics name. The longest unseen makes way.
	maxOffenders = 32
	// offenceLogGap is how often one client's offences are logged, and
	// maxOffenceLines how many such lines a second there can be in all.
	offenceLogGap   = time.Minute
	maxOffenceLines = 2
)

// These are reasons for naming a client. The others are the kinds of quota, and its own settings.
const (
	fairShare = "fair_share"
	overHeld  = "held the most"
)

// offenders names, in metrics and in the log, the clients that are slowed, cut off, or held back by their own settings.
type offenders struct {
	logger         *slog.Logger
	lines          *rate.Limiter
	seconds        *prometheus.CounterVec
	closed         *prometheus.CounterVec
	limitedSeconds *prometheus.CounterVec

	mu     sync.Mutex
	byName map[Name]*offender // without hosts
}

type offender struct {
	seen   time.Time
	logged map[string]time.Time // by reason
}

func newOffenders(logger *slog.Logger, registerer prometheus.Registerer) *offenders {
	with := promauto.With(registerer)
	return &offenders{
		logger: logger, lines: rate.NewLimiter(maxOffenceLines, maxOffenders), byName: map[Name]*offender{},
		seconds: with.NewCounterVec(prometheus.CounterOpts{
			Name: "tarn_kafka_throttled_seconds_total",
			Help: "Time for which connections were held back, by a quota or to share the broker fairly. It names the last 32 such clients.",
		}, []string{"user", "client_id", "reason"}),
		closed: with.NewCounterVec(prometheus.CounterOpts{
			Name: "tarn_kafka_shed_connections_total",
			Help: "Connections that were closed because their client held the most of a broker that was full. It names the last 32 such clients.",
		}, []string{"user", "client_id"}),
		limitedSeconds: with.NewCounterVec(prometheus.CounterOpts{
			Name: "tarn_kafka_producer_limited_seconds_total",
			Help: "Time for which a setting of a producer's own limited the throughput of its connections. It names the last 32 such clients.",
		}, []string{"user", "client_id", "setting"}),
	}
}

// ReportLimited names a producer that one of its own settings has held back for a period.
func (a *Controller) ReportLimited(who traffic.Limited, topic string, period time.Duration, level slog.Level) {
	a.offenders.limited(who, topic, period, level)
}

func (o *offenders) limited(who traffic.Limited, topic string, period time.Duration, level slog.Level) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.note(Name{User: who.User, ClientID: who.ClientID}, who.Setting) {
		o.logger.Log(context.Background(), level, "a producer's throughput is limited by its own settings",
			"user", who.User, "client_id", who.ClientID, "host", who.Host, "topic", topic, "setting", who.Setting, "advice", who.Advice)
	}
	o.limitedSeconds.WithLabelValues(who.User, who.ClientID, who.Setting).Add(period.Seconds())
}

func (o *offenders) slowed(name Name, reason string, by time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.note(name, reason) {
		o.logger.Info("throttling a Kafka client", "user", name.User, "client_id", name.ClientID, "host", name.Host,
			"reason", reason, "delay", by.Round(time.Millisecond))
	}
	o.seconds.WithLabelValues(name.User, name.ClientID, reason).Add(by.Seconds())
}

func (o *offenders) shed(name Name, heldBytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.note(name, overHeld) {
		o.logger.Warn("this broker is short of memory or connections; closing some of the Kafka client that holds the most",
			"user", name.User, "client_id", name.ClientID, "host", name.Host, "held_mib", heldBytes>>20)
	}
	o.closed.WithLabelValues(name.User, name.ClientID).Inc()
}

// note makes room for a client in the metrics, and reports whether a log line is due.
func (o *offenders) note(name Name, reason string) (due bool) {
	name.Host = ""
	known := o.byName[name]
	if known == nil {
		if len(o.byName) >= maxOffenders {
			o.forgetOldest()
		}
		known = &offender{logged: map[string]time.Time{}}
		o.byName[name] = known
	}
	known.seen = time.Now()
	due = known.seen.Sub(known.logged[reason]) >= offenceLogGap && o.lines.Allow()
	if due {
		known.logged[reason] = known.seen
	}
	return due
}

func (o *offenders) forgetOldest() {
	var oldest Name
	var seen time.Time
	for name, known := range o.byName {
		if seen.IsZero() || known.seen.Before(seen) {
			oldest, seen = name, known.seen
		}
	}
	delete(o.byName, oldest)
	labels := prometheus.Labels{"user": oldest.User, "client_id": oldest.ClientID}
	o.seconds.DeletePartialMatch(labels)
	o.limitedSeconds.DeletePartialMatch(labels)
	o.closed.Delete(labels)
}
