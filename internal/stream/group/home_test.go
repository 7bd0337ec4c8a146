package group

import (
	"errors"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/test/knownbug"
)

// enter joins a group of one over a connection. The id is empty for a new member.
func (w *world) enter(b *broker, connection Mark, id string) membership.Caller {
	w.Helper()
	joined := b.Join(w.Context(), "g", w.dressed(joinAs(id)))
	w.expectOutcome(joined.Err, nil)
	member := membership.Caller{MemberID: joined.MemberID, Generation: joined.Generation}
	w.expectOutcome(b.Sync(w.Context(), "g", connection, membership.Sync{Caller: member}).Err, nil)
	return member
}

// kafkaJS is a connection as KafkaJS opens it.
func (b *broker) kafkaJS() Mark { return b.Mark().Unproven().Brittle() }

func withKafkaJSsAssigner(m *membership.Member) {
	m.Protocols = []membership.Protocol{{Name: "RoundRobinAssigner"}}
}

func withKafkaJSsClientID(m *membership.Member) { m.ClientID = "kafkajs" }

func TestMemberThatOnlyAsksAgainGoesBackInANewGeneration(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		member := w.enter(b, b.Mark(), "")
		w.commit(b, member, 101)
		doubtful := b.Mark()
		w.expectOutcome(w.tryOver(b, doubtful.Unproven(), member, 5), ErrUnproven)
		for range 3 {
			w.expectOutcome(w.tryOver(b, doubtful.Repeated(), member, 5), kerr.RebalanceInProgress)
		}

		renewed := w.enter(b, doubtful, member.MemberID)
		w.expectOutcome(w.tryOver(b, b.Mark().Repeated(), member, 5), kerr.IllegalGeneration)
		w.expect(b, 101)
		w.expectOutcome(w.tryOver(b, doubtful.Repeated(), renewed, 5), nil)
	})
}

// The member sent 9 twice, gave up on that connection, went back, and committed 5 over the next.
func TestAHastyMembersOldHigherCommitsUndoNoLaterOne(t *testing.T) {
	for name, proved := range map[string]func(Mark) Mark{"the same twice": Mark.Repeated, "four in a row": Mark.Likely} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				b := w.start(sighted)
				member := w.enter(b, b.kafkaJS(), "")
				w.expectOutcome(w.tryOver(b, b.kafkaJS(), member, 5), nil)
				old := proved(b.Mark().Hasty())
				w.expectOutcome(w.tryOver(b, old, member, 9), kerr.RebalanceInProgress)
				w.expect(b, 5)

				// If it was not old after all, it goes on in the new generation.
				member = w.enter(b, old, member.MemberID)
				w.expectOutcome(w.tryOver(b, old, member, 9), nil)
			})
		})
	}
}

func TestBrittleMemberMayGoBackAtOnceAfterEveryReconnect(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		connection := b.kafkaJS()
		member := w.enter(b, connection, "")
		for range 3 {
			w.expectOutcome(b.Heartbeat(w.Context(), "g", connection, member), nil)
			w.expectOutcome(w.tryOver(b, connection, member, 9), nil)
			connection = b.kafkaJS()
			w.expectOutcome(w.tryOver(b, connection, member, 5), nil)
			w.expectOutcome(b.Heartbeat(w.Context(), "g", connection, member), kerr.RebalanceInProgress)
			member = w.enter(b, connection, member.MemberID)
		}
	})
}

func TestBrittleMemberThatReconnectedBeforeItsFirstHeartbeatIsNoticedTheNextTime(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		member := w.enter(b, b.kafkaJS(), "")
		second := b.kafkaJS()
		w.expectOutcome(b.Heartbeat(w.Context(), "g", second, member), nil)
		w.expectOutcome(w.tryOver(b, second, member, 9), nil)

		third := b.kafkaJS()
		w.expectOutcome(b.Heartbeat(w.Context(), "g", third, member), kerr.RebalanceInProgress)
		member = w.enter(b, third, member.MemberID)
		w.expectOutcome(w.tryOver(b, third, member, 5), nil)
	})
}

func TestOtherMembersReconnectWithoutARebalance(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		home := b.Mark()
		member := w.enter(b, home, "")
		// It may be a client that keeps a connection only for joining.
		w.expectOutcome(b.Heartbeat(w.Context(), "g", b.kafkaJS(), member), nil)
		w.expectOutcome(b.Heartbeat(w.Context(), "g", home, member), nil)
		w.expectOutcome(b.Heartbeat(w.Context(), "g", b.Mark(), member), nil)
	})
}

func TestEnteringAGenerationAgainDatesNoCommit(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		member, second := w.enter(b, b.Mark(), ""), b.Mark()
		w.expectOutcome(b.Sync(w.Context(), "g", second, membership.Sync{Caller: member}).Err, nil)
		w.expectOutcome(w.tryOver(b, second, member, 9), nil)
		w.expectOutcome(w.tryOver(b, b.kafkaJS(), member, 5), ErrUnproven)
	})
}

// afterARestart returns a member that has committed 9, and the next process of its coordinator.
func (w *world) afterARestart() (*broker, membership.Caller) {
	a := w.start(sighted)
	member := w.enter(a, a.kafkaJS(), "")
	w.commit(a, member, 9)
	a.kill()
	b := w.start(sighted)
	w.expect(b, 9)
	return b, member
}

func TestBrittleMemberIsGivenANewGenerationByItsNextCoordinator(t *testing.T) {
	simulate(t, func(w *world) {
		b, member := w.afterARestart()
		connection := b.kafkaJS()
		w.expectOutcome(b.Heartbeat(w.Context(), "g", connection, member), kerr.RebalanceInProgress)
		member = w.enter(b, connection, member.MemberID)
		w.expectOutcome(w.tryOver(b, connection, member, 5), nil)
	})
}

func TestAMemberThatNeverReconnectedMayGoBackAtOnceAtItsNextCoordinator(t *testing.T) {
	simulate(t, func(w *world) {
		a := w.start(sighted)
		home := a.kafkaJS()
		member := w.enter(a, home, "")
		w.expectOutcome(w.tryOver(a, home, member, 9), nil)
		a.kill()
		b := w.start(sighted)
		w.expect(b, 9)
		time.Sleep(time.Second) // for its mark to move

		// It sends a commit for each partition that it seeks in.
		connection := b.kafkaJS().Hasty()
		w.expectOutcome(w.tryOver(b, connection, member, 5), nil)
		w.expectOutcome(w.tryOver(b, connection, member, 4), nil)

		// Any further connection may have been held back from before those.
		w.expectOutcome(w.tryOver(b, b.kafkaJS().Hasty(), member, 2), ErrUnproven)
		b.kill()
		c := w.start(sighted)
		w.expect(c, 4)
		time.Sleep(time.Second)
		w.expectOutcome(w.tryOver(c, c.kafkaJS().Hasty(), member, 2), ErrUnproven)
	})
}

// The member was wrongly sent to another broker, gave up on its commit of 5 there, and went back to its first connection.
func TestAnInheritedHomeLetsNoOtherClientsHeldBackCommitUndoALaterOne(t *testing.T) {
	simulate(t, func(w *world) {
		a := w.start(sighted)
		home := a.Mark()
		member := w.enter(a, home, "")
		w.expectOutcome(w.tryOver(a, home, member, 9), nil)
		a.kill()
		b := w.start(sighted)
		w.expect(b, 9)
		time.Sleep(time.Second) // for its mark to move

		w.expectOutcome(w.tryOver(b, b.Mark().Unproven().Brittle(), member, 5), ErrUnproven)
		w.expect(b, 9)
	})
}

// overAnOlderConnection has a member commit 9 at home. It returns the outcome of its
// commit of 5, in KafkaJS's version, over a connection that was open before the group moved.
func (w *world) overAnOlderConnection(proof func(Mark) Mark) error {
	a := w.start(sighted)
	home := a.Mark().Brittle().Hasty()
	member := w.enter(a, home, "")
	b := w.start(sighted)
	old := proof(b.Mark()).Brittle().Hasty()
	w.expectOutcome(w.tryOver(a, home, member, 9), nil)
	a.kill()
	w.expect(b, 9)
	time.Sleep(time.Second) // for its mark to move

	err := w.tryOver(b, old, member, 5)
	if err == nil {
		w.expect(b, 5)
	} else {
		w.expect(b, 9)
	}
	return err
}

func withProof(m Mark) Mark { return m }

// So did this member, and it commits in KafkaJS's version. But it has not joined as KafkaJS does.
func TestAnotherClientsHeldBackCommitInKafkaJSsVersionUndoesNoLaterOne(t *testing.T) {
	simulate(t, func(w *world) {
		w.expectOutcome(w.overAnOlderConnection(Mark.Unproven), ErrOldConnection)
	})
}

// This one has. The brokers then see the same as in TestSeekOverAConnectionThatIsOlderThanItsGroupsMoveIsTaken.
func TestAHeldBackCommitThatLooksLikeKafkaJSsSeekUndoesNoLaterOne(t *testing.T) {
	var verdict error
	simulate(t, func(w *world) {
		w.dress = withKafkaJSsAssigner
		if w.overAnOlderConnection(Mark.Unproven) == nil {
			verdict = errors.New("the old commit of 5 has undone that of 9")
		}
	})
	knownbug.Shows(t, verdict)
}

func TestAnInheritedHomeSparesNoBrittleMemberItsNewGeneration(t *testing.T) {
	simulate(t, func(w *world) {
		a := w.start(sighted)
		member := w.enter(a, a.kafkaJS(), "")
		a.kill()
		b := w.start(sighted)
		w.expect(b, -1)
		w.expectOutcome(b.Heartbeat(w.Context(), "g", b.kafkaJS(), member), kerr.RebalanceInProgress)
	})
}

// This member had reconnected once already. KafkaJS drops a seek whose commit is refused. See journal/bug-kafkajs-drops-a-seek.md.
func TestSeekThatIsAMembersFirstWordToItsNextCoordinatorIsTaken(t *testing.T) {
	var verdict error
	simulate(t, func(w *world) {
		b, member := w.afterARestart()
		verdict = w.tryOver(b, b.kafkaJS().Hasty(), member, 5)
	})
	knownbug.Shows(t, verdict)
}

// It looks like the commit that a paused broker reads late, but the head says that the member has never left home.
func TestSeekOverAConnectionThatIsOlderThanItsGroupsMoveIsTaken(t *testing.T) {
	for _, dress := range []func(*membership.Member){withKafkaJSsAssigner, withKafkaJSsClientID} {
		simulate(t, func(w *world) {
			w.dress = dress
			w.expectOutcome(w.overAnOlderConnection(withProof), nil)
		})
	}
}

// Nothing then tells KafkaJS from another client that commits in its version.
func TestSeekOverAnOlderConnectionIsTakenThoughKafkaJSHasItsOwnAssignerAndClientID(t *testing.T) {
	var verdict error
	simulate(t, func(w *world) { verdict = w.overAnOlderConnection(withProof) })
	knownbug.Shows(t, verdict)
}

// The seek is the newest commit, but another member has reconnected, and the head has one note for the whole group.
func TestSeekOverAnOlderConnectionIsTakenThoughAnotherMemberHadReconnected(t *testing.T) {
	var verdict error
	simulate(t, func(w *world) {
		w.dress = withKafkaJSsAssigner
		a := w.start(sighted)
		members := w.form(a, "g", 2)
		b := w.start(sighted)
		old := b.Mark().Brittle().Hasty()
		w.expectOutcome(w.tryOver(a, a.Mark().Brittle().Hasty(), members[1], 9), nil)
		a.kill()
		w.expect(b, 9)
		time.Sleep(time.Second) // for its mark to move

		if verdict = w.tryOver(b, old, members[0], 5); verdict != nil {
			w.expectOutcome(verdict, ErrOldConnection)
		}
	})
	knownbug.Shows(t, verdict)
}

// Below level.Homebound the head cannot say that the member has never left home.
func TestAtLevelTwoSeekOverAConnectionThatIsOlderThanItsGroupsMoveIsTaken(t *testing.T) {
	var verdict error
	simulateAt(t, level.Homebound-1, func(w *world) {
		w.dress = withKafkaJSsAssigner
		a := w.start(sighted)
		home := a.Mark().Brittle().Hasty()
		member := w.enter(a, home, "")
		b := w.start(sighted)
		old := b.Mark().Brittle().Hasty()
		w.expectOutcome(w.tryOver(a, home, member, 9), nil)
		a.kill()
		w.expect(b, 9)
		time.Sleep(time.Second) // for its mark to move

		if verdict = w.tryOver(b, old, member, 5); verdict != nil {
			w.expectOutcome(verdict, ErrOldConnection)
		}
	})
	knownbug.Shows(t, verdict)
}

// KafkaJS gave up on it, and committed over yet another connection.
func TestKafkaJSsCommitThatAPausedBrokerReadsLateIsStillRefused(t *testing.T) {
	simulate(t, func(w *world) {
		w.dress = withKafkaJSsAssigner
		a := w.start(sighted)
		member := w.enter(a, a.Mark().Brittle().Hasty(), "")
		b := w.start(sighted)
		old := b.Mark().Brittle().Hasty()
		w.expectOutcome(w.tryOver(a, a.Mark().Brittle().Hasty(), member, 9), nil)
		a.kill()
		w.expect(b, 9)
		time.Sleep(time.Second) // for its mark to move

		w.expectOutcome(w.tryOver(b, old, member, 5), ErrOldConnection)
		w.expect(b, 9)
	})
}

// Promise 4 of docs/groups.md. The new generation is what saves its later seeks. See journal/bug-kafkajs-drops-a-seek.md.
func TestKafkaJSCarriesOnInItsGenerationAtItsNextCoordinator(t *testing.T) {
	var verdict error
	simulate(t, func(w *world) {
		b, member := w.afterARestart()
		verdict = b.Heartbeat(w.Context(), "g", b.kafkaJS(), member)
	})
	knownbug.Shows(t, verdict)
}
