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
		connection := a.Mark()
		w.commit(b, who, 9)
		time.Sleep(2 * time.Second)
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
			connection := a.Mark()
			w.commit(b, outside, 9)
			w.persist(func() error { return b.Delete(w.Context(), "g", b.Mark()) })
			if w.expect(a, -1); recreated >= 0 {
				w.commit(a, outside, recreated)
			}
			if err := w.tryOver(a, connection, outside, 5); !errors.Is(err, ErrOldConnection) {
				w.Errorf("got %v", err)
			}
			w.expect(a, recreated)
		})
	}
}

func TestDeletionCostsAReconnectOnlyWhereTheGroupHasMoved(t *testing.T) {
	simulate(t, func(w *world) {
		a, b := w.start(blind), w.start(blind)
		connection := a.Mark()
		must(b.Commit(w.Context(), "other", b.Mark(), outside, []Offset{{Partition: t0}}))
		must(0, b.Delete(w.Context(), "other", b.Mark()))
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

		each := must(b.Commit(w.Context(), "g", b.Mark(), outside, []Offset{{Partition: Partition{"t", 1}}, {Partition: Partition{"u", 0}}}))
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
					if each, err := b.Commit(w.Context(), "g", b.Mark(), outside, []Offset{{p, groupstore.Offset{At: at}}}); err == nil && each[0] == nil {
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

func TestDeletionOfUnknownAgeWaitsUntilAGroupThatHasMovedIsIdle(t *testing.T) {
	simulate(t, func(w *world) {
		a := w.start(sighted)
		w.commit(a, outside, 1)
		a.kill()
		b := w.start(sighted)
		w.commit(b, outside, 2)
		time.Sleep(maxHeldBack - time.Minute)
		if err := b.Delete(w.Context(), "g", b.Mark().Unproven()); err != ErrUnproven {
			w.Fatalf("got %v", err)
		}
		w.expect(b, 2)
		time.Sleep(2 * time.Minute)
		if err := b.Delete(w.Context(), "g", b.Mark().Unproven()); err != nil {
			w.Fatal(err)
		}
		w.expect(b, -1)
	})
}

// atOneCoordinator runs a test with one broker, once for a member and once for a client outside any generation.
func atOneCoordinator(t *testing.T, test func(w *world, b *broker, who membership.Caller)) {
	t.Run("member", func(t *testing.T) {
		simulate(t, func(w *world) {
			b := w.start(sighted)
			test(w, b, w.form(b, "g", 1)[0])
		})
	})
	t.Run("outsider", func(t *testing.T) {
		simulate(t, func(w *world) { test(w, w.start(sighted), outside) })
	})
}

func (w *world) expectOutcome(got, want error) {
	w.Helper()
	if got != want {
		w.Fatalf("got %v, want %v", got, want)
	}
}

func TestCommitOverAnOlderConnectionCannotUndoALaterOne(t *testing.T) {
	atOneCoordinator(t, func(w *world, b *broker, who membership.Caller) {
		old, fresh := b.Mark(), b.Mark()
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

func TestCommitOnAConnectionThatWasHeldBackCannotUndoALaterOne(t *testing.T) {
	atOneCoordinator(t, func(w *world, b *broker, who membership.Caller) {
		w.expectOutcome(w.tryOver(b, b.Mark().Unproven(), who, 8), nil)
		w.expectOutcome(w.tryOver(b, b.Mark().Repeated(), who, 9), nil)
		late := b.Mark()
		w.expectOutcome(w.tryOver(b, late.Unproven(), who, 5), ErrUnproven)
		w.expectOutcome(w.tryOver(b, late.Likely(), who, 6), ErrUnproven)
		w.expect(b, 9)

		w.expectOutcome(w.tryOver(b, late, who, 2), nil)
		w.expectOutcome(w.tryOver(b, b.Mark().Unproven(), who, 9), ErrUnproven)
		w.expect(b, 2)
	})
}

func TestClientsThatShareAGroupKeepTheirConnections(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		marks, members := []Mark{b.Mark(), b.Mark()}, w.form(b, "g", 2)
		for at := range int64(4) {
			w.expectOutcome(w.tryOver(b, marks[at%2], members[at%2], at), nil)
			must(b.Commit(w.Context(), "outsiders", marks[at%2], outside, []Offset{{Partition: Partition{"t", int32(at % 2)}}}))
		}
	})
}

func TestDeletionsAndCommitsFromOutsideKeepTheirOrder(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		old, fresh := b.Mark(), b.Mark()
		w.expectOutcome(w.tryOver(b, fresh, outside, 9), nil)
		w.expectOutcome(b.Delete(w.Context(), "g", old), ErrOldConnection)
		_, err := b.DeleteOffsets(w.Context(), "g", old, []Partition{t0})
		w.expectOutcome(err, ErrOldConnection)
		w.expect(b, 9)

		w.expectOutcome(b.Delete(w.Context(), "g", b.Mark()), nil)
		w.expectOutcome(w.tryOver(b, fresh, outside, 10), ErrOldConnection)
		w.expect(b, -1)
	})
}

func TestCommitOrderIsBoundedAndForgetsSafely(t *testing.T) {
	order, first := newCommitOrder(), changeByMember("g", "first")
	order.note(first.changes, 7)
	for i := range int32(3 * orderKeys) {
		order.note([]subject{{partition: Partition{Index: i}}}, 1)
	}
	kept, last := len(order.recent)+len(order.older), order.last(first.follows)
	if kept > 2*orderKeys || last < 7 {
		t.Fatalf("it keeps %d subjects, and has %+v for the first", kept, last)
	}
}

func TestCommitInAGenerationThatBeganHereIsYoungerThanTheMove(t *testing.T) {
	simulate(t, func(w *world) {
		a, b := w.start(blind), w.start(blind)
		connection := a.Mark().Unproven()
		w.commit(b, outside, 9)
		member := w.form(a, "g", 1)[0]
		w.expectOutcome(w.tryOver(a, connection, member, 5), nil)

		// Once another coordinator has written in that generation, it shows nothing.
		w.commit(b, member, 20)
		w.commit(a, member, 21)
		w.expectOutcome(w.tryOver(a, a.Mark().Unproven(), member, 22), ErrUnproven)
	})
}

// A heldBack is a scene that commits 5, and then delivers a request that was sent before that.
type heldBack func(w *world, b *broker) error

func (play heldBack) verdict(t *testing.T) (verdict error) {
	simulate(t, func(w *world) {
		if play(w, w.start(sighted)) == nil {
			verdict = errors.New("the old request has undone the commit of 5")
		}
	})
	return verdict
}

func TestSingleRequestThatWasHeldBackUndoesNoLaterCommit(t *testing.T) {
	afterAMember := func(deliver func(w *world, b *broker, old Mark) error) heldBack {
		return func(w *world, b *broker) error {
			old, member := b.Mark(), w.form(b, "g", 1)[0]
			w.commit(b, member, 5)
			time.Sleep(time.Hour) // the member's session ends
			return deliver(w, b, old)
		}
	}
	for name, play := range map[string]heldBack{
		"a plain commit that is higher than the later one": func(w *world, b *broker) error {
			w.commit(b, outside, 5)
			return w.tryOver(b, b.Mark().Unproven(), outside, 9)
		},
		"a member's plain commit that is higher than the later one": func(w *world, b *broker) error {
			member := w.form(b, "g", 1)[0]
			w.commit(b, member, 5)
			return w.tryOver(b, b.Mark().Unproven(), member, 9)
		},
		"a commit from outside after a member's": afterAMember(func(w *world, b *broker, old Mark) error {
			return w.tryOver(b, old, outside, 2)
		}),
		"a deletion after a member's commit": afterAMember(func(w *world, b *broker, old Mark) error {
			return b.Delete(w.Context(), "g", old)
		}),
	} {
		t.Run(name, func(t *testing.T) {
			if err := play.verdict(t); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestOutsiderNeedsAConnectionThatIsYoungerThanTheMembersLastCommit(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		own, member := b.Mark(), w.form(b, "g", 1)[0]
		admin := b.Mark()
		w.expectOutcome(w.tryOver(b, own, member, 5), nil)
		w.expectOutcome(w.tryOver(b, admin, outside, 2), kerr.UnknownMemberID)
		must(b.Leave(w.Context(), "g", []membership.Caller{member}))
		w.expectOutcome(w.tryOver(b, admin, outside, 2), ErrOldConnection)
		w.expectOutcome(w.try(b, outside, 2), nil)
	})
}

// A consumer that assigns itself partitions commits from outside, and may seek back.
func TestPlainOutsiderMayLowerOnlyWhatItsConnectionHasRaised(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		w.commit(b, outside, 101)
		plain := b.Mark().Repeated()
		w.expectOutcome(w.tryOver(b, plain, outside, 101), nil)
		w.expectOutcome(w.tryOver(b, plain, outside, 5), ErrCannotGoBack)
		w.expectOutcome(w.tryOver(b, plain, outside, 102), nil)
		w.expectOutcome(w.tryOver(b, b.Mark().Repeated(), outside, 5), ErrCannotGoBack)
		w.expectOutcome(w.tryOver(b, plain, outside, 5), nil)

		w.commit(b, outside, 7)
		w.expectOutcome(w.tryOver(b, plain, outside, 2), ErrOldConnection)
		w.expect(b, 7)
	})
}

func TestPlainOutsiderMayNotLowerWhatAMemberHasCommittedSinceItsRaise(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		plain := b.Mark().Brittle().Repeated()
		w.expectOutcome(w.tryOver(b, plain, outside, 102), nil)
		member := w.form(b, "g", 1)[0]
		w.commit(b, member, 200)
		must(b.Leave(w.Context(), "g", []membership.Caller{member}))

		w.expectOutcome(w.tryOver(b, plain, outside, 5), ErrCannotGoBack)
		w.expect(b, 200)
	})
}

// It is the same as an old commit that was sent twice. See journal/bug-k2-old-request-after-a-refusal.md.
func TestPlainOutsiderMayLowerAnotherConnectionsOffset(t *testing.T) {
	var verdict error
	simulate(t, func(w *world) {
		b := w.start(sighted)
		w.commit(b, outside, 101)
		verdict = w.tryOver(b, b.Mark().Repeated(), outside, 5)
	})
	knownbug.Shows(t, verdict)
}

// Each old request here is, to a broker, the same as a new one that a stock client needs
// to have taken. See journal/bug-k2-old-request-after-a-refusal.md.
func TestNoRequestThatWasHeldBackUndoesALaterCommit(t *testing.T) {
	for name, play := range map[string]heldBack{
		"the same plain commit twice, which is higher than the later one": func(w *world, b *broker) error {
			w.commit(b, outside, 5)
			return w.tryOver(b, b.Mark().Repeated(), outside, 9)
		},
		"a plain deletion after a quarter of an hour": func(w *world, b *broker) error {
			w.commit(b, outside, 5)
			time.Sleep(maxHeldBack + time.Minute)
			return b.Delete(w.Context(), "g", b.Mark().Unproven())
		},
		"a commit that a proxy passes on over a newer connection": func(w *world, b *broker) error {
			w.commit(b, outside, 5)
			return w.tryOver(b, b.Mark(), outside, 2)
		},
		"a commit from outside after a member's, by a client that would not ask again": func(w *world, b *broker) error {
			old, member := b.Mark(), w.form(b, "g", 1)[0]
			w.commit(b, member, 5)
			time.Sleep(time.Hour) // the member's session ends
			return w.tryOver(b, old.Brittle(), outside, 2)
		},
	} {
		t.Run(name, func(t *testing.T) { knownbug.Shows(t, play.verdict(t)) })
	}
}
