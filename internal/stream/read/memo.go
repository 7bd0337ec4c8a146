package read

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// A memo keeps the results of a slow function within a budget, and lets callers
// with the same key share one call. Failures are not kept.
type memo[K comparable, V any] struct {
	budget int
	size   func(V) int

	mu     sync.Mutex
	values map[K]*memoed[K, V]
	order  list.List // of those that are done, least recently used first
	bytes  int
}

type memoed[K comparable, V any] struct {
	key   K
	done  chan struct{}
	value V
	err   error
	used  time.Time
	place *list.Element
}

func newMemo[K comparable, V any](budget int, size func(V) int) *memo[K, V] {
	return &memo[K, V]{budget: budget, size: size, values: map[K]*memoed[K, V]{}}
}

func (m *memo[K, V]) get(ctx context.Context, key K, compute func() (V, error)) (value V, err error) {
	m.mu.Lock()
	e, known := m.values[key]
	if !known {
		e = &memoed[K, V]{key: key, done: make(chan struct{})}
		m.values[key] = e
	} else if e.place != nil {
		m.order.MoveToBack(e.place)
	}
	e.used = time.Now()
	m.mu.Unlock()

	if !known {
		e.value, e.err = compute()
		m.keep(e)
		close(e.done)
	}
	select {
	case <-e.done:
		return e.value, e.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

func (m *memo[K, V]) keep(e *memoed[K, V]) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e.err != nil {
		delete(m.values, e.key)
		return
	}
	e.place, m.bytes = m.order.PushBack(e), m.bytes+m.size(e.value)
	for m.bytes > m.budget && m.order.Len() > 1 {
		m.evict(m.oldest())
	}
}

func (m *memo[K, V]) forget(key K) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.values[key]; e != nil && e.place != nil {
		m.evict(e)
	}
}

// tidy drops what has not been used since the given time.
func (m *memo[K, V]) tidy(since time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.order.Len() > 0 && m.oldest().used.Before(since) {
		m.evict(m.oldest())
	}
}

func (m *memo[K, V]) oldest() *memoed[K, V] { return m.order.Front().Value.(*memoed[K, V]) }

func (m *memo[K, V]) evict(e *memoed[K, V]) {
	m.order.Remove(e.place)
	m.bytes -= m.size(e.value)
	delete(m.values, e.key)
}
