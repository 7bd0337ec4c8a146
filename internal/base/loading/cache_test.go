package loading

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func sizeIsValue(n int) int { return n }

func TestTheLeastRecentlyUsedValuesGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewCache[string](10, sizeIsValue)
		expect := func(want string) {
			t.Helper()
			var got string
			for _, key := range []string{"a", "b", "c", "d"} {
				if _, found := c.Find(key); found {
					got += key
				}
			}
			if got != want {
				t.Errorf("it keeps %q, want %q", got, want)
			}
		}
		c.Put("a", 9)
		c.Put("a", 4)
		c.Put("b", 4)
		c.Find("a")
		c.Put("c", 4)
		expect("ac")
		time.Sleep(time.Minute)
		c.Find("c")
		c.Tidy(time.Now())
		expect("c")
		c.Put("d", 99)
		expect("d")
		c.Forget("d")
		expect("")
	})
}

func TestCallersShareALoadButNotItsCallersLeaving(t *testing.T) {
	failure := errors.New("the store failed")
	for name, c := range map[string]struct {
		err       error
		leaves    bool
		wantErr   error
		wantLoads int // after a third call
	}{
		"it succeeds":       {wantLoads: 1},
		"it fails":          {err: failure, wantErr: failure, wantLoads: 2},
		"its caller leaves": {err: context.Canceled, leaves: true, wantLoads: 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			cache, loads := NewCache[string](10, sizeIsValue), 0
			ctx, leave := context.WithCancel(t.Context())
			defer leave()
			go func() {
				_, _ = cache.Get(ctx, "k", func() (int, error) {
					loads++
					time.Sleep(time.Second)
					if c.leaves {
						leave()
					}
					return 7, c.err
				})
			}()
			synctest.Wait()
			load := func() (int, error) {
				loads++
				return 7, nil
			}
			if got, err := cache.Get(t.Context(), "k", load); !errors.Is(err, c.wantErr) || got != 7 {
				t.Errorf("%s: the second caller got %d, %v", name, got, err)
			}
			if _, err := cache.Get(t.Context(), "k", load); err != nil || loads != c.wantLoads {
				t.Errorf("%s: the third got %v, after %d loads", name, err, loads)
			}
		})
	}
}
