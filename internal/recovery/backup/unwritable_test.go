package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cataloglog/logtest"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/catalogtest"
)

// The reset to 5 is confirmed, and only its offset record has it. No answer would be right too.
func TestNoOldOffsetIsReadFromARolledBackCatalogThatTakesNoWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first := s.rolledForward(s.Catalog)
		s.CommitOffset(first, 10)
		old := catalog.NewFaulty(catalogtest.Copy(t, s.Catalog), 1, catalog.Faults{})
		defer old.Close()
		s.CommitOffset(first, 5)

		old.SetHook(func(context.Context, catalog.Txn, func() (catalog.Result, error)) (catalog.Result, error) {
			return catalog.Result{}, catalog.ErrUnknown
		})
		// A node that does not start gives no answer.
		readOffset := func() (int64, error) {
			started, err := s.startOn(old, s.Store)
			if err != nil {
				return 0, err
			}
			ctx, cancel := context.WithTimeout(s.Ctx, time.Minute)
			defer cancel()
			group, err := groupstore.Read(ctx, started.member.Catalog(), "g")
			if err != nil {
				return 0, err
			}
			offset, _ := group.Offsets.Get(logtest.RecordedPartition)
			return offset.At, nil
		}
		if at, err := readOffset(); err == nil && at != 5 {
			t.Errorf("the group is at %d, though its reset to 5 was confirmed", at)
		}

		old.SetHook(nil)
		if at := must(readOffset()); at != 5 {
			t.Errorf("once the catalog takes writes, the group is at %d", at)
		}
	})
}
