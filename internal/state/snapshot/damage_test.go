package snapshot_test

import (
	"bytes"
	"context"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/tier"
)

// storeFile uploads a table file of one event.
func (x *table) storeFile(hour int32) iceberg.DataFile {
	w, err := tablefile.NewWriter(tablefile.Layout{})
	must(x.t, err)
	must(x.t, w.Add(0, 7, int64(hour)*3_600_000, &record.Record{Timestamp: 1, Value: []byte("v")}))
	data, info, err := w.Finish()
	must(x.t, err)
	f := x.files(1, hour, 1)[0]
	f.Size, f.Splits, f.Stats = info.Size, info.Splits, info.Stats
	must(x.t, x.store.Put(x.ctx, f.Object, data))
	return f
}

func (x *table) get(object string) []byte {
	data, err := x.store.Get(x.ctx, object, objstore.Whole)
	must(x.t, err)
	return data
}

func (x *table) overwrite(object string, data []byte) {
	must(x.t, x.store.Delete(x.ctx, object))
	must(x.t, x.store.Put(x.ctx, object, data))
}

// stripChecksum leaves a list or a manifest as the first release wrote it.
func (x *table) stripChecksum(object string) {
	data := x.get(object)
	x.overwrite(object, bytes.ReplaceAll(data, data[len(data)-16:], []byte("a random marker.")))
}

func (x *table) manifests() []iceberg.Manifest {
	manifests, err := x.reader.Manifests(x.ctx, x.state)
	must(x.t, err)
	return manifests
}

// listed returns the files of the current snapshot, by name.
func (x *table) listed() map[string]iceberg.DataFile {
	files := map[string]iceberg.DataFile{}
	for _, m := range x.manifests() {
		entries, err := x.reader.Entries(x.ctx, m)
		must(x.t, err)
		for _, e := range entries {
			if _, twice := files[e.Object]; twice {
				x.t.Fatal("listed twice:", e.Object)
			}
			files[e.Object] = e.DataFile
		}
	}
	return files
}

// bare returns files as the index knows them.
func bare(files []iceberg.DataFile) (known []iceberg.DataFile) {
	for _, f := range files {
		known = append(known, iceberg.DataFile{Object: f.Object, Hour: f.Hour, Size: f.Size, Rows: f.Rows})
	}
	return known
}

func unpaced(int64) error { return nil }

func TestNoFlipInAFileWithoutAChecksumIsCopiedForward(t *testing.T) {
	for _, kind := range []string{"manifest", "list"} {
		t.Run(kind, func(t *testing.T) {
			tier.Slow(t)
			x := newTable(t)
			stays, goes := x.storeFile(500_000), x.storeFile(500_000)
			x.commit(snapshot.Change{Add: []iceberg.DataFile{stays, goes}})
			other := x.storeFile(400_000)
			x.commit(snapshot.Change{Add: []iceberg.DataFile{other}})
			base, want := x.state, x.listed()
			delete(want, goes.Object)
			object := map[string]string{"list": base.List, "manifest": x.manifests()[1].Object}[kind]
			x.stripChecksum(object)
			whole := x.get(object)

			refused := 0
			for bit := 8 * bytes.Index(whole, whole[len(whole)-16:]); bit < 8*len(whole); bit++ {
				flipped := bytes.Clone(whole)
				flipped[bit/8] ^= 1 << (bit % 8)
				x.overwrite(object, flipped)
				var err error
				x.state, err = snapshot.NewWriter(x.cfg, x.id).Commit(x.ctx, base, schema, snapshot.Change{Remove: []iceberg.DataFile{goes}})
				if errors.Is(err, snapshot.ErrDamaged) {
					refused++
					continue
				}
				must(t, err)
				if got := x.listed(); !reflect.DeepEqual(got, want) {
					t.Fatalf("bit %d:\n got %+v\nwant %+v", bit, got, want)
				}
			}
			if refused == 0 {
				t.Error("no flip was refused")
			}
		})
	}
}

func TestSoundFilesWithoutAChecksumAreBuiltOn(t *testing.T) {
	x := newTable(t)
	files := []iceberg.DataFile{x.storeFile(9), x.storeFile(9)}
	x.commit(snapshot.Change{Add: files})
	want := x.listed()
	x.stripChecksum(x.manifests()[0].Object)
	x.stripChecksum(x.state.List)
	must(t, x.reader.CheckAll(x.ctx, x.state))

	x.writer = snapshot.NewWriter(x.cfg, x.id)
	x.commit(snapshot.Change{Remove: files[:1]})
	delete(want, files[0].Object)
	if got := x.listed(); !reflect.DeepEqual(got, want) {
		t.Errorf("\n got %+v\nwant %+v", got, want)
	}
}

// flakyStore damages the first read of each object. It is for one goroutine.
type flakyStore struct {
	objstore.Store
	read map[string]bool
}

func (s flakyStore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, name, r)
	if err == nil && !s.read[name] {
		data[len(data)-20] ^= 1
		s.read[name] = true
	}
	return data, err
}

func TestOneBadReadIsNotDamage(t *testing.T) {
	x := newTable(t)
	x.commit(snapshot.Change{Add: []iceberg.DataFile{x.storeFile(9)}})
	x.commit(snapshot.Change{Add: []iceberg.DataFile{x.storeFile(9)}})
	x.stripChecksum(x.manifests()[0].Object)
	must(t, snapshot.NewReader(flakyStore{x.store, map[string]bool{}}, "b").Check(x.ctx, x.state, unpaced))
}

func TestRebuildGivesTheSameFilesWhateverIsLost(t *testing.T) {
	const commits = 3
	// metadata.json, the list and each manifest, in any combination.
	for lost := 1; lost < 1<<(2+commits); lost++ {
		x := newTable(t)
		var files []iceberg.DataFile
		for hour := range int32(commits) {
			files = append(files, x.storeFile(hour), x.storeFile(hour))
			x.commit(snapshot.Change{Add: files[len(files)-2:]})
		}
		before, want := x.state, x.listed()
		objects := []string{before.Metadata, before.List}
		for _, m := range x.manifests() {
			objects = append(objects, m.Object)
		}
		for i, object := range objects {
			if lost>>i&1 == 1 {
				must(t, x.store.Delete(x.ctx, object))
			}
		}
		for _, err := range []error{x.reader.Check(x.ctx, before, unpaced), x.reader.CheckAll(x.ctx, before)} {
			if !errors.Is(err, snapshot.ErrDamaged) {
				t.Fatalf("lost %05b: the check says %v", lost, err)
			}
		}

		var err error
		x.state, err = x.writer.Rebuild(x.ctx, before, schema, bare(files), nil)
		must(t, err)
		must(t, x.reader.CheckAll(x.ctx, x.state))
		if got := x.listed(); !reflect.DeepEqual(got, want) {
			t.Fatalf("lost %05b:\n got %+v\nwant %+v", lost, got, want)
		}
		metadata := x.metadata()
		s := metadata.Current()
		_, added, needed := x.walk(*s)
		continues := s.ParentID == before.SnapshotID && s.Sequence > before.Sequence && s.TimeMs > before.TimeMs
		if !continues || len(added) > 0 || s.Summary.Rows != before.Rows || s.Summary.Bytes != before.Bytes {
			t.Fatalf("lost %05b: %+v is followed by %+v, which adds %v", lost, before, s, added)
		}

		// The table goes on, and the sweep keeps what the rebuilt snapshot needs.
		x.commit(snapshot.Change{Remove: files[:1]})
		named, err := (&snapshot.Census{Reader: x.reader}).Objects(x.ctx, x.state)
		must(t, err)
		for _, object := range needed {
			if !slices.Contains(named, object) {
				t.Fatalf("lost %05b: the census lacks %s", lost, object)
			}
		}
	}
}

func TestRebuildReadsOnlyTheFilesThatNoSoundManifestHas(t *testing.T) {
	x := newTable(t)
	files := []iceberg.DataFile{x.storeFile(1), x.storeFile(2), x.storeFile(3)}
	for i := range files {
		x.commit(snapshot.Change{Add: files[i : i+1]})
	}
	want := x.listed()
	// Were the first two files read, they would lose their statistics, as the third does.
	must(t, x.store.Delete(x.ctx, append(objects(files), x.state.List)...))
	want[files[2].Object] = bare(files)[2]

	var err error
	x.state, err = x.writer.Rebuild(x.ctx, x.state, schema, bare(files), nil)
	must(t, err)
	if got := x.listed(); !reflect.DeepEqual(got, want) {
		t.Errorf("\n got %+v\nwant %+v", got, want)
	}
}

func TestCheckAllFindsDamageToOlderSnapshots(t *testing.T) {
	x := newTable(t)
	files := x.files(2, 7, 5)
	x.commit(snapshot.Change{Add: files})
	x.commit(snapshot.Change{Remove: files[:1]})
	x.commit(snapshot.Change{Add: x.files(1, 7, 5)})
	for object, err := range x.store.List(x.ctx, snapshot.Root) {
		must(t, err)
		whole := x.get(object.Name)
		x.overwrite(object.Name, whole[:len(whole)-1])
		if err := x.reader.CheckAll(x.ctx, x.state); !errors.Is(err, snapshot.ErrDamaged) || !strings.Contains(err.Error(), object.Name) {
			t.Errorf("with %s cut short: %v", object.Name, err)
		}
		x.overwrite(object.Name, whole)
	}
}

func TestAManifestWithoutAChecksumThatNamesAFileTwiceIsNotBuiltOn(t *testing.T) {
	x := newTable(t)
	duplicate, goes := x.storeFile(9), x.storeFile(9)
	x.commit(snapshot.Change{Add: []iceberg.DataFile{duplicate, duplicate, goes}})
	x.stripChecksum(x.manifests()[0].Object)
	_, err := snapshot.NewWriter(x.cfg, x.id).Commit(x.ctx, x.state, schema, snapshot.Change{Remove: []iceberg.DataFile{goes}})
	if !errors.Is(err, snapshot.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
