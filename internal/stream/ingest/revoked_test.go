package ingest_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/test/knownbug"
)

// produceUntilRevoked sends ann's second batch, through a store whose PUTs take a while. Her right ends after another.
func (b *broker) produceUntilRevoked(to *topic.Topic, put, right time.Duration) ingest.Batch {
	b.store.SetHook(func(ctx context.Context, _ objstore.Call, do func() error) error {
		select {
		case <-time.After(put):
			return do()
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	defer b.store.SetHook(nil)
	began, done, batches := time.Now(), make(chan struct{}), []ingest.Batch{anns(to, 1)}
	b.writer.Submit(&ingest.Request{
		Batches: batches, Done: func() { close(done) },
		Revoked: func(*ingest.Batch) bool { return time.Since(began) > right },
	})
	<-done
	return batches[0]
}

func TestABatchIsNotCommittedIfItsRightEndedDuringItsUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newRig(t).start(1, nil)
		orders := b.create("orders", 1)
		expect(t, b.produce(anns(orders, 0)), 0, nil)
		expect(t, b.produceUntilRevoked(orders, 3*time.Second, time.Second), -1, ingest.ErrUnknown)
		expect(t, b.produce(from("bob", event(orders, 0, 2, 0))), 1, nil)
		expect(t, b.produceUntilRevoked(orders, 3*time.Second, time.Hour), 2, nil)
	})
}

func TestABatchIsNotCommittedLongAfterItsRightEndedWhileItsCommitStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newRig(t).start(1, nil)
		orders := b.create("orders", 1)
		expect(t, b.produce(anns(orders, 0)), 0, nil)
		stallEnds := time.Now().Add(7 * time.Second)
		b.catalog.SetHook(func(_ context.Context, _ catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
			time.Sleep(time.Until(stallEnds))
			return send()
		})
		var verdict error
		if b.produceUntilRevoked(orders, 0, time.Second).Err == nil {
			verdict = errors.New("it was acknowledged six seconds after its right had ended")
		}
		knownbug.Shows(t, verdict)
	})
}

func TestARevokedBatchDoesNotFailAnotherUsersBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newRig(t).start(1, nil)
		orders := b.create("orders", 1)
		expect(t, b.produce(anns(orders, 0)), 0, nil)
		done, revoked := make(chan struct{}), []ingest.Batch{anns(orders, 1)}
		b.writer.Submit(&ingest.Request{
			Batches: revoked, Done: func() { close(done) }, Revoked: func(*ingest.Batch) bool { return true },
		})
		verdict := b.produce(from("bob", event(orders, 0, 2, 0))).Err
		<-done
		expect(t, revoked[0], -1, ingest.ErrUnknown)
		knownbug.Shows(t, verdict)
	})
}
