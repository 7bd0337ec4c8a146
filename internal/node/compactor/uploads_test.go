package compactor

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
)

// Each upload is within a call's deadline, but a file's and its commit's together outlast the sweep's horizon.
func TestTablesAdvanceWhileEveryUploadTakesHalfAMinute(t *testing.T) {
	play(t, 1, func(s *scene) {
		orders := s.create("orders", 3, nil)
		n := s.start("x")
		n.store.SetHook(func(ctx context.Context, c objstore.Call, do func() error) error {
			if c.Op == objstore.OpPut && strings.HasPrefix(c.Name, snapshot.Root) {
				if err := catalog.Sleep(ctx, 29*time.Second); err != nil {
					return err
				}
			}
			return do()
		})
		s.flow(time.Minute) // until there is a horizon
		s.send(orders)
		s.flow(5 * time.Minute)
		var verdict error
		if lag := s.lag(orders); lag > 0 {
			verdict = fmt.Errorf("the table is %v behind", lag)
		}
		knownbug.Shows(s.t, verdict)

		n.store.SetHook(nil)
		s.caughtUp(time.Minute, orders)
	})
}
