package group

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func (w *world) createTopic(name string) {
	must(w.topics.Create(w.Context(), topic.Spec{Name: name, Partitions: 1}))
}

func (w *world) deleteTopic(name string) {
	w.Helper()
	w.expectOutcome(w.topics.Delete(w.Context(), w.topics.Current().ByName(name).ID), nil)
}

func (w *world) countMembers(b *broker) int {
	return len(must(b.Describe(w.Context(), "g")).Members)
}

// loseWrites makes b's writes for groups report an unknown outcome for a while.
func (b *broker) loseWrites(d time.Duration, applied bool) {
	until := time.Now().Add(d)
	b.link.SetHook(func(_ context.Context, txn catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
		if time.Now().After(until) || !txn.Writes(groupstore.Keys) {
			return send()
		}
		if applied {
			_, _ = send()
		}
		return catalog.Result{}, catalog.ErrUnknown
	})
}

func TestDeletingAnotherTopicFailsNoCommitAndNoWaitingJoin(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(blind)
		member := w.form(b, "g", 1)[0]
		joined := make(chan membership.Reply, 1)
		go func() { joined <- b.Join(w.Context(), "g", joinAs("")) }()
		time.Sleep(time.Second)

		for at := range int64(20) {
			w.createTopic("scratch")
			w.deleteTopic("scratch")
			w.expectOutcome(w.try(b, member, at), nil)
		}
		w.expect(b, 19)
		w.expectOutcome(b.Join(w.Context(), "g", joinAs(member.MemberID)).Err, nil)
		w.expectOutcome((<-joined).Err, nil)
	})
}

func TestACommitFailsOnlyInTheTopicThatWasDeleted(t *testing.T) {
	simulate(t, func(w *world) {
		w.createTopic("remade")
		b := w.start(blind)
		w.commit(b, outside, 1)
		w.deleteTopic("remade")
		w.createTopic("remade")

		remade := Partition{"remade", 0}
		offsets := []Offset{{remade, groupstore.Offset{At: 7}}, {t0, groupstore.Offset{At: 5}}}
		each, err := b.Commit(w.Context(), "g", b.connect(), outside, offsets)
		w.expectOutcome(err, nil)
		w.expectOutcome(each[0], kerr.UnknownTopicOrPartition)
		w.expectOutcome(each[1], nil)
		if got := must(b.Fetch(w.Context(), "g", []Partition{remade, t0})); got[0].At != -1 || got[1].At != 5 {
			w.Fatalf("got %v", got)
		}
	})
}

func TestARunOfSeeksOutlastsWritesOfUnknownOutcome(t *testing.T) {
	for _, applied := range []bool{false, true} {
		t.Run(fmt.Sprint("applied=", applied), func(t *testing.T) {
			simulate(t, func(w *world) {
				b := w.start(sighted)
				member, conn := w.readTo100(b)
				for partition := range int32(4) {
					b.loseWrites(4*time.Second, applied)
					w.expectOutcome(w.seek(b, conn, member, partition, 10), nil)
				}
				w.expectRestored(w.copyOfGroups(), "10 10 10 10")
			})
		})
	}
}

func TestASeekThatIsSentAgainCannotUndoALaterCommit(t *testing.T) {
	simulate(t, func(w *world) {
		a, b := w.start(blind), w.start(blind)
		member, conn := w.readTo100(a)
		a.loseWrites(4*time.Second, false)
		sought := make(chan error, 1)
		go func() { sought <- w.seek(a, conn, member, 0, 10) }()
		time.Sleep(time.Second)

		w.commit(b, member, 200)
		w.expectOutcome(<-sought, kerr.CoordinatorNotAvailable)
		w.expect(a, 200)
	})
}

// Two writes that one broker plans from one state can have the same head, and differ only in their offsets.
func TestAnEarlierWriteThatLandsLateDoesNotPassForASeek(t *testing.T) {
	simulate(t, func(w *world) {
		w.clock = nil
		b := w.start(blind)
		member, conn := w.readTo100(b)
		var first func() (catalog.Result, error)
		b.link.SetHook(func(_ context.Context, txn catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
			if !txn.Writes(groupstore.Keys) {
				return send()
			}
			if first == nil {
				first = send
			}
			return catalog.Result{}, catalog.ErrUnknown
		})
		w.expectOutcome(w.seek(b, conn, member, 0, 50), kerr.CoordinatorNotAvailable)

		b.loseWrites(2*time.Second, false)
		time.AfterFunc(time.Second, func() { _, _ = first() })
		w.expectOutcome(w.seek(b, conn, member, 0, 10), kerr.CoordinatorNotAvailable)
		w.expect(b, 50)
	})
}

func TestADeadMemberLosesItsSeatThoughWritesKeepFailing(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		alive := w.form(b, "g", 2)[0]
		for range 5 { // the session is 45 s
			time.Sleep(10 * time.Second)
			_ = b.Heartbeat(w.Context(), "g", alive)
			b.holdNextWrite()
			w.expectOutcome(w.try(b, alive, 1), kerr.CoordinatorNotAvailable)
			_ = b.Heartbeat(w.Context(), "g", alive)
		}
		if members := must(b.Describe(w.Context(), "g")).Members; len(members) != 1 || members[0].ID != alive.MemberID {
			w.Fatalf("the members are %v, want only %s", members, alive.MemberID)
		}
	})
}

func TestAMemberIsNotBlamedForTimeInWhichThisBrokerDidNotListen(t *testing.T) {
	simulate(t, func(w *world) {
		a, b := w.start(blind), w.start(blind)
		member := w.form(a, "g", 1)[0]
		fail := func() {
			a.holdNextWrite()
			w.expectOutcome(a.Renew(w.Context(), "g"), kerr.CoordinatorNotAvailable)
		}

		time.Sleep(40 * time.Second)
		fail()
		time.Sleep(30 * time.Second)
		if w.countMembers(a) != 1 {
			w.Fatal("the time after a failure was held against the member")
		}

		fail()
		w.expectOutcome(b.Heartbeat(w.Context(), "g", member), nil)
		w.countMembers(a)
		time.Sleep(30 * time.Second)
		if w.countMembers(a) != 1 {
			w.Fatal("a silence was held against the member that it had broken at another coordinator")
		}
	})
}

func TestEveryBrokerGivesAGroupsOffsets(t *testing.T) {
	simulate(t, func(w *world) {
		w.start(sighted)
		coordinator := w.coordinator(w.start(sighted), "g")
		other := w.brokers[1-coordinator.self.Broker]
		member := w.form(coordinator, "g", 1)[0]
		for at := range int64(3) {
			w.commit(coordinator, member, at)
			got, err := other.FetchAll(w.Context(), "g")
			if err != nil || len(got) != 1 || got[0].At != at {
				w.Fatalf("got %v and %v, want offset %d", got, err, at)
			}
		}
		w.expectOutcome(other.Heartbeat(w.Context(), "g", member), kerr.NotCoordinator)
	})
}

func TestAReadDoesNotFailWithTheWriteInItsBatch(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		w.commit(b, outside, 1)
		writes := 0
		b.link.SetHook(func(_ context.Context, txn catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
			if !txn.Writes(groupstore.Keys) {
				return send()
			}
			writes++
			if writes > 1 {
				return catalog.Result{}, catalog.ErrUnknown
			}
			time.Sleep(time.Second) // meanwhile the next batch gathers
			return send()
		})
		for _, at := range []int64{2, 3} {
			go func() { _ = w.try(b, outside, at) }()
			time.Sleep(100 * time.Millisecond)
		}
		got, err := b.Fetch(w.Context(), "g", []Partition{t0})
		if err != nil || got[0].At != 2 {
			w.Fatalf("got %v and %v, want the stored offset 2", got, err)
		}
	})
}
