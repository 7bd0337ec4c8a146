package latest

// Bringing one topic up to date: deciding what to read, and publishing the result.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

var (
	// errUnsound means that a topic's extracts are lost, or do not fit together.
	errUnsound  = errors.New("its files are lost or damaged, and are made again")
	errTooLarge = errors.New("it is too large")
)

// isLasting reports whether err is one that only an operator can end.
func isLasting(err error) bool { return errors.Is(err, errTooLarge) || errors.Is(err, errCannotTell) }

// A view is a Keeper's work on one topic. Only the goroutine that runs it touches more than nudges, stop, wanted and what is atomic.
type view struct {
	*Keeper
	topic    topic.ID
	term     int64 // see topic.Topic.LatestTerm
	nudges   chan struct{}
	stop     context.CancelFunc
	caughtUp atomic.Pointer[progress] // nil after a failure

	clearance atomic.Pointer[index.Clearance]
	wanted    map[string]bool // the files that have asked for one, under Keeper.mu

	table    *index.Table     // as last read
	revision catalog.Revision // at which it was
	erasures []catalog.Item   // those of all topics at that revision, if this one's have changed
	// stored is the topic's key. The rest is what that says, and what the batch under way has done to it.
	stored *index.Latest
	keys   *keys // nil until the extracts have been read
	pieces []*piece
	held   int64 // its part of Keeper.heldKeys
	audits int
	rules  rules // by which keys was read

	floor   *floor   // nil until it has been read, or if there is none
	advance *advance // under way
}

// progress says that stored has all that the table and its proposals had at a moment.
type progress struct {
	stored   *index.Latest
	revision catalog.Revision
	at       time.Time
}

func (k *Keeper) newView(t *topic.Topic) *view {
	v := &view{Keeper: k, topic: t.ID, term: t.LatestTerm, nudges: make(chan struct{}, 1), table: &index.Table{ID: t.ID}, stored: new(index.Latest)}
	v.clearance.Store(new(index.Clearance))
	return v
}

// forget drops all that the extracts can tell again.
func (v *view) forget() {
	v.keys = nil
	v.pieces = nil
	v.heldKeys.Add(-v.held)
	v.held = 0
}

// refresh brings the view up to its table as it is now.
func (v *view) refresh(ctx context.Context, audits bool) error {
	began := time.Now()
	if err := v.read(ctx); err != nil {
		return err
	}
	if err := v.enterTerm(ctx); err != nil {
		return err
	}
	before := v.stored
	err := v.catchUp(ctx)
	if err == nil {
		v.caughtUp.Store(&progress{v.stored, v.revision, began})
	}
	if err == nil && v.stored != before {
		v.seconds.Observe(time.Since(began).Seconds())
		if v.Ready != nil {
			v.Ready(v.topic)
		}
	}
	if err != nil {
		v.forget() // a batch may be half done
	} else {
		err = v.tendFloor(ctx)
	}
	if err == nil && audits {
		err = v.audit(ctx)
	}
	empty := index.Latest{Term: v.term, Floor: v.stored.Floor, Moved: v.stored.Moved, Truncations: v.stored.Truncations, Kinds: v.stored.Kinds}
	switch {
	case errors.Is(err, errUnsound):
		v.forget()
		return errors.Join(err, v.publish(ctx, empty, cluster.NoObjects))
	case isLasting(err):
		empty.Problem = err.Error()
		// Extracts that are not kept up must go, or they would keep rows that expire or are erased.
		v.forget()
		if failed := v.publish(ctx, empty, cluster.NoObjects); failed != nil {
			return failed
		}
		if failed := v.lapse(ctx); failed != nil {
			return failed
		}
	}
	return err
}

// enterTerm throws away what was kept before the setting was last switched off.
func (v *view) enterTerm(ctx context.Context) error {
	switch {
	case v.stored.Term > v.term:
		return catalog.ErrConflict // this view is about to be replaced
	case v.stored.Term < v.term:
		return v.publish(ctx, index.Latest{Term: v.term}, cluster.NoObjects)
	}
	return nil
}

func (v *view) catchUp(ctx context.Context) error {
	if err := v.adoptLayout(ctx); err != nil {
		return err
	}
	if err := v.openFloor(ctx); err != nil {
		return err
	}
	if err := v.load(ctx); err != nil {
		return err
	}
	next := *v.stored
	if err := v.followTable(ctx, &next); err != nil {
		return err
	}
	unread, err := v.files(ctx, func(n *index.Node) bool {
		return slices.ContainsFunc(n.Runs, func(run index.Run) bool { return run.End > v.keys.end(run.Partition) })
	})
	if err != nil {
		return err
	}
	hasLateRows := len(unread) > 0 && unread[0].unreadFromMs <= v.aheadMs()
	if rebuilds := len(next.Folded) == 0; rebuilds || hasLateRows {
		if err := v.settleFloor(ctx, &next); err != nil {
			return err
		}
	}
	if v.mayHaveMisread() {
		if err := v.reconsider(ctx); err != nil {
			return err
		}
	}
	next.Edition = index.LatestEdition
	next.Removal = v.table.Root.Iceberg.LastRemoval
	next.Layout = v.table.Layout.Version
	next.Plans = len(v.table.Layout.Plans)
	next.Columns = column.LastID(v.table.Layout.Columns())
	next.Aliases = aliasesOf(v.table.Layout)
	next.Refilled = v.table.Layout.Refilled()

	var batch []*piece
	for more, err := range v.batchesOf(ctx, unread, v.keys.end) {
		// Each is published, so that a long history is not begun again. Only the last can say that nothing is missing.
		if err == nil && batch != nil {
			err = v.apply(ctx, batch, &next)
		}
		if err != nil {
			return err
		}
		batch = more
	}
	// A proposal that was read may have been dropped since. Its events come again.
	positions := v.table.Frontier().Positions()
	for id, position := range next.Folded {
		positions[id] = max(positions[id], position)
	}
	next.Folded = positions
	return v.apply(ctx, batch, &next)
}

// read gets the table and the topic's key.
func (v *view) read(ctx context.Context) error {
	read, err := v.Catalog.Read(ctx, catalog.Latest, append(v.table.Ranges(), catalog.Key(index.LatestKey(v.topic)))...)
	if err != nil {
		return err
	}
	last := len(read.Ranges) - 1
	table, err := v.table.Redecode(ctx, v.Catalog, read.Revision, read.Ranges[:last])
	if err != nil {
		return err
	}
	v.table, v.revision = table, read.Revision

	// A value may also have been damaged after it was written.
	item := read.First(last)
	if item.Revision != v.stored.Revision || item.Revision != 0 && !bytes.Equal(item.Value, v.stored.Encode()) {
		v.forget()
		v.stored = index.DecodeLatest(item)
		v.followFloor()
	}
	// Reading the extracts can take longer than the catalog keeps a revision, so this comes first.
	return v.readErasures(ctx)
}

// load reads the keys of the stored extracts, unless it knows them.
func (v *view) load(ctx context.Context) error {
	if v.keys != nil {
		return nil
	}
	v.rules.truncations = v.truncations()
	v.rules.overtaken = nil
	if v.floor != nil {
		v.rules.overtaken = v.floor.Overtaken
	}
	v.keys = newKeys(v.stored.Ends, v.stored.DeletedMs)
	v.keys.kinds = v.storedKinds()
	for extracts := range slices.Chunk(v.stored.Extracts, extractsAtOnce) {
		pieces := make([]*piece, len(extracts))
		for i, e := range extracts {
			pieces[i] = v.pieceOf(e, v.stored.Typing(e))
			pieces[i].outdated = v.stored.IsOutdated()
		}
		if err := v.takeIn(ctx, pieces); err != nil {
			return err
		}
		for _, p := range pieces {
			p.data = nil
		}
	}
	return nil
}

// apply takes in some pieces of the table, and publishes next with the extracts that result.
func (v *view) apply(ctx context.Context, batch []*piece, next *index.Latest) error {
	// Even a small batch may have many extracts written again.
	weight := min(maxBatchBytes, sizeOf(batch)+maxBatchBytes/8)
	if err := v.batches.Acquire(ctx, weight); err != nil {
		return err
	}
	defer v.batches.Release(weight)
	if err := v.takeIn(ctx, batch); err != nil {
		return err
	}
	oldest, err := v.writeExtracts(ctx)
	if err != nil {
		return err
	}

	if next.Problem, err = v.doubt(ctx); err != nil {
		return err
	}
	next.Kinds = v.keys.kinds
	next.Floor = v.stored.Floor
	next.Ends = nil
	for _, id := range slices.Sorted(maps.Keys(v.keys.partitions)) {
		next.Ends = append(next.Ends, make([]record.Offset, int(id)+1-len(next.Ends))...)
		next.Ends[id] = v.keys.end(id)
	}
	next.DeletedMs = v.keys.deletedMs
	next.Truncations = v.rules.truncations
	next.Outgrown = max(next.Outgrown, v.table.Root.Iceberg.Outgrown)
	next.Extracts = nil
	for _, p := range v.pieces {
		next.Extracts = append(next.Extracts, p.extract)
		next.Outgrown = max(next.Outgrown, p.outgrown)
	}
	next.Moved = next.Moved || v.keys.moved || v.keys.hasEncodings && v.isCompacted()
	if v.stored.Revision != 0 && bytes.Equal(next.Encode(), v.stored.Encode()) {
		return nil
	}
	return v.publish(ctx, *next, oldest)
}

func (v *view) hasPartitions() bool {
	t := v.Topics.Current().ByID(v.topic)
	return t == nil || t.Partitions > 1
}

func (v *view) isCompacted() bool {
	t := v.Topics.Current().ByID(v.topic)
	return t != nil && t.Config.Compacts()
}

func (v *view) publish(ctx context.Context, next index.Latest, oldest cluster.Generation) error {
	key, value := index.LatestKey(v.topic), next.Encode()
	if len(value) > catalog.MaxBytes*3/4 {
		return fmt.Errorf("%w: its %d partitions and %d files do not fit into one key of the catalog", errTooLarge, len(next.Ends), len(next.Extracts))
	}
	result, err := v.Cluster.Commit(ctx, oldest, catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(key, v.stored.Revision)},
		Then: []catalog.Op{catalog.Put(key, value)},
	})
	if err == nil {
		next.Revision = result.Revision
		v.stored = &next
	}
	return err
}

// audit reads the floor, and the next extract in turn. Nothing else would notice the loss of one whose keys are idle.
func (v *view) audit(ctx context.Context) error {
	if v.floor != nil {
		if err := v.auditFloor(ctx); err != nil {
			return err
		}
	}
	if len(v.pieces) == 0 {
		return nil
	}
	v.audits++
	_, err := v.readExtract(ctx, v.pieces[v.audits%len(v.pieces)].extract)
	return err
}
