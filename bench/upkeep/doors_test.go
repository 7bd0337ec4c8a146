package upkeep

import (
	"context"
	"iter"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tidwall/btree"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// How long requests take, in virtual time.
const (
	storeWait   = 100 * time.Millisecond
	storePerMiB = 10 * time.Millisecond
	catalogWait = 2 * time.Millisecond
	// catalogPerMiB is for all of a job's reads together, since the catalog has commits to serve too.
	catalogPerMiB = 10 * time.Millisecond
	// history is how long the catalog is sure to keep a revision.
	history     = 10 * time.Second
	pageObjects = 1000
)

func perMiB(d time.Duration, bytes int) time.Duration { return d * time.Duration(bytes) >> 20 }

// A bucket is a Store for millions of objects. It does not copy what it is given.
type bucket struct {
	mu      sync.Mutex
	objects btree.Map[string, []byte]
}

func (b *bucket) Addresses() []string { return []string{"bench"} }

func (b *bucket) Log() *objstore.LogStore { return nil }

func (b *bucket) Put(_ context.Context, name string, data []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.objects.Set(name, data)
	return nil
}

func (b *bucket) Get(_ context.Context, name string, r objstore.Range) ([]byte, error) {
	b.mu.Lock()
	data, found := b.objects.Get(name)
	b.mu.Unlock()
	switch {
	case !found:
		return nil, objstore.ErrNotFound
	case r == objstore.Whole:
		return slices.Clone(data), nil
	case r.Offset+r.Length > int64(len(data)):
		return nil, objstore.ErrRange
	}
	return slices.Clone(data[r.Offset:][:r.Length]), nil
}

func (b *bucket) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	from := prefix
	if start := objstore.ListStart(ctx); start != nil {
		from = max(from, *start)
	}
	return func(yield func(objstore.Object, error) bool) {
		b.mu.Lock()
		objects := b.objects.Copy()
		b.mu.Unlock()
		objects.Ascend(from, func(name string, data []byte) bool {
			return strings.HasPrefix(name, prefix) && yield(objstore.Object{Name: strings.Clone(name), Size: int64(len(data))}, nil)
		})
	}
}

func (b *bucket) Delete(_ context.Context, names ...string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, name := range names {
		b.objects.Delete(name)
	}
	return nil
}

// A bill is what one job has cost.
type bill struct {
	catalogBytes, largestRead int
	storeRequests, storeBytes int
	// What the job has stored is on the heap too, but is the bucket's.
	stored      map[*byte]bool
	storedBytes int64
	mostLive    int64
	collecting  time.Duration // the CPU time that finding that took
}

// A meter times and counts what passes through the doors while a job is measured.
type meter struct {
	mu          sync.Mutex
	bill        *bill
	catalogFree time.Time
	current     map[catalog.Revision]time.Time // when each was last read as the latest
	nextLook    int64                          // at the heap, in bytes allocated
}

func heapMetric(name string) int64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

func liveBytes() int64 {
	runtime.GC()
	return heapMetric("/gc/heap/live:bytes")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano())
}

// charge has a request booked, and then waits for as long as that says.
func (m *meter) charge(book func(*bill) time.Duration) {
	m.mu.Lock()
	if m.bill == nil {
		m.mu.Unlock()
		return
	}
	wait := book(m.bill)
	if allocated := heapMetric("/gc/heap/allocs:bytes"); allocated >= m.nextLook {
		const lookEvery = 500 << 20
		before := cpuTime()
		m.bill.mostLive = max(m.bill.mostLive, liveBytes()-m.bill.storedBytes)
		m.bill.collecting += cpuTime() - before
		m.nextLook = allocated + int64(lookEvery**scale)
	}
	m.mu.Unlock()
	time.Sleep(wait)
}

func (m *meter) storeRequest(bytes int) {
	m.charge(func(b *bill) time.Duration {
		b.storeRequests++
		b.storeBytes += bytes
		return storeWait + perMiB(storePerMiB, bytes)
	})
}

type meteredStore struct {
	objstore.Store
	*meter
}

func (m meteredStore) Put(ctx context.Context, name string, data []byte) error {
	m.storeRequest(len(data))
	m.charge(func(b *bill) time.Duration {
		if len(data) > 0 && !b.stored[&data[0]] {
			b.stored[&data[0]] = true
			b.storedBytes += int64(cap(data))
		}
		return 0
	})
	return m.Store.Put(ctx, name, data)
}

func (m meteredStore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := m.Store.Get(ctx, name, r)
	m.storeRequest(len(data))
	return data, err
}

func (m meteredStore) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		m.storeRequest(0)
		listed := 0
		for object, err := range m.Store.List(ctx, prefix) {
			if listed > 0 && listed%pageObjects == 0 {
				m.storeRequest(0)
			}
			listed++
			if !yield(object, err) {
				return
			}
		}
	}
}

func (m meteredStore) Delete(ctx context.Context, names ...string) error {
	m.storeRequest(0)
	return m.Store.Delete(ctx, names...)
}

type meteredCatalog struct {
	catalog.Catalog
	*meter
}

// Read loses a revision as a busy catalog would.
func (m meteredCatalog) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	view, err := m.Catalog.Read(ctx, at, ranges...)
	bytes := 0
	for _, items := range view.Ranges {
		for _, item := range items {
			bytes += len(item.Key) + len(item.Value)
		}
	}
	m.charge(func(b *bill) time.Duration {
		b.catalogBytes += bytes
		b.largestRead = max(b.largestRead, bytes)
		m.catalogFree = time.Now().Add(max(time.Until(m.catalogFree), 0) + perMiB(catalogPerMiB, bytes))
		if at == catalog.Latest {
			m.current[view.Revision] = time.Now()
		}
		if m.catalogFree.Sub(m.current[view.Revision]) > history {
			err = catalog.ErrCompacted
		}
		return catalogWait + time.Until(m.catalogFree)
	})
	return view, err
}
