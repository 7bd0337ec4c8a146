package fold

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// maxPending is how many of a band's files may wait for a table's commit. It
// keeps a table that cannot commit from filling the catalog.
const maxPending = 16

// A table is one topic's part in a round.
type table struct {
	*topic.Topic
	shares []topic.Share // in this band
	dueAt  time.Duration

	state   *index.Table
	sources []Source
	more    bool // there are entries beyond sources
	failed  bool
}

// findEntries finds what there is to fold for the tables whose turn it is.
func (b *band) findEntries(ctx context.Context) ([]*table, error) {
	b.noticeGrowth(ctx)
	tables, err := b.awake(ctx, b.due())
	if len(tables) == 0 {
		return nil, err
	}

	// One read tells where each table's files and proposals end. The lanes are then read at its revision.
	var ranges []catalog.Range
	for _, t := range tables {
		if b.known[t.ID] == nil {
			b.known[t.ID] = &index.Table{ID: t.ID}
		}
		ranges = append(ranges, b.known[t.ID].BandRanges(b.id)...)
	}
	view, err := b.Catalog.Read(ctx, catalog.Latest, ranges...)
	if err != nil {
		return nil, err
	}
	var readers []reader
	each := len(ranges) / len(tables)
	for i, t := range tables {
		known := b.known[t.ID]
		t.state, err = known.Redecode(ctx, b.Catalog, view.Revision, view.Ranges[i*each:][:each])
		if err != nil {
			b.giveUp(ctx, t, err)
			continue
		}
		known.Layout = t.state.Layout
		known.LayoutRevision = t.state.LayoutRevision
		frontier := t.state.Frontier()
		t.failed = len(frontier.Pending) >= maxPending
		if t.failed {
			continue
		}
		for _, share := range t.shares {
			at := place{t.ID, share.Lane}
			cursor := b.cursors[at]
			// The catalog is believed, since another Folder may have gone on, or a proposal been dropped.
			if folded := frontier.Folded(share.Lane); folded != cursor.folded {
				cursor.folded = folded
				cursor.scanned = folded
			}
			cursor.committed = cursor.folded == t.state.Root.Folded(share.Lane)
			if cursor.stuck <= cursor.folded {
				cursor.stuck = 0
			}
			b.cursors[at] = cursor
			readers = append(readers, reader{t, share, cursor})
		}
	}
	return tables, b.readTails(ctx, view.Revision, readers)
}

// due returns the band's tables that were not caught up in their current interval.
func (b *band) due() (tables []*table) {
	set, now := b.Topics.Current(), b.pacer.clock()
	b.pacer.forgetDeleted(set)
	maps.DeleteFunc(b.known, func(id topic.ID, _ *index.Table) bool { return set.ByID(id) == nil })
	maps.DeleteFunc(b.cursors, func(at place, _ laneCursor) bool { return set.ByID(at.topic) == nil })
	byID := map[topic.ID]*table{}
	for i := range lane.ID(index.BandLanes) {
		for _, tenant := range set.Tenants(b.id.FirstLane() + i) {
			t := byID[tenant.Topic.ID]
			if t == nil {
				t = &table{Topic: tenant.Topic, dueAt: now}
				byID[t.ID] = t
				if b.folds(t.ID) && b.pacer.isDue(t.Topic, len(set.All()), now) {
					tables = append(tables, t)
				}
			}
			t.shares = append(t.shares, tenant.Share)
		}
	}
	b.tables = len(byID)
	return tables
}

// awake leaves out the tables that are known to have everything. It makes an idle
// band cost one small read, and an idle table in a busy band nothing more. A band with no idle table saves that read.
func (b *band) awake(ctx context.Context, tables []*table) ([]*table, error) {
	if len(tables) == 0 || b.allBusy {
		return tables, nil
	}
	newest, err := lane.Log{Catalog: b.Catalog}.ReadNewest(ctx, b.id)
	if damaged(err) {
		return tables, nil // the entries before it can still be folded, and the round reports it
	}
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(tables, func(t *table) bool {
		idle := true
		for _, share := range t.shares {
			at := place{t.ID, share.Lane}
			cursor := b.cursors[at]
			scannedAll := newest == nil || cursor.skipTo(newest.Lane(share.Lane), share.Slots())
			b.cursors[at] = cursor
			idle = idle && scannedAll && cursor.committed
		}
		if idle {
			b.pacer.caughtUp(t)
		}
		return idle
	}), nil
}

// skipTo moves c on to a lane's newest entry if the slots still end where they did, and reports whether c is there.
func (c *laneCursor) skipTo(newest *lane.Entry, slots lane.SlotSet) bool {
	offsets := newest.End(slots)
	if offsets == c.offsets && c.counted <= c.scanned {
		c.scanned = max(c.scanned, newest.Position)
	}
	c.offsets = offsets
	c.counted = newest.Position
	return c.scanned >= newest.Position
}

// A reader is one table's wish for the next entries of one lane.
type reader struct {
	table *table
	share topic.Share
	laneCursor
}

// queries lets the readers of a lane share a query, unless one is so far behind
// that the others would get nothing from it. No query asks for more than most entries.
func queries(readers []reader, most int) (qs []lane.Query, served [][]reader) {
	slices.SortFunc(readers, func(a, b reader) int {
		return cmp.Or(cmp.Compare(a.share.Lane, b.share.Lane), cmp.Compare(a.scanned, b.scanned))
	})
	reach := lane.Position(min(most, roundEntries) / 2)
	for _, r := range readers {
		if n := len(qs); n == 0 || qs[n-1].Lane != r.share.Lane || r.scanned > served[n-1][0].scanned+reach {
			qs = append(qs, lane.Query{Lane: r.share.Lane, Folded: lane.FoldedTo(0, 0)})
			served = append(served, nil)
		}
		q := &qs[len(qs)-1]
		for _, slot := range r.share.Partitions() {
			q.Folded[slot] = r.scanned
		}
		q.Limit = max(q.Limit, min(entryLimit(r.table.Topic), most))
		served[len(qs)-1] = append(served[len(qs)-1], r)
	}
	return qs, served
}

// affordableQueries takes room for all that its queries could return. It never
// waits for that, or bands that are on time would wait for those that are not.
func (b *band) affordableQueries(readers []reader) (qs []lane.Query, served [][]reader) {
	// A costly table's rounds are long, and it would keep the room from the others.
	for most := maxRoundEntries; most > minRoundEntries && !b.isCostly(); most /= 2 {
		qs, served = queries(readers, most)
		var wanted int64
		for _, q := range qs {
			wanted += int64(max(0, q.Limit-minRoundEntries))
		}
		if b.entries.TryAcquire(wanted) {
			b.heldEntries = wanted
			return qs, served
		}
	}
	return queries(readers, minRoundEntries)
}

// keepEntries gives back all of the round's room but n entries.
func (b *band) keepEntries(n int64) {
	n = min(n, b.heldEntries)
	b.entries.Release(b.heldEntries - n)
	b.heldEntries = n
}

func (b *band) releaseEntries() { b.keepEntries(0) }

// readTails gives each table its sources, as of the revision of its state.
func (b *band) readTails(ctx context.Context, at catalog.Revision, readers []reader) error {
	qs, served := b.affordableQueries(readers)
	if len(qs) == 0 {
		return nil
	}
	log := lane.Log{Catalog: b.Catalog, Store: b.Store}
	tails, err := log.Tails(ctx, at, qs...)
	if err != nil && !damaged(err) {
		return err
	}
	// One lane's damage must not stop the others, so then each is read by itself.
	oneByOne := err != nil
	cutoffs := map[*table]int64{}
	var held int64
	for i, q := range qs {
		if oneByOne {
			tails, err = log.Tails(ctx, at, q)
			if damaged(err) {
				b.faults.Inc()
				b.Logger.Error("cannot read a lane's entries; its tables stay behind", "lane", q.Lane, "error", err)
				if b.Damaged != nil {
					b.Damaged(q.Lane)
				}
				continue
			}
			if err != nil {
				return err
			}
		}
		tail := cutTail(tails[min(i, len(tails)-1)], q.Limit)
		held += int64(max(0, len(tail.Entries)-minRoundEntries))
		for _, r := range served[i] {
			b.take(r, tail, cutoffs)
		}
	}
	b.keepEntries(held)
	for t, cutoffMs := range cutoffs {
		for i := range t.sources {
			s := &t.sources[i]
			s.Entries = slices.DeleteFunc(s.Entries, func(e *lane.Entry) bool { return e.TimeMs > cutoffMs })
		}
	}
	return nil
}

// cutTail keeps to a limit exactly. A tail ends where a spill does, which may be far beyond.
func cutTail(tail lane.Tail, limit int) lane.Tail {
	if len(tail.Entries) > limit {
		tail.Entries = tail.Entries[:limit]
		tail.Through = tail.Entries[limit-1].Position
		tail.More = true
	}
	return tail
}

// take gives a reader its part of a tail. If the tail was cut short, the table's
// other lanes must stop at the same time, its cutoff, or the hours of a backlog
// would be mixed in the table's files, and could be neither merged nor expired.
func (b *band) take(r reader, tail lane.Tail, cutoffs map[*table]int64) {
	source := Source{Share: r.share, After: r.folded}
	for _, e := range tail.Entries {
		if e.Position > r.scanned && e.Filled()&r.share.Slots() != 0 && (r.stuck == 0 || e.Position <= r.stuck) {
			source.Entries = append(source.Entries, e)
		}
	}
	t := r.table
	if len(source.Entries) == 0 {
		t.more = t.more || tail.More && tail.Through > r.scanned
		r.scanned = max(r.scanned, tail.Through)
		b.cursors[place{t.ID, r.share.Lane}] = r.laneCursor
		return
	}
	t.sources = append(t.sources, source)
	if tail.More && r.stuck == 0 {
		lastMs := tail.Entries[len(tail.Entries)-1].TimeMs
		if cutoffMs, set := cutoffs[t]; !set || lastMs < cutoffMs {
			cutoffs[t] = lastMs
		}
		t.more = true
	}
}
