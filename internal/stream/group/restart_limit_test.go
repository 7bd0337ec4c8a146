package group

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/ledger"
	"github.com/tarnhq/tarn/internal/state/limit"
)

func TestABrokerThatHasJustStartedAdmitsNoGroupBeyondTheLimit(t *testing.T) {
	simulate(t, func(w *world) {
		first := w.limited()
		w.fill("eve", "a")
		first.kill()
		next := w.limited()
		time.Sleep(time.Minute) // for the first broker's groups to move

		offsets := []Offset{{t0, ledger.Offset{At: 1, Metadata: strings.Repeat("m", 4096)}}}
		if _, err := next.Commit(w.as("eve"), "more", next.Mark(), outside, offsets); err == nil {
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
