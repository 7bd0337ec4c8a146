package index

import (
	"context"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// A cacheKey names a page or a section. Objects never change, so nothing that
// is cached can be out of date.
type cacheKey struct {
	object    string
	offset    int64
	namesOnly bool
}

// A cache keeps the pages that were used last, and loads each only once at a time.
type cache struct {
	mu      sync.Mutex
	pages   *simplelru.LRU[cacheKey, *page]
	room    int // in bytes
	loading map[cacheKey]chan struct{}
}

func newCache(bytes int) *cache {
	c := &cache{room: bytes, loading: map[cacheKey]chan struct{}{}}
	c.pages, _ = simplelru.NewLRU(math.MaxInt, func(_ cacheKey, p *page) { c.room += p.memory() }) // fails only for a size of zero
	return c
}

func (c *cache) get(ctx context.Context, key cacheKey, load func() (*page, error)) (*page, error) {
	for {
		c.mu.Lock()
		p, cached := c.pages.Get(key)
		done, loading := c.loading[key]
		if !cached && !loading {
			done = make(chan struct{})
			c.loading[key] = done
		}
		c.mu.Unlock()
		switch {
		case cached:
			return p, nil
		case !loading:
			return c.fill(key, done, load)
		}
		select {
		case <-done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *cache) fill(key cacheKey, done chan struct{}, load func() (*page, error)) (*page, error) {
	p, err := load()
	if err == nil {
		c.put(key, p)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.loading, key)
	close(done)
	return p, err
}

func (c *cache) find(key cacheKey) (*page, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pages.Get(key)
}

func (c *cache) put(key cacheKey, p *page) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pages.Remove(key)
	c.pages.Add(key, p)
	for c.room -= p.memory(); c.room < 0 && c.pages.Len() > 1; {
		c.pages.RemoveOldest()
	}
}

func (c *cache) forget(key cacheKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pages.Remove(key)
}
