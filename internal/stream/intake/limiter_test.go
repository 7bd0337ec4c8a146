package intake

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// limitedTo returns a Limiter whose window stays as it is, since it hears of no commits.
func limitedTo(bytes int) *Limiter {
	l := New(Config{})
	l.window = window{bytes: bytes, delay: targetDelay, heldBack: time.Now()}
	l.lastStored = time.Now().Add(time.Hour)
	return l
}

func TestTenantsGetEqualBytesHoweverTheySend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := limitedTo(4 << 20)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		tenants := []struct{ conns, requestBytes int }{{200, 1 << 20}, {1, 1 << 20}, {1, 4 << 10}}
		got := make([]atomic.Int64, len(tenants))
		var running sync.WaitGroup
		for i, tenant := range tenants {
			flow := new(Flow)
			for range tenant.conns {
				running.Go(func() {
					for {
						ticket, err := l.Admit(ctx, Request{From: flow, Bytes: tenant.requestBytes})
						if err != nil {
							return
						}
						got[i].Add(int64(tenant.requestBytes))
						time.AfterFunc(targetDelay, ticket.Release)
					}
				})
			}
		}
		running.Wait()
		time.Sleep(time.Second)

		total := got[0].Load() + got[1].Load() + got[2].Load()
		for i, tenant := range tenants {
			if share := float64(got[i].Load()) / float64(total); share < 0.25 {
				t.Errorf("%+v got %.0f%%", tenant, 100*share)
			}
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.inFlight != 0 || l.queue.Len() != 0 {
			t.Errorf("%d bytes and %d requests are left", l.inFlight, l.queue.Len())
		}
	})
}

func TestARequestLargerThanTheWindowGetsThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ticket, err := limitedTo(minWindowBytes).Admit(t.Context(), Request{From: new(Flow), Bytes: 100 << 20})
		if err != nil {
			t.Fatal(err)
		}
		ticket.Release()
	})
}

func TestWaitersAreRefusedOnlyWhileNothingIsStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := limitedTo(minWindowBytes)
		l.inFlight = 2 * minWindowBytes
		began := time.Now()
		l.lastStored = began.Add(10 * time.Second)
		_, err := l.Admit(t.Context(), Request{From: new(Flow), Bytes: 1000})
		if waited := time.Since(began); !errors.Is(err, ErrStuck) || waited != 10*time.Second+stuckAfter {
			t.Errorf("%v after %v", err, waited)
		}
	})
}

func TestSlowSendersMakeABrokerFullOnlyIfTheyAreSeveralAndMost(t *testing.T) {
	for _, c := range []struct {
		slowSources, quickBytes int
		want                    bool
	}{{1, 0, false}, {4, 0, true}, {4, 20 << 20, false}} {
		synctest.Test(t, func(t *testing.T) {
			l := New(Config{})
			l.Committed(Commit{Bytes: 1, Took: 100 * ms})
			for i := range 12 {
				l.Arrived(i%c.slowSources, 1<<20, time.Second)
			}
			l.Arrived("quick", c.quickBytes, ms)
			if got := l.Full(); got != c.want {
				t.Errorf("%+v: got %v", c, got)
			}
		})
	}
}

func TestARequestIsGivenUpBeforeItsClientTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 30 * time.Second
		var p Pipeline
		// Three were sent together, and each waits for ten seconds at the front.
		sent := time.Now()
		for range 2 {
			if deadline := p.Deadline(time.Now(), timeout); time.Until(deadline) < 10*time.Second {
				t.Errorf("only %v are left after %v", time.Until(deadline), time.Since(sent))
			}
			time.Sleep(10 * time.Second)
			p.Admitted(time.Now())
		}
		l := limitedTo(minWindowBytes)
		l.inFlight = 2 * minWindowBytes
		_, err := l.Admit(t.Context(), Request{From: new(Flow), Bytes: 1000, Deadline: p.Deadline(time.Now(), timeout)})
		if !errors.Is(err, ErrOverdue) || time.Since(sent) != timeout*3/4 {
			t.Errorf("%v after %v", err, time.Since(sent))
		}

		// One that comes after a pause waited behind none.
		time.Sleep(time.Second)
		if left := time.Until(p.Deadline(time.Now(), timeout)); left != timeout*3/4 {
			t.Errorf("%v are left", left)
		}
	})
}
