package inspect

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
)

const maxParallelManifests = 16

// Indexed is what a table's index holds.
type Indexed struct {
	Starts index.Offsets
	Chains [][]*index.Node // the files of each of the root's bands
}

// Index is WalkIndex for one who wants all of the index. After an error it returns
// as much as it had read.
func Index(ctx context.Context, reader *index.Reader, t *topic.Topic, root *index.Root, w Witness) (x Indexed, err error) {
	bands := root.Bands()
	x.Chains = make([][]*index.Node, len(bands))
	x.Starts, err = WalkIndex(ctx, reader, t, root, w, func(band index.Band, file *index.Node) {
		i, _ := slices.BinarySearch(bands, band)
		x.Chains[i] = append(x.Chains[i], file)
	})
	return x, err
}

// WalkIndex checks that every partition's files join up, from its start to where the
// root says that it ends. It shows each file to visit, which may be nil, and keeps none.
func WalkIndex(ctx context.Context, reader *index.Reader, t *topic.Topic, root *index.Root, w Witness, visit func(index.Band, *index.Node)) (index.Offsets, error) {
	starts, err := reader.Starts(ctx, root)
	if err != nil {
		return nil, err
	}
	for _, object := range root.Objects() {
		w.Named(object, Expectation{})
	}
	ends := map[int32]record.Offset{}
	for _, band := range root.Bands() {
		err := walkChain(ctx, reader, root, band, w, func(file *index.Node) {
			for _, run := range file.Runs {
				start := starts.At(run.Partition)
				if end, begun := ends[run.Partition]; begun && run.First != end || !begun && run.First > start {
					w.Wrong("%s has partition %d from offset %d, but %d is next", file.Object, run.Partition, run.First, max(end, start))
				}
				ends[run.Partition] = run.End
			}
			if visit != nil {
				visit(band, file)
			}
		})
		if err != nil {
			return starts, err
		}
	}
	for partition := range t.Partitions {
		folded, err := reader.End(ctx, root, partition)
		if err != nil {
			return starts, err
		}
		if end, begun := ends[partition]; begun && end != folded || !begun && starts.At(partition) < folded {
			w.Wrong("catalog key %s has partition %d up to offset %d, but its files end at %d", index.RootKey(t.ID), partition, folded, end)
		}
	}
	return starts, nil
}

// walkChain visits a band's files. A page that understates those below it would
// hide them from a seek, or let them expire early.
func walkChain(ctx context.Context, reader *index.Reader, root *index.Root, band index.Band, w Witness, visit func(*index.Node)) error {
	var above []*index.Node
	enter := func(page *index.Node) bool {
		above = append(above, page)
		w.Named(page.Object, Expectation{page.Size, true})
		return true
	}
	for file, err := range reader.Walk(ctx, root, band, enter) {
		if err != nil {
			return err
		}
		above = slices.DeleteFunc(above, func(page *index.Node) bool { return page.To <= file.From })
		for _, page := range above {
			if !covers(page, file) {
				w.Wrong("%s is summed up as less than it holds in %s", page.Object, file.Object)
			}
		}
		visit(file)
		if file.HasObject() {
			w.Named(file.Object, Expectation{file.Size, true})
		} else if file.Rows() > 0 {
			w.Wrong("%s has no object, but %d of its offsets are not recorded as holes", file.Object, file.Rows())
		}
	}
	return nil
}

func covers(page, file *index.Node) bool {
	for _, run := range file.Runs {
		if all, ok := page.Run(run.Partition); !ok || all.First > run.First || all.End < run.End || all.MaxTimestamp < run.MaxTimestamp {
			return false
		}
	}
	return page.MinCommit <= file.MinCommit && file.MaxCommit <= page.MaxCommit
}

// Listed holds the current snapshot's files, by their objects.
type Listed map[string]*iceberg.DataFile

// Snapshots checks a table's Iceberg metadata. It tells w of all that any
// snapshot names. After an error it returns as many files as it had read.
func Snapshots(ctx context.Context, reader snapshot.Reader, state snapshot.State, w Witness) (Listed, error) {
	listed := Listed{}
	objects, err := (&snapshot.Census{Reader: reader}).Objects(ctx, state)
	if err != nil || len(objects) == 0 {
		return listed, err
	}
	for _, object := range objects {
		w.Named(object, Expectation{})
	}
	metadata, err := reader.Metadata(ctx, state)
	if err != nil {
		return listed, err
	}
	if !endsWith(&metadata, state, reader.Bucket) {
		return listed, fmt.Errorf("%s does not end with the snapshot that the catalog has", state.Metadata)
	}
	return Current(ctx, reader, state, w)
}

// Current is Snapshots for the current snapshot's manifests alone.
func Current(ctx context.Context, reader snapshot.Reader, state snapshot.State, w Witness) (Listed, error) {
	listed := Listed{}
	manifests, err := reader.Manifests(ctx, state)
	if err != nil {
		return listed, err
	}
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxParallelManifests)
	for _, m := range manifests {
		w.Named(m.Object, Expectation{m.Size, true})
		group.Go(func() error {
			entries, err := reader.Entries(ctx, m)
			mu.Lock()
			defer mu.Unlock()
			listed.add(m, entries, w)
			return err
		})
	}
	return listed, group.Wait()
}

func endsWith(metadata *iceberg.Metadata, state snapshot.State, bucket iceberg.Bucket) bool {
	s := metadata.Current()
	if s == nil {
		return state.List == ""
	}
	sameTotals := s.Summary.Rows == state.Rows && s.Summary.Holes == state.Holes && s.Summary.Files == state.Files && s.Summary.Bytes == state.Bytes
	return s.ListURL == bucket.URL(state.List) && sameTotals
}

func (l Listed) add(m iceberg.Manifest, entries []iceberg.Entry, w Witness) {
	for _, e := range entries {
		if e.Status == iceberg.Deleted {
			continue
		}
		if l[e.Object] != nil {
			w.Wrong("%s is in the snapshot twice", e.Object)
		}
		if e.Hour < m.MinHour || e.Hour > m.MaxHour {
			w.Wrong("%s is outside the hours that are given for %s", e.Object, m.Object)
		}
		l[e.Object] = &e.DataFile
	}
}

// Match checks that SQL and consumers are led to the same files.
func Match(x Indexed, listed Listed, w Witness) {
	indexed := map[string]bool{}
	for _, n := range slices.Concat(x.Chains...) {
		if !n.HasObject() {
			continue
		}
		indexed[n.Object] = true
		switch f := listed[n.Object]; {
		case f == nil:
			w.Wrong("%s is in the index, but not in the snapshot", n.Object)
		case f.Size != n.Size || f.Rows != n.Rows() || f.Hour != n.Hour():
			w.Wrong("%s has another size, row count or hour in the snapshot than in the index", n.Object)
		}
	}
	for object := range listed {
		if !indexed[object] {
			w.Wrong("%s is in the snapshot, but not in the index", object)
		}
	}
}

// Ranges checks that the current snapshot tells SQL of the same holes as the
// index's files have, in the same ranges.
func Ranges(ctx context.Context, reader snapshot.Reader, state snapshot.State, x Indexed, w Witness) error {
	var indexed iceberg.Ranges
	for _, n := range slices.Concat(x.Chains...) {
		for _, run := range n.Runs {
			indexed = indexed.Cover(iceberg.Range{Partition: run.Partition, First: run.First, End: run.End, Holes: run.Holes})
		}
	}
	if holes := indexed.Holes().Total(); holes != state.Holes {
		w.Wrong("the index has %d holes, but the snapshot has %d", holes, state.Holes)
		return nil
	}
	if state.Holes == 0 {
		return nil
	}
	said, err := reader.CurrentRanges(ctx, state)
	if err != nil {
		return err
	}
	said = slices.DeleteFunc(said, func(r iceberg.Range) bool { return r.First == r.End })
	if !slices.Equal(said, indexed) {
		w.Wrong("the snapshot of %s has other ranges or holes than the index", state.List)
	}
	return nil
}
