package cluster

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// serve runs a ServingLease, and returns once it has been renewed.
func (s leaseScene) serve() *ServingLease {
	lease := NewServingLease(s.Cluster)
	go lease.Run(s.t.Context())
	time.Sleep(2 * storeTakes)
	return lease
}

func (s leaseScene) cutOff() {
	s.link.SetHook(func(context.Context, objstore.Call, func() error) error { return objstore.ErrInjected })
}

func TestNoServingLeaseOutlastsARestoresWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLeaseScene(t)
		lease := s.serve()
		s.cutOff()
		epoch := s.beginRestore()
		if err := lease.Check(t.Context()); err != nil {
			t.Errorf("as the outage begins: %v", err)
		}
		succeeded(0, epoch.AwaitServingLeases(t.Context(), slog.New(slog.DiscardHandler)))
		if err := lease.Check(t.Context()); !errors.Is(err, ErrOutOfTouch) {
			t.Errorf("after the wait: %v", err)
		}
		time.Sleep(2 * servingPoll)
		if lease.Ready() == nil {
			t.Error("the broker is ready")
		}

		s.link.SetHook(nil)
		if err := lease.Check(t.Context()); !errors.Is(err, ErrOutOfTouch) {
			t.Errorf("back at the bucket: %v", err)
		}
		if err := <-s.stopped; !errors.Is(err, ErrMismatch) {
			t.Errorf("the node stops with %v", err)
		}
	})
}

func TestAServingLeaseRunsOutWhileAMachineIsSuspended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLeaseScene(t)
		lease := NewServingLease(s.Cluster)
		succeeded(0, lease.Check(t.Context()))
		s.cutOff()
		lease.timeOfDay = func() time.Time { return time.Now().Add(servingTime) }
		if err := lease.Check(t.Context()); !errors.Is(err, ErrOutOfTouch) {
			t.Error(err)
		}
	})
}

func TestTheServingLeaseCostsABusyBrokerNoWaitAndAnIdleOneNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLeaseScene(t)
		lease := s.serve()
		var requests atomic.Int64
		s.link.SetHook(func(_ context.Context, _ objstore.Call, do func() error) error {
			requests.Add(1)
			return do()
		})
		time.Sleep(time.Hour)
		if requests.Load() > 0 || lease.Ready() != nil {
			t.Errorf("an idle hour took %d requests, and left %v", requests.Load(), lease.Ready())
		}

		succeeded(0, lease.Check(t.Context()))
		for range 600 {
			time.Sleep(time.Second)
			asked := time.Now()
			succeeded(0, lease.Check(t.Context()))
			if time.Since(asked) > 0 {
				t.Fatal("a client waited for the store")
			}
		}
		if most := int64(absentMarks * (1 + 10*time.Minute/servingRenewal)); requests.Load() > most {
			t.Errorf("ten busy minutes took %d requests", requests.Load())
		}
	})
}
