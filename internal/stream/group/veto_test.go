package group

import (
	"context"
	"errors"
	"testing"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/membership"
)

func TestACallersVetoStopsItsChange(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		w.commit(b, membership.Caller{Generation: -1}, 5)

		revoked := errors.New("revoked")
		vetoed := cluster.WithVeto(w.Context(), func(context.Context) error { return revoked })
		if err := b.Delete(vetoed, "g", b.connect()); !errors.Is(err, revoked) {
			w.Errorf("deleting the group returned %v", err)
		}
		w.expect(b, 5)
	})
}
