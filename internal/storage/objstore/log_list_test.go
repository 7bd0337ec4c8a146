package objstore

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestAListingFromAnyNameIsThatOfOneBucket(t *testing.T) {
	inLogRig(t, func(t *testing.T, r *logRig) {
		names := []string{"a", "log/0/a", "log/0/b", "log/0x", "log/7/a", "log/7/b", "log/f/a", "log/g1", "m", "offsets/0/a", "offsets/0001-old", "offsets/c/a", "z"}
		for _, name := range names {
			mustPut(t, r, name, []byte(name))
		}
		mustPut(t, r.main, "log/7/b", []byte("log/7/b"))
		for _, prefix := range []string{"", "lo", "log/", "log/0", "log/7/", "log/7/b", "log/g", "offsets/"} {
			for _, after := range append([]string{"", "log/", "log/7/", "log/7/g~"}, names...) {
				var got []string
				for o, err := range ListAfter(t.Context(), r, prefix, after) {
					if err != nil {
						t.Fatal(err)
					}
					got = append(got, o.Name)
				}
				want := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name <= after || !strings.HasPrefix(name, prefix) })
				if !slices.Equal(got, want) {
					t.Errorf("under %q after %q: %q, want %q", prefix, after, got, want)
				}
			}
		}
	})
}

func TestAListingThatSkipsAheadAsksOnlyForTheRangesThatItReaches(t *testing.T) {
	inLogRig(t, func(t *testing.T, r *logRig) {
		mustPut(t, r, "log/8/a", nil)
		time.Sleep(time.Second)
		var asked atomic.Value
		asked.Store("")
		r.ways[0].SetHook(func(_ context.Context, c Call, do func() error) error {
			asked.Store(asked.Load().(string) + c.Name + " ")
			return do()
		})
		for _, err := range ListAfter(t.Context(), r, "log/", "log/7/g~") {
			if err != nil {
				t.Fatal(err)
			}
			break
		}
		if asked.Load() != "log/7/ log/8/ " {
			t.Errorf("it has listed %v", asked.Load())
		}
	})
}

func TestOnlyAListingOfEveryBucketProvesThatBytesAreGone(t *testing.T) {
	inLogRig(t, func(t *testing.T, r *logRig) {
		mustPut(t, r, "log/0/erased", testSegment)
		time.Sleep(time.Second)
		r.fail(2)
		if err := r.Delete(t.Context(), "log/0/erased"); err != nil {
			t.Fatal(err)
		}
		if listError(FromEveryBucket(t.Context()), r) == nil {
			t.Error("it succeeds without the bucket that still has them")
		}
		r.delay(2, 10*thirdWait)
		var left []Object
		for o, err := range r.List(FromEveryBucket(t.Context()), "log/") {
			if err != nil {
				t.Fatal(err)
			}
			left = append(left, o)
		}
		if len(left) != 1 || left[0].Name != "log/0/erased" {
			t.Errorf("once that is back, it has %v", left)
		}
	})
}
