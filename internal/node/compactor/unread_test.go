package compactor

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestASegmentThatTheStoreDoesNotServeIsNotCalledDamaged(t *testing.T) {
	for name, failure := range map[string]error{"timed out": context.DeadlineExceeded, "refused": objstore.ErrInjected} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, func(s *scene) {
				orders := s.create("orders", 3, nil)
				unserved := s.send(orders)
				n := s.start("x")
				n.store.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
					if c.Name == unserved {
						return failure
					}
					return do()
				})
				s.flow(time.Minute, orders)
				if log := s.log.String(); strings.Contains(log, "tarn repair") || !strings.Contains(log, "cannot read an entry from the store") {
					s.t.Errorf("want a warning, and no advice to repair; the log has\n%s", log)
				}

				n.store.SetHook(nil)
				s.caughtUp(time.Minute, orders)
			})
		})
	}
}
