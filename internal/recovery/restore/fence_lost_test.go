package restore

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A lostSegment is a stopped cluster with six events in six segments, whose entries are all in log objects.
type lostSegment struct {
	t     *testing.T
	store *objstore.Memory
	acked map[place]string
	third string // the segment that is to be lost
}

func newLostSegment(t *testing.T) *lostSegment {
	s := &lostSegment{t: t, store: objstore.NewMemory(), acked: map[place]string{}}
	cat := catalog.NewMemory()
	b := startBroker(t, cat, s.store, 1)
	orders := must(b.topics.Create(t.Context(), topic.Spec{Name: "orders", Partitions: 1}))
	for sequence := range int32(6) {
		value, answer := b.produce(orders, 0, 7, sequence)
		s.acked[place{"orders", 0, must(answer.Offset, answer.Err)}] = value
		if sequence == 2 {
			s.third = must(lane.Log{Catalog: cat}.ReadBand(t.Context(), 0)).Newest().Segment
		}
	}
	time.Sleep(10 * time.Second)
	b.stop()
	return s
}

func (s *lostSegment) lose() { must(0, s.store.Delete(s.t.Context(), segment.CopyNames(s.third)...)) }

// wantHole restores through a store. The account must tell of the loss, and consumers must get past it.
func (s *lostSegment) wantHole(through objstore.Store) {
	t := s.t
	t.Helper()
	cat := catalog.NewMemory()
	account := must(Run(t.Context(), Config{Catalog: cat, Store: through, Logger: quiet}))
	if left := s.store.Objects(s.third); len(left) != 1 || !chain.IsFence(left[0]) {
		t.Fatalf("the lost segment's name has %v, and not a fence", left)
	}
	for _, want := range []string{"1 entries of lane 0 name segments that are not in the bucket", "holes before the end:    0:2+1\n", "even if it was acknowledged"} {
		if !strings.Contains(account, want) {
			t.Fatalf("the account does not say %q:\n%s", want, account)
		}
	}
	after := consume(t, cat, s.store)
	if lost := after.lost(t, s.acked); !slices.Equal(lost, []place{{"orders", 0, 2}}) {
		t.Errorf("%v are lost", lost)
	}
}

func TestAFenceIsNotTakenForTheLostSegmentWhoseNameItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLostSegment(t)
		s.lose()
		s.wantHole(s.store)
		s.wantHole(s.store) // the second restore finds the fences of the first
	})
}

// The restore has listed the segment by then, and remembers that.
func TestAFenceIsNotTakenForASegmentThatWasLostDuringTheRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLostSegment(t)
		store := objstore.NewFaulty(s.store, 1)
		store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if call.Op == objstore.OpPut && strings.HasPrefix(call.Name, cluster.Folder) {
				store.SetHook(nil)
				s.lose()
			}
			return do()
		})
		s.wantHole(store)
	})
}
