package repair

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/copies"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// past returns the newest value that the catalog's backups and its catalog log have
// of each key in a range.
func (r *run) past(ctx context.Context, keys catalog.Range) ([]catalog.Item, error) {
	return cataloglog.Search(ctx, envelopes{r.store}, r.cluster.Identity(), keys)
}

// pastOfBoth is past for the entries of bands, and for those that their lanes had before an upgrade.
func (r *run) pastOfBoth(ctx context.Context, ofBands, ofLanes catalog.Range) ([]catalog.Item, error) {
	items, err := r.past(ctx, ofBands)
	if err != nil {
		return nil, err
	}
	progress, err := cluster.ReadProgress(ctx, r.catalog)
	if err != nil || progress.Upgrade.From == 0 {
		return items, err
	}
	earlier, err := r.past(ctx, ofLanes)
	return append(items, earlier...), err
}

// searchEntries returns all that the backups and the catalog log have.
func (r *run) searchEntries(ctx context.Context) ([]catalog.Item, error) {
	items, err := r.pastOfBoth(ctx, catalog.Prefix(lane.BandPrefix), catalog.Prefix(lane.EntryPrefix))
	for _, item := range items {
		// One from before level 4 is no band's, and proves no claim.
		if e, err := lane.DecodeBandItem(item); err == nil {
			r.proofs.Add(e)
		}
	}
	return items, err
}

// envelopes is a Store whose objects are one envelope each. It reads steadily those
// that seem damaged, since a search passes over them without a word.
type envelopes struct{ inspect.Store }

func (s envelopes) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, name, r)
	if inspect.Damage(err) || err == nil && envelope.Verify(data) != nil {
		return s.Store.Get(inspect.Steadily(ctx), name, r)
	}
	return data, err
}

// pastEntries returns those of a lane that may have been in its lost spills, in no order.
//
// A search reads minutes of the catalog log, so all lanes that ask at once share
// one, and each asks again only when it has lost another spill.
func (t *tableAttempt) pastEntries(ctx context.Context, share topic.Share, tail *tail, known []*lane.Entry) ([]*lane.Entry, error) {
	id, lost := share.Lane, tail.lostSpills
	key := fmt.Sprint(share, lost[len(lost)-1].Extent)
	t.memory.mu.Lock()
	entries, searched := t.memory.recovered[key]
	t.memory.mu.Unlock()
	if searched {
		return entries, nil
	}
	items, err := t.entrySearch.Get(ctx)
	if err != nil {
		return nil, err
	}
	entries, err = id.EntriesIn(items)
	if err != nil {
		return nil, err
	}
	copied, err := t.readCopies(ctx, id, lost)
	if err != nil {
		return nil, err
	}
	for _, ofSpill := range copied {
		entries = append(entries, ofSpill...)
	}
	if len(copied) < len(lost) {
		isUnfolded := func(e *lane.Entry) bool { return e.Position > t.table.Root.Folded(id)+1 }
		h := newHistory(share, slices.Concat(entries, known), isUnfolded)
		if err := copies.FindEntries(ctx, t.store, &t.proofs, h.seeker(tail.checkpoint)); err != nil {
			return nil, err
		}
		entries = h.inOrder()
	}
	t.memory.mu.Lock()
	defer t.memory.mu.Unlock()
	t.memory.recovered[key] = entries
	return entries, nil
}

// readCopies returns the entries of those spills that have a sound copy. One that is too new for
// that may be too new for the catalog log as well, but its checkpoint's trimmed entries are still there.
func (r *run) readCopies(ctx context.Context, id lane.ID, spills []lane.Spill) (map[lane.Spill][]*lane.Entry, error) {
	var backedUp []lane.Spill
	for _, spill := range spills {
		backedUp = append(backedUp, cataloglog.CopyOf(spill))
	}
	sound, err := r.readSpills(ctx, backedUp)
	if err != nil {
		return nil, err
	}
	found := map[lane.Spill][]*lane.Entry{}
	for i, spill := range spills {
		entries, copied := sound[backedUp[i].Extent]
		if !copied {
			_, err = confirm(ctx, func(ctx context.Context) (err error) {
				entries, err = r.log.ReadTrimmedWith(ctx, id, spill)
				return err
			})
		}
		if err != nil {
			return nil, err
		}
		if len(entries) > 0 {
			found[spill] = entries
		}
	}
	return found, nil
}

// pastBlocks returns the blocks of a band's entries that have left the catalog, as
// far as their segments are still there. A busy lane is trimmed long before that ends.
func (t *tableAttempt) pastBlocks(ctx context.Context, band index.Band) (sources []*source, _ error) {
	entries, err := t.unsweptEntries(ctx)
	if err != nil {
		return nil, err
	}
	for _, share := range t.topic.Shares() {
		if index.BandOf(share.Lane) != band {
			continue
		}
		inTail := t.tails[share].entries
		trimmed := slices.DeleteFunc(slices.Clone(entries[share]), func(e *lane.Entry) bool {
			i, found := slices.BinarySearchFunc(inTail, e.Position, func(e *lane.Entry, p lane.Position) int { return cmp.Compare(e.Position, p) })
			// A restore gives positions anew, and keeps its own entries without the spans that had committed.
			return found && inTail[i].Block == e.Block && len(inTail[i].Spans) == len(e.Spans)
		})
		sources = append(sources, t.blocksOf(share, trimmed)...)
	}
	return sources, nil
}

// unsweptEntries returns the past entries of the topic's lanes whose segments are in the bucket.
// Each attempt finds them anew, since more have left the catalog by then.
func (t *tableAttempt) unsweptEntries(ctx context.Context) (map[topic.Share][]*lane.Entry, error) {
	if err := t.findingDonors.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.findingDonors.Release(1)
	if t.unswept != nil {
		return t.unswept, nil
	}
	segments, oldest := map[string]int64{}, cluster.NoObjects
	for object, err := range t.store.List(ctx, segment.Folder) {
		if err != nil {
			return nil, err
		}
		if chain.IsFence(object) {
			continue
		}
		segments[object.Name] = object.Size
		if generation, ours := cluster.GenerationOf(object.Name); ours {
			oldest = min(oldest, generation)
		}
	}
	histories, err := t.readHistories(ctx, oldest)
	if err != nil {
		return nil, err
	}
	earlier, err := t.earlierEntries.Get(ctx)
	if err != nil {
		return nil, err
	}

	isSwept := func(e *lane.Entry) bool {
		_, listed := copies.Listed(segments, e.Block.Segment)
		return !listed
	}
	t.unswept = map[topic.Share][]*lane.Entry{}
	for _, h := range histories {
		t.unswept[h.share] = slices.DeleteFunc(append(h.inOrder(), earlier[h.share.Lane]...), isSwept)
	}
	return t.unswept, nil
}

// readHistories returns those of the topic's shares, without gaps from its oldest damage on if the bucket can fill them.
func (t *tableAttempt) readHistories(ctx context.Context, oldestSegment cluster.Generation) (histories []*history, _ error) {
	items, err := t.entrySearch.Get(ctx)
	if err != nil {
		return nil, err
	}
	var seekers []copies.Seeker
	for share, tail := range t.tails {
		logged, err := share.Lane.EntriesIn(items)
		if err != nil {
			return nil, err
		}
		sinceMs := t.damagedSince(index.BandOf(share.Lane))
		h := newHistory(share, slices.Concat(logged, tail.entries), func(e *lane.Entry) bool { return e.TimeMs >= sinceMs })
		h.oldest = max(oldestSegment, generationMargin) - generationMargin
		histories = append(histories, h)
		seekers = append(seekers, h.seeker(tail.checkpoint))
	}
	return histories, copies.FindEntries(ctx, t.store, &t.proofs, seekers...)
}

// damagedSince returns a time before which no event was committed that a band must write again.
func (t *tableAttempt) damagedSince(band index.Band) int64 {
	sinceMs := int64(math.MaxInt64)
	for _, s := range t.chains[band] {
		if s.node == nil {
			return 0
		}
		if t.damagedIn(s) != "" {
			sinceMs = min(sinceMs, s.node.MinCommit)
		}
	}
	return sinceMs
}

// readEarlierEntries returns those that the last restore has kept, by lane.
func (r *run) readEarlierEntries(ctx context.Context) (map[lane.ID][]*lane.Entry, error) {
	entries, err := backup.EarlierEntries(ctx, envelopes{r.store}, r.cluster.Identity())
	byLane := map[lane.ID][]*lane.Entry{}
	for _, e := range entries {
		byLane[e.Lane] = append(byLane[e.Lane], e)
	}
	return byLane, err
}
