package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// deleteAfterARestoreAndRepair deletes a key whose value is in a kept file, and loses the compacted file.
func (l *ledger) deleteAfterARestoreAndLose(withMap bool) {
	l.write("a=1 b=1 c=1")
	time.Sleep(time.Minute)
	l.loseAndRestoreCatalog()
	l.skip(time.Hour)
	l.write("a b=2")
	l.expect(4*time.Minute, "2:c=1 4:b=2")

	lost := l.files()[0]
	if lost.Runs[0].First > 0 || lost.Holes().Of(hole.Compacted) == 0 {
		l.t.Fatalf("the deleted value was not in the first file: %+v", lost.Runs)
	}
	must(0, l.store.Memory.Delete(l.t.Context(), lost.Object))
	if !withMap {
		must(0, l.store.Memory.Delete(l.t.Context(), index.HoleMapName(lost.Object)))
	}
}

func (l *ledger) repairWith(cfg repair.Config) *repair.Report {
	cfg.Catalog = l.catalog
	cfg.Store = l.store
	cfg.Bucket = bucket
	return must(repair.Run(l.t.Context(), cfg))
}

func TestARepairWithoutAHoleMapTakesOlderRowsOnlyIfRevivedKeysAreAccepted(t *testing.T) {
	withLedger(t, 10*time.Minute, topic.Config{topic.DeleteRetentionMs: "0"}, func(l *ledger) {
		l.deleteAfterARestoreAndLose(false)
		if summary := l.repairWith(repair.Config{}).Summary(); !strings.Contains(summary, "--accept-revived-keys") {
			l.t.Error(summary)
		}
		if report := l.repairWith(repair.Config{AcceptRevivedKeys: true}); report.Violations > 0 || len(report.Lost) > 0 {
			l.t.Error(report.Summary())
		}
		l.write("a d=1")
		l.expect(6*time.Minute, "2:c=1 4:b=2 6:d=1")
	})
}

// With a grace period of a second, no object has the tombstone any more. Only the kept file has the live key.
func TestARepairBringsNoDeletedKeyBack(t *testing.T) {
	withLedger(t, time.Second, topic.Config{topic.DeleteRetentionMs: "0"}, func(l *ledger) {
		l.deleteAfterARestoreAndLose(true)
		report := l.repairWith(repair.Config{AcceptLoss: true})
		want := "2:c=1 4:b=2 5:d=1"
		for _, lost := range report.Lost {
			if lost.First != 4 || lost.End != 5 {
				l.t.Error(report.Summary())
			}
			want = "2:c=1 5:d=1" // it had been merged into the lost file
		}
		l.write("d=1")
		l.expect(2*time.Minute, want)
	})
}

func TestARestoreFromAnOldFileBringsNoDeletedKeyBack(t *testing.T) {
	for _, withMaps := range []bool{true, false} {
		withLedger(t, time.Second, topic.Config{topic.DeleteRetentionMs: "0"}, func(l *ledger) {
			ctx := l.t.Context()
			l.write("a=1 b=1 c=1")
			time.Sleep(time.Minute)
			l.loseAndRestoreCatalog()
			file := must(cataloglog.Take(ctx, l.catalog))
			l.skip(time.Hour)
			l.write("a b=2")
			l.expect(4*time.Minute, "2:c=1 4:b=2")

			if !withMaps {
				l.end()
				l.loseHoleMaps()
			}
			l.restoreFromFile(file)
			l.restartAll(l.nodes)
			l.expect(2*time.Minute, "2:c=1 4:b=2")
		})
	}
}

func (l *ledger) loseHoleMaps() {
	for _, object := range l.store.Objects("") {
		if _, isMap := index.FileOfHoleMap(object.Name); isMap {
			must(0, l.store.Memory.Delete(l.t.Context(), object.Name))
		}
	}
}

func TestAMoveFindsThatACopyLacksHoleMaps(t *testing.T) {
	withLedger(t, time.Second, nil, func(l *ledger) {
		l.write("a=1 b=1 a=2")
		l.expect(4*time.Minute, "1:b=1 2:a=2")
		l.end()
		if missing := must(backup.MissingHoleMaps(l.t.Context(), l.catalog, l.store)); len(missing) > 0 {
			l.t.Errorf("a whole bucket lacks %v", missing)
		}
		l.loseHoleMaps()
		want := []string{index.HoleMapName(l.files()[0].Object)}
		if missing := must(backup.MissingHoleMaps(l.t.Context(), l.catalog, l.store)); !slices.Equal(missing, want) {
			l.t.Errorf("it lacks %v, want %v", missing, want)
		}
	})
}

func TestARepairWithoutAHoleMapBringsNoDeletedKeyBack(t *testing.T) {
	withLedger(t, time.Second, topic.Config{topic.DeleteRetentionMs: "0"}, func(l *ledger) {
		l.deleteAfterARestoreAndLose(false)
		l.repairWith(repair.Config{AcceptLoss: true})
		l.write("d=1") // the repair may leave no other event
		time.Sleep(2 * time.Minute)
		client := l.newClient(kgo.ConsumeTopics(ledgerTopic))
		defer client.Close()
		if first := client.PollFetches(l.t.Context()).Records()[0]; first.Offset == 0 {
			l.t.Errorf("key %s is back", first.Key)
		}
	})
}

func TestScrubbingGivesACompactedFileItsHoleMap(t *testing.T) {
	withLedger(t, time.Second, topic.Config{topic.DeleteRetentionMs: "0"}, func(l *ledger) {
		ctx := l.t.Context()
		l.ScrubBytesPerS = 1 << 20
		l.restartAll(l.nodes)
		wantMapsBack := func() {
			name := index.HoleMapName(l.files()[0].Object)
			want := must(l.store.Memory.Get(ctx, name, objstore.Whole))
			for _, harm := range []func() error{
				func() error { return l.store.Memory.Delete(ctx, name) },
				func() error { return l.store.Memory.Put(ctx, name, want[:len(want)-1]) },
			} {
				must(0, harm())
				time.Sleep(time.Minute) // in simulated time
				if got, err := l.store.Memory.Get(ctx, name, objstore.Whole); !bytes.Equal(got, want) {
					l.t.Errorf("the map was %x, and is %x: %v", want, got, err)
				}
			}
		}
		l.write("a=1 b=1 c=1")
		l.write("a b=2")
		l.expect(4*time.Minute, "2:c=1 4:b=2")
		time.Sleep(2 * time.Minute) // for the last merge
		wantMapsBack()
	})
}

// restoreFromFile loses the catalog and all log objects, and leaves no node running.
func (l *ledger) restoreFromFile(file *cataloglog.LogObject) {
	l.end()
	for _, logObject := range l.store.Objects(cataloglog.Folder) {
		must(0, l.store.Memory.Delete(l.t.Context(), logObject.Name))
	}
	fresh := catalog.NewMemory()
	must(0, l.restoreInto(fresh, file))
	l.catalog = fresh
	l.link = fresh
}

// The table gets no event after the backup, so the restore leaves it with a file that was compacted again and swept.
func TestARepairAfterARestoreFromAnOldFileBringsNoDeletedKeyBack(t *testing.T) {
	withLedger(t, time.Second, topic.Config{topic.DeleteRetentionMs: "0"}, func(l *ledger) {
		l.write("a=1 b=1 c=1")
		time.Sleep(time.Minute)
		l.loseAndRestoreCatalog()
		l.skip(time.Hour)
		l.write("a d=1")
		l.expect(4*time.Minute, "1:b=1 2:c=1 4:d=1")
		l.alter(topic.MaxCompactionLagMs, "120000")
		l.alter(topic.MinCompactionLagMs, "120000")
		l.write("b=2")
		l.expect(time.Minute, "1:b=1 2:c=1 4:d=1 5:b=2")
		file := must(cataloglog.Take(l.t.Context(), l.catalog))
		l.expect(6*time.Minute, "2:c=1 4:d=1 5:b=2")

		l.restoreFromFile(file)
		if report := must(repair.Run(l.t.Context(), repair.Config{Catalog: l.catalog, Store: l.store, Bucket: bucket})); len(report.Lost) > 0 {
			l.t.Error(report.Summary())
		}
		l.restartAll(l.nodes)
		l.expect(4*time.Minute, "2:c=1 4:d=1 5:b=2")
	})
}

func TestTheAccountOfARestoreCountsTheEventsOfACompactedTable(t *testing.T) {
	withLedger(t, time.Minute, nil, func(l *ledger) {
		l.write("a=1 a=2 a=3")
		l.expect(4*time.Minute, "2:a=3")
		l.loseAndRestoreCatalog()
		var accounts []byte
		for _, object := range l.store.Objects(backup.RestoreFolder) {
			if strings.HasSuffix(object.Name, ".txt") {
				accounts = append(accounts, must(l.store.Memory.Get(l.t.Context(), object.Name, objstore.Whole))...)
			}
		}
		if !bytes.Contains(accounts, []byte(": 1 events in its table")) {
			l.t.Errorf("%s", accounts)
		}
	})
}
