package group

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestGroupOutlivesItsCoordinatorWithoutARebalance(t *testing.T) {
	simulate(t, func(w *world) {
		w.start(sighted)
		first := w.coordinator(w.start(sighted), "g")
		other := w.brokers[1-first.self.Broker]
		members := w.form(first, "g", 3)
		w.commit(first, members[0], 5)
		if err := other.Heartbeat(w.Context(), "g", members[0]); !errors.Is(err, kerr.NotCoordinator) {
			w.Fatalf("the other broker said %v", err)
		}

		first.link.CutOff(true)
		for _, m := range members {
			w.persist(func() error { return other.Heartbeat(w.Context(), "g", m) })
		}
		w.expect(other, 5)
		w.commit(other, members[1], 6)

		// The group stays where it is, and the first broker soon says so.
		first.link.CutOff(false)
		time.Sleep(trustFor)
		if first.Heartbeat(w.Context(), "g", members[0]) == nil || w.coordinator(first, "g") != other {
			w.Fatal("the first broker still acts as coordinator")
		}
	})
}

func TestTwoCoordinatorsNeverHandOutOneGenerationTwice(t *testing.T) {
	simulate(t, func(w *world) {
		w.start(blind)
		w.start(blind)
		for _, b := range w.brokers {
			b.link.SetFaults(catalog.Faults{Latency: 20 * time.Millisecond, LoseReply: 0.05, LandLate: 0.05})
		}
		var rosters sync.Map // by generation
		var generations atomic.Int32
		var wg sync.WaitGroup
		for range 4 {
			wg.Go(func() {
				for range 200 {
					b, join := w.brokers[rand.N(2)], joinAs("")
					join.SessionTimeout, join.RebalanceTimeout = time.Second, time.Second
					// Each joins anew, so each leader is told of its generation once.
					if reply := b.Join(w.Context(), "g", join); reply.Members != nil {
						generations.Add(1)
						if other, twice := rosters.LoadOrStore(reply.Generation, reply.Leader); twice {
							w.Errorf("generation %d has leaders %s and %s", reply.Generation, other, reply.Leader)
						}
					}
					time.Sleep(rand.N(3 * time.Second))
				}
			})
		}
		if wg.Wait(); generations.Load() < 20 {
			w.Errorf("only %d generations began, which shows little", generations.Load())
		}
	})
}

// Each broker knows only of those that started before it, and has a member that
// asks it alone where to go. So each begins by believing in another coordinator.
func TestBrokersWithStaleRoutesSettleOnOneCoordinator(t *testing.T) {
	for n := range 10 {
		simulate(t, func(w *world) {
			for range 3 {
				w.start(deaf)
			}
			name := fmt.Sprint("g", n)
			replies := make([]membership.Reply, len(w.brokers))
			var wg sync.WaitGroup
			for i, b := range w.brokers {
				wg.Go(func() {
					for range 5 {
						if replies[i] = w.coordinator(b, name).Join(w.Context(), name, joinAs("")); replies[i].Err == nil {
							return
						}
						time.Sleep(100 * time.Millisecond)
					}
				})
			}
			wg.Wait()
			for _, reply := range replies {
				if reply.Err != nil || reply.Generation != 1 {
					w.Fatalf("%s: generation %d, %v", name, reply.Generation, reply.Err)
				}
			}
		})
	}
}

func TestBrokerWithStaleRoutesDoesNotTakeAGroupFromALiveOne(t *testing.T) {
	simulate(t, func(w *world) {
		old, young := w.start(deaf), w.start(deaf)
		name := "g"
		for w.coordinator(young, name) != young {
			name += "g"
		}
		member := w.form(young, name, 1)[0]
		if err := old.Heartbeat(w.Context(), name, member); !errors.Is(err, kerr.NotCoordinator) {
			w.Fatalf("the broker that has not heard of the coordinator said %v", err)
		}
	})
}

func TestOnlyAGroupWithoutMembersCanBeDeleted(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		members := w.form(b, "g", 1)
		w.commit(b, members[0], 5)
		if err := b.Delete(w.Context(), "g", b.connect()); !errors.Is(err, kerr.NonEmptyGroup) {
			w.Fatalf("got %v", err)
		}
		must(b.Leave(w.Context(), "g", members))
		for _, want := range []error{nil, kerr.GroupIDNotFound} {
			if err := b.Delete(w.Context(), "g", b.connect()); !errors.Is(err, want) {
				w.Fatalf("got %v, want %v", err, want)
			}
		}
		w.expect(b, -1)
	})
}

func TestBeatThatWasHeldBackGivesAwayNoPartition(t *testing.T) {
	joining := func(id string) membership.HeartbeatRequest {
		return membership.HeartbeatRequest{Caller: membership.Caller{MemberID: id}, Topics: []string{"t"}, RebalanceTimeout: time.Minute}
	}
	for name, heldBack := range map[string]func(epoch int32) membership.HeartbeatRequest{
		"its first join": func(int32) membership.HeartbeatRequest { return joining("a") },
		"one from before it took its partitions": func(epoch int32) membership.HeartbeatRequest {
			return membership.HeartbeatRequest{Caller: membership.Caller{MemberID: "a", Generation: epoch}, RebalanceTimeout: -1, Owned: membership.Partitions{}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				b := w.start(sighted)
				old, fresh := b.connect(), b.connect()
				beatOn := func(last membership.HeartbeatResponse, owned membership.Partitions) membership.HeartbeatResponse {
					time.Sleep(2 * time.Second)
					who := membership.Caller{MemberID: last.MemberID, Generation: last.Epoch}
					return must(b.ConsumerHeartbeat(w.Context(), "g", fresh, membership.HeartbeatRequest{Caller: who, RebalanceTimeout: -1, Owned: owned, Retell: true}))
				}
				first := beatOn(must(b.ConsumerHeartbeat(w.Context(), "g", fresh, joining("a"))), nil)
				all := first.Assigned
				second := beatOn(must(b.ConsumerHeartbeat(w.Context(), "g", fresh, joining("b"))), nil)
				if kept := beatOn(first, all).Assigned; len(all) == 0 || reflect.DeepEqual(kept, all) {
					w.Fatalf("a had %v, and is to keep %v", all, kept)
				}

				_, _ = b.ConsumerHeartbeat(w.Context(), "g", old, heldBack(first.Epoch))
				if given := beatOn(second, nil).Assigned; len(given) > 0 {
					w.Errorf("b was given %v, which a has not let go of", given)
				}
			})
		})
	}
}
