package aging

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"os"
	"sync/atomic"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A tally counts requests and their bytes.
type tally struct{ requests, bytes atomic.Int64 }

func (t *tally) add(bytes int) { t.requests.Add(1); t.bytes.Add(int64(bytes)) }

// A meter is one node's doors to the store and the catalog.
type meter struct {
	puts, gets, reads, writes tally

	// latency, if set, is how long a request to the store takes.
	latency func(bytes int64) time.Duration
}

func (m *meter) reset() {
	for _, t := range []*tally{&m.puts, &m.gets, &m.reads, &m.writes} {
		t.requests.Store(0)
		t.bytes.Store(0)
	}
}

func (m *meter) pass(t *tally, bytes int) {
	if t.add(bytes); m.latency != nil {
		time.Sleep(m.latency(int64(bytes)))
	}
}

// figures returns the counts for each of n of something.
func (m *meter) figures(of string, n float64) []figure {
	sum := func(a, b *atomic.Int64) float64 { return float64(a.Load()+b.Load()) / n }
	return []figure{
		{of + ": store requests", sum(&m.puts.requests, &m.gets.requests)},
		{of + ": store KiB", sum(&m.puts.bytes, &m.gets.bytes) / 1024},
		{of + ": catalog requests", sum(&m.reads.requests, &m.writes.requests)},
		{of + ": catalog KiB read", sum(&m.reads.bytes, &m.writes.bytes) / 1024},
	}
}

type meteredStore struct {
	objstore.Store
	*meter
}

func (m meteredStore) Put(ctx context.Context, name string, data []byte) error {
	m.pass(&m.puts, len(data))
	return m.Store.Put(ctx, name, data)
}

func (m meteredStore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := m.Store.Get(ctx, name, r)
	m.pass(&m.gets, len(data))
	return data, err
}

func (m meteredStore) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	const pageObjects = 1000
	return func(yield func(objstore.Object, error) bool) {
		m.pass(&m.gets, 0)
		n := 0
		for object, err := range m.Store.List(ctx, prefix) {
			if n++; n%pageObjects == 0 {
				m.pass(&m.gets, 0)
			}
			if !yield(object, err) {
				return
			}
		}
	}
}

type meteredCatalog struct {
	catalog.Catalog
	*meter
}

func (m meteredCatalog) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	view, err := m.Catalog.Read(ctx, at, ranges...)
	m.reads.add(bytesOf(view))
	return view, err
}

func (m meteredCatalog) Commit(ctx context.Context, txn catalog.Txn) (catalog.Result, error) {
	m.writes.add(0)
	return m.Catalog.Commit(ctx, txn)
}

func bytesOf(view catalog.View) (bytes int) {
	for _, items := range view.Ranges {
		for _, item := range items {
			bytes += len(item.Key) + len(item.Value)
		}
	}
	return bytes
}

func cpuMs() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e6
}

type figure struct {
	name  string
	value float64
}

// compare prints the same figures of two moments.
func compare(firstName, secondName string, first, second []figure) error {
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(out, "simulated\t%s\t%s\tratio\n", firstName, secondName)
	for i, f := range first {
		fmt.Fprintf(out, "%s\t%.1f\t%.1f\t%.2f\n", f.name, f.value, second[i].value, cmp.Or(second[i].value, 1)/cmp.Or(f.value, 1))
	}
	return out.Flush()
}
