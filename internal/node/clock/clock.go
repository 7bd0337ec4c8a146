// Package clock tells the time of day in a way that no one wrong clock can spoil.
//
// Two things depend on it. An entry's time never falls in its lane, so one from
// tomorrow would be carried by all that follow; one from yesterday would expire a
// day early. And retention compares those times with the present.
//
// A node therefore asks witnesses, the store and the catalog's members, and counts
// its own clock as one more. From a majority of them all that agrees it takes a fix,
// and from there it counts on the monotonic clock. See docs/concepts/durability.md.
package clock

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// Clocks agree if they seem to be within tolerance. A witness is read to
	// within half of (a second plus maxRoundTrip).
	tolerance    = 3 * time.Second
	maxRoundTrip = 2 * time.Second
	// Slack is more than two nodes' agreed times can differ: twice the above.
	Slack = 10 * time.Second

	pollEvery, retryEvery = 10 * time.Second, 250 * time.Millisecond
	// A fix is good for expiring for this long, and for stamping until the next.
	fixLife = time.Minute
	// maxStep is the largest step of the node's own clock that goes unremarked.
	maxStep       = time.Second
	complainEvery = time.Minute
)

// Config is what a Clock needs.
type Config struct {
	Witnesses  []Witness
	Own        func() time.Time // the node's own time of day
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Clock is one node's agreed time. It knows nothing until it is Run.
type Clock struct {
	cfg   Config
	fix   atomic.Pointer[fix]
	doubt chan struct{}

	complained time.Time
	skew       *prometheus.GaugeVec
}

// A fix is one moment on three clocks.
type fix struct {
	at          time.Time // monotonic
	own, agreed time.Time
}

// New returns a Clock.
func New(cfg Config) *Clock {
	metrics := promauto.With(cfg.Registerer)
	c := &Clock{cfg: cfg, doubt: make(chan struct{}, 1), skew: metrics.NewGaugeVec(prometheus.GaugeOpts{
		Name: "tarn_clock_skew_seconds", Help: "How far a clock was ahead of the agreed time, or zero if it was one of those that agreed.",
	}, []string{"clock"})}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "tarn_clock_agreed", Help: "1 if a majority of clocks has lately agreed. Otherwise this node expires nothing."}, func() float64 {
		if c.Past().IsZero() {
			return 0
		}
		return 1
	})
	return c
}

// Now returns the agreed time, or the zero Time while there is none: at the start,
// and for a round trip after the node's own clock has jumped.
func (c *Clock) Now() time.Time {
	now, _ := c.read()
	return now
}

// Past returns a time that has passed by the Now of every node, or the zero Time
// if the witnesses have not lately agreed.
func (c *Clock) Past() time.Time {
	now, age := c.read()
	if now.IsZero() || age > fixLife {
		return time.Time{}
	}
	return now.Add(-Slack)
}

// Ready returns an error while Now has no time to tell.
func (c *Clock) Ready() error {
	if c.Now().IsZero() {
		return errors.New("waiting for this node, the store and the catalog to agree on the time of day")
	}
	return nil
}

func (c *Clock) read() (now time.Time, age time.Duration) {
	f := c.fix.Load()
	if f == nil {
		return time.Time{}, 0
	}
	// After a jump either clock may be the wrong one: the monotonic clock stands
	// still while a machine is suspended.
	if age = time.Since(f.at); (c.own().Sub(f.own) - age).Abs() > maxStep {
		select {
		case c.doubt <- struct{}{}:
		default:
		}
		return time.Time{}, 0
	}
	return f.agreed.Add(age), age
}

func (c *Clock) own() time.Time { return c.cfg.Own().Round(0) }

// Run keeps the fix fresh until ctx ends.
func (c *Clock) Run(ctx context.Context) {
	for agreed := time.Now(); ctx.Err() == nil; {
		f := fix{at: time.Now(), own: c.own()}
		votes, clocks := c.canvass(ctx, f)
		offset, ok := decide(votes, clocks)
		wait, doubt := pollEvery, c.doubt
		if ok {
			f.agreed = f.own.Add(offset)
			agreed = time.Now()
			c.fix.Store(&f)
			c.report(votes, offset)
		} else {
			wait = retryEvery
			doubt = nil
			c.reportNoMajority(votes, time.Since(agreed))
		}
		select {
		case <-time.After(wait):
		case <-doubt:
		case <-ctx.Done():
		}
	}
}

func (c *Clock) report(votes []vote, offset time.Duration) {
	for _, v := range votes {
		skew := v.ahead - offset
		if skew.Abs() <= tolerance {
			skew = 0
		} else {
			c.complain("a clock is wrong, and is outvoted; set it right", "clock", v.Name, "ahead_by", skew.Round(time.Second))
		}
		c.skew.WithLabelValues(v.Name).Set(skew.Seconds())
	}
}

// reportNoMajority tells clocks that differ from witnesses that are away. The second
// is usual while the catalog restarts, and matters only once the last fix is too old.
func (c *Clock) reportNoMajority(votes []vote, lasted time.Duration) {
	switch {
	case len(supporters(votes, 0)) < len(votes):
		c.complain("the clocks do not agree on the time of day; see docs/concepts/durability.md", "ahead_of_this_node", fmt.Sprint(votes))
	case lasted > fixLife:
		c.complain("too few clocks answer to confirm the time of day; check that this node reaches the catalog and the store", "answered", fmt.Sprint(votes))
	}
}

func (c *Clock) complain(message string, args ...any) {
	if c.complained.IsZero() || time.Since(c.complained) >= complainEvery {
		c.complained = time.Now()
		c.cfg.Logger.Error(message, args...)
	}
}
