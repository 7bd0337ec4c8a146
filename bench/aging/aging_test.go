// Package aging simulates the metadata of days of Larkfield's peak traffic, and
// compares what things cost at the end with what they cost after one hour:
//
//	go test ./bench/aging -v -timeout 30m -args -days 7
//
// The commit, the merge policy and expiry are the real code, in virtual time.
// There are no events: files are proposed, but not written. The first and the
// last hour of the largest table have real folding's pace. In between, and for
// the other tables, folded files are minutes long. It is a test only because
// virtual time needs one.
package aging

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"text/tabwriter"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/fold"
)

var (
	days = flag.Float64("days", 0, "days to simulate")
	dump = flag.String("dump", "", "folder for the largest table's final metadata, for plan.py")
)

const (
	coarseStep, coarseFile = 30 * time.Minute, 90 * time.Second
	measureFor             = 20 * time.Minute
	mergeEvery             = 6 // rounds of folding
	seeks                  = 1000
)

type figure struct {
	name  string
	value float64
}

func TestAging(t *testing.T) {
	if *days == 0 {
		t.Skip("a benchmark; give -days")
	}
	synctest.Test(t, func(t *testing.T) {
		w, began := newWorld(t), time.Now()
		largest := w.topics.Current().ByName("app_events")
		young := w.liveAnHour(largest)
		for step := 1; time.Since(began).Hours() < *days*24; step++ {
			time.Sleep(coarseStep)
			w.stepAll()
			if step%24 == 0 {
				w.collect()
			}
		}
		old := w.liveAnHour(largest)

		out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintf(out, "simulated\tafter 1 h\tafter %.0f h\tratio\n", time.Since(began).Hours())
		for i, f := range young {
			fmt.Fprintf(out, "%s\t%.1f\t%.1f\t%.2f\n", f.name, f.value, old[i].value, old[i].value/f.value)
		}
		must(t, out.Flush())
		if *dump != "" {
			w.dump(largest)
		}
	})
}

// stepAll brings every table up to now, merges included.
func (w *world) stepAll() {
	for _, merging := range []bool{false, true} {
		w.step(w.topics.Current().All(), coarseFile, merging)
		time.Sleep(10 * time.Second)
	}
}

// liveAnHour folds one table at the real pace, and measures the end of that.
func (w *world) liveAnHour(t *topic.Topic) []figure {
	live := func(d time.Duration) {
		for round := range int(d / fold.Period) {
			time.Sleep(fold.Period)
			w.step([]*topic.Topic{t}, fold.Period, round%mergeEvery == 0)
		}
	}
	w.only.Store(t)
	for range 2 {
		live((time.Hour - measureFor) / 2)
		w.collect()
	}
	commits, cpu := w.root(t).Commits, cpuTime()
	puts, putBytes, gets := w.meter.puts.Load(), w.meter.putBytes.Load(), w.meter.gets.Load()
	live(measureFor)
	n := float64(w.root(t).Commits - commits)
	figures := []figure{
		{"commit: CPU ms, with proposing", float64((cpuTime() - cpu).Microseconds()) / 1000 / n},
		{"commit: requests", float64(w.meter.puts.Load()-puts+w.meter.gets.Load()-gets) / n},
		{"commit: KiB written", float64(w.meter.putBytes.Load()-putBytes) / 1024 / n},
	}
	w.only.Store(nil)
	w.stepAll()
	w.collect()
	return append(append(figures, w.seek(t)...), w.sizes()...)
}

// seek finds random offsets, as a broker that has just started would.
func (w *world) seek(t *topic.Topic) []figure {
	ctx, root, m := w.t.Context(), w.root(t), &meter{Store: w.store}
	starts, err := w.pages.Starts(ctx, root)
	must(w.t, err)
	for range seeks {
		partition := rand.Int32N(t.Partitions)
		end, err := w.pages.End(ctx, root, partition)
		must(w.t, err)
		offset := starts.At(partition) + record.Offset(rand.Int64N(int64(end-starts.At(partition))))
		pieces, err := index.NewReader(m, 1<<20).Locate(ctx, root, partition, offset, 1)
		if must(w.t, err); len(pieces) != 1 || offset < pieces[0].First || offset >= pieces[0].End {
			w.t.Fatalf("offset %d of partition %d is in %v", offset, partition, pieces)
		}
	}
	const inFile = 2 // the footer and a row group
	return []figure{
		{"seek: GETs in a row, the file's included", float64(m.gets.Load())/seeks + inFile},
		{"seek: KiB of index read", float64(m.getBytes.Load()) / seeks / 1024},
	}
}

func (w *world) sizes() []figure {
	ctx := w.t.Context()
	view, err := w.catalog.Read(ctx, catalog.Latest, index.AllRanges()...)
	must(w.t, err)
	var catalogBytes, files, fileBytes, metadataBytes float64
	for _, items := range view.Ranges {
		for _, item := range items {
			catalogBytes += float64(len(item.Key) + len(item.Value))
		}
	}
	for _, t := range w.topics.Current().All() {
		state := w.root(t).Iceberg
		files, fileBytes = files+float64(state.Files), fileBytes+float64(state.Bytes)
	}
	for object := range w.store.List(ctx, snapshot.Root) {
		metadataBytes += float64(object.Size)
	}
	return []figure{
		{"catalog: KiB for all tables", catalogBytes / 1024},
		{"table files", files},
		{"table files: mean MiB", fileBytes / files / (1 << 20)},
		{"index and Iceberg metadata: MiB", metadataBytes / (1 << 20)},
	}
}

// dump writes what an engine reads to plan a query.
func (w *world) dump(t *topic.Topic) {
	ctx, state := w.t.Context(), w.root(t).Iceberg
	manifests, err := snapshot.Reader{Store: w.store, Bucket: "tarn"}.Manifests(ctx, state)
	must(w.t, err)
	names := []string{state.Metadata, state.List}
	for _, m := range manifests {
		names = append(names, m.Object)
	}
	for _, name := range names {
		data, err := w.store.Get(ctx, name, objstore.Whole)
		must(w.t, err)
		path := filepath.Join(*dump, name)
		must(w.t, os.MkdirAll(filepath.Dir(path), 0o755))
		must(w.t, os.WriteFile(path, data, 0o644))
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
