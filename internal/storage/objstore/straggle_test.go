package objstore

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestACallWithAStraggleTimeoutEndsOnlyIfItAloneIsSlow(t *testing.T) {
	const slow, quick = 5 * time.Second, 100 * time.Millisecond
	for name, c := range map[string]struct {
		timeout, earlier, others time.Duration // the times of a PUT before it, and of all GETs
		want                     error
	}{
		"it alone":                        {time.Second, quick, quick, ErrStraggling},
		"it alone, but without a timeout": {0, quick, quick, nil},
		"all from now on":                 {time.Second, quick, slow, nil},
		"all of its kind":                 {time.Second, slow, quick, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := NewFaulty(NewMemory(), 1)
				defer store.Wait()
				store.SetHook(func(ctx context.Context, call Call, do func() error) error {
					delay := c.others
					if call.Op == OpPut {
						delay = map[string]time.Duration{"earlier": c.earlier, "this": slow}[call.Name]
					}
					if err := sleep(ctx, delay); err != nil {
						return err
					}
					return do()
				})
				watched := Watch(store)
				if err := watched.Put(t.Context(), "earlier", nil); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Second)
				if err := watched.Put(WithStraggleTimeout(t.Context(), c.timeout), "this", nil); !errors.Is(err, c.want) {
					t.Errorf("got %v, want %v", err, c.want)
				}
			})
		})
	}
}
