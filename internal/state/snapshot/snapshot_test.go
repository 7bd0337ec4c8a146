package snapshot_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

const grace = 10 * time.Second

var schema = iceberg.Schema{Columns: column.Own()}

type failer interface {
	Helper()
	Fatal(...any)
}

func must(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// countingStore counts GETs and the bytes of PUTs.
type countingStore struct {
	objstore.Store
	gets, written atomic.Int64
}

func (s *countingStore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	s.gets.Add(1)
	return s.Store.Get(ctx, name, r)
}

func (s *countingStore) Put(ctx context.Context, name string, data []byte) error {
	s.written.Add(int64(len(data)))
	return s.Store.Put(ctx, name, data)
}

type table struct {
	t      failer
	ctx    context.Context
	id     uuid.UUID
	store  *countingStore
	cfg    snapshot.Config
	writer *snapshot.Writer
	reader snapshot.Reader
	state  snapshot.State
}

func newTable(t failer) *table {
	x := &table{t: t, ctx: context.Background(), id: uuid.New(), store: &countingStore{Store: objstore.NewMemory()}}
	c, err := cluster.Join(x.ctx, catalog.NewMemory(), x.store)
	must(t, err)
	x.cfg = snapshot.Config{Store: x.store, Bucket: "b", Cluster: c, Grace: grace}
	x.writer, x.reader = snapshot.NewWriter(x.cfg, x.id), snapshot.Reader{Store: x.store.Store, Bucket: "b"}
	return x
}

func (x *table) files(n int, hour int32, rows int64) (files []iceberg.DataFile) {
	for range n {
		files = append(files, iceberg.DataFile{Object: snapshot.Folder(x.id) + x.cfg.Cluster.NewName(), Hour: hour, Rows: rows, Size: 10 * rows})
	}
	return files
}

func (x *table) commit(changes ...snapshot.Change) {
	x.t.Helper()
	next, err := x.writer.Commit(x.ctx, x.state, schema, changes...)
	must(x.t, err)
	x.state = next
}

func (x *table) pass(d time.Duration) {
	for range d / cluster.Tick {
		fence, err := x.cfg.Cluster.Fence(x.ctx)
		must(x.t, err)
		_, err = x.cfg.Cluster.Advance(x.ctx, fence, 0)
		must(x.t, err)
	}
	must(x.t, x.cfg.Cluster.Sync(x.ctx))
}

func (x *table) metadata() iceberg.Metadata {
	m, err := x.reader.Metadata(x.ctx, x.state)
	must(x.t, err)
	return m
}

// walk reads a snapshot as an engine does. It returns the files of a full scan,
// those of an incremental one, and every object that either needs.
func (x *table) walk(s iceberg.Snapshot) (live, added, needed []string) {
	list, err := x.reader.Bucket.Object(s.ListURL)
	must(x.t, err)
	manifests, err := x.reader.List(x.ctx, list)
	must(x.t, err)
	needed = []string{list}
	for _, m := range manifests {
		needed = append(needed, m.Object)
		entries, err := x.reader.Entries(x.ctx, m)
		must(x.t, err)
		for _, e := range entries {
			if e.Hour < m.MinHour || e.Hour > m.MaxHour {
				x.t.Fatal("a query would skip", e.Object)
			}
			if e.Status != iceberg.Deleted {
				live = append(live, e.Object)
			}
			if e.Status == iceberg.Added && m.SnapshotID == s.ID && e.SnapshotID == s.ID {
				added = append(added, e.Object)
			}
		}
	}
	slices.Sort(live)
	slices.Sort(added)
	return live, added, append(needed, live...)
}

func objects(files []iceberg.DataFile) (names []string) {
	for _, f := range files {
		names = append(names, f.Object)
	}
	slices.Sort(names)
	return names
}

func TestEverySnapshotHasItsFilesAndTheCensusNamesExactlyThose(t *testing.T) {
	tier.Slow(t)
	rapid.Check(t, func(t *rapid.T) {
		x := newTable(t)
		census := snapshot.Census{Reader: x.reader}
		var files []iceberg.DataFile
		wantLive, wantAdded := map[int64][]string{}, map[int64][]string{}
		hour := int32(100)
		for range rapid.IntRange(1, 25).Draw(t, "commits") {
			var c snapshot.Change
			switch op := rapid.IntRange(0, 9).Draw(t, "op"); {
			case op < 2 && len(files) > 0:
				from := rapid.IntRange(0, len(files)-1).Draw(t, "from")
				to := rapid.IntRange(from+1, min(len(files), from+20)).Draw(t, "to")
				c.Remove, files = slices.Clone(files[from:to]), slices.Delete(files, from, to)
				if op == 0 {
					var rows int64
					for _, f := range c.Remove {
						rows += f.Rows
					}
					c.Add = x.files(1, c.Remove[0].Hour, rows)
				}
			case op == 2:
				x.writer = snapshot.NewWriter(x.cfg, x.id)
				fallthrough
			case op == 3: // a commit that the catalog refuses
				_, err := x.writer.Commit(x.ctx, x.state, schema, snapshot.Change{Add: x.files(1, hour, 1)})
				must(t, err)
				fallthrough
			default:
				c.Add = x.files(rapid.SampledFrom([]int{1, 1, 1, 3, 70}).Draw(t, "files"), hour, 5)
				c.Add[0].Hour -= rapid.SampledFrom([]int32{0, 0, 0, 1, 5}).Draw(t, "late")
				hour += rapid.SampledFrom([]int32{0, 0, 0, 1}).Draw(t, "hours")
			}
			x.commit(c)
			files = append(files, c.Add...)
			wantLive[x.state.SnapshotID], wantAdded[x.state.SnapshotID] = objects(files), objects(c.Add)
			x.pass(rapid.SampledFrom([]time.Duration{0, 4 * time.Second}).Draw(t, "wait"))
			_, err := census.Objects(x.ctx, x.state)
			must(t, err)
		}

		want, m := map[string]bool{x.state.Metadata: true}, x.metadata()
		for _, earlier := range m.Log {
			want[strings.TrimPrefix(earlier.URL, "s3://b/")] = true
		}
		for _, s := range m.Snapshots {
			live, added, needed := x.walk(s)
			if !slices.Equal(live, wantLive[s.ID]) || !slices.Equal(added, wantAdded[s.ID]) || s.Summary.Files != int64(len(live)) {
				t.Fatalf("snapshot %d has %v and adds %v, want %v and %v", s.Sequence, live, added, wantLive[s.ID], wantAdded[s.ID])
			}
			for _, object := range needed {
				want[object] = true
			}
		}
		named, err := census.Objects(x.ctx, x.state)
		must(t, err)
		slices.Sort(named)
		if named, want := slices.Compact(named), slices.Sorted(maps.Keys(want)); !slices.Equal(named, want) {
			t.Fatalf("the census names\n%v\nbut engines can reach\n%v", named, want)
		}
	})
}

func TestSnapshotStaysForTheGracePeriodWhateverTheClockSays(t *testing.T) {
	x := newTable(t)
	x.cfg.Now = func() time.Time { return time.Now().Add(24 * time.Hour) }
	x.writer = snapshot.NewWriter(x.cfg, x.id)
	now := time.Now()
	for range 2 {
		x.pass(3 * grace)
		files := x.files(1, iceberg.HourOf(now.UnixMilli()), 1)
		files[0].Stats = []column.Stats{{ID: column.CommitTimeID, Upper: binary.LittleEndian.AppendUint64(nil, uint64(now.UnixMicro()))}}
		x.commit(snapshot.Change{Add: files})
	}
	if ahead := time.UnixMilli(x.state.TimeMs).Sub(now); ahead > time.Minute {
		t.Errorf("the snapshot is dated %v ahead", ahead)
	}
	x.pass(grace)
	if x.commit(); x.writer.Due(x.state) || len(x.metadata().Snapshots) != 2 {
		t.Fatal("the first snapshot expired within the grace period")
	}
	if x.pass(cluster.Tick); !x.writer.Due(x.state) {
		t.Fatal("an idle table is never due")
	}
	if x.commit(); x.writer.Due(x.state) || len(x.metadata().Snapshots) != 1 || len(x.metadata().Log) != 0 {
		t.Fatalf("the history remains: %+v", x.metadata())
	}
}

func TestManifestsStayFewAndAreNotReadBack(t *testing.T) {
	x := newTable(t)
	const hours, commitsAnHour = 12, 40
	for i := range hours * commitsAnHour {
		x.commit(snapshot.Change{Add: x.files(3, int32(i/commitsAnHour), 1)})
		x.pass(3 * time.Second)
	}
	manifests, err := x.reader.Manifests(x.ctx, x.state)
	must(t, err)
	if len(manifests) > hours+16 {
		t.Errorf("%d hours have %d manifests", hours, len(manifests))
	}
	for _, m := range manifests {
		if m.MinHour != m.MaxHour {
			t.Errorf("a query of one hour must read %+v", m)
		}
	}
	if n := x.store.gets.Load(); n > 0 {
		t.Errorf("the writer read %d objects", n)
	}
}

func TestThinHoursShareManifests(t *testing.T) {
	x := newTable(t)
	for hour := range int32(600) {
		x.commit(snapshot.Change{Add: x.files(1, hour, 1)})
		x.pass(grace)
	}
	if manifests, _ := x.reader.Manifests(x.ctx, x.state); len(manifests) > 32 || x.state.Files != 600 {
		t.Errorf("%d files have %d manifests", x.state.Files, len(manifests))
	}
}

func TestChangesThatWouldLoseOrInventRowsAreRefused(t *testing.T) {
	x := newTable(t)
	files := x.files(2, 7, 5)
	x.commit(snapshot.Change{Add: files})
	for name, c := range map[string]snapshot.Change{
		"fewer rows":   {Remove: files, Add: x.files(1, 7, 9)},
		"unknown file": {Remove: x.files(1, 7, 5)},
	} {
		if _, err := x.writer.Commit(x.ctx, x.state, schema, c); err == nil {
			t.Errorf("%s: committed", name)
		}
	}
}

func TestCensusFailsOnAnyDamageToWhatNamesFiles(t *testing.T) {
	x := newTable(t)
	x.commit(snapshot.Change{Add: x.files(3, 7, 5)})
	for object, err := range x.store.List(x.ctx, snapshot.Root) {
		must(t, err)
		data, _ := x.store.Get(x.ctx, object.Name, objstore.Whole)
		for _, size := range []int{0, len(data) / 2, len(data) - 20} {
			must(t, errors.Join(x.store.Delete(x.ctx, object.Name), x.store.Put(x.ctx, object.Name, data[:size])))
			_, err := (&snapshot.Census{Reader: x.reader}).Objects(x.ctx, x.state)
			if !errors.Is(err, envelope.ErrCorrupt) || !strings.Contains(fmt.Sprint(err), object.Name) {
				t.Errorf("%s cut to %d bytes: %v", object.Name, size, err)
			}
		}
		must(t, errors.Join(x.store.Delete(x.ctx, object.Name), x.store.Put(x.ctx, object.Name, data)))
	}
}

// reaches returns an error unless time travel finds the snapshot.
func (x *table) reaches(id int64) error {
	snapshots := x.metadata().Snapshots
	if !slices.ContainsFunc(snapshots, func(s iceberg.Snapshot) bool { return s.ID == id }) {
		return fmt.Errorf("the snapshot %d is not among the %d that are kept", id, len(snapshots))
	}
	return nil
}

func TestASoundSnapshotOutlastsARebuild(t *testing.T) {
	x := newTable(t)
	files := []iceberg.DataFile{x.storeFile(1), x.storeFile(2)}
	x.commit(snapshot.Change{Add: files[:1]})
	first := x.state.SnapshotID
	x.commit(snapshot.Change{Add: files[1:]})
	must(t, x.store.Delete(x.ctx, x.state.List))
	must(t, x.reaches(first))

	var err error
	x.state, err = x.writer.Rebuild(x.ctx, x.state, schema, bare(files), nil)
	must(t, err)
	knownbug.Shows(t, x.reaches(first))
}

func TestASnapshotStaysForTheGracePeriodHoweverManyFollow(t *testing.T) {
	x := newTable(t)
	x.commit(snapshot.Change{Add: x.files(1, 0, 1)})
	first := x.state.SnapshotID
	must(t, x.reaches(first))

	changes := make([]snapshot.Change, 2100)
	for i := range changes {
		changes[i].Add = x.files(1, 0, 1)
	}
	for some := range slices.Chunk(changes, 30) {
		x.commit(some...)
	}
	knownbug.Shows(t, x.reaches(first))
}
