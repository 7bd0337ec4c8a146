package cluster

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/test/knownbug"
)

// countsAfterARestore is the verdict on a PUT, during which the node is frozen and a restore lists the bucket.
// No virtual time passes in put, since a frozen machine's clocks stand still.
func (s leaseScene) countsAfterARestore(put func(context.Context) error) error {
	succeeded(0, s.put())
	err := s.Leased(s.t.Context(), put)
	if err == nil {
		return errors.New("an object that the restore has missed counts as stored")
	}
	if !errors.Is(err, ErrMismatch) {
		s.t.Fatal(err)
	}
	return nil
}

func TestAFrozenNodesPutDoesNotCountThoughAStoreServerIsTenSecondsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLeaseScene(t)
		knownbug.Shows(t, s.countsAfterARestore(func(ctx context.Context) error {
			s.beginRestore()
			s.bucket.MoveClock(LeaseWait - 10*time.Second)
			return s.link.Put(ctx, "log/late", nil)
		}))
	})
}

func TestAFrozenNodesPutDoesNotCountThoughTheStoreDatesItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newLeaseScene(t)
		knownbug.Shows(t, s.countsAfterARestore(func(ctx context.Context) error {
			// Only this request's date is reported. It stands for the start of the upload.
			succeeded(0, s.link.Put(ctx, "probes/start", nil))
			s.beginRestore()
			s.bucket.MoveClock(LeaseWait)
			return s.link.Put(t.Context(), "log/late", nil)
		}))
	})
}
