package check_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// A scene has one of everything: committed files, a proposal, a spill and a tail.
type scene struct {
	*tabletest.World
	t                           *testing.T
	orders                      *topic.Topic
	files                       []string
	proposed, spilled, unfolded string
	checkpoint                  *lane.Checkpoint
}

func newScene(t *testing.T) *scene {
	s := &scene{World: tabletest.New(t, time.Minute), t: t}
	s.orders = s.Create("orders", 5)
	for range 3 {
		s.Produce(s.orders)
		s.files = append(s.files, s.Propose(s.orders)...)
		s.Commit(s.orders)
	}
	s.spilled = s.Produce(s.orders)
	s.proposed = s.Propose(s.orders)[0]
	s.Checkpoint(0)
	s.Produce(s.orders)
	s.checkpoint = s.Checkpoint(0)
	s.Produce(s.orders)
	s.unfolded = s.Produce(s.orders)
	return s
}

func (s *scene) audit(store objstore.Store, depth check.Depth) *check.Report {
	report, err := check.Run(s.t.Context(), check.Config{Catalog: s.Catalog, Store: store, Bucket: tabletest.Bucket, Depth: depth})
	s.Must(err)
	return report
}

func (s *scene) remove(object string) string {
	s.Must(s.Store.Delete(s.t.Context(), object))
	return object
}

func (s *scene) change(object string, edit func([]byte) []byte) string {
	data, err := s.Store.Get(s.t.Context(), object, objstore.Whole)
	s.Must(err)
	s.Must(s.Store.Put(s.t.Context(), s.remove(object), edit(data)))
	return object
}

func flip(at int) func([]byte) []byte {
	return func(data []byte) []byte { data[(at+len(data))%len(data)] ^= 0x40; return data }
}

func cut(data []byte) []byte { return data[:len(data)-1] }

func (s *scene) write(ops ...catalog.Op) {
	_, err := s.Catalog.Commit(s.t.Context(), catalog.Txn{Then: ops})
	s.Must(err)
}

func (s *scene) entry(position lane.Position) catalog.Range {
	return catalog.Key(lane.Band(0).Key(position))
}

// indexPage grows the table until its index no longer fits in the root.
func (s *scene) indexPage() (page string) {
	for page == "" {
		s.Produce(s.orders)
		s.Propose(s.orders)
		s.Commit(s.orders)
		s.Must(index.NewReader(s.Store, 1<<20).Objects(s.t.Context(), s.Table(s.orders).Root, func(object string) {
			if strings.Contains(object, "/index/") {
				page = object
			}
		}))
	}
	return page
}

// commit takes the proposal into the index and the snapshot, as each is told.
func (s *scene) commit(indexed func(*index.Proposal) bool, listed func(*iceberg.DataFile) bool) string {
	table := s.Table(s.orders)
	p := table.Proposals[0]
	next, file := new(*table.Root), p.DataFile()
	var err error
	if indexed(p) {
		edit := index.NewReader(s.Store, 1<<20).Edit(s.orders, table.Root, s.Cluster.NewName)
		s.Must(edit.Append(s.t.Context(), p))
		next, err = edit.Write(s.t.Context())
		s.Must(err)
	}
	if next.Iceberg = table.Root.Iceberg; listed(&file) {
		writer := snapshot.NewWriter(snapshot.Config{Store: s.Store, Bucket: tabletest.Bucket, Cluster: s.Cluster, Grace: s.Grace}, s.orders.ID)
		next.Iceberg, err = writer.Commit(s.t.Context(), next.Iceberg, next.Iceberg.Schema(tablefile.Layout{}, next.Iceberg.Backfill), snapshot.Change{Add: []iceberg.DataFile{file}})
		s.Must(err)
	}
	_, err = s.Catalog.Commit(s.t.Context(), table.Root.Swap(s.orders.ID, next, table.Proposals))
	s.Must(err)
	return p.Object
}

func yes[T any](T) bool { return true }
func no[T any](T) bool  { return false }

func TestEachKindOfDamageIsFoundAndNamed(t *testing.T) {
	for _, c := range []struct {
		name  string
		depth check.Depth
		plant func(*scene) (culprit string)
	}{
		{"lost file", check.Names, func(s *scene) string { return s.remove(s.files[1]) }},
		{"short file", check.Names, func(s *scene) string { return s.change(s.files[1], cut) }},
		{"lost proposal", check.Names, func(s *scene) string { return s.remove(s.proposed) }},
		{"lost segment", check.Names, func(s *scene) string { return s.remove(s.unfolded) }},
		{"short segment", check.Names, func(s *scene) string {
			return s.change(s.unfolded, func(data []byte) []byte { return cut(data[:len(data)-int(segment.TrailerSize(data))]) })
		}},
		{"lost segment of a spill", check.Names, func(s *scene) string { return s.remove(s.spilled) }},
		{"lost checkpoint", check.Names, func(s *scene) string { return s.remove(s.checkpoint.Hot.Object) }},
		{"damaged producers", check.Names, func(s *scene) string {
			return s.change(s.checkpoint.Hot.Object, flip(int(s.checkpoint.Hot.Range.Offset)+4))
		}},
		{"damaged spill", check.Names, func(s *scene) string { return s.change(s.checkpoint.Spills[0].Object, flip(-9)) }},
		{"lost index", check.Names, func(s *scene) string { return s.remove(s.indexPage()) }},
		{"damaged index", check.Names, func(s *scene) string { return s.change(s.indexPage(), flip(20)) }},
		{"lost manifest list", check.Names, func(s *scene) string { return s.remove(s.Table(s.orders).Root.Iceberg.List) }},
		{"damaged metadata", check.Names, func(s *scene) string { return s.change(s.Table(s.orders).Root.Iceberg.Metadata, flip(50)) }},
		{"damaged manifest", check.Names, func(s *scene) string {
			return s.change(strings.Replace(s.Table(s.orders).Root.Iceberg.List, "-list", "-m0", 1), flip(-1))
		}},
		{"lost metadata of an older snapshot", check.Names, func(s *scene) string {
			old := s.Table(s.orders).Root.Iceberg.Metadata
			s.Commit(s.orders)
			return s.remove(old)
		}},
		{"lost entry", check.Names, func(s *scene) string { s.write(catalog.Delete(s.entry(7))); return "entry 8" }},
		{"lost lane", check.Names, func(s *scene) string {
			s.write(catalog.Delete(lane.Band(0).After(0)), catalog.Delete(lane.Band(0).Checkpoints()))
			return index.RootKey(s.orders.ID)
		}},
		{"damaged entry", check.Names, func(s *scene) string { s.write(catalog.Put(s.entry(7).Start, []byte("?"))); return s.entry(7).Start }},
		{"damaged user", check.Names, func(s *scene) string { s.write(catalog.Put("access/user/bob", []byte("?"))); return "access/user/bob" }},
		{"damaged schema", check.Names, func(s *scene) string { s.write(catalog.Put("schemas/id/1", []byte("?"))); return "schemas/id/1" }},
		{"lost root", check.Names, func(s *scene) string {
			s.Commit(s.orders)
			s.write(catalog.Delete(lane.Band(0).Checkpoints()), catalog.Delete(catalog.Key(index.RootKey(s.orders.ID))))
			return "partition 0 ends at offset 0"
		}},
		{"file in the index alone", check.Names, func(s *scene) string { return s.commit(yes, no) }},
		{"file in the snapshot alone", check.Names, func(s *scene) string { return s.commit(no, yes) }},
		{"wrong row count", check.Names, func(s *scene) string { return s.commit(yes, func(f *iceberg.DataFile) bool { f.Rows++; return true }) }},
		{"catalog of another bucket", check.Names, func(s *scene) string { s.Catalog = tabletest.New(s.t, 0).Catalog; return "do not belong together" }},
		{"empty catalog", check.Names, func(s *scene) string { s.Catalog = catalog.NewMemory(); return "do not belong together" }},

		{"damaged rows", check.Files, func(s *scene) string { return s.change(s.files[0], flip(30)) }},
		{"damaged Parquet footer", check.Files, func(s *scene) string { return s.change(s.files[0], flip(-9)) }},
		{"damaged block", check.Files, func(s *scene) string { return s.change(s.unfolded, flip(30)) }},
		{"wrong timestamps in the index", check.Files, func(s *scene) string {
			return s.commit(func(p *index.Proposal) bool { p.Info.Runs[2].MaxTimestamp--; return true }, yes)
		}},
		{"wrong bounds in the manifest", check.Files, func(s *scene) string {
			return s.commit(yes, func(f *iceberg.DataFile) bool { f.Stats[0].Upper = f.Stats[0].Lower; return true })
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newScene(t)
			culprit := c.plant(s)
			report := s.audit(s.Store, c.depth)
			if !slices.ContainsFunc(report.Found, func(v check.Violation) bool { return strings.Contains(v.What, culprit) }) {
				t.Errorf("nothing names %s:\n%s", culprit, report.Summary())
			}
		})
	}
}

func TestSoundClusterIsCountedAndLeftAlone(t *testing.T) {
	s := newScene(t)
	s.commit(yes, yes)
	before := s.audit(s.Store, check.Files)
	if before.Violations != 0 || before.Rows != 20 || before.TailEvents != 15 || before.EventsStored != 35 {
		t.Errorf("want 20 rows and 15 more events:\n%s", before.Summary())
	}
	s.Must(s.Store.Put(t.Context(), "log/"+s.Cluster.NewName(), make([]byte, 1000)))
	after := s.audit(s.Store, check.Files)
	if after.Violations != 0 || after.UnnamedBytes != before.UnnamedBytes+1000 || after.Objects != before.Objects+1 {
		t.Errorf("an orphan of 1000 bytes turned\n%sinto\n%s", before.Summary(), after.Summary())
	}
}

// The cluster folds, commits, checkpoints and sweeps before each of the audit's
// requests in turn, so whatever the audit was about to read is gone.
func TestSweepAtAnyPointRaisesNoAlarm(t *testing.T) {
	for point, reached := int64(1), true; reached; point++ {
		s := newScene(t)
		var requests atomic.Int64
		store := objstore.NewFaulty(s.Store, 1)
		store.SetHook(func(ctx context.Context, _ objstore.Call, do func() error) error {
			if requests.Add(1) == point {
				s.Propose(s.orders)
				s.Commit(s.orders)
				s.Produce(s.orders)
				s.Checkpoint(0)
				sweeper := gc.New(gc.Config{Catalog: s.Catalog, Store: s.Store, Bucket: tabletest.Bucket, Cluster: s.Cluster, Logger: s.Logger})
				for range 2 {
					s.Pass(2)
					s.Must(errors.Join(sweeper.SweepLog(ctx), sweeper.SweepTables(ctx)))
				}
			}
			return do()
		})
		if report := s.audit(store, check.Files); report.Violations > 0 {
			t.Fatalf("with a sweep before request %d:\n%s", point, report.Summary())
		}
		reached = requests.Load() >= point
	}
}

func TestStoreThatFailsIsAnErrorAndNoViolation(t *testing.T) {
	s := newScene(t)
	store := objstore.NewFaulty(s.Store, 1)
	store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if call.Op == objstore.OpGet {
			return errors.New("503")
		}
		return do()
	})
	report, err := check.Run(t.Context(), check.Config{Catalog: s.Catalog, Store: store, Bucket: tabletest.Bucket, Depth: check.Files})
	if err == nil || report.Violations > 0 {
		t.Errorf("got error %v and\n%s", err, report.Summary())
	}
}

func TestOneBadReadOfEverythingIsNoViolation(t *testing.T) {
	s := newScene(t)
	s.indexPage()
	s.Produce(s.orders)
	if report := s.audit(&misreading{Store: s.Store}, check.Files); report.Violations > 0 {
		t.Error(report.Summary())
	}
}

// misreading flips a bit in the first answer to each request.
type misreading struct {
	objstore.Store
	asked sync.Map
}

func (m *misreading) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := m.Store.Get(ctx, name, r)
	if _, again := m.asked.LoadOrStore(fmt.Sprint(name, r), true); err == nil && !again {
		data[len(data)/2] ^= 1
	}
	return data, err
}
