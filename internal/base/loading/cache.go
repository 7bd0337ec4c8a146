// Package loading has a cache of the results of slow calls.
package loading

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// A Cache keeps the values that were used last, within a budget, and lets callers
// with the same key share one load. Failures are not kept.
type Cache[K comparable, V any] struct {
	budget int
	size   func(V) int

	mu      sync.Mutex
	kept    map[K]*list.Element // of *entry
	order   list.List           // least recently used first
	used    int                 // of the budget
	loading map[K]*flight[V]
}

type entry[K comparable, V any] struct {
	key      K
	value    V
	size     int
	lastUsed time.Time
}

// A flight is a load that is under way. Its other fields are set before done is closed.
type flight[V any] struct {
	done  chan struct{}
	value V
	err   error
	// abandoned says that its caller left, so that its error tells others nothing.
	abandoned bool
}

// NewCache returns a Cache whose values' sizes add up to budget at most. The newest value stays even if it alone is larger.
func NewCache[K comparable, V any](budget int, size func(V) int) *Cache[K, V] {
	return &Cache[K, V]{budget: budget, size: size, kept: map[K]*list.Element{}, loading: map[K]*flight[V]{}}
}

// Get returns the value that is kept for a key, or that is being loaded. Otherwise it calls load, which must heed ctx.
func (c *Cache[K, V]) Get(ctx context.Context, key K, load func() (V, error)) (V, error) {
	for {
		c.mu.Lock()
		value, found := c.find(key)
		f, shared := c.loading[key]
		if !found && !shared {
			f = &flight[V]{done: make(chan struct{}), abandoned: true}
			c.loading[key] = f
		}
		c.mu.Unlock()

		if found {
			return value, nil
		}
		if !shared {
			return c.fly(ctx, key, f, load)
		}
		select {
		case <-ctx.Done():
			return value, ctx.Err()
		case <-f.done:
		}
		if !f.abandoned {
			return f.value, f.err
		}
	}
}

func (c *Cache[K, V]) fly(ctx context.Context, key K, f *flight[V], load func() (V, error)) (V, error) {
	// This is deferred so that a load which panics leaves nobody waiting.
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.loading, key)
		close(f.done)
	}()
	f.value, f.err = load()
	f.abandoned = f.err != nil && ctx.Err() != nil
	if f.err == nil {
		c.Put(key, f.value)
	}
	return f.value, f.err
}

// Find returns the value that is kept for a key, if there is one.
func (c *Cache[K, V]) Find(key K) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.find(key)
}

func (c *Cache[K, V]) find(key K) (value V, found bool) {
	place := c.kept[key]
	if place == nil {
		return value, false
	}
	c.order.MoveToBack(place)
	e := place.Value.(*entry[K, V])
	e.lastUsed = time.Now()
	return e.value, true
}

// Put keeps a value that is at hand.
func (c *Cache[K, V]) Put(key K, value V) {
	e := &entry[K, V]{key: key, value: value, size: c.size(value), lastUsed: time.Now()}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.evict(c.kept[key])
	c.kept[key] = c.order.PushBack(e)
	c.used += e.size
	for c.used > c.budget && c.order.Len() > 1 {
		c.evict(c.order.Front())
	}
}

// Forget drops the value of a key.
func (c *Cache[K, V]) Forget(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.evict(c.kept[key])
}

// Tidy drops the values that have not been used since a time.
func (c *Cache[K, V]) Tidy(since time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.order.Len() > 0 && c.order.Front().Value.(*entry[K, V]).lastUsed.Before(since) {
		c.evict(c.order.Front())
	}
}

func (c *Cache[K, V]) evict(place *list.Element) {
	if place == nil {
		return
	}
	e := c.order.Remove(place).(*entry[K, V])
	delete(c.kept, e.key)
	c.used -= e.size
}
