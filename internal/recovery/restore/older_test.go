package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/node/migrate"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/tier"
)

const firstWithBands level.Level = 4

// asOfLevel returns a log object of keys, or a backup, as the release of an earlier level would have written it.
func asOfLevel(obj *cataloglog.LogObject, l level.Level) *cataloglog.LogObject {
	type identity struct {
		cluster.Identity
		Level level.Level `json:"Level,omitempty"`
	}
	value := envelope.Format{Tag: "ID", Version: 2}.Marshal(identity{obj.Cluster, l})
	if l == level.Oldest {
		value = envelope.Format{Tag: "ID", Version: 1}.Marshal(obj.Cluster)
	}
	obj.Level = l
	obj.Items[slices.IndexFunc(obj.Items, func(item catalog.Item) bool { return item.Key == cluster.IdentityKey })].Value = value
	if l < firstWithBands {
		obj.Anchor = nil
		obj.Items = byLane(obj.Items, l)
		obj.Log = byLane(obj.Log, l)
	}
	if l == level.Oldest && !obj.IsBackup() {
		obj.Items = slices.DeleteFunc(obj.Items, func(item catalog.Item) bool {
			return groupstore.Keys.Contains(item.Key) || strings.HasPrefix(item.Key, lane.CheckpointPrefix)
		})
	}
	return must(cataloglog.Decode(obj.Encode()))
}

// byLane replaces the entries of bands by those of their first lanes.
func byLane(items []catalog.Item, l level.Level) []catalog.Item {
	for i, item := range items {
		if ofBand, err := lane.DecodeBandItem(item); err == nil {
			e := ofBand.Lane(ofBand.Band.FirstLane())
			if l == level.Oldest {
				e = e.ForReading()
			}
			items[i].Key = e.Lane.After(e.Position - 1).Start
			items[i].Value = e.Encode()
			items[i].Revision = 1 // it may be newer than the log object that it goes into
		}
	}
	return items
}

// makeLogObjectsOfLevel rewrites a bucket's log objects. Those of entries go into the newest of keys.
func makeLogObjectsOfLevel(ctx context.Context, store *objstore.Memory, l level.Level) {
	if l == level.Newest {
		return
	}
	var entries []catalog.Item
	for _, object := range store.Objects(cataloglog.Folder) {
		obj := must(cataloglog.Decode(must(store.Get(ctx, object.Name, objstore.Whole))))
		if obj.OnlyEntries && l >= firstWithBands {
			obj.Level = l
			must(0, store.Put(ctx, object.Name, obj.Encode()))
			continue
		}
		must(0, store.Delete(ctx, object.Name))
		if obj.OnlyEntries {
			entries = append(entries, obj.Log...)
			continue
		}
		_, _, err := cataloglog.Put(ctx, store, asOfLevel(obj, l))
		must(0, err)
	}
	if l >= firstWithBands {
		return
	}
	for _, object := range slices.Backward(store.Objects(cataloglog.Folder)) {
		if obj := must(cataloglog.Decode(must(store.Get(ctx, object.Name, objstore.Whole)))); !obj.IsBackup() {
			obj.Log = append(obj.Log, byLane(entries, l)...)
			_, _, err := cataloglog.Put(ctx, store, obj)
			must(0, errors.Join(err, store.Delete(ctx, object.Name)))
			return
		}
	}
}

// restoreAndMigrate does what the command's two steps do.
func restoreAndMigrate(ctx context.Context, store *objstore.Memory, from level.Level) (_ *catalog.Memory, account string) {
	makeLogObjectsOfLevel(ctx, store, from)
	cat := catalog.NewMemory()
	account = must(Run(ctx, Config{Catalog: cat, Store: store, Bucket: tabletest.Bucket, Logger: quiet, noNodeRuns: true}))
	must(0, Accept(ctx, cat, store, token(account)))
	must(0, migrate.Finish(ctx, migrate.Config{Cluster: must(backup.VisitAnyLevel(ctx, cat, store)), Store: store, Logger: quiet}))
	return cat, account
}

// restoreFromLevel is restore for a bucket whose log objects are of that level.
func (w *world) restoreFromLevel(l level.Level) string {
	w.t.Helper()
	cat, account := restoreAndMigrate(w.ctx, w.Store, l)
	if strings.Contains(account, "DAMAGE") {
		w.t.Fatal(account)
	}
	w.MoveTo(cat)
	return account
}

func TestABackupOfAnEarlierLevelIsRestoredAtTheNewestAndGivesOutNoOffsetTwice(t *testing.T) {
	for l := level.Oldest; l < level.Newest; l++ {
		w := newWorld(t)
		file, _ := w.fileThatTheSweepOvertakes()
		folded := w.consume()
		w.Produce(w.a)
		before := w.consume()
		w.Must(w.Store.Delete(w.ctx, w.logObjects()...))

		cat := catalog.NewMemory()
		cfg := w.config(cat)
		cfg.Backups = []*cataloglog.LogObject{asOfLevel(file, l)}
		account := must(Run(w.ctx, cfg))
		if p := must(cluster.ReadProgress(w.ctx, cat)); p.Level != level.Newest || p.Upgrade.From != l {
			t.Errorf("level %d is restored as %+v", l, p)
		}
		after := consume(t, cat, w.Store)
		w.Must(after.nowhere(t, before))
		if lost := after.lost(t, folded.events); len(lost) > 0 {
			t.Errorf("level %d: %v are lost", l, lost)
		}
		// At level 1 no acknowledgement waited for a log object, so producers never came back with a restore.
		if forgotten := strings.Contains(account, "its producers are forgotten"); forgotten != (l == level.Oldest) {
			t.Errorf("level %d:\n%s", l, account)
		}
	}
}

// The earlier epoch may know other events under the same offsets.
func TestALaterRestoreIgnoresAnEarlierEpoch(t *testing.T) {
	w := newWorld(t)
	var segments []string
	for range 20 {
		segments = append(segments, w.Produce(w.a))
	}
	file := must(cataloglog.Take(w.ctx, w.Catalog))
	w.withHidden(segments, func() { w.restore() })
	w.wantEvents(w.a, 1)
	w.backUp()

	cat := catalog.NewMemory()
	cfg := w.config(cat)
	cfg.Backups = []*cataloglog.LogObject{file}
	w.adopt(cat, must(Run(w.ctx, cfg)))
	w.wantEvents(w.a, 2)
}

func TestWhatAnEarlierLevelsCatalogLogLacksBecomesAHoleAndIsSalvaged(t *testing.T) {
	w := newWorld(t)
	for range 5 {
		w.Produce(w.a, w.b)
		w.Checkpoint(0)
		w.record()
	}
	w.Produce(w.a)
	w.Produce(w.a)
	unacknowledged, _ := w.Upload(w.a)
	lostTopic := w.Produce(w.Create("lost", 1))
	before := w.consume()

	account := w.restoreFromLevel(3)
	if !strings.Contains(account, "0:6+3    1:6+3") || !strings.Contains(account, "0:6    1:6\n") || !strings.Contains(account, SalvagePrefix+"1 has the 7 events") {
		t.Error(account)
	}
	after := w.consume()
	lost := slices.DeleteFunc(after.lost(t, before.events), func(at place) bool { return at.topic == "lost" })
	after.wantSalvaged(t, before.events, lost)
	if len(lost) != 4 || !after.salvaged["a/1/"+unacknowledged] || !after.salvaged[lostTopic] {
		t.Errorf("%v are lost, and %v are salvaged", lost, after.salvaged)
	}

	// The hole and the side topic outlive another loss, whether folded or not.
	for _, folded := range []bool{false, true} {
		w.recorder = w.newRecorder()
		w.Produce(w.a)
		if folded {
			w.fold(w.a, w.Topics.Current().ByName(SalvagePrefix+"1"))
		}
		w.record()
		before = w.consume()
		w.restore()
		if after = w.consume(); !reflect.DeepEqual(before, after) || after.events[place{"a", 0, 9}] == "" {
			t.Errorf("there was %v, and there is %v", before, after)
		}
	}
}

func TestProducersMaySkipLostBatchesIfAnEarlierLevelsWaitWasSwitchedOffAfterTheLastLogObject(t *testing.T) {
	for _, recordedLater := range []bool{false, true} {
		w := newWorld(t)
		w.Create("raises-the-revision", 1)
		note := fmt.Sprintf("restores/unawaited/0000-%s-%016x", w.a.ID, must(w.Catalog.Read(w.ctx, catalog.Latest)).Revision)
		w.Must(w.Store.Put(w.ctx, note, nil))
		if recordedLater {
			w.record()
		}
		w.Produce(w.a)
		if account := w.restoreFromLevel(3); strings.Contains(account, "even if it was acknowledged") == recordedLater {
			t.Errorf("the account is wrong:\n%s", account)
		}
		id, slot := w.a.Place(0)
		if gap := must(lane.Log{Catalog: w.Catalog}.ReadCheckpoint(w.ctx, id)).Gaps[slot]; (gap > 0) == recordedLater {
			t.Errorf("batches may have been lost from offset %d on", gap)
		}
	}
}

// A recovery root has neither entries nor groups. The sweep did not spare what a backup named.
func TestARootAndAnOlderBackupOfLevelOneAreRestoredTogether(t *testing.T) {
	w := newWorld(t)
	w.Produce(w.a, w.b)
	swept := w.Checkpoint(0).Hot.Object
	w.Produce(w.a, w.b)
	w.commitOffset("g", 2)
	w.backUp()
	w.Produce(w.a)
	w.fold(w.a)
	w.record()
	before := w.consume()
	w.Must(w.Store.Delete(w.ctx, swept))

	w.restoreFromLevel(1)
	if after := w.consume(); !maps.Equal(before.events, after.events) || w.offsetOf("g") != 2 {
		t.Errorf("there was %v, and there is %v, with the group at %d", before, after, w.offsetOf("g"))
	}
}

func TestAGroupAndAStartOfLevelOneThatAreBeyondTheEndAreLowered(t *testing.T) {
	w := newWorld(t)
	w.commitOffset("g", 100)
	w.backUp()
	lost := []string{w.Produce(w.a), w.Produce(w.a)}
	w.deleteRecordsOfA(map[int32]record.Offset{0: 3})
	w.record()
	w.Must(w.Store.Delete(w.ctx, lost...))

	account := w.restoreFromLevel(1)
	end := w.consume().ends[place{topic: "a"}]
	start := must(index.NewReader(w.Store, 1<<20).Starts(w.ctx, w.Table(w.a).Root)).At(0)
	if end >= 3 || start != end || w.offsetOf("g") != int64(end) || !strings.Contains(account, "deleted up to beyond the end") {
		t.Errorf("the partition is from %d to %d, and the group at %d:\n%s", start, end, w.offsetOf("g"), account)
	}
}

func TestOnlyARestoreFromLevelTwoAsksForDrainsAgain(t *testing.T) {
	tier.Slow(t)
	for l := level.Oldest; l <= level.Newest; l++ {
		if account := newWorld(t).restoreFromLevel(l); strings.Contains(account, "Drain them again") != (l == 2) {
			t.Errorf("level %d:\n%s", l, account)
		}
	}
}
