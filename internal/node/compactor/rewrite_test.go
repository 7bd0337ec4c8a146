package compactor

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/internal/table/holetest"
	"github.com/tarnhq/tarn/internal/table/merge"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// wideValue has the members m0 to m39.
func wideValue(_ *topic.Topic, partition int32, offset record.Offset) []byte {
	value := fmt.Appendf(nil, `{"m0":%d`, partition)
	for i := 1; i < 40; i++ {
		value = fmt.Appendf(value, `,"m%d":%d`, i, offset)
	}
	return append(value, '}')
}

// register gives a topic a schema whose fields are integers.
func (s *scene) register(t *topic.Topic, fields ...string) {
	s.t.Helper()
	text := `{"type":"object","properties":{"` + strings.Join(fields, `":{"type":"integer"},"`) + `":{"type":"integer"}}}`
	registry := schema.New(schema.Config{Catalog: s.catalog, Cluster: s.member, Topics: s.topics, Logger: slog.Default()})
	_, err := registry.SetLevel(s.t.Context(), t.Name+"-value", "NONE")
	s.must(err)
	_, err = registry.Register(s.t.Context(), t.Name+"-value", schema.Draft{Type: shred.JSON, Text: text})
	s.must(err)
}

func members(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint("m", i))
	}
	return names
}

// lacking returns how many rows of a table, as last audited, have no value in a column.
func (s *scene) lacking(t *topic.Topic, name string) (rows int64) {
	s.t.Helper()
	typed := s.table(t).Layout.Typed
	i := slices.IndexFunc(typed, func(c column.Column) bool { return c.Name == name })
	for _, file := range s.audit[t.ID].files {
		data, err := s.store.Get(s.t.Context(), file.Object, objstore.Whole)
		s.must(err)
		info, err := tablefile.Survey(data)
		s.must(err)
		rows += info.Rows
		if i >= 0 {
			rows -= column.Filled(info.Stats, typed[i].ID)
		}
	}
	return rows
}

// filled waits until a table has a column and says that its rows have caught up.
// It fails if that is said too early.
func (s *scene) filled(within time.Duration, t *topic.Topic, name string) {
	s.t.Helper()
	for deadline := time.Now().Add(within); ; time.Sleep(250 * time.Millisecond) {
		s.check()
		layout, state := s.table(t).Layout, s.audit[t.ID].root.Iceberg
		known := slices.ContainsFunc(layout.Typed, func(c column.Column) bool { return c.Name == name })
		if known && layout.Extra && state.LayoutVersion() == layout.Version && state.Backfill.Rows == 0 {
			break
		}
		if time.Now().After(deadline) {
			s.t.Fatalf("%s has %+v to go, and %d rows lack %s", t.Name, state.Backfill, s.lacking(t, name), name)
		}
	}
	if rows := s.lacking(t, name); rows > 0 {
		s.t.Fatalf("%s is said to have caught up, but %d rows lack %s", t.Name, rows, name)
	}
}

// startCounted returns a compactor's count of the files that it has read, by outcome.
func (s *scene) startCounted(options ...func(*Config)) (files func(index.Rewrite) int) {
	registry := prometheus.NewRegistry()
	s.start("x", append(options, func(c *Config) { c.Registerer = registry })...)
	return func(outcome index.Rewrite) int {
		families, err := registry.Gather()
		s.must(err)
		for _, family := range families {
			for _, m := range family.Metric {
				if family.GetName() == "tarn_rewrite_files_total" && m.Label[0].GetValue() == string(outcome) {
					return int(m.Counter.GetValue())
				}
			}
		}
		return 0
	}
}

// harm does one of the usual things to one of the nodes, or starts it.
func (s *scene) harm(nodes []*node) {
	i := s.random.IntN(len(nodes))
	switch n, fault := nodes[i], s.random.IntN(3); {
	case n == nil || fault == 0:
		if n != nil {
			n.stop()
		}
		nodes[i] = s.startFlaky(fmt.Sprint("c", i%2)) // two are namesakes, and do the same work
	case fault == 1:
		n.catalog.CutOff(true)
		time.AfterFunc(time.Duration(s.random.IntN(20))*time.Second, func() { n.catalog.CutOff(false) })
	default:
		n.stall(time.Duration(s.random.IntN(30)) * time.Second)
	}
}

func (s *scene) wantNoAlarm() {
	s.t.Helper()
	if s.log.hasError("refused") || s.log.hasError("corrupt") {
		s.t.Error("faults that cost only time were reported as damage")
	}
}

// withoutInference keeps the values of a topic without a schema whole, as format level 1 did.
var withoutInference = topic.Config{topic.TableColumns: topic.ColumnsSchema}

// startInference ends that, so that all the topics' rows need a backfill, as after an upgrade from level 1.
func (s *scene) startInference(topics ...*topic.Topic) {
	for _, t := range topics {
		s.must(s.topics.Configure(s.t.Context(), t.ID, func(c topic.Config) error {
			delete(c, topic.TableColumns)
			return nil
		}))
	}
}

func TestRowsWithoutColumnsCatchUpWhileCompactorsFail(t *testing.T) {
	tier.Slow(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t, seed)
				s.grace, s.valueOf = 5*time.Second, wideValue
				time.Sleep(59 * time.Minute) // so that the run crosses an hour
				plain, described, idle := s.create("plain", 400, withoutInference), s.create("described", 3, withoutInference), s.create("idle", 2, withoutInference)
				nodes := []*node{s.startFlaky("c0"), s.startFlaky("c1"), nil}
				s.flow(20*time.Second, plain, described, idle)
				s.register(described, "m0") // the shapes now hide the other members
				s.flow(20*time.Second, plain, described)

				s.startInference(plain, described)
				s.register(idle, "m39") // without an event, only a schema gives it columns
				for step := range 16 {
					if step%5 == 4 {
						s.register(described, members(step)...)
					}
					s.harm(nodes)
					s.flow(5*time.Second, plain, described)
				}
				s.caughtUp(2*time.Minute, plain, described)
				s.filled(10*time.Minute, plain, "m39")
				s.filled(10*time.Minute, idle, "m39")
				s.filled(10*time.Minute, described, "m13")
				s.wantNoAlarm()
			})
		})
	}
}

func TestOldRowsGainRenamedFieldsAndDefaultsWhileCompactorsFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t, 1)
		s.grace = 5 * time.Second
		orders := s.create("orders", 3, nil)
		registry := schema.New(schema.Config{Catalog: s.catalog, Cluster: s.member, Topics: s.topics, Logger: slog.Default()})
		var newest []byte
		sent := map[[2]int64][]byte{}
		s.valueOf = func(_ *topic.Topic, partition int32, offset record.Offset) []byte {
			at := [2]int64{int64(partition), int64(offset)}
			if sent[at] == nil {
				sent[at] = newest
			}
			return sent[at]
		}
		register := func(fields string) {
			got, err := registry.Register(t.Context(), "orders-value", schema.Draft{Type: shred.Avro, Text: `{"type":"record","name":"R","fields":[` + fields + `]}`})
			s.must(err)
			newest = append([]byte{0, 0, 0, 0, byte(got.ID)}, strings.Repeat("\x0e", strings.Count(fields, "type"))...)
		}
		nodes := []*node{s.startFlaky("c0"), s.startFlaky("c1"), nil}
		const cost, tip = `{"name":"cost","type":"int","aliases":["price"]}`, `,{"name":"tip","type":"int","default":1}`
		register(`{"name":"price","type":"int"}`)
		s.flow(40*time.Second, orders)
		s.caughtUp(2*time.Minute, orders)

		// Both backfills begin among the faults.
		for step := range 8 {
			switch step {
			case 0:
				register(cost)
			case 4:
				register(cost + tip)
			}
			s.harm(nodes)
			s.flow(5*time.Second, orders)
		}
		s.caughtUp(2*time.Minute, orders)
		for _, name := range []string{"tip", "cost", "price"} {
			s.filled(10*time.Minute, orders, name)
		}
		s.wantNoAlarm()
	})
}

func TestAnIdleTableTakesASchemaAndRewritesOnlyFilesThatGain(t *testing.T) {
	play(t, 1, func(s *scene) {
		s.valueOf = wideValue
		orders := s.create("orders", 3, topic.Config{topic.TableColumns: topic.ColumnsSchema})
		const hours = 3
		for range hours {
			s.send(orders)
			time.Sleep(time.Hour)
		}
		files := s.startCounted()
		s.flow(10 * time.Minute)

		s.register(orders, "m0")
		s.filled(time.Minute, orders, "m0")
		refilled := s.objects("tables/" + orders.ID.String() + "/data/")

		s.register(orders, "m0", "absent")
		s.flow(10 * time.Minute)
		s.filled(0, orders, "m0")
		if got := s.objects("tables/" + orders.ID.String() + "/data/"); !slices.Equal(got, refilled) || files(index.Examined) != hours {
			s.t.Errorf("for a field that no row has, %d files were examined, and %v became %v", files(index.Examined), refilled, got)
		}

		s.register(orders, members(40)...)
		s.filled(time.Minute, orders, "m39")
		s.register(orders, append(members(40), "absent too")...)
		s.flow(10 * time.Minute)
		if files(index.Refilled) != 2*hours || files(index.Examined) != hours {
			s.t.Errorf("%d files were refilled and %d examined; those without leftovers need no reading", files(index.Refilled), files(index.Examined))
		}
	})
}

func TestALayoutThatKeepsGrowingGetsEverFewerRewrites(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		s.valueOf = wideValue
		orders := s.create("orders", 1, topic.Config{topic.TableColumns: topic.ColumnsSchema})
		s.send(orders)
		files := s.startCounted()
		for n := 1; n <= 40; n++ {
			s.register(orders, members(n)...)
			s.flow(time.Minute)
		}
		if n := files(index.Refilled); n > 9 {
			s.t.Errorf("the one file was rewritten %d times for 40 schemas", n)
		}
		s.filled(time.Hour, orders, "m39")
	})
}

func TestBackfillKeepsToItsRateAndNeverHoldsUpAFold(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		s.valueOf = wideValue
		old, busy := s.create("old", 1, topic.Config{topic.TableColumns: topic.ColumnsSchema}), s.create("busy", 1, nil)
		const hours = 40
		for range hours {
			s.send(old)
			time.Sleep(time.Hour)
		}
		// A small file counts as a MiB, so this is a file in ten seconds.
		files := s.startCounted(func(c *Config) { c.BackfillBytesPerS = 1 << 20 / 10 })
		s.caughtUp(2*time.Minute, old)
		s.register(old, "m0")
		var pending []int64
		for range 120 {
			s.flow(time.Second, busy)
			if s.lag(busy) > 10*time.Second {
				s.t.Fatalf("another table is %v behind", s.lag(busy))
			}
			if rows := s.audit[old.ID].root.Iceberg.Backfill.Rows; rows > 0 {
				pending = append(pending, -rows)
			}
		}
		if n := files(index.Refilled); n < 8 || n > 15 || !slices.IsSorted(pending) || len(slices.Compact(pending)) < 4 {
			s.t.Errorf("in two minutes %d files were rewritten, and the rows to go were %v", n, pending)
		}
		s.filled(hours*10*time.Second, old, "m0")
	})
}

// On this store every round of folding outlasts its period.
func TestACompactorThatIsBehindDoesNoBackfill(t *testing.T) {
	play(t, 1, func(s *scene) {
		s.valueOf = wideValue
		old, busy := s.create("old", 1, topic.Config{topic.TableColumns: topic.ColumnsSchema}), s.create("busy", 400, nil)
		s.send(old)
		n := s.start("x")
		s.caughtUp(time.Minute, old)
		n.store.SetFaults(objstore.Faults{MinDelay: 1500 * time.Millisecond, MaxDelay: 1600 * time.Millisecond})
		s.flow(15*time.Second, busy)
		s.register(old, "m0")
		s.flow(90*time.Second, busy)
		if pending := s.audit[old.ID].root.Iceberg.Backfill.Rows; pending == 0 || s.lacking(old, "m0") != pending {
			s.t.Errorf("%d rows are to go, and %d lack the column", pending, s.lacking(old, "m0"))
		}
		s.filled(2*time.Minute, old, "m0")
	})
}

func TestADamagedFileHoldsUpNoOtherFilesBackfill(t *testing.T) {
	play(t, 1, func(s *scene) {
		s.valueOf = wideValue
		orders := s.create("orders", 1, topic.Config{topic.TableColumns: topic.ColumnsSchema})
		for range 3 {
			s.send(orders)
			time.Sleep(time.Hour)
		}
		n := s.start("x")
		s.caughtUp(time.Minute, orders)
		first := s.audit[orders.ID].files[0]
		var broken atomic.Bool
		broken.Store(true)
		n.store.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
			if c.Name == first.Object && broken.Load() {
				return objstore.ErrRange
			}
			return do()
		})
		s.register(orders, "m0")
		s.flow(5 * time.Minute)
		if pending := s.audit[orders.ID].root.Iceberg.Backfill.Rows; pending != first.Rows() || s.lacking(orders, "m0") != pending || !s.log.hasError(first.Object) {
			s.t.Errorf("%d rows are to go; want the %d of the damaged file, and an error that names it", pending, first.Rows())
		}
		broken.Store(false)
		s.filled(10*time.Minute, orders, "m0")
	})
}

// deleteRecords deletes all but the last few events of the partitions that choose accepts.
func (s *scene) deleteRecords(t *topic.Topic, choose func(partition int32) bool) {
	starts := map[int32]record.Offset{}
	maps.Copy(starts, s.deleted[t.ID])
	for _, partition := range slices.Sorted(maps.Keys(s.sent[t.ID])) {
		if choose(partition) {
			starts[partition] = max(starts[partition], record.Offset(len(s.sent[t.ID][partition])-s.random.IntN(4)))
		}
	}
	s.deleteTo(t, starts)
}

func (s *scene) deleteTo(t *topic.Topic, starts map[int32]record.Offset) {
	s.deleted[t.ID] = starts
	deleter := expire.Deleter{Catalog: s.catalog, Cluster: s.member, Topics: s.topics, Index: index.NewReader(s.store, 1<<20)}
	_, err := deleter.DeleteRecords(s.t.Context(), t.ID, starts)
	s.must(err)
}

// trimmed fails unless each partition of a table begins at the given start within a time.
func (s *scene) trimmed(within time.Duration, t *topic.Topic, starts map[int32]record.Offset) {
	s.t.Helper()
	for deadline := time.Now().Add(within); ; time.Sleep(250 * time.Millisecond) {
		s.check()
		firsts := s.audit[t.ID].firsts
		done := true
		for partition, start := range starts {
			done = done && firsts[partition] >= start
		}
		if done {
			return
		}
		if time.Now().After(deadline) {
			s.t.Fatalf("%s begins at %v, not at %v", t.Name, firsts, starts)
		}
	}
}

func TestDeletedRecordsLeaveTheTableAndTheStoreWhileCompactorsFail(t *testing.T) {
	tier.Slow(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			play(t, seed, func(s *scene) {
				s.grace = 5 * time.Second
				time.Sleep(59 * time.Minute)
				wide, narrow := s.create("wide", 400, nil), s.create("narrow", 5, topic.Config{topic.RetentionMs: "-1"})
				archive := s.create("archive", 2, topic.Config{topic.TableRetentionMs: "-1"})
				topics := []*topic.Topic{wide, narrow, archive}
				nodes := []*node{s.startFlaky("c0"), s.startFlaky("c1"), nil}
				for range 24 {
					s.harm(nodes)
					s.flow(5*time.Second, topics...)
					for _, tp := range topics {
						s.deleteRecords(tp, func(partition int32) bool { return partition != 1 && s.random.IntN(2) == 0 })
					}
				}
				s.caughtUp(2*time.Minute, topics...)
				s.trimmed(5*time.Minute, wide, s.deleted[wide.ID])
				s.trimmed(5*time.Minute, narrow, s.deleted[narrow.ID])
				s.wantNoAlarm()

				s.start("sound")
				s.flow(3 * time.Minute)
				if stored := s.objects("tables/" + narrow.ID.String() + "/data/"); len(stored) != len(s.audit[narrow.ID].files) {
					s.t.Errorf("the table has %d files, and the store %v", len(s.audit[narrow.ID].files), stored)
				}
			})
		})
	}
}

func TestHolesOutlastABackfillAndATrim(t *testing.T) {
	play(t, 1, func(s *scene) {
		s.grace, s.valueOf = 5*time.Second, wideValue
		orders := s.create("orders", 1, topic.Config{topic.TableColumns: topic.ColumnsSchema})
		for range 10 {
			s.send(orders) // offsets 0 to 29
		}
		s.start("x")
		s.caughtUp(time.Minute, orders)
		maker, err := holetest.Open(s.t.Context(), s.member, s.catalog, s.store, orders.Name)
		s.must(err)
		_, err = maker.Drop(s.t.Context(), func(e *tablefile.Event) hole.Cause {
			if e.Offset%10 >= 7 {
				return hole.Compacted
			}
			return hole.None
		})
		s.must(err)
		s.flow(10 * time.Second)
		want := func(first record.Offset, holes int64) {
			s.t.Helper()
			run := s.audit[orders.ID].files[0].Runs[0]
			if run.First != first || run.End != 30 || run.Holes != hole.Count(hole.Compacted, holes) {
				s.t.Errorf("got %+v, want %d holes from offset %d on", run, holes, first)
			}
			report, err := check.Run(s.t.Context(), check.Config{Catalog: s.catalog, Store: s.store, Bucket: "tarn", Depth: check.Files})
			if s.must(err); report.Violations > 0 {
				s.t.Errorf("the check found %v", report.Found)
			}
		}

		s.register(orders, "m0")
		s.filled(time.Minute, orders, "m0")
		want(0, 9)
		s.deleteTo(orders, map[int32]record.Offset{0: 18}) // within a hole
		s.trimmed(time.Minute, orders, s.deleted[orders.ID])
		want(18, 5)
		s.wantNoAlarm()
	})
}

// Kafka Streams purges its repartition topics at every commit.
func TestFrequentDeleteRecordsCostsOneRoundInFiveMinutes(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		repartition := s.create("repartition", 4, topic.Config{topic.RetentionMs: "-1"})
		files := s.startCounted()
		const minutes, leavesWithin = 20, 6 * time.Minute
		var asked []map[int32]record.Offset
		for range minutes * 30 {
			s.flow(time.Millisecond, repartition)
			s.flow(1750 * time.Millisecond)
			// One partition's consumer is stuck, so no file can be dropped whole.
			s.deleteRecords(repartition, func(partition int32) bool { return partition != 0 })
			asked = append(asked, maps.Clone(s.deleted[repartition.ID]))
			if due := len(asked) - int(leavesWithin/(2*time.Second)); due >= 0 {
				s.trimmed(0, repartition, asked[due])
			}
		}
		if n := files(index.Trimmed); n > len(asked)/10 {
			s.t.Errorf("%d calls cost %d rewrites", len(asked), n)
		}
	})
}

func TestWholeFilesLeaveWithoutRewriting(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t, 1)
		orders := s.create("orders", 1, nil)
		for range 3 {
			s.send(orders)
			time.Sleep(time.Hour)
		}
		s.startCounted(func(c *Config) { c.TrimBytesPerS = merge.Off })
		s.caughtUp(time.Minute, orders)
		s.deleteRecords(orders, func(int32) bool { return true })
		s.trimmed(70*time.Second, orders, map[int32]record.Offset{0: 6})
	})
}

// A few files at a byte a second stand for a terabyte at the default rate.
func TestDeletedRowsLeaveInSixMinutesHoweverMuchIsToBeRewritten(t *testing.T) {
	const hours = 8
	rowsLeft := func(bytesPerS int64) (left record.Offset) {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t, 1)
			orders := s.create("orders", 2, nil)
			for range hours {
				s.send(orders)
				time.Sleep(time.Hour)
			}
			s.startCounted(func(c *Config) { c.TrimBytesPerS = bytesPerS })
			s.caughtUp(time.Minute, orders)
			end := record.Offset(len(s.sent[orders.ID][0]))
			s.deleteTo(orders, map[int32]record.Offset{0: end})
			s.flow(10 * time.Minute)
			left = end - s.audit[orders.ID].firsts[0]
		})
		return left
	}
	if left := rowsLeft(merge.DefaultRewriteBytesPerS); left > 0 {
		t.Fatalf("a small table still has %d deleted rows", left)
	}
	var verdict error
	if left := rowsLeft(1); left > 0 {
		verdict = fmt.Errorf("after ten minutes the table has %d deleted rows", left)
	}
	knownbug.Shows(t, verdict)
}
