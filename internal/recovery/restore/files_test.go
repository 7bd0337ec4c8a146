package restore

import (
	"fmt"
	"path"
	"testing"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/sweep"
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
	w.Must(sweep.New(sweep.Config{Catalog: w.Catalog, Store: w.Store, Cluster: w.Cluster, Record: w.recorder.Record, Logger: quiet}).SweepLog(w.ctx))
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
	knownbug.Shows(t, after.nowhere(t, before))
}
