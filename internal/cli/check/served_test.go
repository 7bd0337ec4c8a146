package check

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func TestAGapIsExcusedOnlyInACompactedTopicsPieceThatHasSinceExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := tabletest.New(t, time.Minute)
		plain := w.Create("orders", 1)
		compacted := *plain
		compacted.Config = topic.Config{topic.CleanupPolicy: "compact,delete"}
		w.Produce(plain)
		first := piece{object: w.Propose(plain)[0], end: 1}
		w.Commit(plain)

		a := &audit{Config: Config{Catalog: w.Catalog}, index: index.NewReader(w.Store, 1<<20)}
		excused := func(in *topic.Topic) bool {
			excused, err := a.rewrittenWithHoles(t.Context(), in, first)
			w.Must(err)
			return excused
		}
		if excused(&compacted) {
			t.Error("a gap is excused in a file that the table still has")
		}

		deleter := expire.Deleter{Catalog: w.Catalog, Cluster: w.Cluster, Topics: w.Topics, Index: a.index}
		_, err := deleter.DeleteRecords(t.Context(), plain.ID, map[int32]record.Offset{0: 1})
		w.Must(err)
		if !excused(&compacted) || excused(plain) {
			t.Errorf("once it has expired, a gap is excused: %t if compacted, and %t if not", excused(&compacted), excused(plain))
		}
	})
}
