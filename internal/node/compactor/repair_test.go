package compactor

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/merge"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

func TestARepairedFileGetsBackTheCellsThatALaterSchemaDropped(t *testing.T) {
	play(t, 1, func(s *scene) {
		ctx := s.t.Context()
		s.valueOf = wideValue
		orders := s.create("orders", 1, topic.Config{topic.TableColumns: topic.ColumnsSchema})
		s.register(orders, "m0", "m1")
		s.start("x")
		s.send(orders)
		s.caughtUp(time.Minute, orders)
		s.register(orders, "m0")
		s.flow(10 * time.Minute)
		s.filled(0, orders, "m1")

		object := s.audit[orders.ID].files[0].Object
		data, err := s.store.Get(ctx, object, objstore.Whole)
		s.must(err)
		data[len(data)-9] ^= 0x40 // in Parquet's footer
		s.must(s.store.Put(ctx, object, data))
		report, err := repair.Run(ctx, repair.Config{Catalog: s.catalog, Store: s.store, Bucket: "tarn"})
		s.must(err)
		if len(report.Repaired) == 0 {
			s.t.Fatalf("nothing was repaired: %+v", report)
		}
		s.filled(2*time.Hour, orders, "m1")
	})
}

// wideWithAHead returns a table whose index's head is an object of its own, with no compactor running.
func (s *scene) wideWithAHead() (*topic.Topic, *index.Root) {
	wide := s.create("wide", 700, nil)
	first := s.start("x")
	for len(s.table(wide).Root.Objects()) == 0 {
		s.flow(10*time.Second, wide)
	}
	first.stop()
	return wide, s.table(wide).Root
}

// goesOn returns an error unless a new compactor adds rows to a table within five minutes.
// It then sees that a repair gets the table going in any case.
func (s *scene) goesOn(t *topic.Topic, root *index.Root) (verdict error) {
	s.start("x")
	s.flow(10*time.Second, t)
	time.Sleep(5 * time.Minute)
	if s.table(t).Root.Iceberg.Rows == root.Iceberg.Rows {
		verdict = errors.New("the table has got no row since")
	}

	_, err := repair.Run(s.t.Context(), repair.Config{Catalog: s.catalog, Store: s.store, Bucket: "tarn"})
	s.must(err)
	s.caughtUp(2*time.Minute, t)
	return verdict
}

func TestATableGoesOnAfterItsIndexIsLost(t *testing.T) {
	play(t, 1, func(s *scene) {
		wide, root := s.wideWithAHead()
		s.must(s.store.Delete(s.t.Context(), root.Objects()...))
		s.must(s.goesOn(wide, root))
	})
}

func TestARebuiltIndexNeitherTakesNorGivesAColumnsName(t *testing.T) {
	for name, lateColumns := range map[string]bool{"caught up": false, "behind": true} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, func(s *scene) {
				s.valueOf = func(_ *topic.Topic, _ int32, offset record.Offset) []byte {
					return fmt.Appendf(nil, `{"fare":%d}`, offset)
				}
				wide := s.create("wide", 700, withoutInference)
				first := s.start("x", func(c *Config) { c.BackfillBytesPerS = merge.Off })
				if lateColumns {
					s.flow(10*time.Second, wide)
					s.caughtUp(time.Minute, wide)
				}
				s.startInference(wide)
				for len(s.table(wide).Layout.Typed) == 0 || len(s.table(wide).Root.Objects()) == 0 {
					s.flow(10*time.Second, wide)
					s.caughtUp(time.Minute, wide)
				}
				first.stop()
				before := s.table(wide).Root
				if (before.Iceberg.Backfill.Rows > 0) != lateColumns {
					s.t.Fatalf("%d rows are behind", before.Iceberg.Backfill.Rows)
				}

				s.must(s.store.Delete(s.t.Context(), before.Head()))
				_, err := repair.Run(s.t.Context(), repair.Config{Catalog: s.catalog, Store: s.store, Bucket: "tarn"})
				s.must(err)
				table := s.table(wide)
				backfill, err := index.NewReader(s.store, 1<<20).Backfill(s.t.Context(), table.Root, table.Layout)
				s.must(err)
				if got := table.Root.Iceberg.Schema(table.Layout, backfill); got.ID != before.Iceberg.SchemaID {
					s.t.Errorf("schema %d has become %d, which withholds %v", before.Iceberg.SchemaID, got.ID, got.Withheld)
				}
			})
		})
	}
}

func TestATableGoesOnAfterItsIndexAndItsSnapshotAreLostTogether(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		wide, root := s.wideWithAHead()
		s.must(s.store.Delete(s.t.Context(), root.Head(), root.Iceberg.List))
		knownbug.Shows(s.t, s.goesOn(wide, root))
	})
}

func TestNoIndexIsRebuiltWithoutOneOfItsFiles(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		wide, root := s.wideWithAHead()
		s.check()
		s.must(s.store.Delete(s.t.Context(), root.Head(), s.audit[wide.ID].files[0].Object))
		s.start("x")
		time.Sleep(5 * time.Minute)
		if s.table(wide).Root.Head() != root.Head() || !s.log.hasError("tarn repair") {
			s.t.Error("the index was replaced, or no operator was called")
		}
	})
}

func TestAnIndexThatIsAwayOrSlowForAMomentIsNotRebuilt(t *testing.T) {
	for name, answer := range map[string]error{"missing": objstore.ErrNotFound, "slow": context.DeadlineExceeded} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, func(s *scene) {
				wide, root := s.wideWithAHead()
				back := time.Now().Add(18 * time.Second)
				if name == "slow" {
					back = back.Add(5 * time.Minute)
				}
				s.start("x").store.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
					if c.Name == root.Head() && time.Now().Before(back) {
						return answer
					}
					return do()
				})
				s.flow(10*time.Second, wide)
				s.caughtUp(7*time.Minute, wide)
				s.flow(time.Minute)
				if s.log.hasError("index was damaged") {
					s.t.Error("it was taken for damaged")
				}
			})
		})
	}
}

// No commit meets this damage: the table is idle, and its compactor has the objects in its cache.
func TestARunningCompactorRebuildsALostIndexPage(t *testing.T) {
	play(t, 1, func(s *scene) {
		ctx := s.t.Context()
		wide := s.create("wide", 700, nil)
		s.start("x")
		var pages []string
		readIndex := func() error {
			return index.NewReader(s.store, 1<<20).Objects(ctx, s.table(wide).Root, func(object string) {
				if strings.HasSuffix(object, ".page") {
					pages = append(pages, object)
				}
			})
		}
		for len(pages) == 0 {
			s.flow(20*time.Second, wide)
			s.caughtUp(time.Minute, wide)
			s.must(readIndex())
		}
		s.must(s.store.Delete(ctx, pages[len(pages)-1]))

		time.Sleep(time.Minute)
		if err := readIndex(); err != nil {
			s.t.Fatalf("a minute after the loss, a broker gets: %v", err)
		}
		s.checkTable(wide, s.table(wide).Root, audited{})
	})
}

func TestTheIndexOfAnIdleTableIsRebuiltToo(t *testing.T) {
	for _, kind := range []string{".head", ".starts", ".page"} {
		t.Run(kind, func(t *testing.T) {
			play(t, 1, func(s *scene) {
				ctx := s.t.Context()
				wide := s.create("wide", 700, topic.Config{topic.TableRetentionMs: "-1"})
				s.start("x", func(cfg *Config) {
					if kind == ".page" {
						cfg.ScrubBytesPerSecond, cfg.ScrubEvery = 4<<20, time.Minute
					}
				})
				var objects []string
				for len(objects) == 0 {
					s.flow(20*time.Second, wide)
					s.caughtUp(time.Minute, wide)
					s.deleteRecords(wide, func(int32) bool { return true })
					s.must(index.NewReader(s.store, 1<<20).Objects(ctx, s.table(wide).Root, func(object string) {
						if strings.HasSuffix(object, kind) {
							objects = append(objects, object)
						}
					}))
				}
				for _, object := range objects {
					s.must(s.store.Put(ctx, object, []byte("damaged")))
				}

				time.Sleep(5 * time.Minute)
				root := s.table(wide).Root
				s.checkTable(wide, root, audited{})
				starts, err := index.NewReader(s.store, 1<<20).Starts(ctx, root)
				s.must(err)
				for partition, want := range s.deleted[wide.ID] {
					if starts.At(partition) != want {
						s.t.Fatalf("partition %d starts at %d, not %d", partition, starts.At(partition), want)
					}
				}
				if !s.log.hasError("index was damaged") {
					s.t.Error("nothing was said of it")
				}
			})
		})
	}
}
