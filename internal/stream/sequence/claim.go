package sequence

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// An offer waits for a lane to load, a producer to be recalled or a topic to be recorded. After
// minObstacleWait and its writer's timeout, it goes on without the batches concerned, which are refused.
// It waits for maxObstacleWait if that holds up no others.
const (
	minObstacleWait = 700 * time.Millisecond
	maxObstacleWait = 5 * time.Second
)

// claimWaiting claims every offer that can be. One that cannot holds up only its own writer's.
func (t *tenure) claimWaiting() {
	for _, m := range t.members {
		for len(m.waiting) > 0 && t.tryClaim(m.waiting[0]) {
			m.waiting = slices.Delete(m.waiting, 0, 1)
		}
		if !t.lasts() {
			return
		}
		for _, o := range m.waiting {
			// Whatever still waits would make its writer's PUT wait too, and with it the segment's other
			// bands. So the writer is told to go on, and the claim is stored here later.
			if o.late {
				continue
			}
			o.late = true
			m.session.reply(&Deferred{Band: t.b.id, Segment: o.Segment})
			// Its reads run beside its PUT, and beside those of the offers before it.
			t.prepare(o)
		}
	}
}

// mayClaim reports whether the newest term is known to be this sequencer's, and is to go on.
func (t *tenure) mayClaim() bool {
	cutting := len(t.open) > 0 && t.open[len(t.open)-1].offer == nil
	return !cutting && t.resigning.IsZero()
}

// awaitEra has this broker do whatever keeps it from claiming in its era.
func (t *tenure) awaitEra() {
	if t.awaitingEra {
		return
	}
	t.awaitingEra = true
	t.spawn(func(ctx context.Context) func() {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		if _, err := t.s.cfg.Cluster.Era(ctx); err != nil {
			_ = backoff.Sleep(ctx, maxRetry)
		}
		return func() { t.awaitingEra = false }
	})
}

// tryClaim reports whether an offer has stopped waiting.
func (t *tenure) tryClaim(o *offer) bool {
	if o.inDoubt {
		if result := t.resolveInDoubt(o); result != nil {
			delete(t.offers, o.Segment)
			o.member.session.reply(result)
			return true
		}
	}
	// A writer that is likely to stall gets its claim only once it has stored, since
	// all later claims would wait for its upload.
	if o.inDoubt || !t.mayClaim() || !o.report.Stored && t.isLikelyToStall(o.member) {
		return false
	}
	// No claim is made between two eras, or in one that the catalog log lacks: a restore would not follow it.
	if _, open := t.s.cfg.Cluster.CurrentEra(); !open {
		t.awaitEra()
		return false
	}
	// A wrong time of day could never be taken back.
	now := t.s.cfg.Now()
	if now.IsZero() || !t.prepare(o) && !t.hasWaitedEnough(o) {
		return false
	}
	if err := t.claim(o, now.UnixMilli()); err != nil {
		// The lanes' state may be half changed, so the tenure ends, and the next loads it from the catalog.
		t.s.warn("cannot sequence a segment; loading the band again", "band", t.b.id, "error", err)
		o.member.session.reply(&Result{Band: t.b.id, Segment: o.Segment, Err: ErrUnavailable})
		t.startOver()
		return false
	}
	return true
}

// prepare starts whatever reads an offer needs, and reports whether there is nothing to wait for.
func (t *tenure) prepare(o *offer) bool {
	ready := true
	for i := range o.Blocks {
		l := t.lane(o.Blocks[i].Lane)
		recorded := t.prepareTopics(l, o.blocks[i].slots)
		inMemory := t.s.cfg.Topics.Current().Dead(l.id) && !l.loaded || t.prepareProducers(l, &o.Blocks[i], &o.blocks[i])
		o.blocks[i].ready = recorded && inMemory
		ready = ready && o.blocks[i].ready
	}
	return ready
}

func (t *tenure) hasWaitedEnough(o *offer) bool {
	waited := time.Since(o.arrived)
	if waited >= maxObstacleWait {
		return true
	}
	// An obstacle that has outlasted one offer's timeout does not hold up the next again.
	timeout := minObstacleWait + o.member.record.timeout()
	for i := range o.Blocks {
		if !o.blocks[i].ready && max(waited, t.lane(o.Blocks[i].Lane).hinderedFor()) < timeout {
			return false
		}
	}
	return slices.ContainsFunc(o.member.waiting, t.couldAddAny)
}

// hinderedFor returns how long the lane's reads have been failing, or its topics have been awaited.
func (l *laneState) hinderedFor() (longest time.Duration) {
	for _, since := range [...]time.Time{l.failingSince, l.unrecordedSince} {
		if !since.IsZero() {
			longest = max(longest, time.Since(since))
		}
	}
	return longest
}

// couldAddAny reports whether some batch of an offer has nothing to wait for.
func (t *tenure) couldAddAny(o *offer) bool {
	for i := range o.Blocks {
		obstacles := t.obstaclesOf(o, i)
		if slices.ContainsFunc(o.Blocks[i].Batches, func(b lane.Batch) bool { return obstacles.refusal(&b) == nil }) {
			return true
		}
	}
	return false
}

// obstacles are the reasons for which a sequencer refuses batches of one block, whatever their numbers.
type obstacles struct {
	vacated, unavailable, behind lane.SlotSet
	unrecalled                   []record.ProducerID // in order
}

func (t *tenure) obstaclesOf(o *offer, i int) obstacles {
	l, slots := t.lane(o.Blocks[i].Lane), o.blocks[i].slots
	found := obstacles{unavailable: slots &^ l.recorded, behind: slots & l.behind}
	if !l.loaded {
		found.unavailable = slots
	}
	found.vacated = slots & t.s.cfg.Topics.Current().Unclaimed(l.id)
	found.unrecalled = o.blocks[i].unrecalled
	return found
}

func (o *obstacles) any() bool {
	return o.vacated|o.unavailable|o.behind != 0 || len(o.unrecalled) > 0
}

func (o *obstacles) refusal(b *lane.Batch) error {
	_, unrecalled := slices.BinarySearch(o.unrecalled, b.Producer)
	switch {
	case o.vacated.Has(b.Slot):
		return topic.ErrNotFound
	case o.unavailable.Has(b.Slot) || unrecalled:
		return ErrUnavailable
	case o.behind.Has(b.Slot):
		return ErrBehind
	}
	return nil
}

// claim gives an offer the next position. It has just been prepared.
func (t *tenure) claim(o *offer, nowMs int64) error {
	// A band's time never falls, though the last sequencer's clock may have been ahead of this one's.
	nowMs = max(nowMs, t.tip().TimeMs)
	claim := &Claim{Band: t.b.id, Segment: o.Segment, Term: t.opener.Position, Outcomes: make([]lane.Outcome, o.batches)}
	// A block is never rewritten. So a batch that must not be stored is marked here, and the entry has readers skip it.
	for _, i := range o.report.Withdrawn {
		if i >= 0 && int(i) < o.batches {
			claim.Outcomes[i].Err = lane.ErrWithdrawn
		}
	}
	writers := t.admitUnsequenced(o, claim.Outcomes)

	// Each lane is sequenced on a state that includes the open claims. So this claim need not wait
	// for their commits, but is void if one of them is cut. tentative can then undo it.
	tentative := lane.NewTentative()
	entries := make([]*lane.Entry, len(o.Blocks))
	rest := claim.Outcomes
	for i := range o.Blocks {
		block, obstacles := o.Blocks[i].Offer, t.obstaclesOf(o, i)
		outcomes := rest[:len(block.Batches)]
		rest = rest[len(block.Batches):]
		var refusals map[int]error
		if obstacles.any() || len(o.report.Withdrawn) > 0 || len(o.Blocks[i].Unsequenced) > 0 {
			block.Batches, refusals = withdraw(block.Batches, &obstacles, outcomes)
		}
		l := t.lane(o.Blocks[i].Lane)
		t.s.memory.ration(l, &block)
		entries[i] = tentative.Sequence(l.state, &block, o.blocks[i].recalled(l), nowMs, outcomes)
		// Sequencing knew only that these were withdrawn. Their producers are told the reason.
		for j, err := range refusals {
			outcomes[j] = lane.Outcome{Offset: -1, Err: err}
		}
		t.noteHeld(l, outcomes)
	}

	entry, err := t.tip().Claim(uint64(t.era), o.Segment, nowMs, entries)
	if err != nil {
		return err
	}
	// The claim also says how far the band is committed. From that a restore can tell
	// that an earlier segment is lost, and was not merely never stored.
	entry = entry.Witnessing(t.committed.Position).WithWriters(writers)
	e := &openEntry{entry: entry, tentative: tentative, offer: o, claim: claim, withdrawn: len(o.report.Withdrawn)}
	if err := t.extend(e); err != nil {
		return err
	}
	t.s.cfg.Witness.Claimed(entry)
	claim.Encoded = entry.Encode()
	o.open = e
	o.member.session.reply(claim)
	t.s.metrics.claims.Inc()
	return nil
}

// withdraw returns a copy of batches in which those are withdrawn that meet an obstacle, with
// the reason for each. So are those whose outcomes have an error already.
func withdraw(batches []lane.Batch, obstacles *obstacles, outcomes []lane.Outcome) ([]lane.Batch, map[int]error) {
	batches = slices.Clone(batches) // the writer shares them
	refusals := map[int]error{}
	for i := range batches {
		err := obstacles.refusal(&batches[i])
		if err == nil && batches[i].Producer == record.NoProducer {
			err = outcomes[i].Err // one with a producer may turn out to be a retry
		}
		if err != nil {
			refusals[i] = err
		}
		batches[i].Withdrawn = batches[i].Withdrawn || err != nil || outcomes[i].Err != nil
	}
	return batches, refusals
}

// extend moves the tentative state past an entry.
func (t *tenure) extend(e *openEntry) error {
	// An entry belongs to every lane of its band, with a block for it or without.
	// That keeps each lane's positions dense.
	for i := range t.lanes {
		l := &t.lanes[i]
		if err := e.tentative.Apply(l.state, e.entry.Lane(l.id)); err != nil {
			return err
		}
		if l.loaded {
			t.s.memory.recount(&l.producers, int64(l.state.Producers()))
		}
	}
	e.made = time.Now()
	t.open = append(t.open, e)
	return nil
}
