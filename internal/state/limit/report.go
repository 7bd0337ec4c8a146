package limit

import (
	"fmt"
	"log/slog"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

const (
	// maxOffences bounds the series that name a user. The longest unseen makes way.
	maxOffences = 32
	// logGap is how often one user's refusals of one kind are logged.
	logGap = time.Minute
	// maxBuckets is all three rates of every user that there can be.
	maxBuckets = 30_000
)

// An offence is one user's asking for too much of one kind.
type offence struct {
	kind Kind
	user string
}

// A reporter names those who are refused, in the log and in metrics.
type reporter struct {
	logger   *slog.Logger
	refusals *prometheus.CounterVec
	used     *prometheus.GaugeVec
	recent   *lru.Cache[offence, *rate.Sometimes]
}

func newReporter(logger *slog.Logger, registerer prometheus.Registerer) *reporter {
	with := promauto.With(registerer)
	r := &reporter{
		logger: logger,
		refusals: with.NewCounterVec(prometheus.CounterOpts{
			Name: "tarn_limit_refusals_total", Help: "Changes refused by a limit on what clients keep. It names the last 32 such users.",
		}, []string{"kind", "user"}),
		used: with.NewGaugeVec(prometheus.GaugeOpts{
			Name: "tarn_limit_used_ratio", Help: "How much of a limit for the whole cluster was in use when this node was last asked for more.",
		}, []string{"kind"}),
	}
	// An alert needs a series to exist before it rises.
	r.refusals.WithLabelValues(string(Topics), "")
	r.recent, _ = lru.NewWithEvict(maxOffences, func(o offence, _ *rate.Sometimes) { // fails only for a size below one
		r.refusals.DeleteLabelValues(string(o.kind), o.user)
	})
	return r
}

func (r *reporter) measured(kind Kind, used, most int64) {
	r.used.WithLabelValues(string(kind)).Set(float64(used) / float64(max(most, 1)))
}

// refuse reports a refusal, and returns its error.
func (r *reporter) refuse(kind Kind, user, what, why string) error {
	key := offence{kind, user}
	logging, known := r.recent.Get(key)
	if !known {
		logging = &rate.Sometimes{Interval: logGap}
		r.recent.Add(key, logging)
	}
	r.refusals.WithLabelValues(string(kind), user).Inc()
	logging.Do(func() {
		r.logger.Warn("refusing a client that has reached a limit; see docs/operate/limits.md", "limit", kind, "user", user, "for", what, "why", why)
	})
	return fmt.Errorf("%w: %s: %s; see docs/operate/limits.md", ErrExceeded, kind, why)
}

// buckets hold what users have left of each rate.
type buckets struct {
	byUser *lru.Cache[offence, *rate.Limiter]
}

func newBuckets() *buckets {
	byUser, _ := lru.New[offence, *rate.Limiter](maxBuckets) // fails only for a size below one
	return &buckets{byUser}
}

func (b *buckets) take(kind Kind, user string, n, most int64, period time.Duration) bool {
	return b.of(kind, user, most, period).AllowN(time.Now(), int(n))
}

func (b *buckets) of(kind Kind, user string, most int64, period time.Duration) *rate.Limiter {
	key := offence{kind, user}
	bucket, known := b.byUser.Get(key)
	if !known {
		bucket = rate.NewLimiter(rate.Limit(float64(most)/period.Seconds()), int(most))
		if earlier, raced, _ := b.byUser.PeekOrAdd(key, bucket); raced {
			bucket = earlier
		}
	}
	return bucket
}
