package catalog

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"
)

var everything = Range{Start: "\x00", End: "\xff"}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func put(t *testing.T, cat Catalog, pairs ...string) Revision {
	var txn Txn
	for pair := range slices.Chunk(pairs, 2) {
		txn.Then = append(txn.Then, Put(pair[0], []byte(pair[1])))
	}
	return must(cat.Commit(t.Context(), txn)).Revision
}

func read(t *testing.T, cat Catalog, r Range) []Item {
	return must(cat.Read(t.Context(), Latest, r)).Ranges[0]
}

func pairs(items []Item) (out []string) {
	for _, it := range items {
		out = append(out, it.Key+"="+string(it.Value))
	}
	return out
}

func wantItems(t *testing.T, items []Item, want ...string) {
	t.Helper()
	if got := pairs(items); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// background runs fn until the test ends or stop is called.
func background(t *testing.T, fn func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	wg.Go(func() { fn(ctx) })
	stop = func() {
		cancel()
		wg.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func announce(t *testing.T, cat Catalog, key, value string) (stop func()) {
	return background(t, func(ctx context.Context) { cat.Announce(ctx, key, []byte(value), 2*time.Second) })
}

// awaitValue waits for key to have value, which is empty for an absent key.
func awaitValue(t *testing.T, cat Catalog, key, value string) Item {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if item := must(Get(t.Context(), cat, key)); string(item.Value) == value {
			return item
		}
	}
	t.Fatalf("%s never became %q", key, value)
	return Item{}
}
