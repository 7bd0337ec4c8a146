package restore

import (
	"fmt"
	"path"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// fileThatTheSweepOvertakes takes a backup with events that are not folded yet. Then it
// folds them and later ones, and sweeps their segments. It returns what the backup covers.
func (w *world) fileThatTheSweepOvertakes() (file *cataloglog.LogObject, covered stream) {
	w.Produce(w.a)
	file, covered = must(cataloglog.Take(w.ctx, w.Catalog)), w.consume()
	w.Produce(w.a)
	w.fold(w.a)
	w.Pass(2)
	w.Must(gc.New(gc.Config{Catalog: w.Catalog, Store: w.Store, Cluster: w.Cluster, Record: w.recorder.Record, RecordHorizon: w.recorder.RecordHorizon, Logger: quiet}).SweepLog(w.ctx))
	return file, covered
}

// restoreFromFile loses the catalog and all log objects, and returns the account.
func (w *world) restoreFromFile(file *cataloglog.LogObject) string {
	w.Must(w.Store.Delete(w.ctx, w.logObjects()...))
	cat := catalog.NewMemory()
	cfg := w.config(cat)
	cfg.Backups = []*cataloglog.LogObject{file}
	account := must(Run(w.ctx, cfg))
	w.Must(Accept(w.ctx, cat, w.Store, token(account)))
	w.MoveTo(cat)
	return account
}

// nowhere returns an error if an event from before is neither back nor salvaged.
func (s *stream) nowhere(t *testing.T, before stream) error {
	t.Helper()
	for _, at := range s.lost(t, before.events) {
		if !s.salvaged[path.Join(at.topic, fmt.Sprint(at.partition), before.events[at])] {
			return fmt.Errorf("%v is neither back nor salvaged", at)
		}
	}
	return nil
}

// wantAllBack checks that every event from before is at its offset, under its topic's name or its id,
// that the cluster passes its audit, and that each table can go on.
func (w *world) wantAllBack(before stream, renamed ...*topic.Topic) {
	w.t.Helper()
	after := w.consume()
	for at, value := range before.events {
		for _, t := range renamed {
			if at.topic == t.Name {
				at.topic = RecoveredPrefix + t.ID.String()
			}
		}
		if after.events[at] != value {
			w.t.Fatalf("%v had %q, and now has %q", at, value, after.events[at])
		}
	}
	w.wantSound()
	w.dropSalvage()
	for _, t := range w.Topics.Current().All() {
		w.Produce(t)
		w.fold(t)
	}
	if lost := new(w.consume()).lost(w.t, after.events); len(lost) > 0 {
		w.t.Errorf("after another fold %v are lost", lost)
	}
	w.wantSound()
}

func (w *world) wantSound() {
	w.t.Helper()
	if audit := must(check.Run(w.ctx, check.Config{Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, Depth: check.Files})); audit.Violations > 0 {
		w.t.Fatal(audit.Summary())
	}
}

func (w *world) filesOf(t *topic.Topic) (names []string) {
	for _, object := range w.Store.Objects(path.Dir(index.FileName(t.ID, ""))) {
		names = append(names, object.Name)
	}
	return names
}

func TestARestoreFromAFileBringsBackTheEventsBeforeIt(t *testing.T) {
	w := newWorld(t)
	file, covered := w.fileThatTheSweepOvertakes()
	w.restoreFromFile(file)
	w.wantAllBack(covered)
}

func TestARestoreFromAFilePutsLaterFilesIntoTheTableAsTheyAre(t *testing.T) {
	w := newWorld(t)
	file, _ := w.fileThatTheSweepOvertakes()
	before, files := w.consume(), w.filesOf(w.a)
	account := w.restoreFromFile(file)
	if after := w.consume(); !reflect.DeepEqual(before, after) || !slices.Equal(files, w.filesOf(w.a)) || strings.Contains(account, "DAMAGE") {
		t.Errorf("there was %v in %v, and there is %v in %v:\n%s", before, files, after, w.filesOf(w.a), account)
	}
	w.wantEvents(w.a, 3)
}

// All that the backup names has been replaced and swept since.
func TestATableIsAdvancedThoughItsOldFilesAndIndexAreGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.fillAPage()
		file := must(cataloglog.Take(w.ctx, w.Catalog))
		old := w.Store.Objects(snapshot.Folder(w.a.ID))
		w.fillAPage()
		before := w.consume()
		for _, object := range old {
			if slices.Contains(w.filesOf(w.a), object.Name) {
				w.Must(w.Store.Put(w.ctx, index.FileName(w.a.ID, w.Cluster.NewName()), must(w.Store.Get(w.ctx, object.Name, objstore.Whole))))
			}
			w.Must(w.Store.Delete(w.ctx, object.Name))
		}
		w.deleteSegments()
		w.restoreFromFile(file)
		w.wantAllBack(before)
	})
}

func TestOnlyWhatNeitherAFileNorASegmentHasBecomesAHole(t *testing.T) {
	w := newWorld(t)
	withSegment := w.Produce(w.a)
	file := must(cataloglog.Take(w.ctx, w.Catalog))
	var files []string
	for range 3 {
		files = append(files, w.Propose(w.a)...)
		w.Commit(w.a)
		w.Produce(w.a)
	}
	w.fold(w.a)
	before, kept := w.consume(), must(w.Store.Get(w.ctx, withSegment, objstore.Whole))
	w.deleteSegments()
	w.Must(w.Store.Put(w.ctx, withSegment, kept))
	w.Must(w.Store.Delete(w.ctx, files[0], files[2]))

	account := w.restoreFromFile(file)
	lost := new(w.consume()).lost(t, before.events)
	if len(lost) != 2 || lost[0].offset != 3 || lost[1].offset != 3 || !strings.Contains(account, "2 offsets are skipped") {
		t.Errorf("%v are lost:\n%s", lost, account)
	}
	w.wantSound()
}

func TestFilesWithColumnsThatCameAfterTheBackupAreAdvancedTo(t *testing.T) {
	w := newWorld(t)
	file := must(cataloglog.Take(w.ctx, w.Catalog))
	changesOfA["columns"](w)
	w.Value = `{"tip":3}`
	w.fileThatTheSweepOvertakes()
	before, columns := w.consume(), w.Table(w.a).Layout.Typed
	w.restoreFromFile(file)
	if got := w.Table(w.a).Layout.Typed; len(got) == 0 || !reflect.DeepEqual(got, columns) {
		t.Errorf("the columns were %v, and are %v", columns, got)
	}
	w.wantAllBack(before)
}

func TestPartitionsThatAreNewerThanTheFileComeBackAndGiveOutNoOffsetTwice(t *testing.T) {
	// With many topics between, the added partitions lie in another band than their first files.
	for _, between := range []int32{1, 40 * lane.Slots} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.growA()
			w.Create("between", between)
			file := must(cataloglog.Take(w.ctx, w.Catalog))
			w.Must(w.Topics.Grow(w.ctx, w.a.ID, 5))
			w.a = w.Topics.Current().ByID(w.a.ID)
			w.produceLater(3)
			w.foldA(w.Propose)
			folded := w.consume()
			w.Produce(w.a)
			before := w.consume()

			w.restoreFromFile(file)
			if lost := new(w.consume()).lost(t, before.events); len(lost) != 2 || lost[0].partition < 3 || lost[1].partition < 3 {
				t.Errorf("only the added partitions' unfolded events have no offsets, but %v are lost", lost)
			}
			w.dropSalvage()
			w.wantAllBack(folded)
		})
	}
}

// The topic had grown, so its bands did not begin at multiples of a lane's slots.
func TestAFileWhosePartitionsEndUpInTwoBandsIsWrittenAgain(t *testing.T) {
	w := newWorld(t)
	file := must(cataloglog.Take(w.ctx, w.Catalog))
	late := w.Create("late", 5)
	w.Must(w.Topics.Grow(w.ctx, late.ID, 5+20*lane.Slots))
	late = w.Topics.Current().ByID(late.ID)
	w.Produce(late)
	w.fold(late)
	w.deleteSegments()
	before, files := w.consume(), w.filesOf(late)
	w.restoreFromFile(file)
	if written := len(w.filesOf(late)) - len(files); written != 2 {
		t.Errorf("%d files are written, for the one that lies in two bands", written)
	}
	w.wantAllBack(before, late)
}

// A restore reads only footers, and its account says that a repair reads the rest.
func TestAnOffsetComesBackFromAnyFileThatCanBeRead(t *testing.T) {
	for spoilt := range 3 {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			known := w.filesOf(w.a)
			file, _ := w.fileThatTheSweepOvertakes()
			before := w.consume()
			rivals := slices.DeleteFunc(w.filesOf(w.a), func(name string) bool { return slices.Contains(known, name) })
			for range 2 {
				rivals = append(rivals, index.FileName(w.a.ID, w.Cluster.NewName()))
				w.Must(w.Store.Put(w.ctx, rivals[len(rivals)-1], must(w.Store.Get(w.ctx, rivals[0], objstore.Whole))))
			}
			w.replace(rivals[spoilt], func(data []byte) []byte {
				flip(must(tablefile.Open(data)).Groups[0].Ranges()[0].Of(data))
				return data
			})

			if account := w.restoreFromFile(file); !strings.Contains(account, `"tarn repair" reads them all`) {
				t.Error(account)
			}
			if report := must(repair.Run(w.ctx, repair.Config{Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, Topics: []string{w.a.Name}})); len(report.Lost) > 0 {
				t.Fatal(report.Summary())
			}
			w.wantAllBack(before)
		})
	}
}

// A segment has no offsets, so the later events must not pass for those in the table files.
func TestTableFilesComeBackThoughSegmentsHaveMoreEvents(t *testing.T) {
	w := newWorld(t)
	file, _ := w.fileThatTheSweepOvertakes()
	folded := w.consume()
	for range 5 {
		w.Produce(w.a)
	}
	before := w.consume()
	w.restoreFromFile(file)
	after := w.consume()
	w.Must(after.nowhere(t, before))
	w.wantAllBack(folded)
}

func TestAfterARestoreFromAFileTableFilesAreKeptUntilTheyAreReleased(t *testing.T) {
	w := newWorld(t)
	file := must(cataloglog.Take(w.ctx, w.Catalog))
	late := w.Create("late", 1)
	w.Produce(late)
	w.fold(late)
	w.fileThatTheSweepOvertakes()
	// Without a footer that can be read, the topic cannot be made again.
	w.replace(w.filesOf(late)[0], func(data []byte) []byte { return data[:len(data)-1] })
	for range 5 {
		w.Produce(w.a)
	}
	count := func(of *topic.Topic) int { return len(w.Store.Objects(path.Dir(index.FileName(of.ID, "")))) }
	sweepTables := func() {
		sweeper := gc.New(gc.Config{Catalog: w.Catalog, Store: w.Store, Cluster: w.Cluster, Record: w.newRecorder().Record, Bucket: tabletest.Bucket, Grace: time.Second, Logger: quiet})
		for range 3 {
			w.Pass(100)
			w.Must(sweeper.SweepTables(w.ctx))
		}
	}
	ofKnown, ofLate := count(w.a), count(late)
	if ofLate == 0 {
		t.Fatal("the new topic has no file")
	}
	if account := w.restoreFromFile(file); !strings.Contains(account, late.ID.String()) {
		t.Errorf("the account does not say where the new topic's files are:\n%s", account)
	}
	w.restoreDespiteDamage() // a second one, from the bucket, must not forget them
	sweepTables()
	if count(w.a) != ofKnown || count(late) != ofLate {
		t.Errorf("%d of the known topic's %d files are left, and %d of the new one's %d", count(w.a), ofKnown, count(late), ofLate)
	}

	w.Must(w.Topics.Delete(w.ctx, w.a.ID))
	sweepTables()
	if left := count(w.a); left != 0 {
		t.Errorf("%d files of a deleted topic are left", left)
	}
	w.Must(Release(w.ctx, w.Catalog, w.Store))
	sweepTables()
	if left := count(late); left != 0 {
		t.Errorf("%d files are left after the release", left)
	}
}

func TestATopicThatIsNewerThanTheFileIsMadeAgainFromItsTableFiles(t *testing.T) {
	for _, partitions := range []int32{1, 20 * lane.Slots} {
		w := newWorld(t)
		file := must(cataloglog.Take(w.ctx, w.Catalog))
		late := w.Create("late", partitions)
		w.Produce(late)
		w.fold(late)
		w.fileThatTheSweepOvertakes()
		before, files := w.consume(), w.filesOf(late)
		if account := w.restoreFromFile(file); !strings.Contains(account, RecoveredPrefix+late.ID.String()) || !slices.Equal(files, w.filesOf(late)) {
			t.Errorf("its %d files became %d:\n%s", len(files), len(w.filesOf(late)), account)
		}
		w.wantAllBack(before, late)
	}
}

// Its files are still there, and are as young as a lost topic's.
func TestATopicThatWasJustDeletedIsNotMadeAgain(t *testing.T) {
	w := newWorld(t)
	brief := w.Create("brief", 1)
	w.Produce(brief)
	w.fold(brief)
	w.record()
	w.Must(w.Topics.Delete(w.ctx, brief.ID))
	must(w.Catalog.Commit(w.ctx, catalog.Txn{Then: []catalog.Op{catalog.Delete(catalog.Key(index.RootKey(brief.ID)))}})) // as the sweep does
	w.record()
	if account := w.restore(); w.Topics.Current().ByID(brief.ID) != nil {
		t.Error(account)
	}
}

func TestTableFilesOfATopicThatOnlyLostLogObjectsHaveAreKept(t *testing.T) {
	w := newWorld(t)
	w.Must(w.loseLogObjectsOfATopic(100))
}

func TestTableFilesOfATopicThatOnlyLostLogObjectsHaveAreKeptThoughThoseWereFew(t *testing.T) {
	w := newWorld(t)
	w.Must(w.loseLogObjectsOfATopic(0))
}

// loseLogObjectsOfATopic makes a topic some generations after the last log object that a
// restore will find. It returns an error if the sweep then deletes its table files.
func (w *world) loseLogObjectsOfATopic(generations int) error {
	w.backUp()
	earlier := w.logObjects()
	w.Pass(generations)
	late := w.Create("late", 1)
	w.Produce(late)
	w.fold(late)
	w.record()
	before := w.consume()
	count := func() int { return len(w.Store.Objects(path.Dir(index.FileName(late.ID, "")))) }
	files := count()
	if files == 0 {
		w.t.Fatal("the new topic has no file")
	}
	w.Must(w.Store.Delete(w.ctx, slices.DeleteFunc(w.logObjects(), func(name string) bool { return slices.Contains(earlier, name) })...))

	cat := catalog.NewMemory()
	w.adopt(cat, must(Run(w.ctx, w.config(cat))))
	sweeper := gc.New(gc.Config{Catalog: w.Catalog, Store: w.Store, Cluster: w.Cluster, Record: w.newRecorder().Record, Bucket: tabletest.Bucket, Grace: time.Second, Logger: quiet})
	for range 3 {
		w.Pass(100)
		w.Must(sweeper.SweepTables(w.ctx))
	}
	if left := count(); left < files {
		return fmt.Errorf("%d of the topic's %d files are left", left, files)
	}
	w.wantAllBack(before, late)
	return nil
}

func (w *world) deleteSegments() {
	for _, segment := range w.Store.Objects("log/") {
		w.Must(w.Store.Delete(w.ctx, segment.Name))
	}
}
