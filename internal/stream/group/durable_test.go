package group

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/knownbug"
)

// A fakeCatalogLog has the catalog up to a revision, but for one key.
type fakeCatalogLog struct {
	through atomic.Int64
	owed    atomic.Pointer[string]
}

func (f *fakeCatalogLog) Holds(revision catalog.Revision, keys func(string) bool) bool {
	owed := f.owed.Load()
	return int64(revision) <= f.through.Load() && (owed == nil || !keys(*owed))
}

func (f *fakeCatalogLog) AwaitKeys(ctx context.Context, revision catalog.Revision, keys func(string) bool) error {
	for !f.Holds(revision, keys) {
		if err := backoff.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// record gives the next brokers a catalog log, which keeps up until it is told to stall.
func (w *world) record() (stall, resume func()) {
	catalogLog := new(fakeCatalogLog)
	w.catalogLog = catalogLog
	stall = func() {
		catalogLog.through.Store(int64(must(w.catalog.Read(w.Context(), catalog.Latest, catalog.Key("any"))).Revision))
	}
	resume = func() { catalogLog.through.Store(math.MaxInt64) }
	resume()
	return stall, resume
}

func TestOnlyAMembersStepForwardIsConfirmedWithoutTheCatalogLog(t *testing.T) {
	simulate(t, func(w *world) {
		stall, resume := w.record()
		b := w.start(sighted)
		member := w.form(b, "g", 1)[0]
		stall()
		w.expectOutcome(w.try(b, member, 5), ErrNotDurable)
		w.expect(b, 5)
		resume()
		w.expectOutcome(w.try(b, member, 5), nil)

		stall()
		w.expectOutcome(w.try(b, member, 100), nil)
		w.expectOutcome(w.try(b, member, 100), nil)
		w.expectOutcome(w.try(b, member, 20), ErrNotDurable)
		// The bucket may have 100, so neither a retry nor a step from there is safe.
		w.expectOutcome(w.try(b, member, 20), ErrNotDurable)
		w.expectOutcome(w.try(b, member, 21), ErrNotDurable)

		time.AfterFunc(time.Second, resume)
		w.expectOutcome(w.try(b, member, 22), nil)
	})
}

func TestTheNextCoordinatorConfirmsNothingBeforeTheBucketHasARewind(t *testing.T) {
	simulate(t, func(w *world) {
		stall, _ := w.record()
		a := w.start(sighted)
		member := w.form(a, "g", 1)[0]
		w.commit(a, member, 100)
		stall()
		w.expectOutcome(w.try(a, member, 20), ErrNotDurable)
		a.kill()
		b := w.start(sighted)
		w.expect(b, 20)
		w.expectOutcome(w.try(b, member, 21), ErrNotDurable)

		stall() // having caught up
		w.expectOutcome(w.try(b, member, 22), nil)
	})
}

func TestAResetForwardWaitsForTheBucketButAConsumerOutsideTheGroupDoesNot(t *testing.T) {
	simulate(t, func(w *world) {
		stall, _ := w.record()
		b := w.start(sighted)
		consumer := b.connect()
		w.expectOutcome(w.tryOver(b, consumer, outside, 5), nil)
		stall()
		w.expectOutcome(w.tryOver(b, consumer, outside, 6), nil)

		admin := b.connect()
		w.expectOutcome(w.tryOver(b, admin, outside, 50), ErrNotDurable)
		stall()
		// A retry, over a new connection, need only wait for the first try.
		admin = b.connect()
		w.expectOutcome(w.tryOver(b, admin, outside, 50), nil)

		member := w.form(b, "g", 1)[0]
		w.commit(b, member, 60)
		must(b.Leave(w.Context(), "g", []membership.Caller{member}))
		w.expectOutcome(w.tryOver(b, admin, outside, 90), ErrNotDurable)
	})
}

func TestNoRewindIsConfirmedWhileTheBucketLacksAValueOfItsGroup(t *testing.T) {
	simulate(t, func(w *world) {
		w.record()
		owed := &w.catalogLog.(*fakeCatalogLog).owed
		b := w.start(sighted)
		member := w.form(b, "g", 1)[0]
		w.commit(b, member, 100)
		for _, item := range must(w.catalog.Read(w.Context(), catalog.Latest, groupstore.Keys)).Ranges[0] {
			owed.Store(&item.Key)
			w.expectOutcome(w.try(b, member, 20), ErrNotDurable)
		}
		neighbours := groupstore.LogKeys.Start + "g2/0"
		owed.Store(&neighbours)
		w.expectOutcome(w.try(b, member, 10), nil)
	})
}

// Heartbeats may be queued behind them.
func TestTheWaitsOfQueuedCommitsDoNotAddUp(t *testing.T) {
	simulate(t, func(w *world) {
		stall, _ := w.record()
		b := w.start(sighted)
		member := w.form(b, "g", 1)[0]
		stall()
		arrived := time.Now()
		for at := range int64(10) {
			commit := Commit{Caller: member, Offsets: offsetIn(0, at), Connection: b.connect(), Arrived: arrived}
			_, err := b.carryOut(w.Context(), "g", commit)
			w.expectOutcome(err, ErrNotDurable)
		}
		if took := time.Since(arrived); took > MemberTimeout+time.Second {
			w.Errorf("they took %v", took)
		}
	})
}

// seekWhileTheBucketIsAway returns the outcome of a KafkaJS member's commit that goes back.
func seekWhileTheBucketIsAway(t *testing.T, away time.Duration) (outcome error) {
	simulate(t, func(w *world) {
		stall, resume := w.record()
		b := w.start(sighted)
		member, connection := w.form(b, "g", 1)[0], b.connect()
		w.expectOutcome(w.tryOver(b, connection, member, 5), nil)
		stall()
		defer time.AfterFunc(away, resume).Stop()
		outcome = w.seek(b, connection, member, 0, 1)
	})
	return outcome
}

// It commits the seeks of a rewind one by one, and can report success though it has given up at a failure.
func TestKafkaJSsSeekOutlastsAShortAbsenceOfTheBucket(t *testing.T) {
	if err := seekWhileTheBucketIsAway(t, 20*time.Second); err != nil {
		t.Error(err)
	}
}

func TestKafkaJSsSeekOutlastsALongAbsenceOfTheBucket(t *testing.T) {
	knownbug.Shows(t, seekWhileTheBucketIsAway(t, time.Minute))
}

// That is a reset to the latest offsets, of a group that has caught up.
func TestAResetToWhereTheGroupIsWaitsForTheBucketToHaveThat(t *testing.T) {
	simulate(t, func(w *world) {
		stall, _ := w.record()
		b := w.start(sighted)
		consumer := b.connect()
		w.expectOutcome(w.tryOver(b, consumer, outside, 10), nil)
		stall()
		w.expectOutcome(w.tryOver(b, consumer, outside, 100), nil)
		w.expectOutcome(w.tryOver(b, consumer, outside, 100), nil)

		w.expectOutcome(w.tryOver(b, b.connect(), outside, 100), ErrNotDurable)
		stall() // having caught up
		w.expectOutcome(w.tryOver(b, b.connect(), outside, 100), nil)
	})
}

func TestAMembersFirstCommitsInATopicShareOneWait(t *testing.T) {
	simulate(t, func(w *world) {
		stall, _ := w.record()
		b := w.start(sighted)
		member, conn := w.form(b, "g", 1)[0], b.connect()
		w.expectOutcome(w.tryOver(b, conn, member, 5), nil)
		stall()
		bucket := w.copyOfGroups()
		must(b.Commit(w.Context(), "g", conn, member, offsetIn(1, 7)))
		w.expectRestored(bucket, "5 start start start")

		// The bucket may have seen the group without members by now.
		must(b.Leave(w.Context(), "g", []membership.Caller{member}))
		w.expectRestored(w.copyOfGroups(), "5 7 none none")
		member = w.form(b, "g", 1)[0]
		_, err := b.Commit(w.Context(), "g", conn, member, offsetIn(2, 7))
		w.expectOutcome(err, ErrNotDurable)
	})
}
