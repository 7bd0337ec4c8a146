// Package fold measures table files on Larkfield's data:
//
//	go test ./bench/fold -bench . -cpu 1
package fold

import (
	"bytes"
	"cmp"
	"flag"
	"hash/crc32"
	"io"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

var (
	partitions = flag.Int("partitions", larkfield.PeakPartitions/100, "of all topics; each gets the peak's rate")
	mixFolds   = flag.Int("mix-folds", 4, "how many folds BenchmarkMix merges")
)

const (
	lanePartitions = 20
	foldMs         = 2500 // fold.Period
	schemaID       = 7
	startMillis    = 1_800_000_000_000
)

var schemaTypes = map[larkfield.Format]shred.Type{
	larkfield.JSON: shred.JSON, larkfield.Avro: shred.Avro, larkfield.Protobuf: shred.Protobuf,
}

// A sample is some consecutive folds of one topic.
type sample struct {
	name   string
	layout tablefile.Layout
	level  level.Level
	folds  [][]tablefile.Event
	events int
	json   bool
	survey *shred.Survey // of the last fold
}

func samples(tb testing.TB, folds int) (all []sample) {
	eventsPerS := float64(*partitions) * larkfield.PeakEventsPerS / larkfield.PeakPartitions
	for _, topic := range larkfield.Topics(*partitions)[:4] {
		layout, err := evolve.Evolve(shred.Layout{Extra: true}, []shred.Schema{{ID: schemaID, Type: schemaTypes[topic.Format], Text: topic.Schema}})
		check(tb, err)
		s := sample{name: topic.Name, layout: layout, level: level.Newest, json: topic.Format == larkfield.JSON}
		feed, next := larkfield.NewFeed(topic, 1, schemaID), make([]record.Offset, topic.Partitions)
		var source larkfield.Source
		perFold, producers := int(topic.Share*eventsPerS*foldMs/1000), int(topic.Share*larkfield.PeakProducers)
		for range folds {
			var fold []tablefile.Event
			for range perFold {
				millis := startMillis + int64(s.events*foldMs/perFold)
				made := source.Make(feed, larkfield.ID{Producer: uint32(s.events % producers), N: uint32(s.events / producers)}, millis)
				e := tablefile.Event{Partition: made.Partition, Offset: next[made.Partition], CommitMillis: millis / 100 * 100}
				e.Timestamp, e.Key, e.Value = millis, made.Key, made.Value
				for _, h := range made.Headers {
					e.Headers.Add(h.Key, h.Value)
				}
				e.Key, e.Value = bytes.Clone(e.Key), bytes.Clone(e.Value)
				fold = append(fold, e)
				next[made.Partition]++
				s.events++
			}
			slices.SortStableFunc(fold, func(a, b tablefile.Event) int { return cmp.Compare(a.Partition, b.Partition) })
			s.folds = append(s.folds, pack(fold))
		}
		all = append(all, s)
	}
	return all
}

// pack lays the events out in order, as a segment has them.
func pack(events []tablefile.Event) []tablefile.Event {
	arena := make([]byte, 0, 1024*len(events))
	for i := range events {
		for _, b := range []*[]byte{&events[i].Key, &events[i].Value, &events[i].Headers.Wire} {
			arena = append(arena, *b...)
			*b = arena[len(arena)-len(*b):]
		}
	}
	return events
}

func check(tb testing.TB, err error) {
	if err != nil {
		tb.Fatal(err)
	}
}

func newWriter(tb testing.TB, layout tablefile.Layout) *tablefile.Writer {
	w, err := tablefile.NewWriter(layout)
	check(tb, err)
	return w
}

// fold returns the files, with their total size and the number of typed rows.
func (s *sample) fold(tb testing.TB, w *tablefile.Writer) (files [][]byte, size, typed int64) {
	for _, events := range s.folds {
		w.SkipAudit()
		w.SetOptions(tablefile.Options{FirstForm: s.level == level.Oldest, Light: s.level != level.Oldest})
		s.survey = new(shred.Survey) // a layout with a schema ignores it
		w.Survey(s.survey)
		for i := range events {
			e := &events[i]
			if i > 0 && e.Partition/lanePartitions != events[i-1].Partition/lanePartitions {
				w.Cut()
			}
			check(tb, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
		}
		data, info, err := w.Finish()
		check(tb, err)
		files, size, typed = append(files, data), size+info.Size, typed+info.Counts.Typed
	}
	return files, size, typed
}

func scan(tb testing.TB, files [][]byte, visit func(*tablefile.Event) error) {
	for _, data := range files {
		f, err := tablefile.Open(data)
		check(tb, err)
		for i, g := range f.Groups {
			check(tb, f.Decode(i, g.Of(data), nil, visit))
		}
	}
}

func (s *sample) merge(tb testing.TB, files [][]byte, out io.Writer) tablefile.Info {
	var footers []*tablefile.Footer
	for _, data := range files {
		f, err := tablefile.Open(data)
		check(tb, err)
		footers = append(footers, f)
	}
	m, err := tablefile.PlanMerge(s.layout, footers)
	check(tb, err)
	info, err := m.Run(out, tablefile.Options{FirstForm: s.level == level.Oldest}, func(r tablefile.Read) ([]byte, error) { return r.Of(files[r.File]), nil })
	check(tb, err)
	return info
}

// rawSize returns the size of the first fold as whole values in zstd Parquet.
// It is another writer's, so that a worse raw layout cannot flatter the typed one.
func (s *sample) rawSize(tb testing.TB) int64 {
	type header struct {
		Key   string `parquet:"key,dict"`
		Value []byte `parquet:"value"`
	}
	type row struct {
		Partition  int32 `parquet:"partition,dict"`
		Offset     int64 `parquet:"offset,delta"`
		Timestamp  int64 `parquet:"timestamp,delta"`
		Commit     int64 `parquet:"commit,dict"`
		Key, Value []byte
		Headers    []header
	}
	var rows []row
	for _, e := range s.folds[0] {
		r := row{e.Partition, int64(e.Offset), 1000 * e.Timestamp, 1000 * e.CommitMillis, e.Key, e.Value, nil}
		for key, value := range e.Headers.All() {
			r.Headers = append(r.Headers, header{string(key), value})
		}
		rows = append(rows, r)
	}
	var out bytes.Buffer
	check(tb, parquet.Write(&out, rows, parquet.Compression(&parquet.Zstd)))
	return int64(out.Len())
}

func TestLarkfieldIsKeptOnceAndSmallerThanRaw(t *testing.T) {
	for _, s := range samples(t, 1) {
		files, size, typed := s.fold(t, newWriter(t, s.layout))
		_, ownRawSize, _ := s.fold(t, newWriter(t, tablefile.Layout{}))
		rawSize := min(ownRawSize, s.rawSize(t))
		t.Logf("%s: %d bytes an event typed, %d raw", s.name, size/int64(s.events), rawSize/int64(s.events))
		if 100*typed < 99*int64(s.events) || size > rawSize {
			t.Errorf("%s: %d of %d rows typed, in %d bytes against %d raw", s.name, typed, s.events, size, rawSize)
		}
		want := s.folds[0]
		scan(t, files, func(e *tablefile.Event) error {
			if !bytes.Equal(e.Value, want[0].Value) {
				t.Fatalf("%s: got %q, want %q", s.name, e.Value, want[0].Value)
			}
			want = want[1:]
			return nil
		})
		if len(want) > 0 {
			t.Errorf("%s: %d events are missing", s.name, len(want))
		}
	}
}

func cpuTime(tb testing.TB) (nanos int64) {
	var usage syscall.Rusage
	check(tb, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// measure reports CPU time, which a busy machine distorts less than wall time.
func (s *sample) measure(b *testing.B, pass func()) {
	runtime.GC()
	start := cpuTime(b)
	for b.Loop() {
		pass()
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(cpuTime(b)-start)/float64(b.N*s.events), "ns/event")
}

// each runs a benchmark for every topic, typed and raw.
func each(b *testing.B, folds int, run func(b *testing.B, s sample)) {
	for _, s := range samples(b, folds) {
		for i, name := range []string{"typed", "raw"} {
			s.layout = []tablefile.Layout{s.layout, {}}[i]
			b.Run(s.name+"/"+name, func(b *testing.B) { run(b, s) })
		}
	}
}

func BenchmarkFold(b *testing.B) {
	each(b, 4, func(b *testing.B, s sample) {
		w := newWriter(b, s.layout)
		_, size, typed := s.fold(b, w)
		s.measure(b, func() { s.fold(b, w) })
		b.ReportMetric(float64(size)/float64(s.events), "B/event")
		b.ReportMetric(100*float64(typed)/float64(s.events), "%typed")
	})
}

func BenchmarkRead(b *testing.B) {
	each(b, 4, func(b *testing.B, s sample) {
		files, _, _ := s.fold(b, newWriter(b, s.layout))
		s.measure(b, func() { scan(b, files, func(*tablefile.Event) error { return nil }) })
	})
}

// A band fills a merged file with about 44 folds. A retention of 30 s allows three.
func BenchmarkMergeMany(b *testing.B) { benchmarkMerge(b, 44) }
func BenchmarkMergeFew(b *testing.B)  { benchmarkMerge(b, 3) }

func benchmarkMerge(b *testing.B, folds int) {
	each(b, folds, func(b *testing.B, s sample) {
		files, _, _ := s.fold(b, newWriter(b, s.layout))
		var info tablefile.Info
		s.measure(b, func() { info = s.merge(b, files, io.Discard) })
		b.ReportMetric(float64(info.Size)/float64(s.events), "B/event")
	})
}

// BenchmarkFloor does what no design can avoid, once, to the four large topics
// in Larkfield's proportions: a checksum, fast compression, columns and Parquet.
func BenchmarkFloor(b *testing.B) {
	const blockBytes = 64 << 10
	castagnoli := crc32.MakeTable(crc32.Castagnoli)
	all, total := samples(b, 4), sample{}
	var writers []*tablefile.Writer
	for _, s := range all {
		writers, total.events = append(writers, newWriter(b, s.layout)), total.events+s.events
		s.fold(b, writers[len(writers)-1])
	}
	var block, packed []byte
	total.measure(b, func() {
		for i, s := range all {
			for _, events := range s.folds {
				for j := range events {
					e, start := &events[j], len(block)
					block = append(append(append(block, e.Key...), e.Value...), e.Headers.Wire...)
					if crc32.Checksum(block[start:], castagnoli); len(block) >= blockBytes {
						packed = segment.Append(packed[:0], &segment.Block{Data: block, Ends: []int{len(block)}}, segment.MinLZ)
						block = block[:0]
					}
				}
			}
			s.fold(b, writers[i])
		}
	})
}

// BenchmarkMix is what a compactor does to the four large topics, in Larkfield's proportions.
func BenchmarkMix(b *testing.B) {
	all, total := samples(b, *mixFolds), sample{}
	writers, folded := make([]*tablefile.Writer, len(all)), make([][][]byte, len(all))
	for i, s := range all {
		writers[i] = newWriter(b, s.layout)
		folded[i], _, _ = s.fold(b, writers[i])
		total.events += s.events
	}
	run := func(name string, pass func(i int) (size int64)) {
		b.Run(name, func(b *testing.B) {
			var size int64
			total.measure(b, func() {
				size = 0
				for i := range all {
					size += pass(i)
				}
			})
			b.ReportMetric(float64(size)/float64(total.events), "B/event")
		})
	}
	run("fold", func(i int) int64 {
		_, size, _ := all[i].fold(b, writers[i])
		return size
	})
	run("merge", func(i int) int64 { return all[i].merge(b, folded[i], io.Discard).Size })
}
