package group

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/state/txn"
)

// A toldLedger has the fates that a test gives it. All others are undecided.
type toldLedger struct {
	mu    sync.Mutex
	begun uint64
	fates txn.Fates
	away  bool
}

func (l *toldLedger) Resolve(_ context.Context, _ txn.Position, fates txn.Fates) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.away {
		return txn.ErrUnavailable
	}
	for t := range fates {
		if fate, decided := l.fates[t]; decided {
			fates[t] = fate
		}
	}
	return nil
}

func (*toldLedger) Awaited(lane.Ticket, txn.Scope) {}

func (l *toldLedger) begin() *txn.Producer {
	l.begun++
	return &txn.Producer{Name: "x", Owner: 1, Number: l.begun, ChangedAt: txn.Position(l.begun)}
}

func (l *toldLedger) end(p *txn.Producer, fate lane.Fate) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fates[p.Ticket()] = fate
}

func (l *toldLedger) setAway(away bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.away = away
}

func (w *world) tryStaging(b *broker, in *txn.Producer, who membership.Caller, at int64) error {
	each, err := b.carryOut(w.Context(), "g", Commit{In: in, Caller: who, Offsets: offsetIn(0, at), Connection: b.connect(), Arrived: time.Now()})
	if err != nil {
		return err
	}
	return each[0]
}

// transact stages an offset for t0 in a transaction of its own, and ends that.
func (w *world) transact(b *broker, who membership.Caller, at int64, fate lane.Fate) {
	w.Helper()
	in := w.ledger.begin()
	w.expectOutcome(w.tryStaging(b, in, who, at), nil)
	w.ledger.end(in, fate)
}

func TestAnAbortedOffsetDoesNotPassForOneThatWasStored(t *testing.T) {
	for name, shares := range map[string][][]int32{"nobody's": {{1}, {2}}, "another's": {{1}, {0}}} {
		for _, how := range []string{"in a transaction", "plainly"} {
			t.Run(name+" "+how, func(t *testing.T) {
				simulate(t, func(w *world) {
					b := w.start(sighted)
					members := w.shareOut(b, []int32{0, 1}, []int32{2})
					w.transact(b, members[0], 5, lane.Committed)
					w.transact(b, members[0], 10, lane.Aborted)
					w.shareAmong(b, members, shares...)
					if how == "plainly" {
						w.commit(b, members[0], 10)
					} else {
						w.transact(b, members[0], 10, lane.Committed)
					}
					w.expect(b, 10)
				})
			})
		}
	}
}

func TestARepeatInATransactionIsStagedOrRefused(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		members := w.shareOut(b, []int32{0, 1}, []int32{2})
		w.transact(b, members[0], 5, lane.Committed)
		w.transact(b, members[0], 7, lane.Aborted)
		w.shareAmong(b, members, []int32{1}, []int32{0})

		// While it would undo nothing, it is staged like any other.
		harmless := w.ledger.begin()
		w.expectOutcome(w.tryStaging(b, harmless, members[0], 5), nil)
		w.expectOutcome(w.tryStaging(b, harmless, members[0], 5), nil)
		if shown := must(Fetcher{b.Coordinator, true}.Fetch(w.Context(), "g", []Partition{t0}))[0]; shown.Offset != groupstore.Unstable {
			w.Fatalf("a confirmed offset was not staged: the group shows %+v", shown)
		}
		w.ledger.end(harmless, lane.Committed)

		owners := w.ledger.begin()
		w.expectOutcome(w.tryStaging(b, owners, members[1], 20), nil)
		w.expectOutcome(w.tryStaging(b, w.ledger.begin(), members[0], 5), kerr.IllegalGeneration)
		w.ledger.end(owners, lane.Committed)
		w.expectOutcome(w.tryStaging(b, w.ledger.begin(), members[0], 5), kerr.IllegalGeneration)
		w.commit(b, members[0], 5)
		w.expect(b, 20)
	})
}

func TestAnOffsetThatATransactionHasCommittedIsItsMembersLastCommit(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		members := w.shareOut(b, []int32{0, 1}, []int32{2})
		w.transact(b, members[0], 5, lane.Committed)
		w.shareAmong(b, members, []int32{1}, []int32{0})
		w.commit(b, members[1], 20)
		w.commit(b, members[0], 5)
		w.expect(b, 20)
	})
}

func TestARepeatIsForgottenOnceItsMemberHasCommittedAnotherOffset(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		members := w.shareOut(b, []int32{0}, []int32{2})
		w.commit(b, members[0], 10)
		w.shareAmong(b, members, []int32{1}, []int32{0})
		w.commit(b, members[0], 10)
		w.shareAmong(b, members, []int32{0}, []int32{2})
		w.commit(b, members[0], 5)
		w.shareAmong(b, members, []int32{1}, []int32{2})
		w.commit(b, members[0], 10)
		w.expect(b, 10)
	})
}

func TestOffsetsOfATransactionThatHasJustTimedOutAreFenced(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		in := w.ledger.begin()
		w.ledger.end(in, lane.Aborted)
		w.expectOutcome(w.tryStaging(b, in, outside, 5), kerr.ProducerFenced)
	})
}

func TestAPositionHasTheOffsetsOfATransactionThatHasJustCommitted(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		member := w.shareOut(b, []int32{0})[0]
		p, _ := t0.resolve(w.topics.Current())
		for i, fromMemory := range []bool{false, true} {
			at := int64(10 + i)
			w.transact(b, member, at, lane.Committed)
			w.ledger.setAway(true)
			if position, err := b.Position(w.Context(), "g", fromMemory); err == nil {
				w.Errorf("without the ledger it shows %v", position.Offsets)
			}
			w.ledger.setAway(false)
			if got := must(b.Position(w.Context(), "g", fromMemory)).Offsets[p].At; got != at {
				w.Errorf("it shows %d, want %d", got, at)
			}
		}
	})
}

func TestACommitIsJudgedByTheOffsetThatATransactionHasJustCommitted(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		w.commit(b, outside, 10)
		w.transact(b, outside, 15, lane.Committed)
		outcome := b.BeginCommits(Commit{Context: w.Context(), Group: "g", Caller: outside, Offsets: offsetIn(0, 12), Connection: b.connect(), Arrived: time.Now()})[0]
		if outcome.Err != nil || !outcome.Receipt.Rewinds {
			w.Errorf("a move from 15 to 12 is no rewind: %+v", outcome)
		}
	})
}

func TestLateOffsetsAreRefusedAfterTheGroupHasBeenWithAnotherBroker(t *testing.T) {
	simulate(t, func(w *world) {
		first := w.start(blind)
		w.transact(first, outside, 1, lane.Committed)
		held := first.connect()
		other := w.start(blind)
		moved := w.ledger.begin()
		w.persist(func() error { return w.tryStaging(other, moved, outside, 5) })
		w.ledger.end(moved, lane.Committed)
		open := w.ledger.begin()
		w.expectOutcome(w.tryStaging(other, open, outside, 12), nil)
		other.kill()

		for range 3 {
			_, err := first.carryOut(w.Context(), "g", Commit{In: open, Caller: outside, Offsets: offsetIn(0, 5), Connection: held, Arrived: time.Now()})
			if err == nil {
				w.Fatal("the late offset was staged")
			}
		}
		time.Sleep(time.Second)
		w.expectOutcome(w.tryStaging(first, open, outside, 13), nil)
		w.ledger.end(open, lane.Committed)
		w.expect(first, 13)
	})
}

func TestAGroupKeepsTheOffsetsOfAnOpenTransaction(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		open := w.ledger.begin()
		w.expectOutcome(w.tryStaging(b, open, outside, 5), nil)
		time.Sleep(3 * b.cfg.Retention)
		w.ledger.end(open, lane.Committed)
		w.expect(b, 5)

		// A deletion leaves what it would have left just after the commit.
		open = w.ledger.begin()
		w.expectOutcome(w.tryStaging(b, open, outside, 6), nil)
		w.expectOutcome(must(b.DeleteOffsets(w.Context(), "g", b.connect(), []Partition{t0}))[0], nil)
		w.ledger.end(open, lane.Committed)
		w.expect(b, -1)

		// One that has just ended is in nobody's way.
		w.transact(b, outside, 7, lane.Committed)
		w.expectOutcome(must(b.DeleteOffsets(w.Context(), "g", b.connect(), []Partition{t0}))[0], nil)
		w.expect(b, -1)
		w.transact(b, outside, 8, lane.Aborted)
		w.expectOutcome(b.Delete(w.Context(), "g", b.connect()), nil)
	})
}

func TestAMembersLateCommitIsRefusedAfterTheGroupHasLeftAndComeBack(t *testing.T) {
	simulate(t, func(w *world) {
		first := w.start(blind)
		member := w.form(first, "g", 1)[0]
		held := first.connect()
		w.expectOutcome(w.tryOver(first, held, member, 1), nil)
		other := w.start(blind)
		w.commit(other, member, 9)
		other.kill()

		for range 3 {
			if w.tryOver(first, held, member, 5) == nil {
				w.Fatal("the late offset was stored")
			}
		}
		w.expect(first, 9)
		w.expectOutcome(w.try(first, member, 10), nil)
	})
}
