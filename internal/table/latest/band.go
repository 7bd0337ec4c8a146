package latest

// Bringing one band up to date: deciding what to read, and publishing the result.

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

var (
	// errUnsound means that a band's extracts are lost, or do not fit together.
	errUnsound  = errors.New("its files are lost or damaged, and are made again")
	errTooLarge = errors.New("it is too large")
)

// A band is a Keeper's work on one band of one topic. Only the goroutine that runs it touches more than nudges and stop.
type band struct {
	*Keeper
	topic  topic.ID
	id     index.Band
	nudges chan struct{}
	stop   context.CancelFunc

	table *index.Table // as last read
	// stored is the band's key. The rest is what that says, and what the batch under way has done to it.
	stored     *index.Latest
	partitions map[int32]*partition // nil until the extracts have been read
	pieces     []*piece
	keys       int64 // its part of Keeper.heldKeys
	audits     int
}

func (k *Keeper) newBand(id topic.ID, of index.Band) *band {
	return &band{Keeper: k, topic: id, id: of, nudges: make(chan struct{}, 1), table: &index.Table{ID: id}, stored: &index.Latest{Band: of}}
}

// forget drops all that the extracts can tell again.
func (b *band) forget() {
	b.partitions = nil
	b.pieces = nil
	b.heldKeys.Add(-b.keys)
	b.keys = 0
}

// refresh brings the band up to its table as it is now.
func (b *band) refresh(ctx context.Context, audits bool) error {
	if err := b.read(ctx); err != nil {
		return err
	}
	err := objstore.Afresh(ctx, func(ctx context.Context) error {
		err := b.catchUp(ctx)
		if err != nil {
			b.forget() // a batch may be half done
		}
		return err
	})
	if err == nil && audits {
		err = b.audit(ctx)
	}
	switch {
	case errors.Is(err, errUnsound):
		b.forget()
		return errors.Join(err, b.publish(ctx, index.Latest{Band: b.id}, cluster.NoObjects))
	case errors.Is(err, errTooLarge):
		// Extracts that are not kept up must go, or they would keep rows that expire or are erased.
		return errors.Join(err, b.publish(ctx, index.Latest{Band: b.id, Problem: err.Error()}, cluster.NoObjects))
	}
	return err
}

func (b *band) catchUp(ctx context.Context) error {
	began := time.Now()
	if err := b.load(ctx); err != nil {
		return err
	}
	next := *b.stored
	next.Problem = ""
	if err := b.followTable(ctx, &next); err != nil {
		return err
	}

	frontier := b.table.Frontier()
	var batch []*piece
	for more, err := range b.batchesOf(ctx, b.unreadFiles(ctx, frontier)) {
		// Each is published, so that a long history is not begun again. Only the last can say that nothing is missing.
		if err == nil && batch != nil {
			err = b.apply(ctx, batch, next)
		}
		if err != nil {
			return err
		}
		batch = more
	}
	for i, id := range b.id.Lanes() {
		next.Folded[i] = max(next.Folded[i], frontier.Folded(id))
	}
	before := b.stored
	if err := b.apply(ctx, batch, next); err != nil {
		return err
	}
	if b.stored != before {
		b.seconds.Observe(time.Since(began).Seconds())
	}
	return nil
}

// read gets the table and the band's key.
func (b *band) read(ctx context.Context) error {
	view, err := b.Catalog.Read(ctx, catalog.Latest, append(b.table.BandRanges(b.id), catalog.Key(index.LatestKey(b.topic, b.id)))...)
	if err != nil {
		return err
	}
	last := len(view.Ranges) - 1
	table, err := b.table.Redecode(ctx, b.Catalog, view.Revision, view.Ranges[:last])
	if err != nil {
		return err
	}
	b.table = table

	if item := view.First(last); item.Revision != b.stored.Revision || !b.isStored(item) {
		b.forget()
		b.stored = index.DecodeLatest(item)
		if b.stored == nil {
			b.stored = &index.Latest{Band: b.id, Revision: item.Revision}
		}
	}
	return nil
}

// isStored notices a value that was damaged after it was written.
func (b *band) isStored(item catalog.Item) bool {
	return item.Revision == 0 || slices.Equal(item.Value, b.stored.Encode())
}

// An extent is what a chain has of one partition.
type extent struct {
	first, compactedTo record.Offset
	holes              hole.Counts
}

// extents returns those of the partitions that the table has ever had events of.
func (b *band) extents(ctx context.Context) (map[int32]*extent, error) {
	_, ends, err := b.Index.Cleaning(ctx, b.table.Root, b.id)
	if err != nil {
		return nil, err
	}
	extents := map[int32]*extent{}
	for i, end := range ends.Offsets {
		extents[ends.FirstPartition+int32(i)] = &extent{first: end}
	}
	// A page has the runs of all that is under it.
	for n, err := range b.Index.Walk(ctx, b.table.Root, b.id, func(*index.Node) bool { return false }) {
		if err != nil {
			return nil, err
		}
		for _, run := range n.Runs {
			e := extents[run.Partition]
			if e == nil {
				return nil, fmt.Errorf("%s has partition %d, and its chain does not", n.Object, run.Partition)
			}
			e.first = min(e.first, run.First)
			e.holes = e.holes.Plus(run.Holes)
			if run.Holes.Of(hole.Compacted) > 0 {
				e.compactedTo = run.End
			}
		}
	}
	return extents, nil
}

// followTable takes in all that has happened to the table other than new events, and notes it in next.
func (b *band) followTable(ctx context.Context, next *index.Latest) error {
	extents, err := b.extents(ctx)
	if err != nil {
		return err
	}
	root, layout := b.table.Root, b.table.Layout
	for id, e := range extents {
		p := b.partition(id)
		// An erasure takes a partition's files one by one, so it is followed only once it has ended.
		erasureEnded := root.Erased != next.Erased
		if p.isOutdatedBy(e, erasureEnded) {
			p.beginAgain()
			clear(next.Folded[:]) // so that nobody is given it until it has caught up
		}
		if erasureEnded || p.End == 0 {
			p.noteErased(e)
		}
		p.Lost = e.holes.Of(hole.LostObject)
		p.expire(e.first)
	}
	next.Erased = root.Erased

	var pending []iceberg.DataFile
	for _, p := range b.table.Frontier().Pending {
		pending = append(pending, iceberg.DataFile{Stats: p.Info.Stats})
	}
	next.Outgrown = max(next.Outgrown, root.Iceberg.Schema(layout, root.Iceberg.Backfill, pending...).Outgrown)
	next.Layout = layout.Version
	next.Columns = column.LastID(layout.Columns())
	next.Refilled = layout.Refilled()
	return nil
}

// unreadFiles yields the table's files, and then the proposed ones, that have offsets beyond the partitions' ends.
func (b *band) unreadFiles(ctx context.Context, frontier *index.Frontier) iter.Seq2[*index.Node, error] {
	isUnread := func(n *index.Node) bool {
		return slices.ContainsFunc(n.Runs, func(run index.Run) bool { return run.End > b.partition(run.Partition).End })
	}
	return func(yield func(*index.Node, error) bool) {
		for n, err := range b.Index.Walk(ctx, b.table.Root, b.id, isUnread) {
			if (err != nil || isUnread(n)) && !yield(n, err) {
				return
			}
		}
		for _, n := range frontier.PendingFiles() {
			if isUnread(n) && !yield(n, nil) {
				return
			}
		}
	}
}

// apply takes in some pieces of the table, and publishes next with the extracts that result.
func (b *band) apply(ctx context.Context, batch []*piece, next index.Latest) error {
	// Even a small batch may have many extracts written again.
	weight := min(maxBatchBytes, sizeOf(batch)+maxBatchBytes/8)
	if err := b.batches.Acquire(ctx, weight); err != nil {
		return err
	}
	defer b.batches.Release(weight)
	if err := b.takeIn(ctx, batch); err != nil {
		return err
	}
	oldest, err := b.writeExtracts(ctx)
	if err != nil {
		return err
	}

	next.Revision = b.stored.Revision
	next.Partitions = nil
	for _, id := range slices.Sorted(maps.Keys(b.partitions)) {
		next.Partitions = append(next.Partitions, b.partitions[id].LatestPartition)
	}
	next.Extracts = nil
	for _, p := range b.pieces {
		next.Extracts = append(next.Extracts, p.extract)
	}
	if reflect.DeepEqual(&next, b.stored) {
		return nil
	}
	return b.publish(ctx, next, oldest)
}

func (b *band) publish(ctx context.Context, next index.Latest, oldest cluster.Generation) error {
	key := index.LatestKey(b.topic, b.id)
	result, err := b.Cluster.Commit(ctx, oldest, catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(key, b.stored.Revision)},
		Then: []catalog.Op{catalog.Put(key, next.Encode())},
	})
	if err == nil {
		next.Revision = result.Revision
		b.stored = &next
	}
	return err
}

// audit reads the next extract in turn. Nothing else would notice the loss of one whose keys are idle.
func (b *band) audit(ctx context.Context) error {
	if len(b.pieces) == 0 {
		return nil
	}
	b.audits++
	_, err := b.readExtract(ctx, b.pieces[b.audits%len(b.pieces)].extract)
	return err
}
