package sequence

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
)

const (
	// idleTenureLife is how long the state of an unused band stays in memory.
	idleTenureLife = 2 * time.Minute
	// offerLife is longer than any writer waits for a Result.
	offerLife = 30 * time.Second
)

// A tenure is one broker's unbroken run of terms in a band, all of one era.
//
// Invariants:
//
//   - committed is in the catalog, and is this tenure's own. open follows on from it, with no gap.
//   - Every lane's state is at the end of open.
//   - An opener can only be the last of open, since no claim is issued until it is committed.
type tenure struct {
	s   *Sequencer
	b   *band
	era cluster.Era
	// spawn runs a task beside the band's goroutine. What that returns is run on it, unless the tenure has ended.
	spawn  func(task func(context.Context) (then func()))
	cancel context.CancelFunc

	firstTerm lane.Position
	opener    *lane.BandEntry // of the newest term that is committed
	committed *lane.BandEntry
	history   history
	open      []*openEntry

	members []*member
	offers  map[string]*offer // by segment: all that wait for a claim, or are open
	lanes   [lane.BandLanes]laneState
	takes   map[seat]*Take // for the next claim

	began, lastOffer, lastProgress time.Time
	// No writer is blamed before graceUntil, since this broker has been held up itself.
	graceUntil  time.Time
	slowCuts    []time.Time // the recent ones
	awaitingEra bool
	// stallingSince is zero unless this broker stalls beside one of its writers.
	stallingSince time.Time

	loader
	sender
	gap
	handover
	checkpointer
}

// An openEntry is a claim or an opener that is not known to be committed.
type openEntry struct {
	entry     *lane.BandEntry
	tentative *lane.Tentative
	made      time.Time
	// encoded is set once the entry is ready to be committed. Nothing about it changes after that.
	encoded []byte
	lean    *lane.BandEntry // what that holds, unless it is entry
	oldest  cluster.Generation

	// The rest is of a claim.
	offer     *offer
	claim     *Claim
	late      lateClaim
	withdrawn int // how many batches the writer had withdrawn by then
	// unjudgedSince is when it began to wait for a judgement by newer rights, or zero.
	unjudgedSince time.Time
}

func newTenure(running context.Context, b *band, era cluster.Era, stored *lane.BandLog) *tenure {
	ctx, cancel := context.WithCancel(running)
	opener := stored.Newest()
	t := &tenure{
		s: b.s, b: b, era: era, cancel: cancel,
		firstTerm: opener.Position, opener: opener, committed: opener,
		history: newHistory(stored), offers: map[string]*offer{},
		began: time.Now(), lastOffer: time.Now(), lastProgress: time.Now(),
		gap: gap{lastPauseRequest: opener.Revision}, // earlier ones were for another sequencer
	}
	t.spawn = func(task func(context.Context) func()) {
		b.s.tasks.Go(func() { t.post(task(ctx)) })
	}
	t.beginLanes(stored)
	t.noteCheckpoints(&stored.Checkpoints)
	t.noteTail(stored.Entries)
	t.announce(opener)
	return t
}

// newLastTenure is for a band whose topics are all deleted. It only tells writers so.
func newLastTenure(b *band) *tenure {
	last := &lane.BandEntry{Band: b.id, Position: lastTerm}
	return &tenure{s: b.s, b: b, cancel: func() {}, firstTerm: lastTerm, opener: last, committed: last, lastOffer: time.Now()}
}

// post has the band's goroutine call do, unless the tenure has ended by then.
func (t *tenure) post(do func()) {
	t.b.post(func() {
		if t.lasts() {
			do()
		}
	})
}

func (t *tenure) lasts() bool { return t.b.tenure == t }

// release is for a tenure that has ended.
func (t *tenure) release() {
	t.cancel()
	for i := range t.lanes {
		t.s.memory.recount(&t.lanes[i].producers, 0)
	}
	t.endOverdraft()
	t.s.tidyClaims()
}

// isBusy reports whether any writer waits for an answer.
func (t *tenure) isBusy() bool { return len(t.offers) > 0 || len(t.open) > 0 }

// tip returns the last entry, committed or not.
func (t *tenure) tip() *lane.BandEntry {
	if len(t.open) == 0 {
		return t.committed
	}
	return t.open[len(t.open)-1].entry
}

// advance does all that has become possible or due. Any step may end the tenure.
func (t *tenure) advance() {
	if t.isSpent() {
		t.startOver()
		return
	}
	if t.firstTerm == lastTerm {
		return
	}
	// The order lets an offer go as far as it can in one pass: a cut clears the way,
	// then come claims, their storing, and the commit.
	steps := [...]func(*tenure){
		(*tenure).handOverIfStalling, (*tenure).considerHandover, (*tenure).dismissStale, (*tenure).cutIfHeldUp, (*tenure).claimWaiting,
		(*tenure).storeLateClaims, (*tenure).startOverIfRevoked, (*tenure).sendReady, (*tenure).reportStalls,
		(*tenure).watchSpills, (*tenure).maintain, (*tenure).reviewLanes, (*tenure).shedLanes,
	}
	for _, step := range steps {
		if t.lasts() {
			step(t)
		}
	}
}

// isSpent reports whether the tenure is of no more use.
func (t *tenure) isSpent() bool {
	if time.Since(t.lastOffer) > idleTenureLife && !t.checkpointing && !t.awaitsTables() {
		return true
	}
	era, _ := t.s.cfg.Cluster.CurrentEra()
	stuck := len(t.open) > 0 && time.Since(t.open[0].made) > offerLife
	return t.firstTerm != lastTerm && (era != t.era || stuck)
}

// dismissStale lets go of writers that have vanished with their Links open.
func (t *tenure) dismissStale() {
	stale := func(m *member) bool { return len(m.waiting) > 0 && time.Since(m.waiting[0].arrived) > offerLife }
	if i := slices.IndexFunc(t.members, stale); i >= 0 {
		t.dismiss(t.members[i])
	}
}
