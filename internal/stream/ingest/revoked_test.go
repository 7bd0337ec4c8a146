package ingest_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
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

// follow returns a copy of the users and ACLs that is kept up to date.
func follow(t testing.TB, cfg access.Config) *access.Registry {
	users := must(access.Open(t.Context(), cfg))
	var running sync.WaitGroup
	running.Go(func() { users.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return users
}

// A securedRig has two brokers. The first sequences orders, in which ann has one event.
type securedRig struct {
	brokers []*broker
	users   []*access.Registry // of each broker
	admin   *access.Registry   // of a node whose catalog never stalls
	orders  *topic.Topic
}

func newSecuredRig(t *testing.T) *securedRig {
	r, s := newRig(t), new(securedRig)
	other := r.start(9, nil)
	s.admin = follow(t, access.Config{Catalog: r.catalog, Cluster: other.cluster})
	must(0, s.admin.AddACLs(t.Context(), aclOf("ann", access.Allow)))
	for seed := range uint64(2) {
		users := follow(t, access.Config{Catalog: r.catalog, Cluster: other.cluster})
		s.users = append(s.users, users)
		s.brokers = append(s.brokers, r.start(seed, func(c *settings) {
			c.Users = users
			c.sequencing.Users = users
		}))
	}
	s.orders = s.brokers[0].create("orders", 1)
	expect(t, s.brokers[0].produce(anns(s.orders, 0)), 0, nil)
	return s
}

func aclOf(user string, permission access.Permission) access.ACL {
	return access.ACL{
		Principal: access.UserPrefix + user, Host: "*", Permission: permission,
		Operation: access.Write, Kind: access.TopicKind, Pattern: access.Literal, Name: "orders",
	}
}

// submitAnns sends ann's second batch, which is revoked once its broker knows of an ACL that denies her.
func (s *securedRig) submitAnns(writer int) func() ingest.Batch {
	done, batches := make(chan struct{}), []ingest.Batch{anns(s.orders, 1)}
	s.brokers[writer].writer.Submit(&ingest.Request{
		Batches: batches, Done: func() { close(done) },
		Revoked: func(*ingest.Batch) bool {
			return slices.Contains(s.users[writer].Current().ACLs(), aclOf("ann", access.Deny))
		},
	})
	return func() ingest.Batch { <-done; return batches[0] }
}

// delayCommits holds back each transaction of both brokers, after it has been sent.
func (s *securedRig) delayCommits(delay func() time.Duration) {
	for _, b := range s.brokers {
		b.catalog.SetHook(func(_ context.Context, _ catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
			time.Sleep(delay())
			return send()
		})
	}
}

func TestABatchIsNotCommittedLongAfterItsRightEndedWhileItsCommitStalled(t *testing.T) {
	for writer := range 2 {
		for _, denied := range []string{"ann", "cy"} {
			t.Run(fmt.Sprint(denied, " is denied, and ann writes to ", writer), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := newSecuredRig(t)
					b := s.brokers[writer]
					expect(t, b.produce(from("bob", event(s.orders, 0, 2, 0))), 1, nil)
					stallEnds := time.Now().Add(7 * time.Second)
					s.delayCommits(func() time.Duration { return time.Until(stallEnds) })

					bobs := b.submit(from("bob", event(s.orders, 0, 2, 1)))
					anns := s.submitAnns(writer)
					time.Sleep(time.Second)
					must(0, s.admin.AddACLs(t.Context(), aclOf(denied, access.Deny)))

					expect(t, bobs()[0], 2, nil)
					events := record.Offset(3)
					if denied == "ann" {
						expect(t, anns(), -1, ingest.ErrUnknown)
					} else {
						expect(t, anns(), 3, nil)
						events++
					}
					time.Sleep(time.Minute) // for any transaction that is still on its way
					if end := b.end(s.orders, 0); end != events {
						t.Errorf("the partition has %d events, want %d", end, events)
					}
				})
			})
		}
	}
}

func TestEventsAreCommittedWhileACLsChangeWithoutAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSecuredRig(t)
		s.delayCommits(func() time.Duration { return 5 * time.Millisecond })
		ctx, stop := context.WithCancel(t.Context())
		var changing sync.WaitGroup
		defer changing.Wait()
		defer stop()
		changing.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				_ = s.admin.AddACLs(ctx, aclOf(fmt.Sprint("user", i%100), access.Allow))
				_, _ = s.admin.DeleteACLs(ctx, access.Filter{
					Principal: new(fmt.Sprint(access.UserPrefix, "user", i%100)), Permission: access.Allow,
					Operation: access.Write, Kind: access.TopicKind, Pattern: access.Literal,
				})
				time.Sleep(time.Millisecond)
			}
		})
		before, _ := s.admin.Revision()
		for i := range int32(20) {
			expect(t, s.brokers[i%2].produce(from("bob", event(s.orders, 0, 2, i))), record.Offset(1+i), nil)
		}
		if after, _ := s.admin.Revision(); after == before {
			t.Error("no ACL changed meanwhile")
		}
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
