package group

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/knownbug"
)

// inAndOutOfGeneration runs a test with two brokers that both believe that they
// coordinate, once for a member and once for a client outside any generation.
func inAndOutOfGeneration(t *testing.T, test func(w *world, a, b *broker, who membership.Caller)) {
	for _, kind := range []string{"member", "outsider"} {
		t.Run(kind, func(t *testing.T) {
			simulate(t, func(w *world) {
				a, b, who := w.start(blind), w.start(blind), outside
				if kind == "member" {
					who = w.form(a, "g", 1)[0]
				}
				w.commit(a, who, 1)
				test(w, a, b, who)
			})
		})
	}
}

func TestCoordinatorPausedBeforeItsWriteCannotOverwriteNewerOffsets(t *testing.T) {
	inAndOutOfGeneration(t, func(w *world, a, b *broker, who membership.Caller) {
		land := a.holdNextWrite()
		if w.try(a, who, 5) == nil {
			w.Fatal("acknowledged a commit that the catalog has not taken")
		}
		w.commit(b, who, 9)
		land()
		w.expect(a, 9)
		w.expect(b, 9)
	})
}

func TestCoordinatorPausedBeforeItReadsRequestsCannotOverwriteNewerOffsets(t *testing.T) {
	inAndOutOfGeneration(t, func(w *world, a, b *broker, who membership.Caller) {
		connection := a.connect()
		w.commit(b, who, 9)
		a.wake()
		// The first meets a's old state. The others meet a state that is fresh.
		for at := range int64(4) {
			if w.tryOver(a, connection, who, 2+at) == nil {
				w.Fatalf("request %d was taken", at)
			}
			w.expect(a, 9)
		}
		w.commit(a, who, 10)
		if err := w.tryOver(a, connection, who, 6); !errors.Is(err, ErrOldConnection) {
			w.Fatalf("got %v", err)
		}
		w.expect(b, 10)
	})
}

func TestOldCommitCannotReviveADeletedGroupOrOverwriteItsNextLife(t *testing.T) {
	for _, recreated := range []int64{-1, 20} {
		simulate(t, func(w *world) {
			a, b := w.start(blind), w.start(blind)
			w.commit(a, outside, 1)
			connection := a.connect()
			w.commit(b, outside, 9)
			w.persist(func() error { return b.Delete(w.Context(), "g", b.connect()) })
			a.wake()
			w.expect(a, -1)
			if recreated >= 0 {
				w.commit(a, outside, recreated)
			}
			if err := w.tryOver(a, connection, outside, 5); !errors.Is(err, ErrOldConnection) {
				w.Errorf("got %v", err)
			}
			w.expect(a, recreated)
		})
	}
}

func TestAGroupMayBeMadeAndDeletedAgainOverOneConnection(t *testing.T) {
	simulate(t, func(w *world) {
		a, b := w.start(blind), w.start(blind)
		connection := a.connect()
		must(b.Commit(w.Context(), "other", b.connect(), outside, []Offset{{Partition: t0}}))
		must(0, b.Delete(w.Context(), "other", b.connect()))
		for range 2 {
			if err := errors.Join(w.tryOver(a, connection, outside, 1), a.Delete(w.Context(), "g", connection)); err != nil {
				w.Fatal(err)
			}
		}
	})
}

func TestCommitThatLandsLateCannotUndoALaterOne(t *testing.T) {
	// Committing 1 again changes nothing, and must still shut out the late one.
	for _, later := range []int64{9, 1} {
		t.Run(fmt.Sprint(later), func(t *testing.T) {
			inAndOutOfGeneration(t, func(w *world, a, b *broker, who membership.Caller) {
				land := a.holdNextWrite()
				_ = w.try(a, who, 5)
				w.commit(a, who, later)
				land()
				w.expect(b, later)
			})
		})
	}
}

func TestDeposedCoordinatorGivesNoStaleOffset(t *testing.T) {
	inAndOutOfGeneration(t, func(w *world, a, b *broker, who membership.Caller) {
		w.commit(b, who, 9)
		w.expect(a, 9)
		w.commit(b, who, 10)
		w.expect(a, 10)
	})
}

func TestOffsetsBelongToOneLifeOfATopic(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(blind) // nor does it watch the topics
		recreate := func() {
			if err := w.topics.Delete(w.Context(), w.topics.Current().ByName("t").ID); err != nil {
				w.Fatal(err)
			}
			must(w.topics.Create(w.Context(), topic.Spec{Name: "t", Partitions: 1}))
		}
		w.commit(b, outside, 5)
		recreate()
		w.expect(b, -1)
		if all := must(b.FetchAll(w.Context(), "g")); len(all) > 0 {
			w.Fatalf("got %v", all)
		}

		recreate()
		w.commit(b, outside, 2) // b has yet to hear of it
		w.expect(b, 2)

		each := must(b.Commit(w.Context(), "g", b.connect(), outside, []Offset{{Partition: Partition{"t", 1}}, {Partition: Partition{"u", 0}}}))
		if each[0] != kerr.UnknownTopicOrPartition || each[1] != kerr.UnknownTopicOrPartition {
			w.Fatalf("got %v", each)
		}
	})
}

func TestAcknowledgedOffsetsNeverGoBackUnderFaults(t *testing.T) {
	simulate(t, func(w *world) {
		for range 3 {
			w.start(blind)
		}
		for _, b := range w.brokers {
			b.link.SetFaults(catalog.Faults{Latency: 20 * time.Millisecond, FailBefore: 0.05, LoseReply: 0.1, LandLate: 0.1, LateBy: time.Second})
		}
		var wg sync.WaitGroup
		for partition := range int32(4) {
			wg.Go(func() {
				p, acked, acks, reads := Partition{"t", partition}, int64(-1), 0, 0
				for at := range int64(1500) {
					b := w.brokers[int(time.Now().Unix()/5)%3]
					if rand.N(20) == 0 {
						b = w.brokers[rand.N(3)]
					}
					if each, err := b.Commit(w.Context(), "g", b.connect(), outside, []Offset{{p, groupstore.Offset{At: at}}}); err == nil && each[0] == nil {
						acked, acks = at, acks+1
					}
					if got, err := w.brokers[rand.N(3)].Fetch(w.Context(), "g", []Partition{p}); err == nil {
						if got[0].At < acked || got[0].At > at {
							w.Errorf("read %d, after %d was acknowledged or read and %d sent", got[0].At, acked, at)
							return
						}
						acked, reads = got[0].At, reads+1
					}
				}
				if acks < 50 || reads < 50 {
					w.Errorf("only %d commits and %d reads succeeded, which shows little", acks, reads)
				}
			})
		}
		wg.Wait()
	})
}

func (w *world) expectOutcome(got, want error) {
	w.Helper()
	if got != want {
		w.Fatalf("got %v, want %v", got, want)
	}
}

func TestAMembersCommitOverAnOlderConnectionCannotUndoALaterOne(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		who := w.form(b, "g", 1)[0]
		old, fresh := b.connect(), b.connect()
		w.expectOutcome(w.tryOver(b, old, who, 1), nil)
		w.expectOutcome(w.tryOver(b, fresh, who, 9), nil)
		w.expectOutcome(w.tryOver(b, old, who, 5), ErrOldConnection)

		b.holdNextWrite() // so that the group leaves memory
		w.expectOutcome(w.tryOver(b, fresh, who, 9), kerr.CoordinatorNotAvailable)
		w.expectOutcome(w.tryOver(b, old, who, 20), ErrOldConnection)
		w.expect(b, 9)
		w.expectOutcome(w.tryOver(b, fresh, who, 2), nil)
	})
}

func TestClientsThatShareAGroupKeepTheirConnections(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		conns, members := []Connection{b.connect(), b.connect()}, w.form(b, "g", 2)
		for at := range int64(4) {
			w.expectOutcome(w.tryOver(b, conns[at%2], members[at%2], at), nil)
			must(b.Commit(w.Context(), "outsiders", conns[at%2], outside, []Offset{{Partition: Partition{"t", int32(at % 2)}}}))
		}
	})
}

func TestConnectionOrderIsBoundedAndForgetsSafely(t *testing.T) {
	order, first := newConnectionOrder(), stream{group: "g", member: "first"}
	order.note(first, use{connection: 7})
	for i := range 3 * orderKeys {
		order.note(stream{member: fmt.Sprint(i)}, use{connection: 1})
	}
	kept, last := len(order.recent)+len(order.older), order.last(first)
	if kept > 2*orderKeys || last.connection < 7 {
		t.Fatalf("it keeps %d streams, and has %+v for the first", kept, last)
	}
}

func TestABrokerThatWasAwayDeletesNothingForAnOlderConnection(t *testing.T) {
	simulate(t, func(w *world) {
		a, b := w.start(blind), w.start(blind)
		old := a.connect()
		w.commit(b, outside, 9)
		a.wake()
		w.expectOutcome(a.Delete(w.Context(), "g", old), ErrOldConnection)
		_, err := a.DeleteOffsets(w.Context(), "g", old, []Partition{t0})
		w.expectOutcome(err, ErrOldConnection)
		w.expect(a, 9)
		w.expectOutcome(a.Delete(w.Context(), "g", a.connect()), nil)
	})
}

func TestAdminClientsMayTakeTurnsAtAnOffset(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		admins := []Connection{b.connect(), b.connect()}
		member := w.form(b, "g", 1)[0]
		w.commit(b, member, 100)
		must(b.Leave(w.Context(), "g", []membership.Caller{member}))
		for i, at := range []int64{5, 101, 7, 3, 90, 90, 1, 2} {
			w.expectOutcome(w.tryOver(b, admins[i%2], outside, at), nil)
			w.expect(b, at)
		}
		_, err := b.DeleteOffsets(w.Context(), "g", admins[0], []Partition{t0})
		w.expectOutcome(err, nil)
		w.expectOutcome(b.Delete(w.Context(), "g", admins[0]), nil)
	})
}

// Each old request here is, to a broker, the same as a new one that a stock client needs
// to have taken. Kafka takes them too. See journal/stale-requests.md.
func TestNoRequestThatAProxyHeldBackUndoesALaterCommit(t *testing.T) {
	// A scene commits 5, and then delivers a request that was sent before that.
	for name, play := range map[string]func(w *world, b *broker) error{
		"a member's commit, held back together with its connection": func(w *world, b *broker) error {
			member := w.form(b, "g", 1)[0]
			w.commit(b, member, 5)
			return w.tryOver(b, b.connect(), member, 2)
		},
		"a commit from outside": func(w *world, b *broker) error {
			old := b.connect()
			w.commit(b, outside, 5)
			return w.tryOver(b, old, outside, 2)
		},
		"a deletion": func(w *world, b *broker) error {
			old := b.connect()
			w.commit(b, outside, 5)
			return b.Delete(w.Context(), "g", old)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var verdict error
			simulate(t, func(w *world) {
				if play(w, w.start(sighted)) == nil {
					verdict = errors.New("the old request has undone the commit of 5")
				}
			})
			knownbug.Shows(t, verdict)
		})
	}
}

// KafkaJS would drop the rest of a rewind.
func TestAnAbsenceRefusesNoCommitOfAMemberThatNoOtherBrokerHasServed(t *testing.T) {
	simulate(t, func(w *world) {
		a, b := w.start(blind), w.start(blind)
		connection := a.connect()
		w.commit(b, outside, 9) // so a has to take the group over, but with no members
		member := w.form(a, "g", 1)[0]
		a.wake()
		if err := w.tryOver(a, connection, member, 5); err != nil {
			w.Fatal(err)
		}
		w.expect(a, 5)
	})
}
