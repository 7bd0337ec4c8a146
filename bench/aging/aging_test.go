// Package aging simulates the metadata of days of Larkfield's traffic, and
// compares what things cost at the end with what they cost after one hour. It
// also measures the commits of small tables.
//
//	go test ./bench/aging -v -timeout 30m -args -days 7 -dump /tmp/week
//	go test ./bench/aging -v -args -plan /tmp/week
//	go test ./bench/aging -v -args -small-tables 20
//
// The commit, the merge policy, expiry and a broker's start are the real code, in
// virtual time. There are no events: files are proposed, but not written. In the
// first and the last hour, every fold and merge of the largest table is committed.
// Otherwise the merge policy runs ahead of the commit, which sees only the files
// that remain. These are tests only because virtual time needs one.
package aging

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/fold"
)

var (
	// -days ages a table in simulated time; there is no measured gain. Off because it is a benchmark. Turn it on after
	// a change to merging or metadata. See journal/file-index.md.
	days = flag.Float64("days", 0, "days to simulate")
	// -always-peak gives the worst case; there is no measured gain. Off because Larkfield's load falls at night. Turn
	// it on to size a cluster whose load does not. No journal entry covers it.
	alwaysPeak = flag.Bool("always-peak", false, "keep the peak rate around the clock")
	memoryMiB  = flag.Int64("memory-mib", 2816, "a compactor's, which bounds the size of merged files")
	// -dump keeps the metadata for -plan; there is no measured gain. Off because it leaves files behind. Turn it on to
	// time the engines' planning. See journal/planning-by-event-time.md.
	dump = flag.String("dump", "", "folder for the largest table's final metadata, for -plan")
)

const (
	skimEvery  = time.Hour
	measureFor = 20 * time.Minute
)

func TestAging(t *testing.T) {
	if *days == 0 {
		t.Skip("a benchmark; give -days")
	}
	synctest.Test(t, func(t *testing.T) {
		w, began := newWorld(t, larkfield.Topics(larkfield.PeakPartitions), time.Hour, fold.Period), time.Now()
		largest := w.topics.Current().ByName("app_events")
		young := w.liveAnHour(largest)
		for step, end := 1, began.Add(time.Duration(*days*24)*time.Hour); time.Now().Before(end); step++ {
			w.step(w.topics.Current().All(), w.skim)
			if time.Sleep(min(skimEvery, time.Until(end))); step%12 == 0 {
				w.collect()
			}
		}
		w.catchUp()
		old := w.liveAnHour(largest)
		must(t, compare("after 1 h", fmt.Sprintf("after %.0f h", *days*24+1), young, old))
		if *dump != "" {
			w.dump(largest)
		}
	})
}

// catchUp commits all that there is up to now, unmerged files included.
func (w *world) catchUp() {
	w.step(w.topics.Current().All(), w.skim, w.fold)
	time.Sleep(30 * time.Second)
	for _, t := range w.topics.Current().All() {
		for _, c := range w.chains[t.ID] {
			if got := w.root(t).Folded(c.shares[0].Lane); got != c.position {
				w.t.Fatalf("band %d of %s is committed up to %d, but proposed up to %d", c.band, t.Name, got, c.position)
			}
		}
	}
}

// liveAnHour folds one table at the real pace, and measures the end of that.
func (w *world) liveAnHour(t *topic.Topic) []figure {
	w.only.Store(t)
	for range 2 {
		w.live([]*topic.Topic{t}, (time.Hour-measureFor)/2)
		w.collect()
	}
	figures := w.commits([]*topic.Topic{t}, measureFor)
	w.only.Store(nil)
	w.catchUp()
	w.collect()
	figures = append(figures, w.sizes()...)

	w.only.Store(new(topic.Topic)) // nothing may expire while virtual time goes on seeks
	defer w.only.Store(nil)
	return append(append(figures, w.start()...), w.seek(t)...)
}

func (w *world) sizes() []figure {
	ctx := w.t.Context()
	view, err := w.catalog.Read(ctx, catalog.Latest, catalog.Range{Start: "\x00", End: "\xff"})
	must(w.t, err)
	var files, fileBytes, metadataBytes float64
	for _, t := range w.topics.Current().All() {
		state := w.root(t).Iceberg
		files, fileBytes = files+float64(state.Files), fileBytes+float64(state.Bytes)
	}
	for object := range w.store.List(ctx, snapshot.Root) {
		metadataBytes += float64(object.Size)
	}
	return []figure{
		{"catalog: KiB, without the lanes", float64(bytesOf(view)) / 1024},
		{"table files", files},
		{"table files: mean MiB", fileBytes / files / (1 << 20)},
		{"table files: TB", fileBytes / 1e12},
		{"index and Iceberg metadata: MiB", metadataBytes / (1 << 20)},
	}
}

// dump writes what an engine reads to plan a query.
func (w *world) dump(t *topic.Topic) {
	ctx, state := w.t.Context(), w.root(t).Iceberg
	manifests, err := snapshot.Reader{Store: w.store, Bucket: bucket}.Manifests(ctx, state)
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
