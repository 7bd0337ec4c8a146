package kafka

import (
	"context"
	"testing"
	"time"
)

// A hungRouter's Sync ends only with its context.
type hungRouter struct {
	Router
	syncing chan struct{}
}

func (r hungRouter) Sync(ctx context.Context) error {
	select {
	case r.syncing <- struct{}{}:
	case <-ctx.Done():
	}
	<-ctx.Done()
	return ctx.Err()
}

// A wait for a mutex heeds no context, and stops simulated time.
func TestACheckOfAStaleVetoDoesNotWaitForAnother(t *testing.T) {
	router := hungRouter{syncing: make(chan struct{})}
	veto := &staleness{c: &conn{server: &Server{cfg: Config{Router: router}}}}
	go func() { _ = veto.checkAway(t.Context()) }()
	<-router.syncing

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	checked := make(chan error, 1)
	go func() { checked <- veto.checkAway(ended) }()
	select {
	case err := <-checked:
		if err == nil {
			t.Error("it passed without the routing")
		}
	case <-time.After(30 * time.Second):
		t.Error("it has outlasted its context")
	}
}
