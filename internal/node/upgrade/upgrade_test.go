package upgrade

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// The announcements are spelled out, so that this also pins their formats.
func TestAnUpgradeWaitsForEveryOlderNode(t *testing.T) {
	broker := envelope.Format{Tag: "BR", Version: 1}.Seal
	compactor := envelope.Format{Tag: "CO", Version: 1}.Seal
	for name, try := range map[string]struct {
		key   string
		value []byte
		want  error
	}{
		"an old broker":         {"routes/broker/0000000007", broker([]byte(`{"ID":7,"Host":"h","Port":1}`)), ErrOlderNodes},
		"an old compactor":      {"compactors/c", nil, ErrOlderNodes},
		"an unreadable broker":  {"routes/broker/0000000007", []byte("damaged"), ErrOlderNodes},
		"a broker of level 255": {"routes/broker/0000000007", broker([]byte(`{"ID":7,"MaxLevel":255}`)), nil},
		"such a compactor":      {"compactors/c", compactor([]byte(`{"max_level":255}`)), nil},
	} {
		ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
		member, err := cluster.JoinAt(ctx, cat, store, level.Oldest)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := cat.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(try.key, try.value)}}); err != nil {
			t.Fatal(err)
		}
		err = Run(ctx, member, store, slog.New(slog.DiscardHandler))
		raised := member.Level() == level.Newest
		if !errors.Is(err, try.want) || raised != (try.want == nil) {
			t.Errorf("with %s: level %d, and %v", name, member.Level(), err)
		}
	}
}

// No node runs, so none would write the first Image of the new level.
func TestOnceAnUpgradeHasReturnedTheBucketHasEveryEntry(t *testing.T) {
	for from := level.Oldest; from <= level.Newest; from++ {
		synctest.Test(t, func(t *testing.T) {
			ctx, w := t.Context(), tabletest.NewAt(t, 0, from)
			_, _, err := backup.Save(ctx, w.Cluster, w.Store)
			w.Must(err)
			w.Produce(w.Create("orders", 1))

			tool, err := backup.Visit(ctx, w.Catalog, w.Store)
			w.Must(err)
			w.Must(Run(ctx, tool, w.Store, w.Logger))

			found, err := backup.Find(ctx, w.Store, tool.Identity().ID)
			w.Must(err)
			entries := 0
			w.Must(found.Entries(ctx, func(*lane.Entry) { entries++ }))
			if found.Level != level.Newest || entries == 0 {
				t.Errorf("from level %d, a restore finds level %d and %d entries", from, found.Level, entries)
			}
		})
	}
}

// No node has started at a level at which it would mark the bucket's end.
func TestAnUnfinishedCopyIsRefusedRightAfterAnUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, w := t.Context(), tabletest.NewAt(t, 0, level.Oldest)
		w.Produce(w.Create("orders", 1))
		tool, err := backup.Visit(ctx, w.Catalog, w.Store)
		w.Must(err)
		w.Must(Run(ctx, tool, w.Store, w.Logger))

		for _, object := range w.Store.Objects("") {
			if object.Name >= segment.Folder {
				w.Must(w.Store.Delete(ctx, object.Name))
			}
		}
		member, err := cluster.Join(ctx, w.Catalog, w.Store)
		w.Must(err)
		_, err = backup.Open(ctx, backup.Config{Catalog: member.Catalog(), Store: w.Store, Cluster: member, Logger: w.Logger})
		if !errors.Is(err, cluster.ErrOldBucket) {
			t.Errorf("a node starts on a bucket that ends before its segments: %v", err)
		}
	})
}
