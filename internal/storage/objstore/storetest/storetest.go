// Package storetest holds what every objstore.Store must do.
package storetest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// partBytes is the most that a Store reads in one request.
const partBytes = 16 << 20

// A Backend is a kind of Store.
type Backend struct {
	// Open returns an empty one, which reports its requests to the registerer, if it makes any.
	Open func(*testing.T, prometheus.Registerer) objstore.Store
	// Slow is for an emulator that can take only a few requests at once.
	Slow bool
}

// Run checks each clause of the contract in a subtest.
func Run(t *testing.T, backend Backend) {
	for name, check := range contract {
		t.Run(name, func(t *testing.T) {
			s := subject{metrics: prometheus.NewRegistry(), atOnce: 4, staleDates: time.Hour}
			if !backend.Slow {
				t.Parallel()
				s.atOnce = 200
				s.staleDates = 0
			}
			s.Store = backend.Open(t, s.metrics)
			check(t, s)
		})
	}
}

type subject struct {
	objstore.Store
	metrics *prometheus.Registry
	atOnce  int
	// staleDates allows for Node.js, which reuses its Date header until a timer has run.
	staleDates time.Duration
}

func (s subject) hedgedPuts(t *testing.T) int {
	families, err := s.metrics.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		if family.GetName() != "tarn_objstore_requests_total" {
			continue
		}
		for _, metric := range family.Metric {
			labels := []string{metric.Label[0].GetValue(), metric.Label[1].GetValue()}
			if slices.Contains(labels, "put") && slices.Contains(labels, "hedge") {
				return int(metric.Counter.GetValue())
			}
		}
	}
	return 0
}

func span(offset, length int64) objstore.Range { return objstore.Range{Offset: offset, Length: length} }

func randomBytes(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(data)
	return data
}

func mustPut(t *testing.T, s subject, name string, data []byte) {
	t.Helper()
	if err := s.Put(t.Context(), name, data); err != nil {
		t.Fatal(err)
	}
}

func wantBytes(t *testing.T, s subject, name string, r objstore.Range, want []byte) {
	t.Helper()
	got, err := s.Get(t.Context(), name, r)
	if err != nil || !bytes.Equal(got, want) {
		t.Fatalf("Get(%q, %v) gave %d bytes and %v; want the %d that were put", name, r, len(got), err, len(want))
	}
}

func listAll(t *testing.T, s subject, prefix string) (found []objstore.Object) {
	t.Helper()
	for o, err := range s.List(t.Context(), prefix) {
		if err != nil {
			t.Fatal(err)
		}
		found = append(found, o)
	}
	return found
}

var contract = map[string]func(*testing.T, subject){
	"ReturnsWhatWasPut": func(t *testing.T, s subject) {
		for _, size := range []int{0, 1, 4097, 3 << 20} {
			name, data := fmt.Sprint("size/", size), randomBytes(size)
			mustPut(t, s, name, data)
			wantBytes(t, s, name, objstore.Whole, data)
		}
	},
	"CallerOwnsWhatItGets": func(t *testing.T, s subject) {
		mustPut(t, s, "a", []byte("abc"))
		got, _ := s.Get(t.Context(), "a", objstore.Whole)
		clear(got)
		wantBytes(t, s, "a", objstore.Whole, []byte("abc"))
	},
	"KeepsOddNamesApart": func(t *testing.T, s subject) {
		names := []string{"a", "a/b", "a b", "a+b", "a%20b", "hour=2027-01-04/ü&?#<.parquet", ".hidden", strings.Repeat("long/", 200) + "x"}
		for _, name := range names {
			mustPut(t, s, name, []byte(name))
		}
		slices.Sort(names)
		for i, o := range listAll(t, s, "") {
			if o != (objstore.Object{Name: names[i], Size: int64(len(names[i]))}) {
				t.Fatalf("line %d is %v, want %q", i, o, names[i])
			}
		}
		for _, name := range names {
			wantBytes(t, s, name, objstore.Whole, []byte(name))
		}
	},
	"RangesAreExact": func(t *testing.T, s subject) {
		data := randomBytes(100)
		mustPut(t, s, "a", data)
		for _, r := range []objstore.Range{span(0, 1), span(0, 100), span(99, 1), span(10, 20)} {
			wantBytes(t, s, "a", r, data[r.Offset:][:r.Length])
		}
		for _, r := range []objstore.Range{span(0, 101), span(99, 2), span(100, 1), span(5, 0), span(-1, 5), span(5, -1), span(1, math.MaxInt64), span(0, 1<<50)} {
			if got, err := s.Get(t.Context(), "a", r); !errors.Is(err, objstore.ErrRange) {
				t.Errorf("Get(%v) gave %d bytes and %v, want ErrRange", r, len(got), err)
			}
		}
	},
	"ReadsAnObjectOfSeveralParts": func(t *testing.T, s subject) {
		data := randomBytes(2*partBytes + 5)
		mustPut(t, s, "large", data)
		wantBytes(t, s, "large", objstore.Whole, data)
		wantBytes(t, s, "large", span(7, partBytes+1), data[7:][:partBytes+1])
	},
	"NamesAMissingObject": func(t *testing.T, s subject) {
		for _, r := range []objstore.Range{objstore.Whole, span(1, 1)} {
			if _, err := s.Get(t.Context(), "absent", r); !errors.Is(err, objstore.ErrNotFound) || !strings.Contains(err.Error(), "absent") {
				t.Errorf("Get(%v): %v", r, err)
			}
		}
	},
	"ListsAndDeletesMoreThanAPage": func(t *testing.T, s subject) {
		var want []objstore.Object
		var names []string
		var puts errgroup.Group
		puts.SetLimit(s.atOnce)
		for i := range 1100 {
			name := fmt.Sprintf("in/%04d", i)
			want, names = append(want, objstore.Object{Name: name, Size: 1}), append(names, name)
			puts.Go(func() error { return s.Put(t.Context(), name, []byte{1}) })
		}
		if err := puts.Wait(); err != nil {
			t.Fatal(err)
		}
		mustPut(t, s, "in", nil)
		mustPut(t, s, "io", nil)
		if got := listAll(t, s, "in/"); !slices.Equal(got, want) {
			t.Fatalf("listed %d objects, not the %d that were put, in order", len(got), len(want))
		}
		for _, err := range s.List(t.Context(), "in/") {
			if err != nil {
				t.Error(err)
			}
			break
		}
		// A PUT that lost its race may land after the delete, and bring its object
		// back. Each extra attempt can do that once, and nothing else may.
		mayReturn := s.hedgedPuts(t)
		if err := s.Delete(t.Context(), append(names, "absent")...); err != nil {
			t.Fatal(err)
		}
		if left := listAll(t, s, "in/"); len(left) > mayReturn {
			t.Fatalf("%d objects outlived their delete, after %d hedges", len(left), mayReturn)
		}
		wantBytes(t, s, "in", objstore.Whole, nil)
		wantBytes(t, s, "io", objstore.Whole, nil)
	},
	"RepliesAreDated": func(t *testing.T, s subject) {
		earliest := time.Now().Truncate(time.Second).Add(-s.staleDates)
		put := func(ctx context.Context) error { return s.Put(ctx, "there", nil) }
		miss := func(ctx context.Context) error {
			_, err := s.Get(ctx, "absent", objstore.Whole)
			return err
		}
		for want, call := range map[error]func(context.Context) error{nil: put, objstore.ErrNotFound: miss} {
			date, err := objstore.Dated(t.Context(), call)
			if !errors.Is(err, want) || date.Before(earliest) || date.After(time.Now()) {
				t.Errorf("a request after %v is dated %v, with %v", earliest, date, err)
			}
		}
	},
	"DeletesNothingWithoutNames": func(t *testing.T, s subject) {
		if err := s.Delete(t.Context()); err != nil {
			t.Fatal(err)
		}
	},
	"StopsWithItsContext": func(t *testing.T, s subject) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, getErr := s.Get(ctx, "a", objstore.Whole)
		var listErr error
		for _, listErr = range s.List(ctx, "") {
		}
		for i, err := range []error{s.Put(ctx, "a", nil), getErr, listErr, s.Delete(ctx, "a")} {
			if !errors.Is(err, context.Canceled) {
				t.Errorf("call %d: %v", i, err)
			}
		}
	},
}
