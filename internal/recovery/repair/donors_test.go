package repair_test

import (
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestAnAcceptedLossThatNeverCommittedHidesNoFileThatIsPutBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		files := s.grow(3)
		s.Must(s.sweep())
		replica := s.get(files[1])
		s.remove(s.merge(0, 3), files[1])

		// Its file with the hole stays in the bucket, as if it had been killed before its commit.
		before := s.Table(s.orders).Root
		s.Pass(1)
		s.repair(acceptLoss)
		s.write(catalog.Put(index.RootKey(s.orders.ID), before.Encode()))

		s.Must(s.Store.Put(s.ctx, files[1], replica))
		if report := s.repair(); len(report.Lost) > 0 {
			t.Fatalf("the events are in %s, but: %v", files[1], report.Lost)
		}
		s.expectWhole(nil)
	})
}
