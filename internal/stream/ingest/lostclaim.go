package ingest

// A sequencer may claim an offer again and commit it while the writer is cut off. The writer then
// hears the Result, but never the Claim with the offsets. The committed entry has those too.

import (
	"context"
	"errors"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/sequence"
)

// recoverClaim turns errNoClaim into a success if the catalog tells each batch's offset. o is settled.
func (w *Writer) recoverClaim(running context.Context, o *offer) {
	if !errors.Is(o.err, errNoClaim) {
		return
	}
	ctx, cancel := context.WithTimeout(running, w.timeout())
	defer cancel()
	item, err := catalog.Get(ctx, w.cfg.Catalog, o.band.Key(o.result.Position))
	if err != nil || item.Revision == 0 {
		return // the entry may have been trimmed
	}
	entry, err := lane.DecodeBandItem(item)
	// A catalog that was rolled back may have another entry at that position.
	if err != nil || entry.Segment != o.upload.name || entry.Term != o.result.Term {
		return
	}
	outcomes, known := outcomesIn(entry, o.blocks)
	if !known {
		return
	}

	w.sequencers.mu.Lock()
	defer w.sequencers.unlock()
	o.committed = &sequence.Claim{Band: o.band, Segment: entry.Segment, Term: entry.Term, Encoded: item.Value, Outcomes: outcomes}
	o.err = nil
}

// outcomesIn fails unless every batch has got offsets, since an entry does not say why one has not.
func outcomesIn(entry *lane.BandEntry, blocks []*block) (outcomes []lane.Outcome, known bool) {
	for _, block := range blocks {
		runs := entry.Lane(block.lane.id).Runs
		var offered [lane.Slots]record.Offset
		for _, b := range block.Batches {
			outcomes = append(outcomes, lane.Outcome{Offset: runs[b.Slot].First + offered[b.Slot]})
			offered[b.Slot] += record.Offset(b.Count)
		}
		for slot, run := range runs {
			if run.End-run.First != offered[slot] {
				return nil, false
			}
		}
	}
	return outcomes, true
}
