package compactor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// The audit fails any of these runs in which something expires early.

// withSlack is the clock of a real node, by which retention acts late.
func withSlack(cfg *Config) {
	cfg.Past = func() time.Time { return time.Now().Add(-10 * time.Second) }
}

func (s *scene) configure(t *topic.Topic, setting string, d time.Duration) {
	s.must(s.topics.Configure(s.t.Context(), t.ID, func(c topic.Config) error {
		c[setting] = strconv.FormatInt(d.Milliseconds(), 10)
		return nil
	}))
}

// trickle sends a segment every four seconds. It returns how late expiry was at the worst, if that is
// beyond its bound. first gives a partition's oldest offset. No event is due before the call.
func (s *scene) trickle(d time.Duration, t *topic.Topic, retention time.Duration, first func(audited, int32) record.Offset) error {
	var worst time.Duration
	for began := time.Now(); time.Since(began) < d; {
		s.send(t)
		s.flow(4 * time.Second)
		for partition, times := range s.sent[t.ID] {
			if offset := first(s.audit[t.ID], partition); int(offset) < len(times) {
				worst = max(worst, min(time.Since(time.UnixMilli(times[offset]))-retention, time.Since(began)))
			}
		}
	}
	if bound := min(retention/4, time.Hour) + time.Minute; worst > bound {
		return fmt.Errorf("expiry was %v late, where %v are allowed", worst, bound)
	}
	return nil
}

func inStream(a audited, partition int32) record.Offset { return a.starts.At(partition) }
func inTable(a audited, partition int32) record.Offset  { return a.firsts[partition] }

// wideFile returns a topic whose first file spans ten minutes, and has just been written.
func (s *scene) wideFile(config topic.Config) (*topic.Topic, *node) {
	t := s.create("orders", 5, config)
	for range 60 {
		s.send(t)
		time.Sleep(10 * time.Second)
	}
	n := s.start("x", withSlack)
	s.caughtUp(time.Minute, t)
	if first := s.audit[t.ID].files[0]; first.MaxCommit-first.MinCommit < (9 * time.Minute).Milliseconds() {
		s.t.Fatalf("the first file spans %d ms", first.MaxCommit-first.MinCommit)
	}
	return t, n
}

func TestExpiryIsWithinItsBound(t *testing.T) {
	tier.Slow(t)
	const retention = 280 * time.Second // so that files do not come due in step with the tidying
	play(t, 1, func(s *scene) {
		orders := s.create("orders", 1, nil)
		s.configure(orders, topic.RetentionMs, retention)
		s.start("x", withSlack)
		s.must(s.trickle(20*time.Minute, orders, retention, inStream))
	})
}

func TestALoweredRetentionIsWithinItsBound(t *testing.T) {
	const retention = 4 * time.Minute
	for name, config := range map[string]topic.Config{"rows leave": nil, "rows stay": {topic.TableRetentionMs: "-1"}} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, func(s *scene) {
				orders, _ := s.wideFile(config)
				s.configure(orders, topic.RetentionMs, retention)
				s.must(s.trickle(6*time.Minute, orders, retention, inStream))
			})
		})
	}
}

func TestExpiryIsWithinItsBoundWhileNoCompactorRuns(t *testing.T) {
	play(t, 1, func(s *scene) {
		orders := s.create("orders", 1, topic.Config{topic.RetentionMs: "60000"})
		knownbug.Shows(s.t, s.trickle(3*time.Minute, orders, time.Minute, inStream))
	})
}

func TestExpiryIsWithinItsBoundAfterTheCompactorsWereAway(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		orders, _ := s.wideFile(topic.Config{topic.RetentionMs: "240000"})
		s.must(s.trickle(6*time.Minute, orders, 4*time.Minute, inStream))
	})
}

func TestACutThatStalledDoesNotOutliveARaisedRetention(t *testing.T) {
	play(t, 1, func(s *scene) {
		orders, n := s.wideFile(nil)
		s.flow(time.Minute)
		var raised atomic.Bool
		n.catalog.SetHook(func(ctx context.Context, txn catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
			if txn.Writes(catalog.Prefix(index.RootPrefix)) && !raised.Swap(true) {
				if err := s.topics.Configure(ctx, orders.ID, func(c topic.Config) error { c[topic.RetentionMs] = "-1"; return nil }); err != nil {
					s.t.Error(err)
				}
			}
			return send()
		})
		s.configure(orders, topic.RetentionMs, 4*time.Minute)
		s.flow(2 * time.Minute)
		if starts := s.audit[orders.ID].starts; !raised.Load() || len(starts) > 0 {
			s.t.Fatalf("tried to cut: %v; starts: %v", raised.Load(), starts)
		}
	})
}

func TestALoweredRetentionOfTheTableIsWithinItsBound(t *testing.T) {
	const retention = 4 * time.Minute
	for name, settings := range map[string]map[string]time.Duration{
		"the stream's":    {topic.RetentionMs: retention},
		"its own":         {topic.RetentionMs: retention, topic.TableRetentionMs: retention},
		"its own, longer": {topic.RetentionMs: time.Minute, topic.TableRetentionMs: retention},
		"a little longer": {topic.RetentionMs: retention - 20*time.Second, topic.TableRetentionMs: retention},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, func(s *scene) {
				orders, _ := s.wideFile(nil)
				for _, setting := range slices.Sorted(maps.Keys(settings)) {
					s.configure(orders, setting, settings[setting])
				}
				s.must(s.trickle(6*time.Minute, orders, retention, inTable))
			})
		})
	}
}

func TestATrimThatStalledDoesNotOutliveARaisedRetentionOfTheTable(t *testing.T) {
	for _, raisedMs := range []string{"-1", "3600000"} {
		t.Run(raisedMs, func(t *testing.T) {
			play(t, 1, func(s *scene) {
				orders, n := s.wideFile(nil)
				s.flow(time.Minute)
				s.configure(orders, topic.TableRetentionMs, 7*24*time.Hour)
				s.configure(orders, topic.RetentionMs, 4*time.Minute)
				s.flow(time.Minute)

				var raised atomic.Bool
				n.catalog.SetHook(func(ctx context.Context, txn catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
					if txn.Writes(catalog.Prefix(index.ProposalPrefix)) && !raised.Swap(true) {
						if err := s.topics.Configure(ctx, orders.ID, func(c topic.Config) error { c[topic.TableRetentionMs] = raisedMs; return nil }); err != nil {
							s.t.Error(err)
						}
					}
					return send()
				})
				s.configure(orders, topic.TableRetentionMs, 4*time.Minute)
				s.flow(2 * time.Minute)
				if first := inTable(s.audit[orders.ID], 0); !raised.Load() || first > 0 {
					s.t.Fatalf("tried to trim: %v; the table begins at %d", raised.Load(), first)
				}
			})
		})
	}
}

// guard is what a broker does before it changes a topic's settings.
func (s *scene) guard(t *topic.Topic, edit func(topic.Config) error) (func(topic.Config) error, error) {
	deleter := expire.Deleter{Catalog: s.catalog, Cluster: s.member, Topics: s.topics, Index: index.NewReader(s.store, 1<<20)}
	return expire.NewQueue(deleter).GuardRows(s.t.Context(), s.topics.Current().ByID(t.ID), edit)
}

func removeTableRetention(c topic.Config) error {
	delete(c, topic.TableRetentionMs)
	return nil
}

// withHistory returns a topic whose table has rows that left the stream, before both got an hour's retention.
func (s *scene) withHistory() *topic.Topic {
	t := s.create("orders", 1, topic.Config{topic.RetentionMs: "60000", topic.TableRetentionMs: "3600000"})
	s.send(t)
	s.start("x")
	s.flow(3 * time.Minute)
	if a := s.audit[t.ID]; inStream(a, 0) == 0 || inTable(a, 0) > 0 {
		s.t.Fatalf("the stream begins at %d, and the table at %d", inStream(a, 0), inTable(a, 0))
	}
	s.configure(t, topic.RetentionMs, time.Hour)
	return t
}

func TestTheTablesOwnRetentionIsRemovedOnlyOnceThatCostsNoRow(t *testing.T) {
	play(t, 1, func(s *scene) {
		remove := func(t *topic.Topic) error {
			guarded, err := s.guard(t, removeTableRetention)
			if err != nil {
				return err
			}
			return s.topics.Configure(s.t.Context(), t.ID, guarded)
		}
		s.must(remove(s.create("empty", 1, topic.Config{topic.TableRetentionMs: "-1"})))

		orders := s.withHistory()
		err := remove(orders)
		s.flow(2 * time.Minute)
		if !errors.Is(err, topic.ErrInvalidConfig) {
			s.t.Fatalf("removing it gave %v", err)
		}

		s.configure(orders, topic.RetentionMs, time.Minute)
		s.configure(orders, topic.TableRetentionMs, time.Minute)
		s.flow(time.Minute)
		s.send(orders)
		s.caughtUp(time.Minute, orders)
		s.must(remove(orders))
	})
}

func TestTheTablesOwnRetentionIsNotRemovedByAChangeThatHasNotSeenIt(t *testing.T) {
	play(t, 1, func(s *scene) {
		orders := s.create("orders", 1, nil)
		guarded, err := s.guard(orders, removeTableRetention)
		s.must(err)
		s.configure(orders, topic.TableRetentionMs, 30*24*time.Hour)
		if err := s.topics.Configure(s.t.Context(), orders.ID, guarded); !errors.Is(err, topic.ErrInvalidConfig) {
			s.t.Fatalf("the change gave %v", err)
		}
	})
}
