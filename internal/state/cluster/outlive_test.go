package cluster

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/catalogtest"
	"github.com/tarnhq/tarn/test/knownbug"
)

// Its caches and its waits for the transcript would take the new history's revisions for the lost one's.
func TestANodeThatHasSeenALostRevisionAnswersNothingMore(t *testing.T) {
	forEachFleet(t, func(t *testing.T, f *fleet) {
		m := f.start(1)
		time.Sleep(Tick) // of simulated time, in which the writes of its start end
		old := catalogtest.Copy(t, f.address.current())
		succeeded(0, write(t.Context(), m.Cluster))
		catalogtest.BusyNeighbour(t, old)
		f.address.at.Store(old)
		f.restartCatalog()

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		lost := m.Seen()
		var verdict error
		if _, err := m.Catalog().Read(ctx, catalog.Latest); err == nil {
			verdict = fmt.Errorf("the node goes on, though revision %d is lost", lost)
		}
		knownbug.Shows(t, verdict)
	})
}
