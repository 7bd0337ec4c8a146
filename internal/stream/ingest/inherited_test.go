package ingest_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/test/knownbug"
)

// These are the fingerprints that earlier releases took of ann's vote.
var (
	noFingerprint       record.Fingerprint
	unmaskedFingerprint = digestOf(said("yes", 1)).Fingerprint(record.AuthorOf("ann"))
)

func vote(votes *topic.Topic, value string) ingest.Batch { return batchOf(votes, 0, said(value, 1)) }

// inheritVote leaves a topic as an earlier release would have, with one vote, "yes", and no secret.
func (r *rig) inheritVote(fingerprint record.Fingerprint) *topic.Topic {
	ctx, b := r.t.Context(), r.start(1, nil)
	votes := b.create("votes", 1)
	expect(r.t, b.produce(vote(votes, "yes")), 0, nil)
	b.stop()

	id, slot := votes.Place(0)
	entries := must(lane.Log{Catalog: r.catalog}.ReadBand(ctx, id.Band())).Entries
	opener, claim := entries[0], entries[1]
	written, state := claim.Lane(id), lane.NewState(id)
	must(0, state.Apply(opener.Lane(id)))
	inherited, _ := state.Sequence([]lane.Offer{{
		Block: written.Block, BlockBytes: written.BlockBytes,
		Batches: []lane.Batch{{Producer: 1, Count: 1, Slot: slot, MaxTimestamp: 1, Fingerprint: fingerprint}},
	}}, nil, written.TimeMs)
	claim = must(opener.Claim(claim.Era, claim.Segment, claim.TimeMs, inherited))
	must(r.catalog.Commit(ctx, catalog.Txn{Then: id.Band().Append(opener.Position, [][]byte{claim.Encode()}).Then}))
	return votes
}

func TestAnInheritedBatchIsRetriedAcrossTheUpgrade(t *testing.T) {
	for _, fingerprint := range []record.Fingerprint{noFingerprint, unmaskedFingerprint} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			votes := r.inheritVote(fingerprint)
			time.Sleep(48 * time.Minute) // however long the cluster was stopped

			b := r.start(2, nil)
			if fingerprint != noFingerprint { // for which, see TestAWritersRetryGetsItsOffsetAcrossAnUpgradeFromBeforeFingerprints
				expect(t, b.produce(from("ann", vote(votes, "yes"))), 0, nil)
				expect(t, b.produce(from("ann", vote(votes, "no"))), -1, lane.ErrOutOfOrder)
			}

			// A user who may read the topic needs no proof of whose the batch is.
			time.Sleep(time.Hour)
			reader := from("ann", vote(votes, "yes"))
			reader.WriteOnly = false
			expect(t, b.produce(reader), 0, nil)
		})
	}
}

func TestAnUnmaskedFingerprintStandsInForEventsThatAreGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		votes := r.inheritVote(unmaskedFingerprint)
		b := r.start(2, withoutEvents)
		expect(t, b.produce(from("ann", vote(votes, "yes"))), 0, nil)
		expect(t, b.produce(from("ann", vote(votes, "no"))), -1, ingest.ErrUnknown)
	})
}

func TestUsedNumbersDoNotPassForARetryOfEventsThatLeftNoFingerprint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		votes := r.inheritVote(noFingerprint)
		b := r.start(2, withoutEvents)
		expect(t, b.produce(vote(votes, "no")), -1, ingest.ErrUnknown)
		expect(t, b.produce(restamping(vote(votes, "no"))), -1, ingest.ErrUnknown)
		expect(t, b.produce(from("ann", vote(votes, "no"))), -1, ingest.ErrUnknown)
	})
}

// guessAtInheritedVote has eve guess some time after the first batch of a user's since the upgrade.
func guessAtInheritedVote(r *rig, fingerprint record.Fingerprint, edit func(*settings), after time.Duration) (verdict error) {
	votes := r.inheritVote(fingerprint)
	b := r.start(2, edit)
	expect(r.t, b.produce(from("bob", event(votes, 0, 2, 0))), 1, nil)
	time.Sleep(after)
	return toldApart(b.produce(from("eve", vote(votes, "yes"))), b.produce(from("eve", vote(votes, "no"))))
}

func TestAWriterCannotCheckAGuessAtAnInheritedBatch(t *testing.T) {
	for _, fingerprint := range []record.Fingerprint{noFingerprint, unmaskedFingerprint} {
		for _, edit := range []func(*settings){nil, withoutEvents} {
			synctest.Test(t, func(t *testing.T) {
				if err := guessAtInheritedVote(newRig(t), fingerprint, edit, 15*time.Minute); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// Ann's retry and eve's right guess are the same bytes, and nothing says whose the batch was.
func TestAWriterCannotCheckAGuessJustAfterAnUpgradeFromBeforeFingerprints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must(0, guessAtInheritedVote(newRig(t), noFingerprint, nil, 0))
	})
}

func TestAWritersRetryGetsItsOffsetAcrossAnUpgradeFromBeforeFingerprints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		votes := r.inheritVote(noFingerprint)
		b := r.start(2, nil)
		expect(t, b.produce(from("ann", vote(votes, "no"))), -1, ingest.ErrUnknown)
		retried := b.produce(from("ann", vote(votes, "yes")))
		if retried.Err != nil {
			expect(t, retried, -1, ingest.ErrUnknown)
		}
		knownbug.Shows(t, retried.Err)
	})
}

func TestARetryWithoutAFingerprintIsAnsweredWhileItsTablesRootIsDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		votes := r.inheritVote(noFingerprint)
		must(r.catalog.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(index.RootKey(votes.ID), []byte("damaged"))}}))
		knownbug.Shows(t, r.start(2, nil).produce(vote(votes, "yes")).Err)
	})
}

func TestBrokersThatStartTogetherAgreeOnTheSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		brokers := []*broker{r.start(1, withoutEvents), r.start(2, withoutEvents)}
		votes := brokers[0].create("votes", 2)
		must(0, brokers[1].topics.Sync(t.Context()))
		batches := []ingest.Batch{from("ann", event(votes, 0, 1, 0)), from("ann", event(votes, 1, 1, 0))}
		first, second := brokers[0].submit(batches[0]), brokers[1].submit(batches[1])
		expect(t, first()[0], 0, nil)
		expect(t, second()[0], 0, nil)

		expect(t, brokers[0].produce(batches[1]), 0, nil)
		expect(t, brokers[1].produce(batches[0]), 0, nil)
	})
}

func TestAFirstFlushAwaitsTheCatalogLogForTheSecretAndNothingLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		awaited := make(chan catalog.Revision, 2)
		recording := func(s *settings) {
			withoutEvents(s)
			s.AwaitCatalogLog = func(_ context.Context, revision catalog.Revision) error {
				awaited <- revision
				return nil
			}
		}
		first := r.start(1, recording)
		votes := first.create("votes", 2)
		expect(t, first.produce(from("ann", event(votes, 0, 1, 0))), 0, nil)
		expect(t, r.start(2, recording).produce(from("ann", event(votes, 1, 1, 0))), 0, nil)

		stored := must(catalog.Get(t.Context(), r.catalog, lane.SecretKey)).Revision
		if maker, spare := <-awaited, <-awaited; maker != stored || spare != stored {
			t.Errorf("the secret's maker awaited revision %d, and a later broker %d; want the secret's own, %d", maker, spare, stored)
		}
	})
}

func (r *rig) damageSecret() {
	must(r.catalog.Commit(r.t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(lane.SecretKey, []byte("damaged"))}}))
}

func TestADamagedSecretStopsNoProducer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.damageSecret()
		b := r.start(1, nil)
		sent := from("ann", vote(b.create("votes", 1), "yes"))
		expect(t, b.produce(sent), 0, nil)
		expect(t, r.start(2, withoutEvents).produce(sent), 0, nil)
	})
}

// damageSecretUnder returns a broker that has taken ann's first batch, and whose secret has since been damaged in the catalog.
func (r *rig) damageSecretUnder() (*broker, *topic.Topic) {
	b := r.start(1, nil)
	orders := b.create("orders", 1)
	expect(r.t, b.produce(anns(orders, 0)), 0, nil)
	r.damageSecret()
	return b, orders
}

func TestARunningBrokerRepairsADamagedSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		first, orders := r.damageSecretUnder()
		time.Sleep(time.Minute)
		expect(t, first.produce(anns(orders, 1)), 1, nil)

		second := r.start(2, nil)
		expect(t, second.produce(anns(orders, 0)), 0, nil)
		expect(t, second.produce(anns(orders, 1)), 1, nil)
	})
}

func TestBrokersAgreeAgainAfterOneHasReplacedTheSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		first, orders := r.damageSecretUnder()
		second := r.start(2, nil)
		expect(t, second.produce(anns(orders, 1)), 1, nil)
		time.Sleep(time.Second)
		expect(t, first.produce(anns(orders, 1)), 1, nil)

		time.Sleep(time.Hour)
		expect(t, first.produce(anns(orders, 2)), 2, nil)
		expect(t, second.produce(anns(orders, 2)), 2, nil)
	})
}

// Nothing says any more whose the batch is, so an offset would let another writer check a guess.
func TestAWritersRetryGetsItsOffsetJustAfterTheSecretWasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		_, orders := r.damageSecretUnder()
		second := r.start(2, nil)
		reader := anns(orders, 0)
		reader.WriteOnly = false
		expect(t, second.produce(reader), 0, nil)

		retried := second.produce(anns(orders, 0))
		if retried.Err != nil {
			expect(t, retried, -1, ingest.ErrUnknown)
		}
		knownbug.Shows(t, retried.Err)
	})
}
