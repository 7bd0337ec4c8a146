package catalog

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"
)

// memoryHistory is how long Memory keeps a state after it was replaced.
const memoryHistory = 10 * time.Second

// Memory is a Catalog in one process, for tests and simulation. It has etcd's
// limits and forgets its history as etcd does. Wrap it in a Faulty to make it
// fail as etcd does, too.
type Memory struct {
	mu       sync.Mutex
	revision Revision
	items    []*Item        // in key order; an Item never changes
	history  []memoryCommit // the last len(history) revisions
	watchers map[*memoryWatcher]struct{}
}

// A memoryCommit is what made one revision, and how to undo it.
type memoryCommit struct {
	at      time.Time
	changes []Change
	before  []*Item // for each change; nil if the key was absent
}

// NewMemory returns an empty catalog.
func NewMemory() *Memory {
	return &Memory{revision: 1, watchers: map[*memoryWatcher]struct{}{}}
}

// Compact forgets every state but the current one.
func (m *Memory) Compact() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.history = nil
}

// FlipBit damages a key's value as a disk would: it keeps its revision, and no watch hears of it.
// bit counts from the value's first, and wraps around. The value must not be empty.
func (m *Memory) FlipBit(key string, bit int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	stored := m.within(Key(key))
	for i, item := range stored {
		damaged := *item
		damaged.Value = cloneValue(item.Value)
		damaged.Value[bit/8%len(item.Value)] ^= 1 << (bit % 8)
		stored[i] = &damaged
	}
}

// Read implements Catalog.
func (m *Memory) Read(ctx context.Context, at Revision, ranges ...Range) (View, error) {
	if err := ctx.Err(); err != nil {
		return View{}, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if at == Latest {
		at = m.revision
	}
	if at > m.revision {
		return View{}, fmt.Errorf("catalog: revision %d is in the future", at)
	}
	later, err := m.commitsAfter(at)
	if err != nil {
		return View{}, err
	}
	view := View{Revision: at, Ranges: make([][]Item, len(ranges))}
	for i, r := range ranges {
		view.Ranges[i] = copyOut(undo(m.within(r), r, later), r)
	}
	return view, nil
}

// Commit implements Catalog.
func (m *Memory) Commit(ctx context.Context, txn Txn) (Result, error) {
	if err := txn.check(); err != nil {
		return Result{}, err
	}
	if err := ctx.Err(); err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrUnknown, err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.hold(txn.If) {
		return Result{}, ErrConflict
	}
	parts := make([]PartResult, len(txn.Parts))
	for i, part := range txn.Parts {
		parts[i].Applied = m.hold(part.If)
	}

	commit := memoryCommit{at: time.Now()}
	m.apply(txn.Then, &commit)
	for i, part := range txn.Parts {
		if parts[i].Applied {
			m.apply(part.Then, &commit)
		} else if part.Else != (Range{}) {
			parts[i].Else = copyOut(m.within(part.Else), part.Else)
		}
	}
	if len(commit.changes) > 0 {
		m.revision++
		m.history = append(m.history, commit)
		for commit.at.Sub(m.history[0].at) > memoryHistory {
			m.history[0] = memoryCommit{}
			m.history = m.history[1:]
		}
		m.notify(commit.changes)
	}
	return Result{Revision: m.revision, Parts: parts}, nil
}

func (m *Memory) hold(conds []Cond) bool {
	for _, c := range conds {
		items := m.within(c.keys)
		exists := len(items) > 0
		var ok bool
		switch c.kind {
		case condUnchanged:
			ok = exists && items[0].Revision == c.revision || !exists && c.revision == 0
		case condWrittenSince:
			ok = c.revision == 0 || exists && items[0].Revision >= c.revision
		case condUnwrittenAfter:
			ok = !slices.ContainsFunc(items, func(item *Item) bool { return item.Revision > c.revision })
		case condEmpty:
			ok = !exists
		case condEqual:
			ok = exists && bytes.Equal(items[0].Value, c.value)
		case condBelow:
			ok = exists && bytes.Compare(items[0].Value, c.value) < 0
		case condAbove:
			ok = exists && bytes.Compare(items[0].Value, c.value) > 0
		}
		if !ok {
			return false
		}
	}
	return true
}

func (m *Memory) apply(ops []Op, commit *memoryCommit) {
	next := m.revision + 1
	for _, op := range ops {
		lo, hi := locate(m.items, op.keys)
		if op.delete {
			for _, old := range m.items[lo:hi] {
				commit.changes = append(commit.changes, Change{Item: Item{Key: old.Key, Revision: next}, Deleted: true})
				commit.before = append(commit.before, old)
			}
			m.items = slices.Delete(m.items, lo, hi)
			continue
		}
		var old *Item
		if lo < hi {
			old = m.items[lo]
		}
		item := &Item{Key: op.keys.Start, Value: cloneValue(op.value), Revision: next}
		commit.changes = append(commit.changes, Change{Item: *item})
		commit.before = append(commit.before, old)
		m.items = slices.Replace(m.items, lo, hi, item)
	}
}

func (m *Memory) within(r Range) []*Item {
	lo, hi := locate(m.items, r)
	return m.items[lo:hi]
}

func (m *Memory) commitsAfter(rev Revision) ([]memoryCommit, error) {
	n := int(max(m.revision-rev, 0))
	if n > len(m.history) {
		return nil, ErrCompacted
	}
	return m.history[len(m.history)-n:], nil
}

// locate returns the bounds of r in items, which are in key order.
func locate(items []*Item, r Range) (lo, hi int) {
	lo, found := slices.BinarySearchFunc(items, r.Start, func(it *Item, key string) int {
		return strings.Compare(it.Key, key)
	})
	if r.End == "" && found {
		return lo, lo + 1
	}
	return lo, lo + sort.Search(len(items)-lo, func(i int) bool { return items[lo+i].Key >= r.End })
}

// undo returns what items, the keys of r, were before the given commits.
func undo(items []*Item, r Range, commits []memoryCommit) []*Item {
	if len(commits) == 0 {
		return items
	}
	items = slices.Clone(items)
	for _, commit := range slices.Backward(commits) {
		for i, change := range slices.Backward(commit.changes) {
			if !r.Contains(change.Key) {
				continue
			}
			lo, hi := locate(items, Key(change.Key))
			if old := commit.before[i]; old != nil {
				items = slices.Replace(items, lo, hi, old)
			} else {
				items = slices.Delete(items, lo, hi)
			}
		}
	}
	return items
}

// copyOut applies the options of r to its items. Callers own what they read.
func copyOut(items []*Item, r Range) []Item {
	if r.Limit > 0 && len(items) > r.Limit {
		if r.Reverse {
			items = items[len(items)-r.Limit:]
		} else {
			items = items[:r.Limit]
		}
	}
	var out []Item
	for _, it := range items {
		item := Item{Key: it.Key, Revision: it.Revision}
		if !r.KeysOnly {
			item.Value = cloneValue(it.Value)
		}
		out = append(out, item)
	}
	if r.Reverse {
		slices.Reverse(out)
	}
	return out
}

// cloneValue gives nil for an empty value, as etcd's wire format does.
func cloneValue(v []byte) []byte { return append([]byte(nil), v...) }
