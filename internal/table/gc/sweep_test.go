package gc_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/knownbug"
)

const grace = 5 * time.Second

type world struct {
	*tabletest.World
	t   *testing.T
	cfg gc.Config
}

func newWorld(t *testing.T, grace time.Duration) *world {
	w := tabletest.New(t, grace)
	return &world{w, t, gc.Config{Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, Cluster: w.Cluster, Grace: grace, Logger: w.Logger}}
}

// sweepAll sweeps until all that can go has gone, and returns the last error.
func (w *world) sweepAll() (err error) {
	for range 2 {
		w.Pass(2 * int(w.Grace/cluster.Tick))
		s := gc.New(w.cfg)
		err = errors.Join(s.SweepLog(w.t.Context()), s.SweepTables(w.t.Context()))
	}
	return err
}

func (w *world) has(object string) bool { return len(w.Store.Objects(object)) > 0 }

func (w *world) expect(present bool, objects ...string) {
	w.t.Helper()
	for _, object := range objects {
		if w.has(object) != present {
			w.t.Errorf("%s: present is %v", object, !present)
		}
	}
}

func (w *world) put(object string) string {
	w.Must(w.Store.Put(w.t.Context(), object, []byte("x")))
	return object
}

func (w *world) orphan(t *topic.Topic) string {
	return w.put(index.FileName(t.ID, w.Cluster.NewName()))
}

func (w *world) fold(t *topic.Topic) []string {
	defer w.Commit(t)
	return w.Propose(t)
}

func (w *world) query(t *topic.Topic, events int) {
	w.t.Helper()
	data, err := snapshot.Reader{Store: w.Store}.MetadataJSON(w.t.Context(), w.Table(t).Root.Iceberg)
	w.Must(errors.Join(err, w.Query(data, t, events)))
}

func TestSegmentStaysUntilEveryTableHasItsRecords(t *testing.T) {
	w := newWorld(t, grace)
	a, b := w.Create("a", 2), w.Create("b", 2) // in one lane
	shared, own := w.Produce(a, b), w.Produce(a)
	w.fold(a)
	proposed := w.Propose(b)
	w.Must(w.sweepAll())
	w.expect(true, append(proposed, shared)...)
	w.expect(false, own)
	w.Commit(b)
	w.Must(w.sweepAll())
	w.expect(false, shared)
	w.query(a, 2)
	w.query(b, 1)
}

func TestSegmentNamedOnlyByASpillStays(t *testing.T) {
	w := newWorld(t, grace)
	x := w.Create("x", 2)
	var segments []string
	var checkpoints []*lane.Checkpoint
	for range 3 {
		segments, checkpoints = append(segments, w.Produce(x)), append(checkpoints, w.Checkpoint(0))
	}
	last := checkpoints[2]
	if len(last.Spills) == 0 {
		t.Fatal("nothing was spilled")
	}
	w.Must(w.sweepAll())
	w.expect(true, append(segments, last.Objects()...)...)
	w.expect(false, checkpoints[0].Hot.Object)

	// With the spill unreadable, no segment can be shown to be an orphan.
	orphan, _ := w.Upload(x)
	w.Must(w.Store.Delete(t.Context(), last.Spills[0].Object))
	if err := w.sweepAll(); !errors.Is(err, objstore.ErrNotFound) {
		t.Errorf("got %v", err)
	}
	w.expect(true, append(segments, orphan)...)
}

func TestPausedWriterCannotCommitWhatWasSwept(t *testing.T) {
	w := newWorld(t, grace)
	x := w.Create("x", 2)
	swept, commit := w.Upload(x)
	w.Must(w.sweepAll())
	if err := commit(); w.has(swept) || !errors.Is(err, catalog.ErrConflict) {
		t.Errorf("segment present: %v; commit: %v", w.has(swept), err)
	}
}

// The writers finish, and the horizon then passes their objects, before each of
// the sweep's reads of the catalog in turn.
func TestWriterMayCommitAtAnyPointOfAPass(t *testing.T) {
	for point, reached := 0, true; reached; point++ {
		w := newWorld(t, grace)
		x := w.Create("x", 2)
		w.Produce(x)
		w.Pass(1)
		segment, commit := w.Upload(x)
		file := w.Propose(x)[0] // withdrawn at once, to be proposed again below
		proposals := w.Table(x).Proposals
		_, err := w.Catalog.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Delete(catalog.Key(proposals[0].Key))}})
		w.Must(err)

		calls := math.MinInt // until the sweep begins
		reached = false
		paused := beforeReads{w.Catalog, func() {
			if calls++; calls == point+1 {
				reached = true
				w.Must(commit())
				w.Must(index.Propose(t.Context(), w.Cluster, w.Topics, []index.Offer{{Topic: x.ID, Proposal: proposals[0]}}))
				w.Pass(1)
			}
		}}
		w.cfg.Catalog = paused
		w.cfg.Cluster, err = cluster.Join(t.Context(), paused, w.Store)
		w.Must(err)
		calls = 0
		s := gc.New(w.cfg)
		w.Must(errors.Join(s.SweepLog(t.Context()), s.SweepTables(t.Context())))
		if reached {
			w.Must(w.sweepAll())
			w.expect(true, segment, file)
		}
	}
}

type beforeReads struct {
	catalog.Catalog
	fn func()
}

func (c beforeReads) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	c.fn()
	return c.Catalog.Read(ctx, at, ranges...)
}

func TestOnlyWhatIsNamedRemains(t *testing.T) {
	w := newWorld(t, grace)
	x := w.Create("x", 2)
	var files []string
	for range 40 { // enough for index pages and merged manifests
		w.Produce(x)
		files = append(files, w.fold(x)...)
	}
	foreign := []string{w.put("tables/readme"), w.put(snapshot.Folder(x.ID) + "notes"), w.put(segment.Folder + "a"), w.put("other/" + w.Cluster.NewName())}
	w.orphan(x)
	w.Pass(2 * int(grace/cluster.Tick))
	w.Commit(x) // expires the old snapshots
	w.Must(w.sweepAll())

	root := w.Table(x).Root
	manifests, err := snapshot.Reader{Store: w.Store, Bucket: tabletest.Bucket}.Manifests(t.Context(), root.Iceberg)
	w.Must(err)
	want := append(slices.Concat(files, foreign), root.Iceberg.Metadata, root.Iceberg.List)
	for _, m := range manifests {
		want = append(want, m.Object)
	}
	w.Must(index.NewReader(w.Store, 1<<20).Objects(t.Context(), root, func(object string) { want = append(want, object) }))
	w.expect(true, want...)
	for _, object := range w.Store.Objects("") {
		if !slices.Contains(want, object.Name) && !strings.HasPrefix(object.Name, cluster.Folder) {
			t.Errorf("%s remains", object.Name)
		}
	}
	w.query(x, 40)
}

func TestTheProbeOfAnExaminationDoesNotStay(t *testing.T) {
	w := newWorld(t, grace)
	w.put(cluster.ProbeObject)
	for range 10 {
		w.Must(w.sweepAll())
	}
	w.expect(false, cluster.ProbeObject)
}

func TestDeletedTopicLeavesNothing(t *testing.T) {
	w := newWorld(t, grace)
	gone := w.Create("x", lane.BandLanes*lane.Slots)
	w.Produce(gone)
	w.fold(gone)
	w.Produce(gone)
	w.Propose(gone)
	w.Checkpoint(0)
	w.Must(w.Topics.Delete(t.Context(), gone.ID))
	again := w.Create("x", 2)
	kept := w.Produce(again)
	w.Must(w.sweepAll())

	w.expect(false, snapshot.Root, lane.Folder, gc.Folder)
	if segments := w.Store.Objects(segment.Folder); len(segments) != 1 || segments[0].Name != kept {
		t.Errorf("the segments are %v", segments)
	}
	view, err := w.Catalog.Read(t.Context(), catalog.Latest, append(index.AllRanges(), catalog.Prefix(lane.BandPrefix), catalog.Prefix(lane.CheckpointPrefix))...)
	w.Must(err)
	if keys := slices.Concat(view.Ranges...); len(keys) != 2 {
		t.Errorf("want only the new topic's opener and claim, but the catalog has %d keys", len(keys))
	}
}

type countedRanges struct {
	catalog.Catalog
	ranges *int
}

func (c countedRanges) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	*c.ranges += len(ranges)
	return c.Catalog.Read(ctx, at, ranges...)
}

func TestLanesOfDeletedTopicsAreDroppedAndThenCostNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, grace)
		const lanesEach = 300
		var kept []*topic.Topic
		for i := range 3 {
			// Only the ends of its lanes have keys, with a long run of empty ones between them.
			first := w.Create("first", 40)
			unused := w.Create("unused", lanesEach*20)
			last := w.Create("last", 40*20)
			kept = append(kept, w.Create(fmt.Sprint("kept", i), 40))
			w.Produce(first, last, kept[i])
			for _, gone := range []*topic.Topic{first, unused, last} {
				w.Must(w.Topics.Delete(t.Context(), gone.ID))
			}
		}
		w.Must(w.sweepAll())

		view, err := w.Catalog.Read(t.Context(), catalog.Latest, catalog.Prefix(lane.BandPrefix))
		w.Must(err)
		var left []lane.Band
		for _, item := range view.Ranges[0] {
			band, _, err := lane.ParseBandKey(item.Key)
			w.Must(err)
			left = append(left, band)
		}
		if got, want := slices.Compact(left), index.BandsInUse(w.Topics.Current()); !slices.Equal(got, want) {
			t.Errorf("the bands %v are in use, and %v have entries", want, got)
		}

		var ranges int
		w.cfg.Catalog = countedRanges{w.Catalog, &ranges}
		w.Must(w.sweepAll())
		if ranges >= lanesEach {
			t.Errorf("later passes read %d ranges", ranges)
		}
	})
}

func TestNewTopicNeverGetsALaneWhoseCheckpointWasSwept(t *testing.T) {
	w := newWorld(t, grace)
	gone := w.Create("x", 2) // leaves room in its lane
	w.Produce(gone)
	w.Checkpoint(0)
	w.Must(w.Topics.Delete(t.Context(), gone.ID))
	w.Must(w.sweepAll())
	w.expect(false, lane.Folder)

	id, _ := w.Create("x", 2).Place(0)
	log := lane.Log{Catalog: w.Catalog, Store: w.Store}
	checkpoint, entries, err := log.Read(t.Context(), id)
	w.Must(err)
	if _, err := log.Restore(t.Context(), id, checkpoint, entries); err != nil {
		t.Errorf("no broker can write the new topic: %v", err)
	}
}

func TestTableThatCannotBeReadIsLeftAlone(t *testing.T) {
	for _, suffix := range []string{".metadata.json", "-list.avro", "-m0.avro", ".head"} {
		w := newWorld(t, grace)
		// A small table's head would be in its root.
		damaged, sound := w.Create("damaged", 2000), w.Create("sound", 2)
		w.Produce(damaged)
		files := append(w.fold(damaged), w.orphan(damaged))
		orphan := w.orphan(sound)
		for _, object := range w.Store.Objects(snapshot.Folder(damaged.ID)) {
			if strings.HasSuffix(object.Name, suffix) {
				w.Must(w.Store.Delete(t.Context(), object.Name))
			}
		}
		if err := w.sweepAll(); err == nil || !strings.Contains(err.Error(), suffix) {
			t.Errorf("without its %s: %v", suffix, err)
		}
		w.expect(true, files...)
		w.expect(false, orphan)
	}
}

func TestNothingGoesOnTheWordOfADamagedListOrManifest(t *testing.T) {
	for _, suffix := range []string{"-list.avro", "-m0.avro"} {
		w := newWorld(t, grace)
		x := w.Create("x", 2)
		w.Produce(x)
		w.fold(x)
		w.orphan(x)
		w.Pass(1)
		objects := w.Store.Objects(snapshot.Folder(x.ID))
		name := objects[slices.IndexFunc(objects, func(o objstore.Object) bool { return strings.HasSuffix(o.Name, suffix) })].Name
		whole, err := w.Store.Get(t.Context(), name, objstore.Whole)
		w.Must(err)
		const recordBytes = 120 // and the marker, which end the file
		for at := len(whole) - recordBytes; at < len(whole); at++ {
			flipped := slices.Clone(whole)
			flipped[at] ^= 1
			w.Must(w.Store.Delete(t.Context(), name))
			w.Must(w.Store.Put(t.Context(), name, flipped))
			if err := gc.New(w.cfg).SweepTables(t.Context()); !errors.Is(err, snapshot.ErrDamaged) {
				t.Fatalf("byte %d of %s: %v", at, name, err)
			}
		}
		if deleteLists := w.Store.Objects(gc.Folder); len(deleteLists) > 0 {
			t.Errorf("with a damaged %s, the sweep means to delete something: %v", suffix, deleteLists)
		}
	}
}

// A rolled-back catalog is one that is behind the bucket's newest mark.
func TestNothingGoesIfTheCatalogIsNotTheBuckets(t *testing.T) {
	w := newWorld(t, grace)
	x, deleted := w.Create("x", 2), w.Create("deleted", 20)
	w.Produce(deleted)
	segment, _ := w.Upload(x)
	scheduled := w.orphan(x)
	w.Pass(1)
	w.Must(gc.New(w.cfg).SweepTables(t.Context()))
	later := w.orphan(x)
	w.Must(w.Topics.Delete(t.Context(), deleted.ID))
	w.Pass(4 * int(w.Grace/cluster.Tick)) // now, since a catalog that is found out is sealed
	w.put(cluster.Folder + w.Cluster.Identity().ID + "-0000-00000000ffffffff")

	before := w.Store.Objects("")
	for range 2 {
		s := gc.New(w.cfg)
		for _, err := range []error{s.SweepLog(t.Context()), s.SweepTables(t.Context())} {
			if !errors.Is(err, cluster.ErrMismatch) {
				t.Errorf("got %v", err)
			}
		}
	}
	if after := w.Store.Objects(""); !slices.Equal(before, after) {
		t.Errorf("the bucket went from %v to %v", before, after)
	}
	w.expect(true, segment, scheduled, later)
	if err := gc.New(w.cfg).Run(t.Context()); !errors.Is(err, cluster.ErrMismatch) {
		t.Errorf("Run returned %v", err)
	}
}

// As a bucket does that has reached its quota.
func TestAStoreThatRefusesEveryPutIsSwept(t *testing.T) {
	w := newWorld(t, grace)
	orphan := w.orphan(w.Create("x", 2))
	full := objstore.NewFaulty(w.Store, 1)
	full.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if call.Op == objstore.OpPut {
			return errors.New("507")
		}
		return do()
	})
	w.cfg.Store = full
	err := w.sweepAll()
	if !w.has(orphan) {
		err = nil
	}
	knownbug.Shows(t, err)
}

// run keeps n sweepers going, each restarted after every life, until the test ends.
func (w *world) run(n int, life time.Duration) {
	var wg sync.WaitGroup
	w.t.Cleanup(wg.Wait)
	wg.Go(func() { _ = w.Cluster.Run(w.t.Context()) })
	for i := range n {
		wg.Go(func() {
			time.Sleep(time.Duration(i) * 170 * time.Millisecond)
			for w.t.Context().Err() == nil {
				ctx, cancel := context.WithTimeout(w.t.Context(), life)
				if err := gc.New(w.cfg).Run(ctx); err != nil {
					w.t.Error(err)
				}
				cancel()
			}
		})
	}
}

// lifetime returns how long from now an object stays.
func (w *world) lifetime(object string) time.Duration {
	start := time.Now()
	for w.has(object) && time.Since(start) < 3*time.Hour {
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(start)
}

func TestGracePeriodIsNeitherShortenedNorEndless(t *testing.T) {
	for name, c := range map[string]struct {
		grace, life, most time.Duration
		sweepers          int
	}{
		"short":             {grace, time.Hour, 15 * time.Second, 1},
		"an hour":           {time.Hour, 24 * time.Hour, 82 * time.Minute, 1},
		"duplicates":        {time.Minute, time.Hour, 2 * time.Minute, 5},
		"frequent restarts": {time.Minute, 2500 * time.Millisecond, 2 * time.Minute, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, c.grace)
				x := w.Create("x", 2)
				w.Produce(x)
				file := w.fold(x)[0]
				w.run(c.sweepers, c.life)
				time.Sleep(3 * time.Minute) // the file is now far below the horizon
				w.Must(w.Topics.Delete(t.Context(), x.ID))
				if took := w.lifetime(file); took < c.grace || took > c.most {
					t.Errorf("the file went %v after it was last named", took)
				}
			})
		})
	}
}

func TestSegmentsDoNotWaitForTheGracePeriodButSlowWritersHaveTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		x := w.Create("x", 2)
		w.run(3, 24*time.Hour)
		time.Sleep(3 * time.Minute)
		segment, commit := w.Upload(x)
		time.Sleep(40 * time.Second)
		w.Must(commit())
		w.fold(x)
		if took := w.lifetime(segment); took > 30*time.Second {
			t.Errorf("the segment went %v after it was folded", took)
		}
	})
}

// Old retries are traced through the entries that checkpoints have trimmed.
func TestCheckpointsObjectsLingerForTheGracePeriod(t *testing.T) {
	w := newWorld(t, time.Hour)
	w.Create("x", 2)
	trimmed := w.put(lane.Folder + w.Cluster.NewName())
	for _, stays := range []bool{true, false} {
		w.Pass(int(36 * time.Minute / cluster.Tick))
		w.Must(gc.New(w.cfg).SweepLog(t.Context()))
		w.expect(stays, trimmed)
	}
}

// If the band began again, a restore could take a claim of its first life for one of its second.
func TestABandThatWasDroppedIsNeverUsedAgain(t *testing.T) {
	w := newWorld(t, grace)
	gone, last := w.Create("gone", 40), w.Create("last", 2)
	w.Produce(gone, last)
	w.Checkpoint(0)
	keys := func() int {
		view, err := w.Catalog.Read(t.Context(), catalog.Latest, lane.Band(0).After(0), lane.Band(0).Checkpoints())
		w.Must(err)
		return len(slices.Concat(view.Ranges...))
	}
	w.Must(w.Topics.Delete(t.Context(), gone.ID))
	w.Must(w.sweepAll())
	if keys() != 2 {
		t.Errorf("want one entry and one checkpoint, but the band has %d keys", keys())
	}

	w.Must(w.Topics.Delete(t.Context(), last.ID))
	w.Must(w.sweepAll())
	if id, _ := w.Create("next", 2).Place(0); keys() > 0 || id.Band() == 0 {
		t.Errorf("the band has %d keys, and the next topic got lane %d", keys(), id)
	}
}
