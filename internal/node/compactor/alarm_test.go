package compactor

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestSegmentThatAnotherFoldedAfterAnOutageIsNotReportedMissing(t *testing.T) {
	play(t, 1, func(s *scene) {
		s.grace = time.Second
		orders := s.create("orders", 1, nil)
		name := s.send(orders)

		var tries atomic.Int32
		swept := make(chan struct{})
		s.start("x").store.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
			if c.Op == objstore.OpGet && c.Name == name {
				if tries.Add(1) == 1 {
					return objstore.ErrInjected
				}
				<-swept
			}
			return do()
		})
		s.flow(10 * time.Second)
		s.start("x")
		s.flow(time.Minute)
		gone := len(s.store.Objects(name)) == 0
		close(swept)
		s.flow(10 * time.Second)
		if !gone || tries.Load() < 2 {
			s.t.Fatalf("swept: %v, after %d tries", gone, tries.Load())
		}
		if strings.Contains(s.log.String(), objstore.ErrNotFound.Error()) {
			s.t.Error("it raised an alarm")
		}
	})
}
