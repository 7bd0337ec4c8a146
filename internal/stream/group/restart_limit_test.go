package group

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/topic"
)

func TestABrokerThatHasJustStartedAdmitsNoGroupBeyondTheLimit(t *testing.T) {
	simulate(t, func(w *world) {
		first := w.limited()
		w.fill("eve", "a")
		first.kill()
		next := w.limited()
		time.Sleep(time.Minute) // for the first broker's groups to move

		offsets := []Offset{{t0, groupstore.Offset{At: 1, Metadata: strings.Repeat("m", 4096)}}}
		if _, err := next.Commit(w.as("eve"), "more", next.connect(), outside, offsets); err == nil {
			t.Error("a user at the limit got another group")
		} else if !errors.Is(err, limit.ErrExceeded) {
			t.Fatal(err)
		}
	})
}

// A client can choose names that all belong to one broker.
func TestABrokerThatHasBeenIdleAdmitsNoGroupBeyondTheLimit(t *testing.T) {
	simulate(t, func(w *world) {
		idle, busy := w.limited(), w.limited()
		tried := 0
		makeGroupAt := func(b *broker) error {
			time.Sleep(2 * minRecountGap)
			for ; ; tried++ {
				if name := fmt.Sprint("g", tried); w.coordinator(b, name) == b {
					tried++
					return w.commitAs("eve", name, 0, 4096)
				}
			}
		}
		if err := makeGroupAt(idle); err != nil {
			t.Fatal(err)
		}
		for makeGroupAt(busy) == nil {
			if tried > 1000 {
				t.Fatal("no group was refused")
			}
		}

		if err := makeGroupAt(idle); !errors.Is(err, limit.ErrExceeded) {
			t.Errorf("a user at the limit asked for another group, and got %v", err)
		}
	})
}

func TestABrokerThatHasJustStartedLetsNoGroupGrowBeyondTheLimit(t *testing.T) {
	simulate(t, func(w *world) {
		w.limited()
		w.fill("eve", "a")
		next := w.restartLimited()

		var offsets []Offset
		for partition := range int32(4) {
			offsets = append(offsets, Offset{Partition{"t", partition}, groupstore.Offset{At: 1, Metadata: strings.Repeat("m", 4096)}})
		}
		if _, err := next.Commit(w.as("eve"), "a0", next.connect(), outside, offsets); !errors.Is(err, limit.ErrExceeded) {
			t.Errorf("a user at the limit made a group four times as large, and got %v", err)
		}
	})
}

// restartLimited replaces the only broker.
func (w *world) restartLimited() *broker {
	w.brokers[0].kill()
	w.brokers = nil
	next := w.limited()
	time.Sleep(time.Minute) // for the first broker's groups to move
	return next
}

// Each offset is of an ordinary size, so the group may use the reserve, but no more.
func TestABrokerThatHasJustStartedLetsNoGroupGrowBeyondTheReserve(t *testing.T) {
	simulate(t, func(w *world) {
		const partitions = 200
		must(w.topics.Create(w.Context(), topic.Spec{Name: "wide", Partitions: partitions}))
		var offsets []Offset
		for partition := range int32(partitions) {
			offsets = append(offsets, Offset{Partition{"wide", partition}, groupstore.Offset{At: 1, Metadata: strings.Repeat("m", modestMetadataBytes)}})
		}
		widen := func(b *broker, name string) error {
			_, err := b.Commit(w.as("eve"), name, b.connect(), outside, offsets)
			return err
		}
		first := w.limited()
		made := w.fill("eve", "a")
		widened := 0
		for ; widen(first, fmt.Sprint("a", widened)) == nil; widened++ {
			if widened == made-1 {
				t.Fatal("no growth was refused")
			}
		}

		if err := widen(w.restartLimited(), fmt.Sprint("a", widened)); !errors.Is(err, limit.ErrExceeded) {
			t.Errorf("what was refused before the restart got %v after it", err)
		}
	})
}
