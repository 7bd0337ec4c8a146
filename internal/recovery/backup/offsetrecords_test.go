package backup

import (
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/state/cataloglog/logtest"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/catalogtest"
)

// rolledForward returns a member of a catalog, after it has checked that against the bucket.
func (s *scene) rolledForward(cat catalog.Catalog) *cluster.Cluster {
	c := must(Visit(s.Ctx, cat, s.Store))
	must(0, CatchUp(s.Ctx, c, s.Store, quiet))
	return c
}

func TestRollingForwardGivesAGroupBackItsCommitsOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first := s.rolledForward(s.Catalog)
		s.CommitOffset(first, 10)
		old := catalogtest.Copy(t, s.Catalog)
		want := func(at int64) {
			t.Helper()
			if got, _ := must(groupstore.Read(s.Ctx, old, "g")).Offsets.Get(logtest.RecordedPartition); got.At != at {
				t.Errorf("the group is at %d, not %d", got.At, at)
			}
		}
		for at := range int64(30) {
			s.CommitOffset(first, 11+at)
		}

		second := s.rolledForward(old)
		want(40)

		// This rewind has a lower revision than the offset records of the history that was lost.
		s.CommitOffset(second, 5)
		s.rolledForward(old)
		want(5)
	})
}
