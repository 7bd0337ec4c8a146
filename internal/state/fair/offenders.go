package fair

import (
	"log/slog"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

const (
	// maxNamed bounds the users that a metric names. The longest unseen makes way.
	maxNamed = 32
	// logGap is how often one user is logged, and linesPerSecond how often all are.
	logGap         = time.Minute
	linesPerSecond = 2
)

// Offenders names, in a metric and in the log, the users who asked for more than their share.
type Offenders struct {
	logger  *slog.Logger
	message string
	lines   *rate.Limiter
	counts  *prometheus.CounterVec

	mu     sync.Mutex
	logged *simplelru.LRU[string, time.Time]
}

// NewOffenders registers a counter with the label "user". The Registerer may be nil.
func NewOffenders(metric prometheus.CounterOpts, message string, logger *slog.Logger, registerer prometheus.Registerer) *Offenders {
	o := &Offenders{
		logger: logger, message: message, lines: rate.NewLimiter(linesPerSecond, maxNamed),
		counts: promauto.With(registerer).NewCounterVec(metric, []string{"user"}),
	}
	forget := func(user string, _ time.Time) { o.counts.DeleteLabelValues(user) }
	o.logged, _ = simplelru.NewLRU(maxNamed, forget) // fails only for a size of zero
	return o
}

// Note counts one refusal.
func (o *Offenders) Note(user string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	last, _ := o.logged.Get(user)
	if time.Since(last) >= logGap && o.lines.Allow() {
		last = time.Now()
		o.logger.Info(o.message, "user", user)
	}
	o.logged.Add(user, last)
	o.counts.WithLabelValues(user).Inc()
}
