package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var errBadKey = errors.New("bad key")

// A pickyReader counts its requests, and refuses those that have the key "bad".
type pickyReader struct {
	Reader
	requests atomic.Int64
}

func (r *pickyReader) Read(ctx context.Context, at Revision, ranges ...Range) (View, error) {
	r.requests.Add(1)
	view, err := r.Reader.Read(ctx, at, ranges...)
	time.Sleep(10 * time.Millisecond)
	if slices.Contains(ranges, Key("bad")) {
		return View{}, errBadKey
	}
	return view, err
}

func TestSharedReadsAreFewAndEachGetsItsOwnFreshAnswer(t *testing.T) {
	for _, withBad := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const readers = 50
			memory := NewMemory()
			picky := &pickyReader{Reader: memory}
			shared := Share(picky)
			var wg sync.WaitGroup
			for i := range readers {
				wg.Go(func() {
					time.Sleep(time.Duration(i) * time.Millisecond / 2)
					key := fmt.Sprint("key", i)
					if withBad && i == readers/2 {
						key = "bad"
					}
					if _, err := memory.Commit(t.Context(), Txn{Then: []Op{Put(key, []byte(key))}}); err != nil {
						t.Error(err)
					}
					view, err := shared.Read(t.Context(), Latest, Key("none"), Key(key))
					if key == "bad" && errors.Is(err, errBadKey) {
						return
					}
					if err != nil || key == "bad" || len(view.Ranges) != 2 || string(view.First(1).Value) != key {
						t.Errorf("%s: got %v, %v", key, view, err)
					}
				})
			}
			wg.Wait()
			if n := picky.requests.Load(); !withBad && n > readers/5 {
				t.Errorf("%d reads took %d requests", readers, n)
			}
		})
	}
}

// A slowReader takes a second over each request, and notes how many it has had at once.
type slowReader struct {
	Reader
	underWay, most atomic.Int64
}

func (r *slowReader) Read(ctx context.Context, at Revision, ranges ...Range) (View, error) {
	if n := r.underWay.Add(1); n > r.most.Load() {
		r.most.Store(n)
	}
	defer r.underWay.Add(-1)
	view, err := r.Reader.Read(ctx, at, ranges...)
	time.Sleep(time.Second)
	return view, err
}

func TestASlowCatalogGetsFewSharedRequestsAndEveryReadIsFresh(t *testing.T) {
	for _, share := range []func(Reader) Reader{Share, ShareWhenBusy} {
		synctest.Test(t, func(t *testing.T) {
			memory := NewMemory()
			slow := &slowReader{Reader: memory}
			shared := share(slow)
			var wg sync.WaitGroup
			for i := range 300 {
				time.Sleep(11 * time.Millisecond)
				wg.Go(func() {
					key := fmt.Sprint("key", i)
					if _, err := memory.Commit(t.Context(), Txn{Then: []Op{Put(key, []byte(key))}}); err != nil {
						t.Error(err)
					}
					// Some give up while they are held. The rest wait for one request before their own.
					timeout := []time.Duration{time.Millisecond, 2100 * time.Millisecond}[min(i%7, 1)]
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					if item, err := Get(ctx, shared, key); timeout > time.Second && string(item.Value) != key {
						t.Errorf("%s: got %v, %v", key, item, err)
					}
				})
			}
			wg.Wait()
			time.Sleep(time.Second)
			if most := slow.most.Load(); most > maxSharedRequests {
				t.Errorf("%d requests were under way at once", most)
			}
		})
	}
}
