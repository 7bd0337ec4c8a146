package repair_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const partitions = 3

// A scene has two topics in one lane. Offset n of each partition is in segment n.
// Only orders is damaged directly, but its neighbour shares its blocks.
type scene struct {
	*tabletest.World
	t                 *testing.T
	ctx               context.Context
	orders, neighbour *topic.Topic
	segments          []string
	holes             offsetSet // that the scene has made itself
}

func newScene(t *testing.T) *scene {
	s := &scene{World: tabletest.New(t, time.Minute), t: t, ctx: t.Context()}
	s.orders, s.neighbour = s.Create("orders", partitions), s.Create("neighbour", partitions)
	return s
}

func (s *scene) topics() []*topic.Topic { return []*topic.Topic{s.orders, s.neighbour} }

// produce adds n events to each partition, and returns the last segment.
func (s *scene) produce(n int) string {
	for range n {
		s.segments = append(s.segments, s.Produce(s.topics()...))
	}
	return s.segments[len(s.segments)-1]
}

// fold commits all that waits, and returns the file of orders, if it got one.
func (s *scene) fold() (file string) {
	for _, t := range []*topic.Topic{s.neighbour, s.orders} {
		if files := s.Propose(t); len(files) > 0 {
			file = files[0]
		}
		if len(s.Table(t).Proposals) > 0 {
			s.Commit(t)
		}
	}
	return file
}

// grow adds n files of one event in each partition, and returns those of orders.
func (s *scene) grow(n int) (files []string) {
	for range n {
		s.produce(1)
		files = append(files, s.fold())
	}
	return files
}

func (s *scene) reader() *index.Reader { return index.NewReader(s.Store, 1<<24) }

func (s *scene) snapshots() snapshot.Reader { return snapshot.NewReader(s.Store, tabletest.Bucket) }

func (s *scene) nodes(t *topic.Topic) (nodes []*index.Node) {
	for n, err := range s.reader().Files(s.ctx, s.Table(t).Root) {
		nodes = append(nodes, must(n, err))
	}
	return nodes
}

// merge joins some of the files of orders, and returns the result.
func (s *scene) merge(from, to int) string {
	table, inputs := s.Table(s.orders), s.nodes(s.orders)[from:to]
	p := &index.Proposal{Object: index.FileName(s.orders.ID, s.Cluster.NewName()), From: inputs[0].From}
	var footers []*tablefile.Footer
	var change snapshot.Change
	for _, n := range inputs {
		footers = append(footers, must(tablefile.Open(s.get(n.Object))))
		p.Replaces = append(p.Replaces, n.Object)
		change.Remove = append(change.Remove, (&index.Proposal{Object: n.Object, Info: tablefile.Info{MinCommit: n.MinCommit, MaxCommit: n.MaxCommit}}).DataFile())
	}
	var out bytes.Buffer
	p.Info = must(must(tablefile.PlanMerge(table.Layout, footers)).Run(&out, tablefile.Options{}, func(r tablefile.Read) ([]byte, error) {
		return r.Of(s.get(inputs[r.File].Object)), nil
	}))
	s.Must(s.Store.Put(s.ctx, p.Object, out.Bytes()))
	change.Add = append(change.Add, p.DataFile())

	edit := s.reader().Edit(s.orders, table.Root, s.Cluster.NewName)
	must(edit.Replace(s.ctx, p))
	next := must(edit.Write(s.ctx))
	writer := snapshot.NewWriter(snapshot.Config{Store: s.Store, Bucket: tabletest.Bucket, Cluster: s.Cluster, Grace: s.Grace}, s.orders.ID)
	next.Iceberg = must(writer.Commit(s.ctx, table.Root.Iceberg, table.Root.Iceberg.Schema(table.Layout, table.Root.Iceberg.Backfill), change))
	must(s.Cluster.Commit(s.ctx, cluster.NoObjects, table.Root.Swap(s.orders.ID, next, nil)))
	return p.Object
}

func (s *scene) sweeper() *gc.Sweeper {
	return gc.New(gc.Config{Catalog: s.Catalog, Store: s.Store, Bucket: tabletest.Bucket, Cluster: s.Cluster, Logger: s.Logger})
}

// sweep deletes all that nothing names, as far as the damage lets it.
func (s *scene) sweep() error {
	sweeper := s.sweeper()
	var err error
	for range 2 {
		s.Pass(2)
		err = errors.Join(sweeper.SweepLog(s.ctx), sweeper.SweepTables(s.ctx))
	}
	return err
}

// objects returns those of orders whose names end in a certain way.
func (s *scene) objects(suffix string) (names []string) {
	for _, o := range s.Store.Objects(snapshot.Folder(s.orders.ID)) {
		if strings.HasSuffix(o.Name, suffix) {
			names = append(names, o.Name)
		}
	}
	return names
}

// indexObject returns the newest object of a kind that the index of orders names.
func (s *scene) indexObject(suffix string) (name string) {
	s.Must(s.reader().Objects(s.ctx, s.Table(s.orders).Root, func(object string) {
		if strings.HasSuffix(object, suffix) {
			name = object
		}
	}))
	if name == "" {
		s.t.Fatalf("the index has no %s", suffix)
	}
	return name
}

func (s *scene) get(object string) []byte { return must(s.Store.Get(s.ctx, object, objstore.Whole)) }

func (s *scene) remove(objects ...string) { s.Must(s.Store.Delete(s.ctx, objects...)) }

// flip changes a bit. A negative place counts from the end.
func (s *scene) flip(object string, at int) {
	data := s.get(object)
	data[(at+len(data))%len(data)] ^= 0x40
	s.Must(s.Store.Put(s.ctx, object, data))
}

func (s *scene) cut(object string, size int64) {
	s.Must(s.Store.Put(s.ctx, object, s.get(object)[:size]))
}

func (s *scene) write(ops ...catalog.Op) { must(s.Catalog.Commit(s.ctx, catalog.Txn{Then: ops})) }

func (s *scene) config() repair.Config {
	return repair.Config{Catalog: s.Catalog, Store: s.Store, Bucket: tabletest.Bucket}
}

func (s *scene) repair(edits ...func(*repair.Config)) *repair.Report {
	s.t.Helper()
	cfg := s.config()
	for _, edit := range edits {
		edit(&cfg)
	}
	report, err := repair.Run(s.ctx, cfg)
	s.Must(err)
	return report
}

func dryRun(cfg *repair.Config)     { cfg.DryRun = true }
func acceptLoss(cfg *repair.Config) { cfg.AcceptLoss = true }

func (s *scene) check() *check.Report {
	return must(check.Run(s.ctx, check.Config{Catalog: s.Catalog, Store: s.Store, Bucket: tabletest.Bucket, Depth: check.Files}))
}

// state sums up the catalog and the bucket, but for the hints that are in neither for long.
func (s *scene) state() string {
	return fmt.Sprint(must(s.Catalog.Read(s.ctx, catalog.Latest, catalog.Range{Start: "a", End: "z"})).Ranges, s.Store.Objects(""))
}

// An offsetSet holds events as "topic/partition/offset".
type offsetSet map[string]bool

func (set offsetSet) add(topic string, partition int32, first, end record.Offset) {
	for offset := first; offset < end; offset++ {
		set[fmt.Sprint(topic, "/", partition, "/", offset)] = true
	}
}

// everywhere returns some offsets of every partition of the topics.
func everywhere(first, end record.Offset, topics ...string) offsetSet {
	set := offsetSet{}
	for _, topic := range topics {
		for partition := range int32(partitions) {
			set.add(topic, partition, first, end)
		}
	}
	return set
}

func lostIn(report *repair.Report) offsetSet {
	set := offsetSet{}
	for _, l := range report.Lost {
		set.add(l.Topic, l.Partition, l.First, l.End)
	}
	return set
}

// expectWhole fails unless the cluster goes on, survives the sweep, passes the
// check, and has every event in its tables but the given ones.
func (s *scene) expectWhole(lost offsetSet) {
	s.t.Helper()
	if report := s.check(); report.Violations > 0 {
		s.t.Fatalf("after the repair:\n%s", report.Summary())
	}
	s.MoveTo(s.Catalog) // as a broker that starts now
	s.grow(1)
	s.Must(s.sweep())
	if report := s.check(); report.Violations > 0 {
		s.t.Fatalf("after the repair and a sweep:\n%s", report.Summary())
	}
	for _, t := range s.topics() {
		found := offsetSet{}
		for _, n := range slices.DeleteFunc(s.nodes(t), func(n *index.Node) bool { return !n.HasObject() }) {
			must(inspect.File(s.get(n.Object), n, func(partition int32, offset record.Offset, r *record.Record) {
				if got := string(bytes.TrimRight(r.Value, "\x00")); got != s.segments[offset] {
					s.t.Errorf("%s/%d/%d is %q, not %q", t.Name, partition, offset, got, s.segments[offset])
				}
				found.add(t.Name, partition, offset, offset+1)
			}))
		}
		for event := range everywhere(0, record.Offset(len(s.segments)), t.Name) {
			if found[event] == (lost[event] || s.holes[event]) {
				s.t.Errorf("%s: in the table: %v; lost: %v", event, found[event], lost[event])
			}
		}
	}
}

// forgetStartsInRoot gives orders a root as earlier releases wrote it, without a copy of its starts.
func (s *scene) forgetStartsInRoot() {
	key := index.RootKey(s.orders.ID)
	payload := must(envelope.Format{Tag: "RO", Version: 2}.Open(s.Table(s.orders).Root.Encode()))
	// The copy is the only section, and comes last.
	for length := range len(payload) {
		older := envelope.Format{Tag: "RO", Version: 1}.Seal(payload[:length])
		if _, err := index.DecodeRoot(catalog.Item{Key: key, Value: older, Revision: 1}); err == nil {
			s.write(catalog.Put(key, older))
			return
		}
	}
	s.t.Fatal("no part of the root is one of version 1")
}
