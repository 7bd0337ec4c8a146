package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
)

const storeTakes = 50 * time.Millisecond

// A leaseScene is one node, whose store answers after storeTakes.
type leaseScene struct {
	*Cluster
	t       *testing.T
	address *catalogAddress
	bucket  *objstore.Memory
	link    *objstore.Faulty
}

func newLeaseScene(t *testing.T) leaseScene {
	s := leaseScene{t: t, address: addressOf(catalog.NewMemory()), bucket: objstore.NewMemory()}
	s.link = objstore.NewFaulty(s.bucket, 1)
	s.Cluster = succeeded(Join(t.Context(), s.address, s.link))
	s.link.SetFaults(objstore.Faults{MinDelay: storeTakes, MaxDelay: storeTakes})
	s.lease.hold() // as Run does
	t.Cleanup(s.lease.release)
	return s
}

func succeeded[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s leaseScene) put() error { return s.PutLeased(s.t.Context(), s.link, "log/"+s.NewName(), nil) }

func (s leaseScene) beginRestore() Epoch {
	return succeeded(BeginEpoch(s.t.Context(), s.bucket, succeeded(ReadNewestMark(s.t.Context(), s.bucket))))
}

// slowestPut returns the longest that one of a minute's PUTs takes.
func (s leaseScene) slowestPut() (slowest time.Duration) {
	for range time.Minute / storeTakes {
		began := time.Now()
		succeeded(0, s.put())
		slowest = max(slowest, time.Since(began))
	}
	return slowest
}

func TestTheLeaseCostsAPutNoTimeAndAnIdleNodeNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLeaseScene(t)
		var others atomic.Int64
		s.link.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if call.Op != objstore.OpPut {
				others.Add(1)
			}
			return do()
		})
		if slowest := s.slowestPut(); slowest != storeTakes || others.Load() > 62 {
			t.Errorf("a PUT took %v, and there were %d other requests in a minute", slowest, others.Load())
		}
		others.Store(0)
		time.Sleep(time.Hour)
		if others.Load() != 0 {
			t.Errorf("%d requests while idle", others.Load())
		}
	})
}

func TestTheLeaseCostsAPutOneTripAtMostOnALateStore(t *testing.T) {
	for _, delay := range []time.Duration{3 * time.Second, 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := newLeaseScene(t)
			s.link.SetFaults(objstore.Faults{MinDelay: delay, MaxDelay: delay})
			var puts sync.WaitGroup
			defer puts.Wait()
			for range 100 {
				puts.Go(func() {
					began := time.Now()
					succeeded(0, s.put())
					if took := time.Since(began); took > 2*delay {
						t.Errorf("a PUT took %v on a store that is %v late", took, delay)
					}
				})
				time.Sleep(330 * time.Millisecond)
			}
		})
	}
}

func TestTheLeaseNeedsNoListingAndNoOneName(t *testing.T) {
	for hung := range endMarks {
		synctest.Test(t, func(t *testing.T) {
			s := newLeaseScene(t)
			s.link.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
				if call.Op == objstore.OpList || strings.HasSuffix(call.Name, fmt.Sprint(".", hung)) {
					<-ctx.Done()
					return ctx.Err()
				}
				return do()
			})
			if slowest := s.slowestPut(); slowest > widenCheckAfter+storeTakes {
				t.Errorf("a PUT took %v", slowest)
			}
			if slowest := s.slowestPut(); slowest != storeTakes {
				t.Errorf("a minute later a PUT took %v", slowest)
			}
		})
	}
}

func TestARestoreListsEveryObjectThatCountsAsStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLeaseScene(t)
		var writer sync.WaitGroup
		var counted int
		var stopped error
		writer.Go(func() {
			for stopped = s.put(); stopped == nil && counted < 10_000; stopped = s.put() {
				counted++
			}
		})
		time.Sleep(time.Minute)
		succeeded(0, s.beginRestore().AwaitLeases(t.Context(), slog.New(slog.DiscardHandler)))
		listed := len(s.bucket.Objects("log/"))
		writer.Wait()
		if counted == 0 || counted > listed || !errors.Is(stopped, ErrMismatch) {
			t.Errorf("%d count and %d are listed; the writer got %v", counted, listed, stopped)
		}
	})
}

func TestAPutThatIsHeldUpDuringARestoreDoesNotCount(t *testing.T) {
	for name, pass := range map[string]func(leaseScene){
		"the process is paused":  func(leaseScene) { time.Sleep(LeaseWait) },
		"its clocks stand still": func(s leaseScene) { s.bucket.MoveClock(LeaseWait) },
		"the store's clock stands still": func(s leaseScene) {
			time.Sleep(LeaseWait)
			s.bucket.MoveClock(-LeaseWait)
		},
		"its clocks stand still, and a server is behind": func(s leaseScene) { s.bucket.MoveClock(LeaseWait - 6*time.Second) },
		"its clocks stand still, and a server is wrong":  func(s leaseScene) { s.bucket.MoveClock(-time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newLeaseScene(t)
				succeeded(0, s.put())
				err := s.Leased(t.Context(), func(ctx context.Context) error {
					s.beginRestore()
					pass(s)
					return s.link.Put(ctx, "log/late", nil)
				})
				if !errors.Is(err, ErrMismatch) {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}

func TestAPutThatTheStoreDoesNotDateIsFollowedByALeaseCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLeaseScene(t)
		undated := func(context.Context) error { return s.link.Put(t.Context(), "log/undated", nil) }
		succeeded(0, s.Leased(t.Context(), undated))
		s.beginRestore()
		if err := s.Leased(t.Context(), undated); !errors.Is(err, ErrMismatch) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAStoreWhoseClockIsWrongStopsNoPut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLeaseScene(t)
		for _, by := range []time.Duration{0, time.Hour, -2 * time.Hour, time.Hour} {
			s.bucket.MoveClock(by)
			if err := s.put(); err != nil {
				t.Errorf("after a step of %v: %v", by, err)
			}
		}
	})
}

func TestARestoreEndsTheEpochsThatAKilledOneLeftOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLeaseScene(t)
		s.beginRestore()
		for number := range endMarks {
			succeeded(0, s.bucket.Delete(t.Context(), endMark(s.identity.ID, 0, number)))
		}
		s.beginRestore()
		if err := s.put(); !errors.Is(err, ErrMismatch) {
			t.Errorf("got %v", err)
		}
	})
}

// All machines but the store's are rolled back to a snapshot, with their memory. So no node has been absent.
func TestANodeThatIsRolledBackTogetherWithItsCatalogStoresNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLeaseScene(t)
		succeeded(0, s.put())
		later := catalogtest.Copy(t, s.address.current())
		succeeded(0, succeeded(Join(t.Context(), later, s.bucket)).Mark(t.Context()))
		s.bucket.MoveClock(time.Hour)
		if err := s.put(); !errors.Is(err, ErrMismatch) {
			t.Errorf("got %v", err)
		}
	})
}
