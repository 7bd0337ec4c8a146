package restore

import (
	"context"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/node/migrate"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/internal/table/fold"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// produceLater adds some events to each partition of a, each a second after the one before.
func (w *world) produceLater(events int) {
	for range events {
		time.Sleep(time.Second)
		w.Pass(1)
		w.Produce(w.a)
	}
}

func (w *world) growA() {
	w.Must(w.Topics.Grow(w.ctx, w.a.ID, 3))
	w.a = w.Topics.Current().ByID(w.a.ID)
}

// fillAPage gives a so many more files that those it had move to a page of its index, which can be lost.
func (w *world) fillAPage() {
	const pageFiles = 26
	for range pageFiles {
		w.Produce(w.a)
		w.proposeTogether(w.a)
		w.Commit(w.a)
	}
}

// proposeTogether is Propose with all of a's lanes in one file, as compactors have them.
func (w *world) proposeTogether(a *topic.Topic) (files []string) {
	table := w.Table(a)
	job := fold.Job{Topic: a.ID, Layout: table.Layout}
	for _, share := range a.Shares() {
		after := table.Root.Folded(share.Lane)
		query := lane.Query{Lane: share.Lane, Folded: lane.FoldedTo(share.Slots(), after)}
		tails := must(lane.Log{Catalog: w.Catalog, Store: w.Store}.Tails(w.ctx, catalog.Latest, query))
		job.Sources = append(job.Sources, fold.Source{Share: share, After: after, Entries: tails[0].Entries})
	}
	for file, err := range fold.NewEncoder(fold.EncoderConfig{Store: w.Store, MemoryBytes: 1 << 30}).Files(w.ctx, job) {
		w.Must(err)
		p := &index.Proposal{Object: index.FileName(a.ID, w.Cluster.NewName()), Info: file.Info, Moves: file.Moves}
		w.Must(w.Store.Put(w.ctx, p.Object, file.Data))
		w.Must(index.Propose(w.ctx, w.Cluster, w.Topics, []index.Offer{{Topic: a.ID, Proposal: p}}))
		files = append(files, p.Object)
	}
	return files
}

// A proposer is Propose or proposeTogether.
type proposer func(*topic.Topic) (files []string)

// foldA returns new table files that are the only copy of the events that waited.
func (w *world) foldA(propose proposer) (files []string) {
	files = propose(w.a)
	w.Commit(w.a)
	w.backUp()
	w.deleteSegments()
	return files
}

// giveOffsetsOutTwice adds a partition to a after a backup, and again after a restore from that.
// It returns the files with the later events.
func (w *world) giveOffsetsOutTwice(propose proposer) (newer []string) {
	file := must(cataloglog.Take(w.ctx, w.Catalog))
	w.growA()
	w.produceLater(3)
	w.withHidden(w.foldA(propose), func() { w.restoreFromFile(file) })
	w.dropSalvage()
	w.growA()
	w.produceLater(3)
	return w.foldA(propose)
}

// withHidden has the store deny some objects for a while, so that a restore gives their offsets out again.
func (w *world) withHidden(objects []string, do func()) {
	hidden := map[string][]byte{}
	for _, object := range objects {
		hidden[object] = must(w.Store.Get(w.ctx, object, objstore.Whole))
	}
	w.Must(w.Store.Delete(w.ctx, objects...))
	do()
	for object, data := range hidden {
		w.Must(w.Store.Put(w.ctx, object, data))
	}
}

func (w *world) loseForksObject() {
	w.Must(w.Store.Delete(w.ctx, backup.ForksObject(w.Cluster.Identity())))
}

func (w *world) loseForkKeys() {
	must(w.Catalog.Commit(w.ctx, catalog.Txn{Then: []catalog.Op{catalog.Delete(cataloglog.ForkKeys)}}))
}

// loseForks leaves a restore as the earliest release's, which recorded none.
func (w *world) loseForks() {
	w.loseForksObject()
	w.loseForkKeys()
}

// dropSalvage deletes the topics whose segments deleteSegments would take from under them.
func (w *world) dropSalvage() {
	for _, t := range w.Topics.Current().All() {
		if strings.HasPrefix(t.Name, SalvagePrefix) {
			w.Must(w.Topics.Delete(w.ctx, t.ID))
		}
	}
}

// loseFromA deletes the objects of its table whose names end in certain ways.
func (w *world) loseFromA(suffixes ...string) {
	objects := w.Store.Objects(snapshot.Folder(w.a.ID))
	for _, suffix := range suffixes {
		lost := 0
		for _, object := range objects {
			if strings.HasSuffix(object.Name, suffix) {
				w.Must(w.Store.Delete(w.ctx, object.Name))
				lost++
			}
		}
		if lost == 0 {
			w.t.Fatalf("the table has no %s", suffix)
		}
	}
}

func (w *world) repairA() *repair.Report {
	return must(repair.Run(w.ctx, repair.Config{Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, AcceptLoss: true, Topics: []string{w.a.Name}}))
}

// wantNoOtherEvents fails if an offset has another event than before, or one where it had none.
func (w *world) wantNoOtherEvents(before stream) {
	w.t.Helper()
	for at, value := range w.consume().events {
		if value != before.events[at] {
			w.t.Errorf("%v had %q, and now has %q", at, before.events[at], value)
		}
	}
}

func TestARepairTakesNoRowOfAHistoryThatARestoreGaveUp(t *testing.T) {
	for name, then := range map[string]func(*world){
		"after the release":         func(w *world) { w.Must(Release(w.ctx, w.Catalog, w.Store)) },
		"after a second restore":    func(w *world) { w.restore() },
		"without the forks' object": (*world).loseForksObject,
		"without their keys":        (*world).loseForkKeys,
		"without both":              (*world).loseForks,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				newer := w.giveOffsetsOutTwice(w.proposeTogether)
				then(w)
				before := w.consume()
				w.loseFromA(newer...)
				w.repairA()
				w.wantNoOtherEvents(before)
			})
		})
	}
}

// The file from before the restore has the very offsets of the one that is lost.
func TestAnIndexIsNotRebuiltWithAFileOfAHistoryThatARestoreGaveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		newer := w.giveOffsetsOutTwice(w.Propose)
		w.fillAPage()
		before := w.consume()
		w.loseFromA(newer[1], ".page", ".avro")
		w.repairA()
		w.wantNoOtherEvents(before)
	})
}

// A file that the restored table names is gone, as after a merge, and a kept one has its rows.
func TestKeptFilesRepairATableThatHasLostItsIndexToo(t *testing.T) {
	for what, suffixes := range map[string][]string{"the index": {".page"}, "the index and the snapshot": {".page", ".avro"}} {
		t.Run(what, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				w.produceLater(2)
				file, covered := w.fileWhoseRowsMoveToAnother()
				w.restoreFromFile(file)
				w.dropSalvage()
				w.fillAPage()
				w.loseFromA(suffixes...)
				if report := w.repairA(); len(report.Lost) > 0 {
					t.Errorf("a kept file has these: %v", report.Lost)
				}
				if after := w.consume(); len(after.lost(t, covered.events)) > 0 {
					t.Errorf("these are not back: %v", after.lost(t, covered.events))
				}
			})
		})
	}
}

func TestKeptFilesRepairATableThoughTheRestoresForksAreLostToo(t *testing.T) {
	for _, lose := range []func(*world){(*world).loseForksObject, (*world).loseForkKeys} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.produceLater(2)
			file, _ := w.fileWhoseRowsMoveToAnother()
			w.restoreFromFile(file)
			w.fillAPage()
			w.loseFromA(".page", ".avro")
			lose(w)
			if report := w.repairA(); len(report.Lost) > 0 {
				t.Errorf("a kept file has these: %v", report.Lost)
			}
		})
	}
}

func TestARepairTakesNoRowThatARestoreByAnEarlierReleaseGaveUp(t *testing.T) {
	for name, then := range map[string]func(*world){
		"with its segments kept": func(*world) {},
		"after their release":    func(w *world) { w.Must(Release(w.ctx, w.Catalog, w.Store)) },
		"before a restore that wrote only its own fork": func(w *world) {
			w.restoreDespiteDamage()
			forks, _, err := backup.ReadForks(w.ctx, w.Cluster, w.Store)
			w.Must(err)
			w.Must(w.Store.Put(w.ctx, backup.ForksObject(w.Cluster.Identity()), backup.EncodeForks(forks[len(forks)-1:])))
			w.loseForkKeys()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				newer := w.giveOffsetsOutTwice(w.Propose)
				w.fillAPage()
				w.loseForks()
				then(w)
				for range 2 {
					w.Must(migrate.RecordForks(w.ctx, w.Cluster, w.Store))
				}
				if _, guessed, err := backup.ReadForks(w.ctx, w.Cluster, w.Store); err != nil || guessed {
					t.Fatalf("the migration has recorded no fork: %v", err)
				}

				// With the index lost too, no commit time rules the earlier events out.
				before := w.consume()
				w.loseFromA(newer[1], ".page", ".avro")
				if report := w.repairA(); report.LostEvents != 3 {
					t.Errorf("no file has the last partition's events, but the repair finds all except %v", report.Lost)
				}
				w.wantNoOtherEvents(before)
			})
		})
	}
}

// The deletion before the restore was of other events than those that have its offsets now.
func TestLostStartsAreNotTakenFromAHistoryThatARestoreGaveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		pages := index.NewReader(w.Store, 1<<20)
		deleteBefore := func(offset record.Offset) {
			deleter := expire.Deleter{Catalog: w.Catalog, Cluster: w.Cluster, Topics: w.Topics, Index: pages}
			must(deleter.DeleteRecords(w.ctx, w.a.ID, map[int32]record.Offset{0: offset}))
		}
		file := must(cataloglog.Take(w.ctx, w.Catalog))
		w.produceLater(3)
		given := w.foldA(w.Propose)
		deleteBefore(4)
		w.withHidden(given, func() { w.restoreFromFile(file) })
		w.produceLater(3)
		w.fold(w.a)

		// The root is as an earlier release's after a DeleteRecords: it has no copy of the starts.
		root := *w.Table(w.a).Root
		root.Starts = snapshot.Folder(w.a.ID) + "index/" + w.Cluster.NewName() + ".starts"
		must(w.Catalog.Commit(w.ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(index.RootKey(w.a.ID), root.Encode())}}))
		w.repairA()
		if start := must(pages.Starts(w.ctx, w.Table(w.a).Root)).At(0); start != 1 {
			t.Errorf("the partition starts at %d, and the restore left the history at 1", start)
		}
	})
}

// A merge makes such a file too.
func TestKeptFilesRepairANewerFileWithEventsFromBeforeTheRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.produceLater(2)
		file, covered := w.fileWhoseRowsMoveToAnother()
		w.restoreFromFile(file)
		w.dropSalvage()
		w.repairA()
		for n, err := range index.NewReader(w.Store, 1<<20).Files(w.ctx, w.Table(w.a).Root) {
			if g, _ := cluster.GenerationOf(must(n, err).Object); g >= must(w.Cluster.Kept(w.ctx)) {
				w.loseFromA(n.Object)
			}
		}
		if report := w.repairA(); len(report.Lost) > 0 || len(report.Repaired) == 0 {
			t.Errorf("the file is not repaired:\n%s", report.Summary())
		}
		if after := w.consume(); len(after.lost(t, covered.events)) > 0 {
			t.Errorf("these are not back: %v", after.lost(t, covered.events))
		}
	})
}

// fileWhoseRowsMoveToAnother folds the events of a that wait, and takes a backup. Then their
// table file gives way to another with the same rows, as in a merge. It returns what the backup covers.
func (w *world) fileWhoseRowsMoveToAnother() (file *cataloglog.LogObject, covered stream) {
	unfolded := w.Table(w.a).Root
	named := w.Propose(w.a)
	w.Commit(w.a)
	file, covered = must(cataloglog.Take(w.ctx, w.Catalog)), w.consume()

	must(w.Catalog.Commit(w.ctx, w.Table(w.a).Root.Swap(w.a.ID, unfolded, nil)))
	w.foldA(w.Propose)
	w.Must(w.Store.Delete(w.ctx, named...))
	return file, covered
}

// The second restore is from a later file of the first epoch, which has the partition.
func TestARepairTakesNoRowOfAnEpochThatARestorePassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		early, known := must(cataloglog.Take(w.ctx, w.Catalog)), w.filesOf(w.a)
		w.growA()
		w.produceLater(3)
		first := w.foldA(w.proposeTogether)
		w.fillAPage()
		late, before := must(cataloglog.Take(w.ctx, w.Catalog)), w.consume()

		w.deleteSegments() // or their claims would keep the first restore from giving offsets out again
		w.withHidden(slices.DeleteFunc(w.filesOf(w.a), func(name string) bool { return slices.Contains(known, name) }), func() { w.restoreFromFile(early) })
		w.dropSalvage()
		w.growA()
		w.produceLater(3)
		w.foldA(w.proposeTogether)

		w.restoreFromFile(late)
		w.dropSalvage()
		w.loseFromA(first[0], ".page")
		w.repairA()
		w.wantNoOtherEvents(before)
	})
}

// foldWithSegments adds events to a and folds them. Their segments stay, and the catalog log has their entries.
func (w *world) foldWithSegments(events int) (files []string) {
	recorder := w.newRecorder()
	w.Must(recorder.Record(w.ctx))
	w.produceLater(events)
	w.Must(recorder.Record(w.ctx))
	files = w.proposeTogether(w.a)
	w.Commit(w.a)
	w.Must(recorder.Record(w.ctx))
	return files
}

func TestSegmentsFromBeforeARestoreRepairAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		files := w.foldWithSegments(3)
		before := w.consume()
		w.restore()
		w.restore() // a second one must not forget their entries
		w.Produce(w.b)
		// A compactor's first seconds, in which it takes a backup and deletes the earlier catalog log.
		running, stop := context.WithTimeout(w.ctx, 5*time.Second)
		defer stop()
		w.Must(cataloglog.NewRecorder(cataloglog.Config{Catalog: w.Catalog, Store: w.Store, Cluster: w.Cluster, Preferred: func() bool { return true }, Logger: quiet}).Run(running))

		w.loseFromA(files...)
		if report := w.repairA(); len(report.Lost) > 0 {
			t.Errorf("kept segments have these: %v", report.Lost)
		}
		if lost := new(w.consume()).lost(t, before.events); len(lost) > 0 {
			t.Errorf("these are not back: %v", lost)
		}
		w.Must(Release(w.ctx, w.Catalog, w.Store))
		if left := w.Store.Objects(backup.EarlierEntriesObject(w.Cluster.Identity())); len(left) > 0 {
			t.Errorf("%v outlives the release", left)
		}
	})
}

// The store hides the catalog log and its segments from the restore, which gives their offsets out again.
// With the index lost too, no commit time rules the earlier events out.
func TestARepairTakesNoBlockOfAHistoryThatARestoreGaveUp(t *testing.T) {
	for name, then := range map[string]func(*world){
		"with the forks": func(*world) {},
		"without them":   (*world).loseForks,
		"without them, after the release": func(w *world) {
			w.loseForks()
			w.Must(Release(w.ctx, w.Catalog, w.Store))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				file := must(cataloglog.Take(w.ctx, w.Catalog))
				w.loseFromA(w.foldWithSegments(3)...)
				hidden := map[string][]byte{}
				for _, object := range slices.Concat(w.Store.Objects(cataloglog.Folder), w.Store.Objects(segment.Folder)) {
					hidden[object.Name] = must(w.Store.Get(w.ctx, object.Name, objstore.Whole))
				}
				w.deleteSegments()
				w.restoreFromFile(file)
				w.produceLater(3)
				newer := w.foldA(w.proposeTogether)
				for object, data := range hidden {
					w.Must(w.Store.Put(w.ctx, object, data))
				}
				w.fillAPage()
				before := w.consume()
				then(w)
				w.loseFromA(append(newer, ".page")...)
				if report := w.repairA(); report.LostEvents != 6 {
					t.Errorf("nothing has the events at offsets 1 to 3, but the repair finds all except %v", report.Lost)
				}
				w.wantNoOtherEvents(before)
			})
		})
	}
}

func TestARepairDoesNotCountARestoresHolesAsLostEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		file := must(cataloglog.Take(w.ctx, w.Catalog))
		w.Must(w.Store.Delete(w.ctx, w.Produce(w.a)))
		w.produceLater(2)
		w.restoreFromFile(file)
		w.dropSalvage()
		w.produceLater(1)
		newer := w.foldA(w.proposeTogether)
		w.fillAPage()
		before := w.consume()
		w.loseFromA(append(newer, ".page", ".avro")...)
		report := w.repairA()
		if lost := len(new(w.consume()).lost(t, before.events)); lost != 2 || report.LostEvents != 2 {
			t.Errorf("%d events are lost, and the repair counts %d", lost, report.LostEvents)
		}
		var holes hole.Counts
		for n, err := range index.NewReader(w.Store, 1<<20).Files(w.ctx, w.Table(w.a).Root) {
			holes = holes.Plus(must(n, err).Holes())
		}
		if want := hole.Count(hole.LostCatalog, 6).Plus(hole.Count(hole.LostObject, 2)); !reflect.DeepEqual(holes, want) {
			t.Errorf("the holes are %v, and should be %v", holes, want)
		}
	})
}
