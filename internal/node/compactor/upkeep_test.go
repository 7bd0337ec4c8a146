package compactor

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/commit"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/test/tier"
)

func TestQuietTableEndsWithOneFileForEachBandAndHour(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		s.grace = 20 * time.Second
		time.Sleep(58 * time.Minute)
		topics := s.mixed(nil)
		s.start("x")
		s.start("y")
		for began := time.Now(); time.Since(began) < 4*time.Minute+15*time.Second; {
			// The first round is off the beat, and the hour's end cuts a round into
			// two files. Either may have to wait for one more commit.
			limit := 6500 * time.Millisecond
			if min(time.Since(began), time.Since(time.Now().Truncate(time.Hour))) < 15*time.Second {
				limit += commit.Spacing
			}
			if s.flow(time.Millisecond, topics...); s.lag(topics[1]) > limit {
				s.t.Fatalf("merging holds up new events for %v at %v", s.lag(topics[1]), time.Now().UTC())
			}
		}
		if n := len(s.audit[topics[0].ID].files); n > 3*20 {
			s.t.Errorf("%d files while events flow", n)
		}
		time.Sleep(time.Hour)
		s.caughtUp(0, topics...)
		for _, tp := range topics {
			hours := map[int32]int{}
			for _, f := range s.audit[tp.ID].files {
				hours[iceberg.HourOf(f.MinCommit)]++
			}
			for hour, n := range hours {
				if bands := len(s.table(tp).Root.Bands()); n != bands || len(hours) != 2 {
					s.t.Errorf("%s has %d files in hour %d, for %d bands and %d hours", tp.Name, n, hour, bands, len(hours))
				}
			}
		}
	})
}

// The audit fails any run in which something expires early.
func TestRetentionMovesTheStreamFirstAndThenEmptiesTheTable(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		s.grace = 10 * time.Second
		orders := s.create("orders", 400, topic.Config{topic.RetentionMs: "60000", topic.TableRetentionMs: "300000"})
		kept := s.create("kept", 3, topic.Config{topic.RetentionMs: "-1"})
		s.start("x")
		s.flow(2*time.Minute, orders, kept)
		for partition, times := range s.sent[orders.ID] {
			if start := s.audit[orders.ID].starts.At(partition); int(start) < len(times) && time.Since(time.UnixMilli(times[start])) > 90*time.Second {
				s.t.Fatalf("partition %d still starts at %d, although merging goes on", partition, start)
			}
		}
		s.flow(90 * time.Second)
		a := s.audit[orders.ID]
		for partition, times := range s.sent[orders.ID] {
			if int(a.starts.At(partition)) != len(times) || a.firsts[partition] != 0 {
				s.t.Fatalf("partition %d starts at %d of %d, and its files at %d", partition, a.starts.At(partition), len(times), a.firsts[partition])
			}
		}
		s.flow(5 * time.Minute)
		if left := s.objects("tables/" + orders.ID.String() + "/data/"); len(left) > 0 || len(s.audit[kept.ID].files) == 0 {
			s.t.Fatalf("left in the bucket: %v", left)
		}
		s.flow(time.Second, orders)
		s.caughtUp(10*time.Second, orders)
	})
}

func TestExpiryThatStalledDoesNotOutliveARaisedRetention(t *testing.T) {
	play(t, 1, func(s *scene) {
		orders := s.create("orders", 3, topic.Config{topic.RetentionMs: "30000"})
		n := s.start("x")
		s.send(orders)
		s.caughtUp(10*time.Second, orders)
		var raised atomic.Bool
		n.catalog.SetHook(func(ctx context.Context, txn catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
			if txn.Writes(catalog.Prefix(index.RootPrefix)) && !raised.Swap(true) {
				if err := s.topics.Configure(ctx, orders.ID, func(c topic.Config) error { c[topic.RetentionMs] = "-1"; return nil }); err != nil {
					s.t.Error(err)
				}
			}
			return send()
		})
		if s.flow(time.Minute); !raised.Load() || len(s.audit[orders.ID].files) != 1 {
			s.t.Fatalf("tried to expire: %v; files left: %d", raised.Load(), len(s.audit[orders.ID].files))
		}
	})
}

func TestDeleteRecordsMovesOnlyTheStreamsStart(t *testing.T) {
	play(t, 1, func(s *scene) {
		// No retention, so that the audit takes any start.
		orders := s.create("orders", 1, topic.Config{topic.RetentionMs: "0", topic.TableRetentionMs: "-1"})
		deleter := expire.Deleter{Catalog: s.catalog, Cluster: s.member, Topics: s.topics, Index: index.NewReader(s.store, 1<<20)}
		deleteTo := func(offset, want record.Offset) {
			starts, err := deleter.DeleteRecords(s.t.Context(), orders.ID, map[int32]record.Offset{0: offset})
			if s.must(err); starts.At(0) != want {
				s.t.Fatalf("deleting to %d gave the start %d, want %d", offset, starts.At(0), want)
			}
		}
		s.send(orders)
		deleteTo(2, 2) // before the table exists
		s.start("x", func(c *Config) { c.Past = func() time.Time { return time.Time{} } })
		for i := range record.Offset(40) {
			s.flow(time.Millisecond, orders)
			deleteTo(3+i, 3+i)
		}
		deleteTo(5, 42)
		s.caughtUp(10*time.Second, orders)
		if a := s.audit[orders.ID]; a.starts.At(0) != 42 || a.firsts[0] != 0 {
			s.t.Errorf("the stream starts at %d, and the table at %d", a.starts.At(0), a.firsts[0])
		}
	})
}

// On this store every round of folding outlasts its period, so the compactor is behind throughout.
func TestCompactorThatStaysBehindStillMerges(t *testing.T) {
	play(t, 1, func(s *scene) {
		s.grace = 20 * time.Second
		orders := s.create("orders", 400, nil)
		metrics := prometheus.NewRegistry()
		n := s.start("x", func(c *Config) { c.Registerer = metrics })
		n.store.SetFaults(objstore.Faults{MinDelay: 1500 * time.Millisecond, MaxDelay: 1600 * time.Millisecond})
		// With such a store, the checks at its start take a while.
		for began := time.Now(); len(s.audit[orders.ID].files) == 0; {
			if time.Since(began) >= 30*time.Second {
				s.t.Fatal("the table has no file after 30 s")
			}
			s.flow(time.Second, orders)
		}
		for range 120 {
			s.flow(time.Second, orders)
			if s.metric(metrics, "tarn_compactor_bands_behind") == 0 {
				s.t.Fatal("the compactor has caught up, so this shows nothing")
			}
		}
		// Unmerged, each of the two bands would have about forty.
		if files := len(s.audit[orders.ID].files); files > 2*20 {
			s.t.Errorf("the table has %d files, after %v merges", files, s.metric(metrics, "tarn_merge_files_total"))
		}
	})
}

// metric returns the value of a counter or gauge that has no labels.
func (s *scene) metric(metrics prometheus.Gatherer, name string) float64 {
	families, err := metrics.Gather()
	s.must(err)
	for _, family := range families {
		if family.GetName() == name {
			sample := family.Metric[0]
			return sample.GetCounter().GetValue() + sample.GetGauge().GetValue()
		}
	}
	s.t.Fatalf("there is no metric named %s", name)
	return 0
}
