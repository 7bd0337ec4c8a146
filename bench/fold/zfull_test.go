package fold

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/node/heap"
)

// CASE="topic partitions events/s foldMs folds"
func fullFiles(t *testing.T) (s sample, files [][]byte, size int64) {
	var n, parts, rate, ms, folds int
	fmt.Sscan(os.Getenv("CASE"), &n, &parts, &rate, &ms, &folds)
	topic := larkfield.Topics(int(float64(parts) / []float64{.4, .25, .2, .1}[n]))[n]
	topic.Partitions = parts
	layout, err := evolve.Evolve(shred.Layout{Extra: true}, []shred.Schema{{ID: schemaID, Type: schemaTypes[topic.Format], Text: topic.Schema}})
	check(t, err)
	s = sample{name: topic.Name, layout: layout, level: level.Newest}
	w := newWriter(t, layout)
	feed, next := larkfield.NewFeed(topic, 1, schemaID), make([]record.Offset, topic.Partitions)
	var source larkfield.Source
	perFold, producers := rate*ms/1000, int(topic.Share*larkfield.PeakProducers)
	for range folds {
		var fold []tablefile.Event
		for range perFold {
			millis := startMillis + int64(s.events*ms/perFold)
			made := source.Make(feed, larkfield.ID{Producer: uint32(s.events % producers), N: uint32(s.events / producers)}, millis)
			e := tablefile.Event{Partition: made.Partition, Offset: next[made.Partition], CommitMillis: millis / 100 * 100}
			e.Timestamp, e.Key, e.Value = millis, bytes.Clone(made.Key), bytes.Clone(made.Value)
			for _, h := range made.Headers {
				e.Headers.Add(h.Key, h.Value)
			}
			fold = append(fold, e)
			next[made.Partition]++
			s.events++
		}
		slices.SortStableFunc(fold, func(a, b tablefile.Event) int { return cmp.Compare(a.Partition, b.Partition) })
		s.folds = [][]tablefile.Event{fold}
		f, b, _ := s.fold(t, w)
		files, size = append(files, f...), size+b
	}
	s.folds = nil
	return s, files, size
}

func TestFull(t *testing.T) {
	heap.UseHugePages(3 << 30)
	s, files, size := fullFiles(t)
	var footers []*tablefile.Footer
	groups := 0
	for _, data := range files {
		f, _ := tablefile.Open(data)
		footers, groups = append(footers, f), groups+len(f.Groups)
	}
	m, err := tablefile.PlanMerge(s.layout, footers)
	check(t, err)
	wide, used := m.Widened(1183<<20 - size - 256<<20)
	var ns [2][]int64
	var info [2]tablefile.Info
	for range 2 {
		for i, m := range []*tablefile.Merge{m, wide} {
			runtime.GC()
			runtime.GC()
			start := cpuTime(t)
			info[i], err = m.Run(io.Discard, tablefile.Options{}, func(r tablefile.Read) ([]byte, error) { return r.Of(files[r.File]), nil })
			check(t, err)
			ns[i] = append(ns[i], (cpuTime(t)-start)/int64(s.events))
		}
	}
	fmt.Printf("F %s: %dMiB +%d reads %.1f>%.1f ns %v B %d>%d\n", os.Getenv("CASE"), size>>20, used>>20, float64(len(m.Reads()))/float64(groups), float64(len(wide.Reads()))/float64(groups), ns, info[0].Size/int64(s.events), info[1].Size/int64(s.events))
}
