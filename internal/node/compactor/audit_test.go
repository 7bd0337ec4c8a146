package compactor

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// An audit is what the tables held when they were last checked.
type audit map[topic.ID]audited

type audited struct {
	root   *index.Root
	starts index.Offsets
	firsts map[int32]record.Offset // the first offset that has a file, or else the end
	ends   map[int32]record.Offset
	files  []*index.Node
}

// check audits every table that has changed: its files hold exactly one run of
// each partition, with the bytes that were sent; Iceberg has the same files;
// nothing has gone back, or expired early.
func (s *scene) check() {
	s.t.Helper()
	if s.audit == nil {
		s.audit = audit{}
	}
	for _, t := range s.topics.Current().All() {
		roots, _, err := index.ReadRoots(s.t.Context(), s.catalog, catalog.Latest, t.ID)
		s.must(err)
		if old := s.audit[t.ID]; old.root == nil || old.root.Revision != roots[0].Revision {
			s.audit[t.ID] = s.checkTable(t, roots[0], old)
		}
	}
}

func (s *scene) checkTable(t *topic.Topic, root *index.Root, old audited) audited {
	s.t.Helper()
	ctx, reader := s.t.Context(), index.NewReader(s.store, 1<<20)
	a := audited{root: root, firsts: map[int32]record.Offset{}, ends: map[int32]record.Offset{}}
	var names []string
	for file, err := range reader.Files(ctx, root) {
		s.must(err)
		if !slices.ContainsFunc(old.files, func(n *index.Node) bool { return n.Object == file.Object }) {
			s.checkFile(t, root, file)
		}
		for _, run := range file.Runs {
			if end, ok := a.ends[run.Partition]; !ok {
				a.firsts[run.Partition] = run.First
			} else if end != run.First {
				s.t.Fatalf("%s/%d goes on from %d with %d", t.Name, run.Partition, end, run.First)
			}
			a.ends[run.Partition] = run.End
		}
		a.files, names = append(a.files, file), append(names, file.Object)
	}
	if slices.Sort(names); !slices.Equal(names, s.icebergFiles(root)) {
		s.t.Fatalf("%s: the index has %v, and Iceberg %v", t.Name, names, s.icebergFiles(root))
	}

	var err error
	a.starts, err = reader.Starts(ctx, root)
	s.must(err)
	for partition, times := range s.sent[t.ID] {
		end, err := reader.End(ctx, root, partition)
		s.must(err)
		if _, ok := a.ends[partition]; !ok {
			a.firsts[partition], a.ends[partition] = end, end
		}
		first, start := a.firsts[partition], a.starts.At(partition)
		early := func(gone, before record.Offset, retention time.Duration) bool {
			return gone > before && time.Since(time.UnixMilli(times[gone-1])) < retention
		}
		// DeleteRecords excuses what lies below the offset that it was given, and in
		// the table only if that has no retention of its own.
		mayStart, mayBegin := max(old.starts.At(partition), s.deleted[t.ID][partition]), old.firsts[partition]
		if !t.Config.HasTableRetention() {
			mayBegin = max(mayBegin, s.deleted[t.ID][partition])
		}
		if end != a.ends[partition] || end < old.ends[partition] || start < old.starts.At(partition) || start < first ||
			early(first, mayBegin, t.Config.TableRetention()) || early(start, mayStart, t.Config.Retention()) {
			s.t.Fatalf("%s/%d has files from %d to %d, starts at %d and ends at %d; before, %d to %d and %d",
				t.Name, partition, first, a.ends[partition], start, end, old.firsts[partition], old.ends[partition], old.starts.At(partition))
		}
	}
	return a
}

func (s *scene) checkFile(t *topic.Topic, root *index.Root, file *index.Node) {
	s.t.Helper()
	data, err := s.store.Get(s.t.Context(), file.Object, objstore.Whole)
	s.must(err)
	footer, err := tablefile.ParseFooter(data[file.Footer.Offset:][:file.Footer.Length])
	s.must(err)
	var rows int64
	for i, g := range footer.Groups {
		s.must(footer.Decode(i, g.Of(data), nil, func(e *tablefile.Event) error {
			run, _ := file.Run(e.Partition)
			if rows++; e.Offset < run.First || e.Offset >= run.End || !bytes.Equal(e.Value, s.valueOf(t, e.Partition, e.Offset)) ||
				e.CommitMillis != s.sent[t.ID][e.Partition][e.Offset] || iceberg.HourOf(e.CommitMillis) != iceberg.HourOf(file.MinCommit) {
				return fmt.Errorf("%s has %q at %d/%d, committed at %d", file.Object, e.Value, e.Partition, e.Offset, e.CommitMillis)
			}
			return nil
		}))
	}
	if rows != file.Rows() || footer.Layout > root.Iceberg.LayoutVersion() {
		s.t.Fatalf("%s has %d rows of layout %d; the table says %d, of at most %d", file.Object, rows, footer.Layout, file.Rows(), root.Iceberg.LayoutVersion())
	}
}

func (s *scene) icebergFiles(root *index.Root) (names []string) {
	reader := snapshot.Reader{Store: s.store, Bucket: "tarn"}
	manifests, err := reader.Manifests(s.t.Context(), root.Iceberg)
	s.must(err)
	for _, m := range manifests {
		entries, err := reader.Entries(s.t.Context(), m)
		s.must(err)
		for _, e := range entries {
			if e.Status != iceberg.Deleted {
				names = append(names, e.Object)
			}
		}
	}
	slices.Sort(names)
	return names
}
