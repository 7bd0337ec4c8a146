package objstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// keyRequestTimeout bounds one request to a key service, and keyFetchTimeout all that a fetch makes.
	// That is less than attemptTimeout, so that the error names the key service, and not the store.
	keyRequestTimeout = 4 * time.Second
	keyFetchTimeout   = 6 * time.Second

	// A keyring with keys rests at least renewalRest between two fetches, and one without failureRest.
	renewalRest = 10 * time.Second
	failureRest = 250 * time.Millisecond
)

// A keyring keeps temporary keys, or a token, fresh. From about half of their life a use has them
// renewed in the background. While that fails they stay in use, until the store itself refuses them:
// this node's clock may be wrong, and Amazon prolongs keys when it cannot issue new ones.
// See journal/store-keys.md.
type keyring[K any] struct {
	// fetch must heed its context. It returns a zero time for keys that last.
	fetch   func(context.Context) (keys K, expires time.Time, err error)
	timeout time.Duration

	mu        sync.Mutex
	keys      *K // nil before the first, and after a refusal
	gotAt     time.Time
	expires   time.Time
	renewAt   time.Time
	fetching  chan struct{} // nil, or closed when the fetch under way ends
	fetchedAt time.Time     // when the last one ended
	failure   error         // and how
}

func newKeyring[K any](fetch func(context.Context) (K, time.Time, error)) *keyring[K] {
	return &keyring[K]{fetch: fetch, timeout: keyFetchTimeout}
}

// get waits only if there are no keys worth trying.
func (r *keyring[K]) get(ctx context.Context) (K, error) {
	var none K
	for {
		keys, fetching, err := r.look()
		if err != nil {
			return none, fmt.Errorf("getting keys for the store: %w", err)
		}
		if keys != nil {
			return *keys, nil
		}
		select {
		case <-fetching:
		case <-ctx.Done():
			return none, fmt.Errorf("waiting for keys for the store: %w", ctx.Err())
		}
	}
}

// look returns keys to use, or a fetch to wait for, or why there is neither.
func (r *keyring[K]) look() (*K, <-chan struct{}, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if r.keys != nil && (r.expires.IsZero() || now.Before(r.renewAt)) {
		return r.keys, nil, nil
	}
	if r.keys == nil && r.failure != nil && now.Sub(r.fetchedAt) < failureRest {
		return nil, nil, r.failure
	}
	if r.fetching == nil {
		r.fetching = make(chan struct{})
		go r.renew()
	}
	// Keys that ran out while the process was idle would only cost a refused request.
	ranOutUnused := now.After(r.expires) && r.fetchedAt.Before(r.expires) && r.failure == nil
	if r.keys == nil || ranOutUnused {
		return nil, r.fetching, nil
	}
	return r.keys, nil, nil
}

// renew makes one fetch. It serves all callers, so none of them can cancel it.
func (r *keyring[K]) renew() {
	ctx, cancel := context.WithTimeout(context.Background(), r.timeout)
	defer cancel()
	keys, expires, err := r.fetch(ctx)

	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	close(r.fetching)
	r.fetching = nil
	r.fetchedAt = now
	r.failure = err
	// Chance keeps nodes that started together from asking together.
	r.renewAt = now.Add(renewalRest + rand.N(renewalRest))
	if err != nil {
		return
	}
	r.keys = &keys
	r.gotAt = now
	r.expires = expires
	if life := expires.Sub(now); life > 0 {
		r.renewAt = now.Add(life/2 - rand.N(life/10+1))
	}
}

// refused drops the keys, if a request that began at the given time can have had no older ones.
func (r *keyring[K]) refused(began time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.gotAt.After(began) {
		r.keys = nil
	}
}
