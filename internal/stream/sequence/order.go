package sequence

// The order of batches that have no sequence numbers. lane/writers.go has the rule.

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// A seat is the place of one lane's writer for one audience.
type seat struct {
	audience lane.Audience
	lane     lane.ID
}

// noteTake keeps a Take for the next claim. Only seats that exist are kept, which bounds them.
func (t *tenure) noteTake(from *session, take *Take) {
	tip := t.tip()
	for _, id := range take.Lanes {
		writer := tip.Writers.Of(take.Audience, id)
		if writer == Nobody || writer == take.Broker || take.Broker < 0 {
			continue
		}
		if t.takes == nil {
			t.takes = map[seat]*Take{}
		}
		t.takes[seat{take.Audience, id}] = take
	}
	taken := &Taken{ID: take.ID}
	// An opener that is not committed can be cut itself, and its position used for another term.
	if t.mayClaim() {
		taken.Tip = Tip{Term: tip.Term, Position: tip.Position}
	}
	from.reply(taken)
}

// admitUnsequenced returns the band's writers as they are after o's claim, which is about to be made.
// It sets the outcome of each batch that may not be stored.
func (t *tenure) admitUnsequenced(o *offer, outcomes []lane.Outcome) lane.Writers {
	previous := t.tip()
	hasUnsequenced := slices.ContainsFunc(o.Blocks, func(b Block) bool { return len(b.Unsequenced) > 0 })
	if !hasUnsequenced && len(t.takes) == 0 {
		return previous.Writers
	}
	writers := slices.Clone(previous.Writers) // an entry never changes
	position := previous.Position + 1
	for s, take := range t.takes {
		writers.Take(s.lane, take.Broker, lane.Arrival{Audience: s.audience, Seen: take.Seen, Routed: true}, position)
	}
	clear(t.takes)

	for i := range o.Blocks {
		block := &o.Blocks[i]
		for _, b := range block.Unsequenced {
			// A Tip may name an entry that was not committed. A cut gives that position to
			// another, so it counts only within its term.
			if b.Tip.Term == previous.Term {
				b.Seen = max(b.Seen, b.Tip.Position)
			}
			if err := writers.Admit(block.Lane, o.Broker, b.Arrival, position); err != nil {
				outcomes[b.Index].Err = err
			}
		}
		outcomes = outcomes[len(block.Batches):]
	}
	return writers
}

// namesOnlyUnsequenced reports whether each of the block's Unsequenced is one of its batches, and has no producer.
func (b *Block) namesOnlyUnsequenced() bool {
	for _, u := range b.Unsequenced {
		if u.Index < 0 || int(u.Index) >= len(b.Batches) || b.Batches[u.Index].Producer != record.NoProducer {
			return false
		}
	}
	return true
}
