package ingest_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// from makes b the batch of a user who may write its topic, and not read it.
func from(user string, b ingest.Batch) ingest.Batch {
	b.Author, b.WriteOnly = record.AuthorOf(user), true
	return b
}

// toldApart is the verdict on the answers to a right guess and a wrong one.
func toldApart(right, wrong ingest.Batch) error {
	if right.Offset != wrong.Offset || fmt.Sprint(right.Err) != fmt.Sprint(wrong.Err) {
		return fmt.Errorf("the right guess got %d and %v, and the wrong one %d and %v", right.Offset, right.Err, wrong.Offset, wrong.Err)
	}
	return nil
}

// guessWithAnothersID has eve guess at ann's vote under ann's producer id, after some more of ann's batches.
func guessWithAnothersID(b *broker, later int32, disguise func(ingest.Batch) ingest.Batch) (verdict error) {
	votes := b.create("votes", 1)
	must(0, b.produce(from("ann", batchOf(votes, 0, said("yes", 1)))).Err)
	for sequence := range later {
		must(0, b.produce(from("ann", event(votes, 0, 1, 1+sequence))).Err)
	}
	guess := func(value string) ingest.Batch {
		return b.produce(disguise(from("eve", batchOf(votes, 0, said(value, 1)))))
	}
	return toldApart(guess("yes"), guess("no"))
}

func plainly(b ingest.Batch) ingest.Batch { return b }

func TestAWriterCannotCheckAGuessOfAnotherProducersEvent(t *testing.T) {
	for _, later := range []int32{0, 6} {
		for _, disguise := range []func(ingest.Batch) ingest.Batch{plainly, restamping} {
			for _, edit := range []func(*settings){nil, withoutEvents} {
				synctest.Test(t, func(t *testing.T) {
					if err := guessWithAnothersID(newRig(t).start(1, edit), later, disguise); err != nil {
						t.Errorf("after %d batches %v", later, err)
					}
				})
			}
		}
	}
}

func TestARetryTellsNothingOfAnotherProducersEvents(t *testing.T) {
	// The lane has no entry for the first number of a producer that resumed at the second.
	for first := range int32(2) {
		synctest.Test(t, func(t *testing.T) {
			b := newRig(t).start(1, nil)
			votes := b.create("votes", 1)
			expect(t, b.produce(from("ann", batchOf(votes, 0, said("yes", 1)))), 0, nil)
			for i := range int32(6) {
				own := from("eve", event(votes, 0, 2, first+i))
				own.Resumes = true
				expect(t, b.produce(own), record.Offset(1+i), nil)
			}
			guess := func(value string) ingest.Batch {
				batch := from("eve", batchOf(votes, 0, said(value, 1)))
				batch.Producer = 2
				return b.produce(batch)
			}
			if err := toldApart(guess("yes"), guess("no")); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAWriterCannotCheckAGuessAtAPartOfABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newRig(t).start(1, nil)
		votes := b.create("votes", 1)
		expect(t, b.produce(from("ann", batchOf(votes, 0, said("yes", 1), said("secret", 1)))), 0, nil)
		guess := func(value string) ingest.Batch { return b.produce(from("eve", batchOf(votes, 0, said(value, 1)))) }
		expect(t, guess("yes"), -1, lane.ErrOutOfOrder)
		if err := toldApart(guess("yes"), guess("no")); err != nil {
			t.Error(err)
		}
	})
}

// guessWithAFittingTimestamp has eve choose the timestamp that gives her guess the fingerprint which
// ann's event would have if it is right. To make that quick to find, ann's is chosen too.
func guessWithAFittingTimestamp(b *broker) (verdict error) {
	anns, eves := twoThatAgree(
		func(at int64) record.Fingerprint {
			return digestOf(said("yes", at)).Fingerprint(record.AuthorOf("ann"))
		},
		func(at int64) record.Fingerprint {
			return digestOf(said("yes", at)).Fingerprint(record.AuthorOf("eve"))
		},
	)
	guessAt := func(vote string) ingest.Batch {
		votes := b.create(vote, 1)
		must(0, b.produce(from("ann", batchOf(votes, 0, said(vote, anns)))).Err)
		return b.produce(restamping(from("eve", batchOf(votes, 0, said("yes", eves)))))
	}
	return toldApart(guessAt("yes"), guessAt("no"))
}

// twoThatAgree returns two numbers that have the same value, by one function and by another.
func twoThatAgree(first, second func(int64) record.Fingerprint) (a, b int64) {
	seen := map[record.Fingerprint]int64{}
	for a := range int64(1 << 16) {
		seen[first(a)] = a
	}
	for b := int64(1 << 16); ; b++ {
		if a, ok := seen[second(b)]; ok {
			return a, b
		}
	}
}

func TestAWriterCannotCheckAGuessByForgingAFingerprint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := guessWithAFittingTimestamp(newRig(t).start(1, nil)); err != nil {
			t.Error(err)
		}
	})
}

func TestAWriterCannotCheckAGuessAtADeletedEventByForgingAFingerprint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := guessWithAFittingTimestamp(newRig(t).start(1, withoutEvents)); err != nil {
			t.Error(err)
		}
	})
}

// The oldest are traced through several checkpoints.
func TestEveryRetryOfAUserWhoMayOnlyWriteGetsItsOffset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		first := r.start(1, func(c *settings) { c.sequencing.CheckpointEntries = 4 })
		pings := first.create("pings", 1)
		var batches []ingest.Batch
		for i := range int32(40) {
			batch := from("ann", batchOf(pings, i/2, said("ping", 1)))
			if i%2 == 1 {
				batch = from("bob", batch)
				batch.Producer = 2
			}
			batches = append(batches, batch)
			expect(t, first.produce(batch), record.Offset(i), nil)
		}
		first.stop()
		id, _ := pings.Place(0)
		if must(lane.Log{Catalog: r.catalog}.ReadCheckpoint(t.Context(), id)).Trimmed == "" {
			t.Fatal("no entry was trimmed")
		}

		for i, got := range r.start(2, nil).submit(batches...)() {
			expect(t, got, record.Offset(i), nil)
		}
	})
}
