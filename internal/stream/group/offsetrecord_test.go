package group

import (
	"errors"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// commitWithoutTheBucket returns the outcome of a member's commit in one partition, made while the bucket takes nothing.
// It follows the same commit in the partitions before. Unless had is negative, all had that offset.
func commitWithoutTheBucket(t *testing.T, commit Commit, partition int32, had, to int64) (outcome error) {
	simulate(t, func(w *world) {
		stall, _ := w.record()
		store := objstore.NewFaulty(w.store, 1)
		w.recordStore = store
		b := w.start(sighted)
		commit.Caller, commit.Connection = w.form(b, "g", 1)[0], b.connect()
		for p := int32(0); had >= 0 && p <= partition; p++ {
			must(b.Commit(w.Context(), "g", commit.Connection, commit.Caller, offsetIn(p, had)))
		}
		for p := range partition + 1 {
			w.expectOutcome(outcome, nil)
			if p == partition {
				stall()
				store.SetFaults(objstore.Faults{FailBefore: 1})
			}
			commit.Offsets, commit.Arrived = offsetIn(p, to), time.Now()
			_, outcome = b.carryOut(w.Context(), "g", commit)
		}
	})
	return outcome
}

var seekOfKafkaJS = Commit{SeeksOneByOne: true, Positioning: true}

func TestWhichCommitsWaitForTheirOffsetRecords(t *testing.T) {
	const none = -1
	for name, c := range map[string]struct {
		commit  Commit
		had, to int64
	}{
		"a step":                    {Commit{}, 5, 6},
		"a first commit":            {Commit{}, none, 6},
		"KafkaJS's step":            {Commit{SeeksOneByOne: true}, 5, 6},
		"KafkaJS's later first one": {Commit{SeeksOneByOne: true}, none, 6},
	} {
		if got := commitWithoutTheBucket(t, c.commit, 2, c.had, c.to); !errors.Is(got, ErrNotDurable) {
			t.Errorf("%s ended with %v", name, got)
		}
	}
}

func TestASeekWaitsForItsOffsetRecordWhileTheStoreIsWell(t *testing.T) {
	simulate(t, func(w *world) {
		stall, _ := w.record()
		store := objstore.NewFaulty(w.store, 1)
		store.SetFaults(objstore.Faults{MinDelay: 200 * time.Millisecond, MaxDelay: 300 * time.Millisecond})
		w.recordStore = store
		b := w.start(sighted)
		commit := seekOfKafkaJS
		commit.Caller, commit.Connection = w.readTo100(b)
		for partition := range int32(2) {
			w.expectOutcome(w.seek(b, commit.Connection, commit.Caller, partition, 10), nil)
		}
		stall()
		commit.Offsets, commit.Arrived = offsetIn(2, 10), time.Now()
		commit.Context, commit.Group = w.Context(), "g"
		outcome := b.BeginCommits(commit)[0]
		w.expectOutcome(errors.Join(outcome.Err, b.Confirm(w.Context(), outcome.Receipt)), nil)
		select {
		case <-outcome.Receipt.records[0].stored:
		default:
			w.Error("a seek is confirmed that only the catalog has")
		}
	})
}

func TestEverySeekThatKafkaJSHasConfirmedIsInTheBucket(t *testing.T) {
	for name, had := range map[string]int64{"a rewind": 100, "a seek forward": 5, "a first commit": -1} {
		if got := commitWithoutTheBucket(t, seekOfKafkaJS, 2, had, 10); !errors.Is(got, ErrNotDurable) {
			t.Errorf("%s that only the catalog has ended with %v", name, got)
		}
	}
}
