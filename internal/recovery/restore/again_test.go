package restore

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func (w *world) sweepAll() {
	sweeper := gc.New(gc.Config{Catalog: w.Catalog, Store: w.Store, Cluster: w.Cluster, Record: w.newRecorder().Record, Bucket: tabletest.Bucket, Grace: time.Second, Logger: quiet})
	for range 3 {
		w.Pass(100)
		w.Must(sweeper.SweepTables(w.ctx))
		w.Must(sweeper.SweepLog(w.ctx))
	}
}

// The first restore's own files are in the bucket, and pass for ones that no log object knows of.
func TestASecondRestoreFromAFileBringsBackAsMuchAsTheFirst(t *testing.T) {
	for _, accepted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			file, _ := w.fileThatTheSweepOvertakes()
			late := w.Create("late", 3)
			w.Produce(late)
			w.fold(late)
			before := w.consume()

			w.Must(w.Store.Delete(w.ctx, w.logObjects()...))
			cat := catalog.NewMemory()
			cfg := w.config(cat)
			cfg.Backups = []*cataloglog.LogObject{file}
			account := must(Run(w.ctx, cfg))
			later := before
			if accepted {
				w.adopt(cat, account)
				w.dropSalvage()
				for _, back := range w.Topics.Current().All() {
					w.Produce(back)
					w.fold(back)
				}
				later = w.consume()
			}

			w.restoreFromFile(file)
			w.wantAllBack(later, late)
		})
	}
}

// A cluster that goes quiet renews its backups, and deletes every log object that had the topic. The horizon has yet to pass its files.
func TestATopicThatWasDeletedBeforeAQuietSpellIsNotMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		brief := w.Create("brief", 1)
		w.Produce(brief)
		w.fold(brief)
		w.record()
		w.Must(w.Topics.Delete(w.ctx, brief.ID))
		must(w.Catalog.Commit(w.ctx, catalog.Txn{Then: []catalog.Op{catalog.Delete(catalog.Key(index.RootKey(brief.ID)))}})) // as the sweep does
		w.record()

		earlier := w.logObjects()
		for range 30 {
			must(w.Cluster.Advance(w.ctx, must(w.Cluster.Fence(w.ctx)), 0))
		}
		for range 3 {
			w.backUp()
		}
		w.Must(w.Store.Delete(w.ctx, earlier...))
		w.deleteSegments()

		account := w.restore()
		if w.Topics.Current().ByID(brief.ID) != nil {
			t.Errorf("the deleted topic is back:\n%s", account)
		}
		// Its age is no proof, so its files must not be swept unasked.
		if w.sweepAll(); len(w.filesOf(brief)) == 0 || !strings.Contains(account, "tables/"+brief.ID.String()) {
			t.Errorf("its files are %v:\n%s", w.filesOf(brief), account)
		}
	})
}

// The file that the backup names has been merged with later events.
func TestAFileThatStraddlesABackupsEndComesBackWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.produceLater(2)
		unfolded := w.Table(w.a).Root
		named := w.Propose(w.a)
		w.Commit(w.a)
		file := must(cataloglog.Take(w.ctx, w.Catalog))
		must(w.Catalog.Commit(w.ctx, w.Table(w.a).Root.Swap(w.a.ID, unfolded, nil)))
		w.produceLater(2)
		w.foldA(w.Propose)
		before := w.consume()
		w.Must(w.Store.Delete(w.ctx, named...))
		w.deleteSegments()

		w.restoreFromFile(file)
		w.wantAllBack(before)
	})
}

func (w *world) deleteRecordsOfA(starts map[int32]record.Offset) {
	deleter := expire.Deleter{Catalog: w.Catalog, Cluster: w.Cluster, Topics: w.Topics, Index: index.NewReader(w.Store, 1<<20)}
	must(deleter.DeleteRecords(w.ctx, w.a.ID, starts))
}

func TestAdvancingATableBringsBackNoRecordThatWasDeletedBeforeTheBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.produceLater(2)
		w.fold(w.a)
		w.deleteRecordsOfA(map[int32]record.Offset{0: 2, 1: 3})
		file, _ := w.fileThatTheSweepOvertakes()

		w.restoreFromFile(file)
		starts := must(index.NewReader(w.Store, 1<<20).Starts(w.ctx, w.Table(w.a).Root))
		if starts.At(0) != 2 || starts.At(1) != 3 {
			t.Errorf("the partitions start at %v", starts)
		}
	})
}

func TestARestoreFromAFileGivesOutNoOffsetOfEventsThatHaveComeAndGoneSince(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		file := must(cataloglog.Take(w.ctx, w.Catalog))
		w.produceLater(3)
		w.fold(w.a)
		// As when retention has emptied a quiet topic.
		w.deleteRecordsOfA(map[int32]record.Offset{0: 4, 1: 4})
		w.Must(w.Store.Delete(w.ctx, w.filesOf(w.a)...))
		w.deleteSegments()

		account := w.restoreFromFile(file)
		if !strings.Contains(account, "0:1+3") {
			t.Errorf("the partitions had ended at 4:\n%s", account)
		}
	})
}
