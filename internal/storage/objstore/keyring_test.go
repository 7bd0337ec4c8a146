package objstore

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// An issuer numbers its keys, and takes a second for each. It hangs while it is down.
type issuer struct {
	life  time.Duration
	asked atomic.Int64
	down  atomic.Bool
}

func (i *issuer) fetch(ctx context.Context) (int64, time.Time, error) {
	number := i.asked.Add(1)
	if i.down.Load() {
		<-ctx.Done()
		return 0, time.Time{}, ctx.Err()
	}
	time.Sleep(time.Second)
	return number, time.Now().Add(i.life), nil
}

// withKeys runs a test in virtual time, on a keyring that has its first keys.
func withKeys(t *testing.T, life time.Duration, test func(*testing.T, *issuer, *keyring[int64])) {
	synctest.Test(t, func(t *testing.T) {
		source := &issuer{life: life}
		ring := newKeyring(source.fetch)
		if _, err := ring.get(t.Context()); err != nil {
			t.Fatal(err)
		}
		test(t, source, ring)
		time.Sleep(keyFetchTimeout)
	})
}

// useFor asks for keys every second, and must never wait. It returns the last.
func useFor(t *testing.T, ring *keyring[int64], d time.Duration) (keys int64) {
	t.Helper()
	for range d / time.Second {
		time.Sleep(time.Second)
		asked := time.Now()
		var err error
		keys, err = ring.get(t.Context())
		if err != nil || time.Since(asked) > 0 {
			t.Fatalf("got %v after %v", err, time.Since(asked))
		}
	}
	return keys
}

func TestKeysAreRenewedEarlyAndNobodyWaits(t *testing.T) {
	withKeys(t, time.Hour, func(t *testing.T, _ *issuer, ring *keyring[int64]) {
		early, late := useFor(t, ring, 23*time.Minute), useFor(t, ring, 8*time.Minute)
		if early != 1 || late != 2 {
			t.Errorf("used keys %d, and then %d", early, late)
		}
	})
}

func TestOldKeysOutlastAnOutageUntilTheStoreRefusesThem(t *testing.T) {
	withKeys(t, time.Hour, func(t *testing.T, source *issuer, ring *keyring[int64]) {
		source.down.Store(true)
		if keys := useFor(t, ring, 70*time.Minute); keys != 1 || source.asked.Load() > int64(time.Hour/renewalRest) {
			t.Errorf("used keys %d, and asked %d times", keys, source.asked.Load())
		}
		ring.refused(time.Now())
		asked := time.Now()
		if _, err := ring.get(t.Context()); err == nil || !strings.Contains(err.Error(), "keys") || time.Since(asked) >= attemptTimeout {
			t.Errorf("got %v after %v", err, time.Since(asked))
		}
		source.down.Store(false)
		time.Sleep(failureRest)
		if keys, err := ring.get(t.Context()); err != nil || keys == 1 {
			t.Errorf("after the outage: keys %d, and %v", keys, err)
		}
	})
}

func TestALateRefusalOfOldKeysSparesTheNewOnes(t *testing.T) {
	withKeys(t, time.Hour, func(t *testing.T, _ *issuer, ring *keyring[int64]) {
		began := time.Now()
		useFor(t, ring, 31*time.Minute)
		ring.refused(began)
		useFor(t, ring, time.Second)
	})
}

func TestKeysThatRanOutUnusedAreNotTried(t *testing.T) {
	withKeys(t, time.Hour, func(t *testing.T, _ *issuer, ring *keyring[int64]) {
		time.Sleep(2 * time.Hour)
		if keys, err := ring.get(t.Context()); keys != 2 {
			t.Errorf("keys %d, and %v", keys, err)
		}
	})
}

func TestAClockThatIsAheadDoesNotFetchKeysForEveryRequest(t *testing.T) {
	withKeys(t, -time.Hour, func(t *testing.T, source *issuer, ring *keyring[int64]) {
		useFor(t, ring, 10*renewalRest)
		if asked := source.asked.Load(); asked > 11 {
			t.Errorf("asked %d times", asked)
		}
	})
}

func TestACallerThatLeavesDoesNotEndTheFetch(t *testing.T) {
	withKeys(t, time.Hour, func(t *testing.T, _ *issuer, ring *keyring[int64]) {
		ring.refused(time.Now())
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := ring.get(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
		if keys, err := ring.get(t.Context()); keys != 2 {
			t.Errorf("keys %d, and %v", keys, err)
		}
	})
}
