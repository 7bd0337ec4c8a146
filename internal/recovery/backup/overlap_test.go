package backup

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// keepAppending adds an entry to lane 0 every 50 ms.
func (s *scene) keepAppending(through *node, span time.Duration) {
	for began := time.Now(); time.Since(began) < span; time.Sleep(50 * time.Millisecond) {
		s.append(through.member, 0)
	}
}

func TestAnImageIsWrittenWhileTheOneBeforeIsConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const request, span = 200 * time.Millisecond, 20 * time.Second
		s := newScene(t)
		n := s.node(true)
		n.store.SetFaults(objstore.Faults{MinDelay: request, MaxDelay: request})
		s.run(n)
		s.keepAppending(n, span)

		images := 0
		for _, name := range s.names() {
			if strings.HasSuffix(name, transcriptKind) {
				images++
			}
		}
		if most := int(span / request); images < most*3/4 {
			t.Errorf("%d images, where the store has time for %d", images, most)
		}
	})
}

// An Image that was written meanwhile must not vouch for the one before, whose confirmation has failed.
func TestNoEntryIsVouchedForWhileNoImageCanBeConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(true)
		var blind atomic.Bool
		n.store.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
			if c.Op != objstore.OpList {
				return do()
			}
			time.Sleep(300 * time.Millisecond)
			if blind.Load() {
				return objstore.ErrInjected
			}
			return do()
		})
		s.run(n)
		s.keepAppending(n, 5*time.Second)

		blind.Store(true)
		seen := s.heads[0]
		s.keepAppending(n, 3*time.Second)
		time.Sleep(3 * time.Second) // for steps without news
		if vouched := must(n.readCursor(s.ctx)).lanes[0]; vouched > seen {
			t.Errorf("the cursor is at %d, and the bucket was last listed at %d", vouched, seen)
		}

		blind.Store(false)
		ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
		defer cancel()
		must(0, n.AwaitEntry(ctx, 0, s.heads[0], topic.Change{}))
		if got := s.recorded(0); got != s.heads[0] {
			t.Errorf("the bucket has %d entries of %d", got, s.heads[0])
		}
	})
}

// Otherwise a new holder would get nowhere for so long that it lost the turn again.
func TestNoImageIsBuiltOnOneWhoseConfirmationHasLost(t *testing.T) {
	s := newScene(t)
	former, n := s.node(false), s.node(true)
	s.append(former.member, 0)
	last := must(former.write(s.ctx, nil))
	s.append(former.member, 0)
	doomed := must(n.write(s.ctx, nil))
	must(former.confirm(s.ctx, last))

	s.append(former.member, 0)
	next := must(n.write(s.ctx, &doomed))
	if next.overlaps || must(n.confirm(s.ctx, next)) == 0 {
		t.Error("the second image is wasted too")
	}
}
