package grouplag

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/stream/group"
)

// A oneLedger has one transaction, which is open until a test commits it.
type oneLedger struct{ committed atomic.Bool }

func (l *oneLedger) Resolve(_ context.Context, _ txn.Position, fates txn.Fates) error {
	for t := range fates {
		if l.committed.Load() {
			fates[t] = lane.Committed
		}
	}
	return nil
}

func (*oneLedger) Awaited(lane.Ticket, txn.Scope) {}

// stage gives a group an offset in a topic's first partition, in the ledger's transaction.
func (w *world) stage(name string, t *topic.Topic, at int64) {
	c := w.brokers[w.coordinator(name)].groups
	w.Must(c.BeginCommits(group.Commit{
		Context: w.Context(), Group: name, Caller: membership.Caller{Generation: -1}, Connection: c.Accept(), Arrived: time.Now(),
		In:      &txn.Producer{Name: "x", Owner: 1, Number: 1, ChangedAt: 1},
		Offsets: []group.Offset{{Partition: group.Partition{Topic: t.Name}, Offset: groupstore.Offset{At: at}}},
	})[0].Err)
}

// filled returns a topic of one partition, with at least so many events.
func (w *world) filled(name string, events int) *topic.Topic {
	t := w.Create(name, 1)
	for range events {
		w.Produce(t)
	}
	return t
}

func (w *world) committedIn(name string) map[string]int64 {
	offsets := map[string]int64{}
	for _, p := range must(w.brokers[0].Describe(w.Context(), everything, name)).Partitions {
		offsets[p.Topic] = p.Committed
	}
	return offsets
}

func TestAResetStartsFromTheOffsetsOfATransactionThatHasJustCommitted(t *testing.T) {
	simulate(t, 2, func(w *world) {
		w.stage("g", w.filled("t", 5), 3)
		w.ledger.committed.Store(true)
		if got := w.committedIn("g"); got["t"] != 3 {
			w.Errorf("the group is shown at %v", got)
		}
		front := w.brokers[1-w.coordinator("g")]
		plan, err := front.Plan(w.Context(), everything, Reset{Group: "g", To: "+1"})
		if err != nil {
			w.Fatal(err)
		}
		w.Must(front.Apply(w.Context(), anybody, plan))
		if got := w.committedIn("g"); plan.Moves[0].From != 3 || got["t"] != 4 {
			w.Errorf("%+v left the group at %v", plan.Moves, got)
		}
	})
}

func TestAResetDoesNotOverrideATransactionThatItsPlanDidNotShow(t *testing.T) {
	for _, commitsFirst := range []bool{false, true} {
		simulate(t, 1, func(w *world) {
			in, front := w.filled("t", 5), w.brokers[0]
			w.commit("g", in, 1)
			w.stage("g", in, 4)
			plan := must(front.Plan(w.Context(), everything, Reset{Group: "g", To: "+1"}))
			w.ledger.committed.Store(commitsFirst)
			err := front.Apply(w.Context(), anybody, plan)
			w.ledger.committed.Store(true)
			if got := w.committedIn("g"); !errors.Is(err, ErrActive) || got["t"] != 4 {
				w.Errorf("the reset gave %v, and left the group at %v", err, got)
			}
		})
	}
}
