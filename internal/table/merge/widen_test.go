package merge

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

// largePlan is for 30 files of one page group each, which together are more than a window.
func largePlan(t *testing.T) (_ *tablefile.Merge, files int) {
	w, err := tablefile.NewWriter(tablefile.Layout{})
	must(t, err)
	value := make([]byte, 900<<10)
	var footers []*tablefile.Footer
	for offset := range record.Offset(30) {
		for partition := range int32(partitions) {
			must(t, w.Add(partition, offset, 0, &record.Record{Value: value}))
		}
		data, _, err := w.Finish()
		must(t, err)
		footer, err := tablefile.Open(data)
		must(t, err)
		footers = append(footers, footer)
	}
	plan, err := tablefile.PlanMerge(tablefile.Layout{}, footers)
	must(t, err)
	return plan, len(footers)
}

func TestAMergeTakesOnlySpareMemoryAndGivesItBack(t *testing.T) {
	const memoryBytes = 1 << 30
	plan, files := largePlan(t)
	for name, c := range map[string]struct {
		othersBytes  int64
		foldsHaveAll bool
		wantReads    int
	}{
		"memory is spare":      {othersBytes: memoryBytes / 2, wantReads: files},
		"other merges have it": {othersBytes: memoryBytes - 1<<20, wantReads: 2 * files},
		"folds have it":        {othersBytes: memoryBytes / 2, foldsHaveAll: true, wantReads: 2 * files},
	} {
		synctest.Test(t, func(t *testing.T) {
			var borrowed int64
			m := New(Config{MemoryBytes: memoryBytes, Logger: slog.Default()})
			m.Borrow = func(ctx context.Context, bytes int64) (func(), error) {
				if c.foldsHaveAll && borrowed > 0 {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				borrowed += bytes
				return func() { borrowed -= bytes }, nil
			}
			endOthers, err := m.Reserve(t.Context(), c.othersBytes)
			must(t, err)

			chosen, release := m.widen(t.Context(), plan)
			tookMore := borrowed > c.othersBytes
			if reads := len(chosen.Reads()); reads != c.wantReads || tookMore != (chosen != plan) || borrowed > memoryBytes {
				t.Errorf("%s: %d reads of %d files, with %d bytes borrowed", name, reads, files, borrowed)
			}
			release()
			endOthers()
			if borrowed != 0 || m.reserved.Load() != 0 || !m.memory.TryAcquire(memoryBytes) {
				t.Errorf("%s: some memory was not given back", name)
			}
		})
	}
}
