package ingest_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/test/knownbug"
)

func (b *broker) delayStore(put, others time.Duration) {
	b.store.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
		delay := others
		if call.Op == objstore.OpPut {
			delay = put
		}
		select {
		case <-time.After(delay):
			return do()
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

// produceUntilRevoked sends ann's second batch, through a store whose PUTs take a while. Her right ends after another.
func (b *broker) produceUntilRevoked(to *topic.Topic, put, right time.Duration) ingest.Batch {
	b.delayStore(put, put)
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
		expect(t, b.produce(from("bob", event(orders, 0, 2, 0))), 1, nil)
		<-done
		expect(t, revoked[0], -1, ingest.ErrUnknown)
	})
}

// submitRevoked is submit for batches whose right has ended by the time that they are uploaded.
func (b *broker) submitRevoked(batches ...ingest.Batch) func() []ingest.Batch {
	done := make(chan struct{})
	b.writer.Submit(&ingest.Request{Batches: batches, Done: func() { close(done) }, Revoked: func(*ingest.Batch) bool { return true }})
	return func() []ingest.Batch { <-done; return batches }
}

// Every claim behind the revoked batch's is stored anew, by a PUT that is as slow as the first.
func TestARevokedBatchFailsNobodyElseWhileTheStoreStaysSlow(t *testing.T) {
	const ms = time.Millisecond
	// A PUT of 7 s outlasts the lease. If the GET that renews it were as slow, no upload would end in time.
	for put, get := range map[time.Duration]time.Duration{1000 * ms: 1000 * ms, 3000 * ms: 3000 * ms, 4500 * ms: 4500 * ms, 7000 * ms: 0} {
		for sequencer := range 2 {
			t.Run(fmt.Sprint(put, " by ", sequencer), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					r := newRig(t)
					brokers := []*broker{r.start(1, nil), r.start(2, nil)}
					b, other := brokers[0], brokers[1]
					orders := b.create("orders", 2)
					expect(t, brokers[sequencer].produce(anns(orders, 0)), 0, nil)
					b.delayStore(put, get)
					other.delayStore(put, get)

					before := b.submit(from("bob", event(orders, 1, 2, 0)), from("bob", event(orders, 0, 2, 0)))
					revoked := b.submitRevoked(anns(orders, 1))
					after := b.submit(from("bob", event(orders, 0, 2, 1)))
					time.Sleep(250 * time.Millisecond)
					next := b.submit(from("bob", event(orders, 0, 2, 2)))
					elsewhere := other.submit(from("cy", event(orders, 1, 3, 0)))

					expect(t, revoked()[0], -1, ingest.ErrUnknown)
					for i, batch := range slices.Concat(before(), after(), next(), elsewhere()) {
						if batch.Err != nil {
							t.Fatalf("batch %d: %v", i, batch.Err)
						}
					}
					b.store.SetHook(nil)
					got := b.consume(t, orders, []int{4, 2}, roomy)[0][1:]
					if want := []string{value(2, 0), value(2, 1), value(2, 2)}; !slices.Equal(got, want) {
						t.Errorf("read %v, want %v", got, want)
					}
				})
			})
		}
	}
}

// No claim refuses a retry, even one that is withdrawn.
func TestARevokedRetryIsNotAcknowledgedAndHoldsUpNobody(t *testing.T) {
	twoBrokers(t, func(t *testing.T, _ *rig, a, b *broker, orders *topic.Topic) {
		expect(t, b.produce(anns(orders, 0)), 0, nil)
		revoked := a.submitRevoked(anns(orders, 0))
		expect(t, a.produce(unsequenced(orders, 0, new(routing))), 1, nil)
		expect(t, revoked()[0], -1, ingest.ErrUnknown)
	})
}
