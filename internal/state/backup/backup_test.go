package backup

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var sample = &Image{
	Cluster:  cluster.Identity{ID: "0123456789abcdef", Epoch: 2, Bound: true, Restore: "89abcdef"},
	Revision: 9, Since: 5, TakenMs: 1_700_000_000_000,
	Items: []catalog.Item{{Key: "old", Revision: 5}, {Key: "new", Revision: 9, Value: []byte("value")}},
}

func TestAStoredImageCanStillBeRead(t *testing.T) {
	if got := must(Decode(golden.File(t, "image.golden", sample.Encode()))); !reflect.DeepEqual(got, sample) {
		t.Errorf("%+v", got)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(sample.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = Decode(data)
		if im, err := decodePayload(data); err == nil && !reflect.DeepEqual(must(Decode(im.Encode())), im) {
			t.Errorf("%+v changes when it is stored", im)
		}
	})
}

// Each Recorder follows its own last Image, which another may have pruned.
func TestRecordersThatTakeTurnsAlwaysLeaveAWholeRoot(t *testing.T) {
	ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
	member, random := must(cluster.Join(ctx, cat, store)), rand.New(rand.NewPCG(1, 2))
	var recorders []*Recorder
	for range 4 {
		recorders = append(recorders, NewRecorder(Config{Catalog: cat, Store: store, Cluster: member, Logger: slog.Default()}))
	}
	schemas := catalog.Prefix("schemas/")
	for step := range 1000 {
		key := fmt.Sprint(schemas.Start, random.IntN(30))
		op := []catalog.Op{catalog.Put(key, fmt.Append(nil, step)), catalog.Delete(catalog.Key(key))}[random.IntN(2)]
		must(cat.Commit(ctx, catalog.Txn{Then: []catalog.Op{op, catalog.Put(schemas.Start+"head", []byte(key))}}))

		r := recorders[min(random.IntN(20), len(recorders)-1)]
		if random.IntN(5) == 0 {
			r.backupDue = time.Time{}
		}
		must(0, r.Record(ctx))
		got, want := must(Find(ctx, store, member.Identity().ID)).Root.In(schemas), must(cat.Read(ctx, catalog.Latest, schemas)).Ranges[0]
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("step %d: found %v in place of %v", step, got, want)
		}
	}
	if n := len(must(list(ctx, store))); n > 20 {
		t.Errorf("%d images are kept", n)
	}
	if backups := slices.DeleteFunc(must(list(ctx, store)), func(s source) bool { return s.since != 0 }); len(backups) != keptBackups+1 {
		t.Errorf("%d backups are kept", len(backups))
	}
}

func TestRootsGoOnWhileNoBackupCanBeTaken(t *testing.T) {
	ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
	member := must(cluster.Join(ctx, cat, store))
	topics := must(topic.Open(ctx, cat, member, slog.Default()))
	must(topics.Create(ctx, topic.Spec{Name: "early", Partitions: 1}))
	file := must(Take(ctx, cat))
	must(topics.Create(ctx, topic.Spec{Name: "late", Partitions: 1}))
	must(cat.Commit(ctx, catalog.Txn{Parts: []catalog.Part{lane.ID(0).Append(0, [][]byte{[]byte("damaged")})}}))

	must(0, NewRecorder(Config{Catalog: cat, Store: store, Cluster: member, Logger: slog.New(slog.DiscardHandler)}).Record(ctx))
	if found, _, err := must(Find(ctx, store, member.Identity().ID, file)).Root.Tables(); err != nil || len(found.All()) != 2 {
		t.Error(found, err)
	}
}
