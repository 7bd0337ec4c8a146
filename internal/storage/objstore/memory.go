package objstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// ErrRange means that the object exists but does not hold the range asked for.
var ErrRange = errors.New("objstore: range outside the object")

// Memory is a Store for tests and simulations. It starts no goroutines and
// never waits, so it can live inside or outside a synctest bubble.
type Memory struct {
	mu      sync.RWMutex
	objects map[string][]byte
	ahead   atomic.Int64 // how far its clock is ahead of the process's
}

// NewMemory returns an empty store.
func NewMemory() *Memory {
	return &Memory{objects: make(map[string][]byte)}
}

// MoveClock moves the store's clock alone. To a caller, that is as if its own had stood still for so long.
func (m *Memory) MoveClock(by time.Duration) { m.ahead.Add(int64(by)) }

func (m *Memory) now() time.Time { return time.Now().Add(time.Duration(m.ahead.Load())) }

// ProveDates implements Store. A PUT takes no time here.
func (m *Memory) ProveDates(context.Context) {}

// Put implements Store. Like S3 it overwrites, so a test can corrupt an object.
func (m *Memory) Put(ctx context.Context, name string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("put %s: %w", name, err)
	}
	data = bytes.Clone(data)
	if _, err := checksumOf(ctx, name, data); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if old, exists := m.objects[name]; exists && IsCreate(ctx) && !bytes.Equal(old, data) {
		return fmt.Errorf("put %s: %w", name, ErrExists)
	}
	m.objects[name] = data
	noteDate(ctx, m.now())
	return nil
}

// Get implements Store.
func (m *Memory) Get(ctx context.Context, name string, r Range) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("get %s: %w", name, err)
	}
	asked := m.now()
	m.mu.RLock()
	data, ok := m.objects[name]
	m.mu.RUnlock()
	switch {
	case !ok:
		noteDate(ctx, asked)
		return nil, fmt.Errorf("get %s: %w", name, ErrNotFound)
	case r == Whole:
		return bytes.Clone(data), nil
	case !r.valid() || r.Offset+r.Length > int64(len(data)):
		return nil, fmt.Errorf("get %s %v: %w", name, r, ErrRange)
	}
	return bytes.Clone(data[r.Offset : r.Offset+r.Length]), nil
}

// List implements Store.
func (m *Memory) List(ctx context.Context, prefix string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		if err := ctx.Err(); err != nil {
			yield(Object{}, fmt.Errorf("list %s: %w", prefix, err))
			return
		}
		after := aws.ToString(startAfter(ctx))
		for _, o := range m.Objects(prefix) {
			if o.Name > after && !yield(o, nil) {
				return
			}
		}
	}
}

// Objects returns what List would yield, in a form that is handier for tests.
func (m *Memory) Objects(prefix string) []Object {
	m.mu.RLock()
	defer m.mu.RUnlock()
	var found []Object
	for name, data := range m.objects {
		if strings.HasPrefix(name, prefix) {
			found = append(found, Object{Name: name, Size: int64(len(data))})
		}
	}
	slices.SortFunc(found, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	return found
}

// Delete implements Store.
func (m *Memory) Delete(ctx context.Context, names ...string) error {
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("delete %d objects: %w", len(names), err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, name := range names {
		delete(m.objects, name)
	}
	return nil
}
