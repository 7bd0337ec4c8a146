package fold

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A table with a long table.lag.ms is folded early once its tail has so many entries in
// all bands, or bytes in one. A union read must fold all of that tail while an engine waits.
const (
	maxTailEntries = 200_000
	maxTailBytes   = 2 * maxBatchBytes
)

// It is also folded once one lane has so many spills for it. Brokers refuse its producers
// at --max-backlog, by default four times that, which short flushes reach within the lag.
const maxTailSpills = 60

// growthTimeout bounds how long the band's other tables wait for noticeGrowth.
const growthTimeout = time.Second

// noticeGrowth makes due the tables whose tail has outgrown what the pacer expected, or holds up a deletion.
// It looks once in a defaultLag, and only at tables with a longer one.
//
// It is a hint. If it cannot tell, the tables' next rounds meet the error and report it.
func (b *band) noticeGrowth(ctx context.Context) {
	if !b.pacer.takeTurnToMeasure() {
		return
	}

	var queries []lane.Query
	var owners []*topic.Topic
	set := b.Topics.Current()
	for i := range lane.ID(index.BandLanes) {
		for _, tenant := range set.Tenants(b.id.FirstLane() + i) {
			t := tenant.Topic
			if b.pacer.restsLong(t) {
				seen := b.cursors[place{t.ID, tenant.Lane}].scanned
				queries = append(queries, lane.Query{Lane: tenant.Lane, Folded: lane.FoldedTo(tenant.Slots(), seen)})
				owners = append(owners, t)
			}
		}
	}
	if len(queries) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, growthTimeout)
	defer cancel()
	backlogs, err := lane.Log{Catalog: b.Catalog, Store: b.Store}.Backlogs(ctx, catalog.Latest, queries...)
	if err != nil {
		return
	}

	tails := map[*topic.Topic]struct{ lanes, entries, bytes int64 }{}
	for i, backlog := range backlogs {
		if backlog.Spills >= maxTailSpills {
			b.pacer.makeDue(owners[i].ID)
		}
		tail := tails[owners[i]]
		tail.lanes++
		tail.entries += backlog.Entries()
		tail.bytes += backlog.Bytes()
		tails[owners[i]] = tail
	}
	var resting []*topic.Topic
	for t, tail := range tails {
		entriesInAllBands := tail.entries * int64(len(t.Shares())) / tail.lanes
		if tail.bytes > maxTailBytes || entriesInAllBands > maxTailEntries {
			b.pacer.makeDue(t.ID)
		} else if tail.entries > 0 {
			resting = append(resting, t)
		}
	}
	b.noticeDeletions(ctx, resting)
}

// noticeDeletions makes due the tables that may have to lose events, since only those in files can go.
func (b *band) noticeDeletions(ctx context.Context, topics []*topic.Topic) {
	var ids []topic.ID
	for _, t := range topics {
		ids = append(ids, t.ID)
	}
	if len(ids) == 0 {
		return
	}
	roots, _, err := index.ReadRoots(ctx, b.Catalog, catalog.Latest, ids...)
	if err != nil {
		return
	}
	for i, t := range topics {
		isAwaited := b.Awaited != nil && b.Awaited(t.ID)
		if isAwaited || b.hasStartInTail(ctx, t, roots[i]) {
			b.pacer.makeDue(t.ID)
		}
	}
}

// hasStartInTail reports whether DeleteRecords is known to have passed the end of the band's files.
func (b *band) hasStartInTail(ctx context.Context, t *topic.Topic, root *index.Root) bool {
	starts, err := b.Index.Starts(ctx, root)
	if err != nil {
		return false
	}
	for i, start := range starts {
		partition := int32(i)
		if start == 0 || partition >= t.Partitions {
			continue
		}
		if id, _ := t.Place(partition); index.BandOf(id) != b.id {
			continue
		}
		end, err := b.Index.End(ctx, root, partition)
		if err != nil || start > end {
			return err == nil
		}
	}
	return false
}
