package latest

// Bringing one topic up to date: deciding what to read, and publishing the result.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/format/column"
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

// isLasting reports whether err is one that trying again does not end.
func isLasting(err error) bool {
	return errors.Is(err, errNoRoom) || errors.Is(err, errTooLarge)
}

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
	// intact is the root from before any erasure that is under way, and had so many erased offsets.
	intact       *index.Root
	intactErased int64

	// lackedMs is the commit time of the first event that the table lacked at that revision. It is nil unless a clearance is due.
	lackedMs *int64

	// value is the topic's key. stored is its draft, if it has one, and served is then the rest of it.
	value          []byte
	stored, served *index.Latest
	// These are what stored says, and what the step under way has done to it.
	keys       *keys // nil until the extracts have been read
	pieces     []*piece
	staleLists []string
	audits     int
	rules      rules // by which keys was read

	held           int64        // its part of Keeper.heldKeys
	live, expected atomic.Int64 // its keys, and the most that it may have once it has read all
	refusal        *refusal

	stepBegan time.Time
	lastStep  time.Duration // how long the last one took that uploaded anything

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
	v.staleLists = nil
	v.hold(0, 0)
}

// refresh brings the view up to its table as it is now.
func (v *view) refresh(ctx context.Context, audits bool) error {
	began := time.Now()
	if err := v.read(ctx); err != nil {
		return err
	}
	if err := v.readLacks(ctx); err != nil {
		return err
	}
	if err := v.enterTerm(ctx); err != nil {
		return err
	}
	var err error
	if v.isRefused() {
		err = v.tendRefused(ctx)
	} else {
		err = v.keepUp(ctx, began, audits)
	}
	empty := index.Latest{
		Term: v.term, Floor: v.stored.Floor, FloorCopy: v.stored.FloorCopy, Moved: v.stored.Moved, Truncations: v.stored.Truncations, Kinds: v.stored.Kinds,
	}
	switch {
	case errors.Is(err, errUnsound):
		v.forget()
		return errors.Join(err, v.publish(ctx, empty, nil, cluster.NoObjects))
	case errors.Is(err, errCannotTell):
		v.forget()
		v.refusal = nil
		empty.Problem = err.Error()
		if failed := v.publish(ctx, empty, nil, cluster.NoObjects); failed != nil {
			return failed
		}
		return errors.Join(err, v.beginUnsure(ctx, err))
	case isLasting(err):
		if !errors.Is(err, errNoRoom) {
			v.refusal = nil
		}
		goesOnBurying := v.refusal != nil && !v.refusal.lapses
		empty.Problem = err.Error()
		empty.Moved = empty.Moved || goesOnBurying // nobody will see whether keys move
		// Extracts that are not kept up must go, or they would keep rows that expire or are erased.
		v.forget()
		if failed := v.publish(ctx, empty, nil, cluster.NoObjects); failed != nil {
			v.refusal = nil
			return failed
		}
		if !goesOnBurying {
			if failed := v.lapse(ctx); failed != nil {
				v.refusal = nil
				return failed
			}
		}
	}
	return err
}

// keepUp is refresh for a topic that has room, as far as is known.
func (v *view) keepUp(ctx context.Context, began time.Time, audits bool) error {
	before := v.stored
	if err := v.catchUp(ctx); err != nil {
		if errors.Is(err, errNoRoom) {
			v.refusal = &refusal{live: v.live.Load(), until: time.Now().Add(lastingRetry), lapses: v.keys.captures && v.keys.hasOtherThan(0)}
		}
		v.forget() // a step may be half done
		return err
	}
	v.caughtUp.Store(&progress{v.stored, v.revision, began})
	if v.stored != before {
		v.seconds.Observe(time.Since(began).Seconds())
		if v.Ready != nil {
			v.Ready(v.topic)
		}
	}
	if err := v.tendFloor(ctx); err != nil || !audits {
		return err
	}
	return v.audit(ctx)
}

// tendRefused accounts for the events that leave, which takes no room for keys. So the topic can return when there is some.
func (v *view) tendRefused(ctx context.Context) error {
	if v.refusal.lapses {
		return nil
	}
	if err := v.adoptLayout(ctx); err != nil {
		return err
	}
	if err := v.openFloor(ctx); err != nil {
		return err
	}
	return v.tendFloor(ctx)
}

// enterTerm throws away what was kept before the setting was last switched off.
func (v *view) enterTerm(ctx context.Context) error {
	switch {
	case v.stored.Term > v.term:
		return catalog.ErrConflict // this view is about to be replaced
	case v.stored.Term < v.term:
		return v.publish(ctx, index.Latest{Term: v.term}, nil, cluster.NoObjects)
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
	r := &round{next: *v.stored, served: cmp.Or(v.served, v.stored)}
	next := &r.next
	if err := v.followTable(ctx, r); err != nil {
		return err
	}
	rebuilds := len(next.Folded) == 0
	if rebuilds {
		v.expected.Store(v.table.Root.Iceberg.Rows)
	}
	if rebuilds && len(v.pieces) == 0 {
		r.served = &index.Latest{Erased: next.Erased}
	}
	unread, err := v.files(ctx, func(n *index.Node) bool {
		return slices.ContainsFunc(n.Runs, func(run index.Run) bool { return run.End > v.keys.end(run.Partition) })
	})
	if err != nil {
		return err
	}
	hasLateRows := len(unread) > 0 && unread[0].unreadFromMs <= v.aheadMs()
	if rebuilds || hasLateRows {
		if err := v.settleFloor(ctx, next); err != nil {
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

	// A proposal that was read may have been dropped since. Its events come again.
	positions := v.table.Frontier().Positions()
	for id, position := range next.Folded {
		positions[id] = max(positions[id], position)
	}
	endReading := func() {
		r.hasReadAll = true
		next.Folded = positions
		next.Left = r.left
	}
	for b, err := range v.batchesOf(ctx, v.batches, unread, v.keys.end) {
		if b.isLast {
			endReading()
		}
		if err == nil {
			err = v.step(ctx, b.pieces, r)
		}
		if err != nil {
			return err
		}
	}
	endReading()
	for !r.isFinished {
		if err := v.step(ctx, nil, r); err != nil {
			return err
		}
	}
	v.expected.Store(0)
	return nil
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
	if item.Revision != v.stored.Revision || item.Revision != 0 && !bytes.Equal(item.Value, v.value) {
		v.forget()
		v.adopt(item)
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
		v.rules.overtaken = lateIn(v.floor.Overtakings)
	}
	v.keys = newKeys(v.stored.Ends, v.stored.DeletedMs)
	v.keys.kinds = v.storedKinds()
	stale, err := v.readStale(ctx)
	if err != nil {
		return err
	}
	var pieces []*piece
	var rows int64
	for _, e := range v.stored.Extracts {
		p := v.pieceOf(e, v.stored.Typing(e))
		p.outdated = e.Outdated || v.stored.IsOutdated()
		pieces = append(pieces, p)
		rows += e.Rows
	}
	v.expected.Store(rows)
	v.rules.stale = stale
	defer func() { v.rules.stale = nil }()
	for b, err := range v.inBatches(ctx, v.batches, pieces) {
		if err == nil {
			err = v.takeIn(ctx, b.pieces)
		}
		if err == nil {
			err = v.chargeKeys()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (v *view) isCompacted() bool {
	t := v.Topics.Current().ByID(v.topic)
	return t != nil && t.Config.Compacts()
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
	extract := v.pieces[v.audits%len(v.pieces)].extract
	return v.errands.with(ctx, extract.Size, func() error {
		_, err := v.readExtract(ctx, extract)
		return err
	})
}
