package read_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/test/tier"
)

// loads returns how many blocks and page groups the Reader has loaded.
func (b *backlog) loads() (loads int) {
	families, err := b.metrics.Gather()
	b.Must(err)
	for _, family := range families {
		if family.GetName() == "tarn_read_loads_total" {
			for _, cache := range family.GetMetric() {
				loads += int(cache.GetCounter().GetValue())
			}
		}
	}
	return loads
}

func TestQuietAndBusyPartitionsShareOneDecodingOfEachPageGroup(t *testing.T) {
	tier.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		// Each fold makes one page group for each lane. Those after the wanted ones keep the walks from any block.
		const folds, wantedFolds, segmentsInFold = 24, 16, 8
		b := newBacklog(t, 3<<20)
		for range folds {
			b.write(segmentsInFold)
			b.Propose(b.topic)
			b.Commit(b.topic)
		}
		time.Sleep(10 * time.Minute)

		wants := b.wants(0, backlogPartitions, 0)
		for i := range wants {
			wants[i].MaxBytes = 4 << 10 // so that a busy partition takes several fetches for each page group
		}
		for len(wants) > 0 {
			b.fetch(wants, time.Second)
			wants = slices.DeleteFunc(wants, func(w read.PartitionFetch) bool { return w.Offset >= wantedFolds*segmentsInFold })
		}
		if loads, groups := b.loads(), wantedFolds*backlogLanes; loads > groups*3/2 {
			t.Errorf("%d page groups were decoded %d times", groups, loads)
		}
	})
}
