package restore

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/knownbug"
)

// fileThatTheSweepOvertakes takes a backup with events that are not folded yet. Then it
// folds them and later ones, and sweeps their segments. It returns what the backup covers.
func (w *world) fileThatTheSweepOvertakes() (file *backup.Image, covered stream) {
	w.Produce(w.a)
	file, covered = must(backup.Take(w.ctx, w.Catalog)), w.consume()
	w.Produce(w.a)
	w.fold(w.a)
	w.Pass(2)
	w.Must(gc.New(gc.Config{Catalog: w.Catalog, Store: w.Store, Cluster: w.Cluster, Record: w.recorder.Record, Logger: quiet}).SweepLog(w.ctx))
	return file, covered
}

// restoreFromFile loses the catalog and all Images, and returns the account.
func (w *world) restoreFromFile(file *backup.Image) string {
	w.Must(w.Store.Delete(w.ctx, w.images()...))
	cat := catalog.NewMemory()
	cfg := w.config(cat)
	cfg.Backups = []*backup.Image{file}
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

func TestARestoreFromAFileBringsBackTheEventsBeforeIt(t *testing.T) {
	w := newWorld(t)
	file, covered := w.fileThatTheSweepOvertakes()
	w.restoreFromFile(file)
	after := w.consume()
	var verdict error
	if lost := after.lost(t, covered.events); len(lost) > 0 {
		verdict = fmt.Errorf("%d events from before the file are not at their offsets", len(lost))
	}
	knownbug.Shows(t, verdict)
}

func TestARestoreFromAFileSalvagesWhatOnlyTableFilesHave(t *testing.T) {
	w := newWorld(t)
	file, _ := w.fileThatTheSweepOvertakes()
	before := w.consume()
	w.restoreFromFile(file)
	after := w.consume()
	w.Must(after.nowhere(t, before))
}

func TestAnOffsetIsSalvagedOnceFromAnyFileThatCanBeRead(t *testing.T) {
	w := newWorld(t)
	folder := path.Dir(index.FileName(w.a.ID, ""))
	known := w.Store.Objects(folder)
	file, _ := w.fileThatTheSweepOvertakes()
	before := w.consume()
	for _, object := range w.Store.Objects(folder) {
		if slices.ContainsFunc(known, func(o objstore.Object) bool { return o.Name == object.Name }) {
			continue
		}
		data := must(w.Store.Get(w.ctx, object.Name, objstore.Whole))
		for range 2 {
			w.Must(w.Store.Put(w.ctx, index.FileName(w.a.ID, w.Cluster.NewName()), data))
		}
		w.replace(object.Name, func(data []byte) []byte {
			data = slices.Clone(data)
			flip(must(tablefile.Open(data)).Groups[0].Ranges()[0].Of(data))
			return data
		})
	}
	account := w.restoreFromFile(file)
	after := w.consume()
	w.Must(after.nowhere(t, before))
	if got, want := after.ends[place{SalvagePrefix + "1", 0, 0}], len(after.lost(t, before.events)); int(got) != want {
		t.Errorf("%d events are salvaged, and %d were lost", got, want)
	}
	if !strings.Contains(account, "cannot be salvaged from") {
		t.Errorf("the account does not tell of the damage:\n%s", account)
	}
}

// A segment has no offsets, so the later events must not pass for those in the table files.
func TestTableFilesAreSalvagedThoughSegmentsHaveMoreEvents(t *testing.T) {
	w := newWorld(t)
	file, _ := w.fileThatTheSweepOvertakes()
	for range 5 {
		w.Produce(w.a)
	}
	before := w.consume()
	w.restoreFromFile(file)
	after := w.consume()
	w.Must(after.nowhere(t, before))
}

func TestAfterARestoreFromAFileTableFilesAreKeptUntilTheyAreReleased(t *testing.T) {
	w := newWorld(t)
	file := must(backup.Take(w.ctx, w.Catalog))
	late := w.Create("late", 1)
	w.Produce(late)
	w.fold(late)
	w.fileThatTheSweepOvertakes()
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
	w.restore() // a second one, from the bucket, must not forget them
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

func TestTableFilesOfATopicThatIsNewerThanTheFileAreSalvaged(t *testing.T) {
	w := newWorld(t)
	file := must(backup.Take(w.ctx, w.Catalog))
	late := w.Create("late", 1)
	w.Produce(late)
	w.fold(late)
	w.fileThatTheSweepOvertakes()
	before := w.consume()
	w.restoreFromFile(file)
	after := w.consume()
	var verdict error
	for _, at := range after.lost(t, before.events) {
		// Such an event would be salvaged without its topic and partition.
		if at.topic == late.Name && !after.salvaged[before.events[at]] {
			verdict = fmt.Errorf("%v is neither back nor salvaged", at)
		}
	}
	knownbug.Shows(t, verdict)
}

func TestTableFilesOfATopicThatOnlyLostImagesHaveAreKept(t *testing.T) {
	w := newWorld(t)
	w.Must(w.loseImagesOfATopic(100))
}

// The restore cannot tell such a topic from one that was just deleted.
func TestTableFilesOfATopicThatOnlyLostImagesHaveAreKeptThoughThoseWereFew(t *testing.T) {
	knownbug.Shows(t, newWorld(t).loseImagesOfATopic(0))
}

// loseImagesOfATopic makes a topic some generations after the last image that a
// restore will find. It returns an error if the sweep then deletes its table files.
func (w *world) loseImagesOfATopic(generations int) error {
	w.backUp()
	earlier := w.images()
	w.Pass(generations)
	late := w.Create("late", 1)
	w.Produce(late)
	w.fold(late)
	w.record()
	count := func() int { return len(w.Store.Objects(path.Dir(index.FileName(late.ID, "")))) }
	files := count()
	if files == 0 {
		w.t.Fatal("the new topic has no file")
	}
	w.Must(w.Store.Delete(w.ctx, slices.DeleteFunc(w.images(), func(name string) bool { return slices.Contains(earlier, name) })...))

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
	return nil
}

// Here the kept rows would only fill a hole. In a partition that was added again they would replace other events.
func TestARepairTakesNoKeptRowForANewerFile(t *testing.T) {
	w := newWorld(t)
	file := must(backup.Take(w.ctx, w.Catalog))
	skipped := w.consume().ends[place{topic: w.a.Name}]
	w.Produce(w.a)
	w.fold(w.a)
	w.deleteSegments()
	w.restoreFromFile(file)

	w.Produce(w.a)
	newer := w.Propose(w.a)
	w.Commit(w.a)
	w.deleteSegments()
	w.Must(w.Store.Delete(w.ctx, newer...))

	report := must(repair.Run(w.ctx, repair.Config{Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, DryRun: true, Topics: []string{w.a.Name}}))
	if len(report.Lost) == 0 || report.Lost[0].First != skipped {
		t.Errorf("only kept files have rows from offset %d on, but the repair finds all except %v", skipped, report.Lost)
	}
}

func (w *world) deleteSegments() {
	for _, segment := range w.Store.Objects("log/") {
		w.Must(w.Store.Delete(w.ctx, segment.Name))
	}
}
