package cluster

import (
	"context"
	"hash/crc32"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestTimeoutsGrowOnlyWhileTheStoreKeepsAnsweringLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const usual, trips = 8 * time.Second, 4
		s := newLeaseScene(t)
		data := []byte("a segment")
		for i, step := range []struct{ delay, want time.Duration }{
			{storeTakes, usual},
			{3 * time.Second, usual}, // one slow answer is the store's tail
			{3 * time.Second, 12 * time.Second},
			{7 * time.Second, 12 * time.Second},
			{7 * time.Second, MaxStoreTimeout},
			{storeTakes, usual},
			{time.Hour, usual}, // a store that hangs earns nothing
			{time.Hour, usual},
		} {
			s.link.SetFaults(objstore.Faults{MinDelay: step.delay, MaxDelay: step.delay})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			_, err := s.PutSegment(ctx, s.link, s.NewSegmentName(false), data, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))
			cancel()
			if got := s.StoreTimeout(usual, trips); got != step.want {
				t.Errorf("after PUT %d, which took %v and gave %v, the timeout is %v; want %v", i, step.delay, err, got, step.want)
			}
		}
		s.link.Wait()
	})
}
