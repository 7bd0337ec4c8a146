package catalog

import (
	"context"
	"errors"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
)

// maxWatchBacklog is how many revisions a watcher of Memory may fall behind.
const maxWatchBacklog = 10_000

var errWatchBroken = errors.New("catalog: watch broken")

type memoryWatcher struct {
	keys    Range
	after   Revision
	wake    chan struct{}
	backlog [][]Change // guarded by Memory.mu
}

// offer queues the changes of one revision that concern w.
func (w *memoryWatcher) offer(changes []Change) {
	var mine []Change
	for _, c := range changes {
		if c.Revision > w.after && w.keys.Contains(c.Key) {
			c.Value = cloneValue(c.Value)
			mine = append(mine, c)
		}
	}
	if mine == nil || len(w.backlog) > maxWatchBacklog {
		return
	}
	w.backlog = append(w.backlog, mine)
	wake.Notify(w.wake)
}

func (m *Memory) notify(changes []Change) {
	for w := range m.watchers {
		w.offer(changes)
	}
}

// Watch implements Catalog.
func (m *Memory) Watch(ctx context.Context, r Range, after Revision, deliver func([]Change)) error {
	// The empty catalog is revision 1, so nothing happened before it.
	w := &memoryWatcher{keys: r, after: max(after, 1), wake: make(chan struct{}, 1)}
	m.mu.Lock()
	missed, err := m.commitsAfter(w.after)
	for _, commit := range missed {
		w.offer(commit.changes)
	}
	m.watchers[w] = struct{}{}
	m.mu.Unlock()
	defer func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.watchers, w)
	}()
	if err != nil {
		return err
	}

	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-w.wake:
		}
		m.mu.Lock()
		backlog := w.backlog
		w.backlog = nil
		m.mu.Unlock()
		for _, changes := range backlog {
			deliver(changes)
		}
		if len(backlog) > maxWatchBacklog {
			return ErrCompacted
		}
	}
}

// Announce implements Catalog.
func (m *Memory) Announce(ctx context.Context, key string, value []byte, ttl time.Duration) {
	put := Txn{Then: []Op{Put(key, value)}}
	var mine Revision
	for {
		if result, err := m.Commit(ctx, put); err == nil {
			mine = result.Revision
		}
		if backoff.Sleep(ctx, ttl/3) != nil {
			break
		}
		put.If = []Cond{Unchanged(key, 0)}
	}
	// A conflict means that a successor has taken the key over.
	_, _ = m.Commit(context.WithoutCancel(ctx), Txn{If: []Cond{Unchanged(key, mine)}, Then: []Op{Delete(Key(key))}})
}
