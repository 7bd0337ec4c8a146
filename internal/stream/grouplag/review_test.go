package grouplag

import (
	"errors"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/topic"
)

func TestAResetThatCarriesItsReviewMakesTheMovesThatWereShownOrNone(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile   func(w *world, orders *topic.Topic)
		dropTargets bool
		want        error
	}{
		"nothing":                   {meanwhile: func(*world, *topic.Topic) {}},
		"nothing, without targets":  {meanwhile: func(*world, *topic.Topic) {}, dropTargets: true},
		"events":                    {meanwhile: func(w *world, orders *topic.Topic) { w.Produce(orders) }},
		"events, without targets":   {meanwhile: func(w *world, orders *topic.Topic) { w.Produce(orders) }, dropTargets: true, want: ErrOutdated},
		"a commit":                  {meanwhile: func(w *world, orders *topic.Topic) { w.commit("g", orders, 2) }, want: ErrOutdated},
		"a commit in another topic": {meanwhile: func(w *world, _ *topic.Topic) { w.commit("g", w.filled("payments", 3), 1) }, want: ErrOutdated},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				orders, b := w.filled("orders", 3), w.brokers[0]
				w.commit("g", orders, 1)
				reset := Reset{Group: "g", To: "end"}
				reset.Reviewed = new(must(b.Plan(w.Context(), everything, reset)).Review())
				if c.dropTargets {
					reset.Reviewed.Targets = nil
				}
				c.meanwhile(w, orders)

				plan, err := b.Plan(w.Context(), everything, reset)
				if !errors.Is(err, c.want) {
					w.Fatalf("got %v, want %v", err, c.want)
				}
				if err == nil {
					w.Must(b.Apply(w.Context(), anybody, plan))
					if got := w.committedIn("g"); got["orders"] != 3 {
						w.Errorf("the review showed offset 3, and the group is at %v", got)
					}
				}
			})
		})
	}
}

func TestAReviewDoesNotHoldForATopicThatWasMadeAgain(t *testing.T) {
	simulate(t, 1, func(w *world) {
		orders, b := w.filled("orders", 3), w.brokers[0]
		reset := Reset{Group: "g", To: "end", Topics: []string{"orders"}}
		reset.Reviewed = new(must(b.Plan(w.Context(), everything, reset)).Review())
		w.Must(w.Topics.Delete(w.Context(), orders.ID))
		time.Sleep(time.Second)
		w.filled("orders", 3)
		if _, err := b.Plan(w.Context(), everything, reset); !errors.Is(err, ErrOutdated) {
			w.Errorf("got %v", err)
		}
	})
}
