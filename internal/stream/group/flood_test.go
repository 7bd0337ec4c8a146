package group

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/limit"
)

func TestARequestThatHasEndedReadsNoMoreGroups(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		ended, cancel := context.WithCancel(w.Context())
		cancel()
		for i := range 1000 {
			if _, err := b.Describe(ended, fmt.Sprint("g", i)); err == nil {
				w.Fatal("a group that does not exist was described")
			}
		}
		time.Sleep(time.Second)
		if loads := value(b.metrics.loads); loads > 0 {
			w.Errorf("%v groups were read", loads)
		}
	})
}

func TestOneClientsWritesAreNotAllAheadOfAnothers(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		eve := limit.Client{User: "eve"}
		bob := limit.Client{User: "bob"}
		for b.turns.of(bob) == b.turns.of(eve) {
			bob.User += "b"
		}
		// In order of arrival, these would take over six seconds.
		for i := range 100 {
			eve.ID = fmt.Sprint(i)
			go func(eve limit.Client) { _, _ = b.send(w.Context(), eve, prompt, groupstore.Write{Bytes: 256 << 10}) }(eve)
		}
		time.Sleep(time.Millisecond)

		began := time.Now()
		must(b.send(w.Context(), bob, prompt, groupstore.Write{Bytes: 100}))
		if waited := time.Since(began); waited > 300*time.Millisecond {
			w.Errorf("a small write waited %v", waited)
		}
		time.Sleep(catalogTimeout)
	})
}
