package group

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/ledger"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/test/knownbug"
)

func TestABrokerThatHasJustStartedAdmitsNoGroupBeyondTheLimit(t *testing.T) {
	simulate(t, func(w *world) {
		first := w.limited()
		w.fill("eve", "a")
		first.kill()
		next := w.limited()
		time.Sleep(time.Minute) // for the first broker's groups to move

		offsets := []Offset{{t0, ledger.Offset{At: 1, Metadata: strings.Repeat("m", 4096)}}}
		var verdict error
		if _, err := next.Commit(w.as("eve"), "more", next.Mark(), outside, offsets); err == nil {
			verdict = errors.New("a user at the limit got another group")
		} else if !errors.Is(err, limit.ErrExceeded) {
			t.Fatal(err)
		}
		knownbug.Shows(t, verdict)
	})
}
