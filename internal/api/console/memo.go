package console

import (
	"context"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/loading"
)

// maxReadings bounds a memo.
const maxReadings = 32

// A memo lets all who look at the same thing share one reading of it, so that
// the catalog's load does not grow with their number. The zero memo is ready.
type memo[K comparable, V any] struct {
	once     sync.Once
	readings *loading.Cache[K, reading[V]]
}

// A reading that failed is kept too, or every page that is open would ask a failing catalog again.
type reading[V any] struct {
	value V
	err   error
}

// get returns a reading that is under way or ended less than life ago, or makes one.
func (m *memo[K, V]) get(ctx context.Context, key K, life time.Duration, read func(context.Context) (V, error)) (V, error) {
	m.once.Do(func() { m.readings = loading.NewCache[K](maxReadings, func(reading[V]) int { return 1 }) })
	r, err := m.readings.Get(ctx, key, func() (reading[V], error) {
		// Others may be waiting for it, so it goes on if this caller leaves.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerTimeout)
		defer cancel()
		value, err := read(ctx)
		time.AfterFunc(life, func() { m.readings.Forget(key) })
		return reading[V]{value, err}, nil
	})
	if err != nil {
		return r.value, err
	}
	return r.value, r.err
}
