package holetest_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// consume reads a partition to its end, through franz-go's parser, and requires
// exactly the model's events. It returns how many markers it was sent.
func (s *scene) consume(r *read.Reader, partition int32, from record.Offset, maxBytes int) (markers int) {
	s.t.Helper()
	l := s.logs[partition]
	var got []record.Offset
	for at := from; at < l.end(); {
		wants := []read.PartitionFetch{{Topic: s.topic, Partition: partition, Offset: at, MaxBytes: maxBytes}}
		r.Fetch(s.ctx, wants, read.Limits{MinBytes: 1, MaxBytes: maxBytes, MaxWait: time.Second})
		s.Must(wants[0].Err)
		reply := kmsg.FetchResponseTopicPartition{HighWatermark: int64(wants[0].HighWatermark)}
		for _, b := range wants[0].Batches {
			reply.RecordBatches = b.AppendShifted(reply.RecordBatches, b.Shift)
			if b.IsMarker() {
				markers++
			} else if len(b.Built) == record.HeaderBytes {
				s.t.Fatalf("partition %d, offset %d: an empty batch", partition, at)
			}
		}
		fetched, next := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: int64(at)}, &reply, kgo.DefaultDecompressor(), nil)
		s.Must(fetched.Err)
		if record.Offset(next) <= at || next > reply.HighWatermark || wants[0].HighWatermark != l.end() {
			s.t.Fatalf("partition %d: a fetch at %d moves on to %d, of %d; the log ends at %d", partition, at, next, wants[0].HighWatermark, l.end())
		}
		for _, e := range fetched.Records {
			offset := record.Offset(e.Offset)
			if !bytes.Equal(e.Value, s.value(partition, offset)) || e.Timestamp.UnixMilli() != l[offset].timestamp {
				s.t.Fatalf("partition %d has another event at offset %d: %.20s", partition, offset, e.Value)
			}
			got = append(got, offset)
		}
		at = record.Offset(next)
	}
	if want := l.rows(from); !slices.Equal(got, want) {
		s.t.Fatalf("partition %d from offset %d gives\n%v, want\n%v", partition, from, got, want)
	}
	return markers
}

func (s *scene) checkSeeks(r *read.Reader, partition int32) {
	s.t.Helper()
	l := s.logs[partition]
	firstFrom := func(timestamp int64) record.Offset {
		for _, offset := range l.rows(0) {
			if l[offset].timestamp >= timestamp {
				return offset
			}
		}
		return -1
	}
	var largest int64
	for _, offset := range l.rows(0) {
		largest = max(largest, l[offset].timestamp)
	}
	want := map[int64]record.Offset{read.Earliest: 0, read.Latest: l.end(), read.Newest: firstFrom(largest)}
	for _, timestamp := range []int64{0, 500, 900, 990, largest, largest + 1} {
		want[timestamp] = firstFrom(timestamp)
	}
	for timestamp, offset := range want {
		seeks := []read.Seek{{Topic: s.topic, Partition: partition, Timestamp: timestamp}}
		r.ListOffsets(s.ctx, seeks)
		if seeks[0].Err != nil || seeks[0].Offset != offset {
			s.t.Fatalf("partition %d: a seek to %d gives %d, %v; want %d", partition, timestamp, seeks[0].Offset, seeks[0].Err, offset)
		}
	}

	firstHole := record.Offset(slices.IndexFunc(l, func(c cell) bool { return c.cause != hole.None }))
	seeks := []read.Seek{{Topic: s.topic, Partition: partition, Timestamp: read.Unbroken}}
	r.ListOffsets(s.ctx, seeks)
	if got := seeks[0]; got.Err != nil || got.Offset > firstHole || got.Offset < 0 && firstHole >= 0 {
		s.t.Fatalf("partition %d is said to be unbroken up to %d, %v; its first hole is at %d", partition, got.Offset, got.Err, firstHole)
	}
}

func (s *scene) snapshots() snapshot.Reader { return snapshot.NewReader(s.Store, tabletest.Bucket) }

func (s *scene) metadata() iceberg.Metadata {
	m, err := s.snapshots().Metadata(s.ctx, s.Table(s.topic).Root.Iceberg)
	s.Must(err)
	return m
}

// checkUnion requires a union read to account for every offset of the model.
func (s *scene) checkUnion() {
	s.t.Helper()
	loader := live.New(live.Config{
		Catalog: s.Catalog, Store: s.Store, Bucket: tabletest.Bucket, Cluster: s.Cluster, Topics: s.Topics, MemoryBytes: 1 << 30, Logger: s.Logger,
	})
	table, err := loader.Union(s.ctx, s.topic.ID)
	s.Must(err)
	m, err := iceberg.DecodeMetadata(table.Metadata)
	s.Must(err)
	var want iceberg.Ranges
	var rows int64
	for partition, l := range s.logs {
		if l.end() > 0 {
			want = append(want, iceberg.Range{Partition: int32(partition), End: l.end(), Holes: l.holes()})
			rows += int64(len(l.rows(0)))
		}
	}
	if want.Holes().IsZero() {
		want = nil
	}
	got, err := s.snapshots().Ranges(s.ctx, m.Current())
	if err != nil || !slices.Equal(got, want) || m.Current().Summary.Rows != rows {
		s.t.Fatalf("live has %d rows in %v, %v; want %d in %v", m.Current().Summary.Rows, got, err, rows, want)
	}
}

func (s *scene) audit() *check.Report {
	report, err := check.Run(s.ctx, check.Config{Catalog: s.Catalog, Store: s.Store, Bucket: tabletest.Bucket, Depth: check.Files})
	s.Must(err)
	return report
}

func (s *scene) checkAudit() {
	s.t.Helper()
	var holes hole.Counts
	for _, l := range s.logs {
		holes = holes.Plus(l.holes())
	}
	if report := s.audit(); report.Violations > 0 || report.Holes != holes {
		s.t.Fatalf("want no violation and holes %v, got:\n%s", holes, report.Summary())
	}
	s.Must(s.snapshots().CheckAll(s.ctx, s.Table(s.topic).Root.Iceberg))
}

// anyScenes runs a test on logs that have been through random steps.
func anyScenes(t *testing.T, seeds uint64, steps []step, test func(*scene)) {
	inBubble(t, func(t *testing.T) {
		for seed := range seeds {
			time.Sleep(time.Until(time.Now().Truncate(time.Hour).Add(time.Hour))) // files merge within an hour
			play(t, seed, func(s *scene) {
				defer func() {
					if t.Failed() {
						t.Log("seed", seed)
					}
				}()
				s.produce([partitions]int{1, s.random.IntN(3), 0})
				for range 1 + s.random.IntN(20) {
					steps[s.random.IntN(len(steps))](s)
				}
				test(s)
			})
		}
	})
}

func (s *scene) checkReaders() {
	s.t.Helper()
	r := s.reader()
	for partition, l := range s.logs {
		s.checkSeeks(r, int32(partition))
		for range 6 {
			from := record.Offset(s.random.IntN(len(l) + 1))
			if markers := s.consume(r, int32(partition), from, []int{1, 200, 1 << 20}[s.random.IntN(3)]); markers > 1 {
				s.t.Fatalf("partition %d from offset %d took %d markers", partition, from, markers)
			}
		}
	}
	s.checkUnion()
	s.checkAudit()
}

func TestEveryReaderAgreesWithAModelThroughAnyHoles(t *testing.T) {
	anyScenes(t, 40, allSteps, (*scene).checkReaders)
}

// No rows are dropped here, since a repair takes a row back from any file that still has it.
func TestARepairKeepsTheHolesThatATableHas(t *testing.T) {
	anyScenes(t, 30, streamSteps, func(s *scene) {
		config := repair.Config{Catalog: s.Catalog, Store: s.Store, Bucket: tabletest.Bucket, AcceptLoss: true}
		report, err := repair.Run(s.ctx, config)
		if err != nil || report.Violations+len(report.Repaired)+len(report.Lost) > 0 {
			s.t.Fatalf("a repair of a sound table gives %+v, %v", report, err)
		}

		files := slices.DeleteFunc(s.files(), func(n *index.Node) bool { return !n.HasObject() })
		if len(files) == 0 {
			return
		}
		s.Must(s.Store.Delete(s.ctx, files[s.random.IntN(len(files))].Object))
		report, err = repair.Run(s.ctx, config)
		if err != nil || report.Violations > 0 {
			s.t.Fatalf("the repair gives %+v, %v", report, err)
		}
		for _, loss := range report.Lost {
			for _, offset := range s.logs[loss.Partition][:loss.End].rows(loss.First) {
				s.logs[loss.Partition][offset].cause = hole.LostObject
			}
		}
		s.checkReaders()
	})
}

func TestDeletedRecordsLeaveATableWithTheirHoles(t *testing.T) {
	anyScenes(t, 20, allSteps, func(s *scene) {
		s.fold(never)
		starts := map[int32]record.Offset{}
		var rows int64
		for partition, l := range s.logs {
			start := record.Offset(s.random.IntN(len(l) + 1))
			starts[int32(partition)] = start
			rows += int64(len(l.rows(start)))
		}
		deleter := expire.Deleter{Catalog: s.Catalog, Cluster: s.Cluster, Topics: s.Topics, Index: index.NewReader(s.Store, 1<<20)}
		raised, err := deleter.DeleteRecords(s.ctx, s.topic.ID, starts)
		s.Must(err)
		s.runMerger("trimming", func() bool {
			return !slices.ContainsFunc(s.files(), func(n *index.Node) bool { return n.HasBelow(raised) })
		})

		r := s.reader()
		for partition, start := range starts {
			s.consume(r, partition, start, 1<<20)
		}
		if report := s.audit(); report.Violations > 0 || report.Rows != rows {
			s.t.Fatalf("want %d rows, got:\n%s", rows, report.Summary())
		}
	})
}

type step func(*scene)

var (
	streamSteps = []step{
		(*scene).produceSome, (*scene).produceSome, (*scene).produceSome, (*scene).merge,
		func(s *scene) { s.skip(s.random.Int32N(partitions), 1+s.random.IntN(30)) },
		func(s *scene) { s.fold(never) },
		func(s *scene) { s.fold(s.oneIn(1 + s.random.IntN(3))) },
	}
	allSteps = append(slices.Clone(streamSteps), (*scene).compactSome, (*scene).loseSome)
)

func (s *scene) oneIn(n int) func() bool { return func() bool { return s.random.IntN(n) == 0 } }

func (s *scene) produceSome() {
	for range 1 + s.random.IntN(4) {
		s.produce([partitions]int{1 + s.random.IntN(12), s.random.IntN(3), s.random.IntN(2)})
	}
}

func (s *scene) compactSome() {
	dropped := s.oneIn(1 + s.random.IntN(4))
	s.drop(hole.Compacted, func(int32, record.Offset) bool { return dropped() })
}

func (s *scene) loseSome() {
	first := record.Offset(s.random.IntN(len(s.logs[0])))
	s.drop(hole.LostObject, func(_ int32, offset record.Offset) bool { return first <= offset && offset < first+15 })
}

// A marker reaches kafka-go's applications, so it must be rare.
func TestOnlyAConsumerWithNoEventAheadGetsAMarker(t *testing.T) {
	const entries = 150 // more than two plans have
	for name, makeHole := range map[string]func(*scene){
		"entries": func(s *scene) {
			for range entries {
				s.skip(0, 2)
			}
		},
		"files without objects": func(s *scene) {
			for range entries / 3 {
				s.produce([partitions]int{2})
				s.fold(always)
			}
		},
		"the ends of files": func(s *scene) {
			first := s.logs[0].end()
			for range entries / 3 {
				s.produce([partitions]int{2, 1})
				s.fold(never)
			}
			s.drop(hole.Compacted, func(partition int32, offset record.Offset) bool { return partition == 0 && offset >= first })
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				play(t, 1, func(s *scene) {
					makeHole(s)
					s.produce([partitions]int{5})
					makeHole(s)
					if markers := s.consume(s.reader(), 0, s.logs[0].end()-50, 1<<20); markers != 1 {
						t.Errorf("a hole at the end took %d markers", markers)
					}
					s.produce([partitions]int{5})
					if markers := s.consume(s.reader(), 0, 0, 1<<20); markers != 0 {
						t.Errorf("holes at the start and in the middle took %d markers", markers)
					}
				})
			})
		})
	}
}

func TestTheLastBatchCoversTheHoleAfterIt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		play(t, 1, func(s *scene) {
			s.produce([partitions]int{20})
			s.skip(0, 100)
			for _, where := range []string{"the tail", "the table"} {
				for _, maxBytes := range []int{1, 1 << 20} {
					if markers := s.consume(s.reader(), 0, 0, maxBytes); markers != 0 {
						t.Errorf("in %s, fetches of %d bytes took %d markers", where, maxBytes, markers)
					}
				}
				s.fold(never)
			}
		})
	})
}

func TestHolesAcrossRowGroupsWithACacheThatHoldsOnlyOne(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		play(t, 1, func(s *scene) {
			s.valueBytes = 200_000
			for range 3 {
				s.produce([partitions]int{40, 2}) // two row groups
				s.fold(never)
			}
			s.drop(hole.Compacted, func(_ int32, offset record.Offset) bool { return offset%40 == 32 || offset%40 > 36 && offset < 100 })
			r := read.New(read.Config{Catalog: s.Catalog, Store: s.Store, Topics: s.Topics, Logger: s.Logger, ReplayBytes: 1 << 20})
			s.tasks.Go(func() { r.Run(s.ctx) })
			for _, from := range []record.Offset{0, 32, 37, 78} {
				if markers := s.consume(r, 0, from, 1<<20); markers > 0 {
					t.Errorf("from offset %d it took %d markers", from, markers)
				}
			}
			s.checkAudit()
		})
	})
}

func TestAConsumerGoesOnOnceTheLossOfItsBlockIsAccepted(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		play(t, 1, func(s *scene) {
			lost := s.produce([partitions]int{3})
			s.produce([partitions]int{3})
			s.Must(s.Store.Delete(s.ctx, lost.Block.Segment))
			r := s.reader()
			wants := []read.PartitionFetch{{Topic: s.topic, MaxBytes: 1 << 20}}
			r.Fetch(s.ctx, wants, read.Limits{MinBytes: 1, MaxBytes: 1 << 20, MaxWait: time.Second})
			if !errors.Is(wants[0].Err, objstore.ErrNotFound) {
				t.Fatalf("a lost block that is no hole gave %d batches and %v", len(wants[0].Batches), wants[0].Err)
			}
			first := true
			s.fold(func() bool { defer func() { first = false }(); return first })
			s.consume(r, 0, 0, 1<<20)
		})
	})
}

func TestSnapshotsTellWhatBecameOfTheRows(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		play(t, 1, func(s *scene) {
			want := func(operation iceberg.Operation, rows, holes int64) {
				t.Helper()
				m := s.metadata()
				got := m.Current().Summary
				if got.Rows != rows || got.Holes != holes || (got.RangesURL != "") != (holes > 0) {
					t.Errorf("want %d rows and %d holes now, got %+v", rows, holes, got)
				}
				if n := len(m.Snapshots); n > 1 && operation != iceberg.Append {
					got = m.Snapshots[n-2].Summary // the commit ends in an empty append
				}
				if got.Operation != operation || got.Rows != rows || got.Holes != holes || (got.RangesURL != "") != (holes > 0) {
					t.Errorf("want %s with %d rows and %d holes, got %+v", operation, rows, holes, got)
				}
				s.checkAudit()
			}
			s.produce([partitions]int{10})
			s.fold(never)
			want(iceberg.Append, 10, 0)
			s.skip(0, 5)
			s.fold(never)
			want(iceberg.Append, 10, 5)
			s.produce([partitions]int{10})
			s.fold(never)
			s.drop(hole.Compacted, func(_ int32, offset record.Offset) bool { return offset < 3 })
			want(iceberg.Overwrite, 17, 8)

			// Older snapshots list a lost file, but that is no violation once its loss is recorded.
			lost := s.files()[2]
			s.drop(hole.LostObject, func(_ int32, offset record.Offset) bool { return offset >= 15 })
			s.Must(s.Store.Delete(s.ctx, lost.Object))
			want(iceberg.Delete, 7, 18)
			s.merge()
			want(iceberg.Replace, 7, 18)

			ranges, err := s.snapshots().Bucket.Object(new(s.metadata()).Current().Summary.RangesURL)
			s.Must(err)
			s.Must(s.Store.Delete(s.ctx, ranges))
			s.await("the rebuild", func() bool { return len(s.metadata().Snapshots) == 1 })
			want(iceberg.Replace, 7, 18)
		})
	})
}

func TestHolesExpireWhenTheirEventsWouldHave(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		play(t, 1, func(s *scene) {
			s.produce([partitions]int{2})
			time.Sleep(10 * time.Minute)
			s.produce([partitions]int{2})
			time.Sleep(10 * time.Minute)
			s.skip(0, 5)
			skipped := time.Now()
			s.fold(never)
			s.drop(hole.Compacted, func(_ int32, offset record.Offset) bool { return offset >= 2 })

			file := s.files()[0]
			if file.MaxCommit != skipped.UnixMilli() {
				t.Errorf("the file is dated %d ms before its newest hole", skipped.UnixMilli()-file.MaxCommit)
			}
			s.skip(1, 5)
			s.fold(never)
			s.Must(s.Topics.Configure(s.ctx, s.topic.ID, func(c topic.Config) error {
				c[topic.RetentionMs] = "60000"
				return nil
			}))
			s.aging.Store(true)
			s.await("expiry", func() bool { return len(s.files()) == 0 })
			if got := new(s.metadata()).Current().Summary; got.Holes != 0 || got.RangesURL != "" || got.Rows != 0 {
				t.Errorf("after expiry the summary is %+v", got)
			}
			if report := s.audit(); report.Violations > 0 || !report.Holes.IsZero() {
				t.Error(report.Summary())
			}
		})
	})
}

func TestTheAuditFindsASnapshotThatHidesItsHoles(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		play(t, 1, func(s *scene) {
			s.produce([partitions]int{4, 4})
			s.skip(0, 5)
			s.fold(never)
			object, err := s.snapshots().Bucket.Object(new(s.metadata()).Current().Summary.RangesURL)
			s.Must(err)
			forged := iceberg.Ranges{{End: 4}, {Partition: 1, End: 9, Holes: hole.Count(hole.LostCatalog, 5)}}
			s.Must(s.Store.Delete(s.ctx, object))
			s.Must(s.Store.Put(s.ctx, object, forged.Encode()))
			if report := s.audit(); !strings.Contains(report.Summary(), "other ranges or holes") {
				t.Error(report.Summary())
			}
		})
	})
}
