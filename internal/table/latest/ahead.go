package latest

// Letting rows leave while the table still lacks earlier events, as behind an open transaction.
//
// An event that leaves must bury its key's earlier rows. Those that are not folded yet have their offsets already, so
// they are read from their lanes. That costs a topic a floor with a root for good, and so it first waits for the fold.
//
// Invariant: a view takes in no row from up to its floor's AheadMs, unless the floor has the table's root.

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/fold"
)

const (
	// maxFoldWait is how old an unfolded event may be, and still keep later rows from leaving.
	maxFoldWait = 15 * time.Second
	// unfoldedBytes is for reading such events, in all topics together.
	unfoldedBytes = 2 * maxBatchBytes
	// lanesAtOnce bounds one read of the catalog.
	lanesAtOnce = 64
)

// A lack is the first event of a lane that a table does not have.
type lack struct {
	share  topic.Share
	fromMs int64
}

func queryFor(share topic.Share, root *index.Root) lane.Query {
	return lane.Query{Lane: share.Lane, Folded: lane.FoldedTo(share.Slots(), root.Folded(share.Lane))}
}

// lacks returns those of a root that has just been read at a revision.
func (k *Keeper) lacks(ctx context.Context, t *topic.Topic, root *index.Root, at catalog.Revision) (lacks []lack, _ error) {
	log := lane.Log{Catalog: k.Catalog, Store: k.Store}
	for shares := range slices.Chunk(t.Shares(), lanesAtOnce) {
		var queries []lane.Query
		for _, share := range shares {
			queries = append(queries, queryFor(share, root))
		}
		backlogs, err := log.Backlogs(ctx, at, queries...)
		if err != nil {
			return nil, err
		}
		for i, b := range backlogs {
			if b.Offsets() > 0 {
				lacks = append(lacks, lack{shares[i], b.First.TimeMs})
			}
		}
	}
	return lacks, nil
}

// readLacks sets v.lackedMs if a clearance is due. It comes first, since a round may outlast the table's revision.
func (v *view) readLacks(ctx context.Context) error {
	v.lackedMs = nil
	t := v.Topics.Current().ByID(v.topic)
	if t == nil || !index.NeedsFloor(t) || !v.isClearanceDue() {
		return nil
	}
	lacks, err := v.lacks(ctx, t, v.table.Root, v.revision)
	if err != nil {
		return err
	}
	lackedMs := int64(math.MaxInt64)
	for _, l := range lacks {
		lackedMs = min(lackedMs, l.fromMs)
	}
	v.lackedMs = &lackedMs
	return nil
}

// clearable returns the table's files whose rows may leave, and the AheadMs that a floor must have for that.
// Of the files that are later than an event which the table lacks, it has only those that are wanted.
func (v *view) clearable(ctx context.Context, lackedMs int64, wanted map[string]bool) (_ []*index.Node, aheadMs int64, _ error) {
	files, err := v.filesOf(ctx, v.table.Root)
	if err != nil {
		return nil, 0, err
	}

	// The floor's lasts until the table has all events up to it.
	if v.aheadMs() >= lackedMs {
		aheadMs = v.aheadMs()
	}
	if lackedMs < time.Now().Add(-maxFoldWait).UnixMilli() {
		for _, file := range files {
			if wanted[file.Object] && file.MaxCommit >= lackedMs {
				aheadMs = max(aheadMs, file.MaxCommit)
			}
		}
	}
	isHeld := func(n *index.Node) bool { return n.MaxCommit >= lackedMs && n.MaxCommit > aheadMs }
	return slices.DeleteFunc(files, isHeld), aheadMs, nil
}

func (v *view) aheadMs() int64 {
	if v.floor == nil {
		return 0
	}
	return v.floor.AheadMs
}

// readRoot returns the table's newest, and touches nothing of the view.
func (v *view) readRoot(ctx context.Context) (*index.Root, catalog.Revision, error) {
	read, err := v.Catalog.Read(ctx, catalog.Latest, catalog.Key(index.RootKey(v.topic)))
	if err != nil {
		return nil, 0, err
	}
	root, err := index.DecodeRoot(read.First(0))
	return root, read.Revision, err
}

// scanLate shows visit the events up to a commit time that the burial's root may lack, whether they are folded by now or not.
func (b *burial) scanLate(ctx context.Context, untilMs int64, visit func(sighting)) error {
	v := b.view
	t := v.Topics.Current().ByID(v.topic)
	if t == nil {
		return topic.ErrNotFound
	}
	root, at, err := v.readRoot(ctx)
	if err != nil {
		return err
	}
	lacks, err := v.lacks(ctx, t, root, at)
	if err != nil {
		return err
	}
	for _, l := range lacks {
		if l.fromMs > untilMs {
			continue
		}
		if err := b.scanLane(ctx, l.share, untilMs, visit); err != nil {
			return err
		}
	}

	// This comes last, so whatever had left its lane by its turn is here.
	if root, _, err = v.readRoot(ctx); err != nil {
		return err
	}
	files, err := v.filesOf(ctx, root)
	if err != nil {
		return err
	}
	return b.scan(ctx, upTo(without(files, b.files), untilMs), visit)
}

// scanLane is scanLate for the unfolded events of one lane.
func (b *burial) scanLane(ctx context.Context, share topic.Share, untilMs int64, visit func(sighting)) error {
	v := b.view
	root, at, err := v.readRoot(ctx)
	if err != nil {
		return err
	}
	tails, err := lane.Log{Catalog: v.Catalog, Store: v.Store}.Tails(ctx, at, queryFor(share, root))
	if err != nil {
		return err
	}
	entries := tails[0].Entries
	for len(entries) > 0 && entries[len(entries)-1].TimeMs > untilMs {
		entries = entries[:len(entries)-1]
	}
	if len(entries) == 0 {
		return nil
	}

	// Every transaction counts, since burying an offset that turns out to be a hole does no harm.
	job := fold.Job{Topic: v.topic, Fates: txn.Fates{}, Sources: []fold.Source{{Share: share, After: root.Folded(share.Lane), Entries: entries}}}
	fold.AddTickets(job.Fates, job.Sources)
	for ticket := range job.Fates {
		job.Fates[ticket] = lane.Committed
	}
	for file, err := range v.encoder.Files(ctx, job) {
		if err != nil {
			return err
		}
		if err := b.scanFile(ctx, file.Data, file.Info, visit); err != nil {
			return err
		}
	}
	return nil
}

// scanFile is scan for a file in memory.
func (b *burial) scanFile(ctx context.Context, data []byte, info tablefile.Info, visit func(sighting)) error {
	if info.Rows == 0 {
		return nil
	}
	p := &piece{object: "unfolded events", rows: info.Rows}
	if err := p.open(data); err != nil {
		return err
	}
	sightings, _, err := b.view.sight(ctx, b.rules, p)
	for _, s := range sightings {
		visit(s)
	}
	return err
}
