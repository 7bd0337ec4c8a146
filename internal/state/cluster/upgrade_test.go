package cluster

import (
	"errors"
	"log/slog"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

// foundedAt returns a cluster as an earlier release has left it.
func foundedAt(t *testing.T, l level.Level) (*catalog.Memory, *objstore.Memory) {
	cat, store := catalog.NewMemory(), objstore.NewMemory()
	id := Identity{ID: "0123456789abcdef"}
	if l >= 3 {
		id.ID = newID()
	}
	must(cat.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{
		catalog.Put(IdentityKey, encodeIdentity(id, l)),
		catalog.Put(generationKey, Generation(1).encode()),
		catalog.Put(horizonKey, Generation(0).encode()),
	}}))
	must(joinAnyLevel(t.Context(), cat, store)) // which marks the bucket
	return cat, store
}

func migration(t *testing.T, cat catalog.Catalog, store objstore.Store) *Cluster {
	tool := must(VisitAnyLevel(t.Context(), cat, store))
	must(tool.ReadUpgrade(t.Context()))
	return tool
}

func upgradedFrom(t *testing.T, l level.Level, u Upgrade) (*catalog.Memory, *objstore.Memory) {
	cat, store := foundedAt(t, l)
	must(0, migration(t, cat, store).BeginUpgrade(t.Context(), u))
	return cat, store
}

// restoredFrom returns a sealed catalog that is built from a log object of cat.
func restoredFrom(t *testing.T, cat catalog.Catalog, store objstore.Store) *catalog.Memory {
	ctx, restored := t.Context(), catalog.NewMemory()
	epoch := must(BeginEpoch(ctx, store, must(ReadNewestMark(ctx, store))))
	must(0, epoch.Inherit(must(cat.Read(ctx, catalog.Latest, Keys)).Ranges[0], 1))
	epoch.StartAt(2)
	must(restored.Commit(ctx, catalog.Txn{Then: epoch.Open("account")}))
	return restored
}

func TestANodeChangesNothingUntilThePauseIsOver(t *testing.T) {
	for from := level.Oldest; from < level.Newest; from++ {
		synctest.Test(t, func(t *testing.T) {
			ctx := t.Context()
			cat, store := foundedAt(t, from)
			joined := make(chan *Cluster, 1)
			go func() {
				joined <- must(Await(ctx, StartConfig{Catalog: cat, Store: store, Logger: slog.New(slog.DiscardHandler)}))
			}()
			wantWaiting := func() {
				t.Helper()
				revision, objects := must(cat.Read(ctx, catalog.Latest, Keys)).Revision, store.Objects("")
				time.Sleep(time.Minute)
				if _, err := Visit(ctx, cat, store); !errors.Is(err, ErrNeedsUpgrade) || len(joined) > 0 {
					t.Fatalf("from level %d: %d nodes have joined, and a tool got %v", from, len(joined), err)
				}
				if must(cat.Read(ctx, catalog.Latest, Keys)).Revision != revision || !reflect.DeepEqual(store.Objects(""), objects) {
					t.Errorf("from level %d: something was changed", from)
				}
			}

			wantWaiting()
			must(0, migration(t, cat, store).BeginUpgrade(ctx, Upgrade{From: from, Stage: Paused}))
			wantWaiting()
			must(0, migration(t, cat, store).SetUpgrade(ctx, Upgrade{From: from, Stage: Finishing}))
			must(0, write(ctx, <-joined))
		})
	}
}

func TestAMigrationThatWasOvertakenWritesNothingMore(t *testing.T) {
	ctx := t.Context()
	cat, store := foundedAt(t, level.Oldest)
	early := migration(t, cat, store)
	paused := Upgrade{From: level.Oldest, Stage: Paused}
	must(0, migration(t, cat, store).BeginUpgrade(ctx, paused))
	late := migration(t, cat, store)
	must(0, migration(t, cat, store).SetUpgrade(ctx, Upgrade{From: level.Oldest, Stage: Done}))

	must(0, errors.Join(early.Sync(ctx), late.Sync(ctx)))
	for what, err := range map[string]error{"another pause": early.BeginUpgrade(ctx, paused), "a step of the pause": write(ctx, late)} {
		if !errors.Is(err, catalog.ErrConflict) {
			t.Errorf("%s: %v", what, err)
		}
	}
}

func TestARestoreOfAnEarlierReleasesLogObjectIsReadOnlyUntilItIsMigrated(t *testing.T) {
	ctx := t.Context()
	old, store := foundedAt(t, level.Oldest)
	cat := restoredFrom(t, old, store)
	node := must(Join(ctx, cat, store))
	if node.Level() != level.Newest {
		t.Errorf("it is at level %d", node.Level())
	}

	must(0, must(VisitAnyLevel(ctx, cat, store)).Unseal(ctx, "account"))
	must(0, node.Sync(ctx))
	if err := write(ctx, node); !errors.Is(err, ErrReadOnly) {
		t.Errorf("a write before the migration: %v", err)
	}
	if u := must(ReadProgress(ctx, cat)).Upgrade; u.From != level.Oldest || u.Stage != Paused {
		t.Errorf("its upgrade is %+v", u)
	}

	must(0, migration(t, cat, store).SetUpgrade(ctx, Upgrade{From: level.Oldest, Stage: Finishing}))
	must(0, node.Sync(ctx))
	must(0, write(ctx, node))
}

func TestTheUpgradesFormatIsUnchanged(t *testing.T) {
	golden.Equal(t, "upgrade.golden", upgradeFormat.Marshal(Upgrade{From: 2, Stage: Finishing, BeganMs: 1_800_000_000_000, KeepID: true}))
}

func FuzzAnUpgradeSurvivesBeingWrittenAgain(f *testing.F) {
	f.Add([]byte(`{"From":1,"Stage":"paused","BeganMs":5,"KeepID":true}`))
	f.Add([]byte(`{"From":256}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		u, _ := upgradeIn([]catalog.Item{{Key: upgradeKey, Revision: 1, Value: upgradeFormat.Seal(payload)}})
		if again := must(upgradeIn([]catalog.Item{{Key: upgradeKey, Revision: 1, Value: upgradeFormat.Marshal(u)}})); again != u {
			t.Errorf("%+v became %+v", u, again)
		}
	})
}
