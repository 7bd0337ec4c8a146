package expire_test

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// A commit that drops few files takes that to mean that no more have expired, and rests.
func TestOneBandOfManyMayDropMoreThanItsShare(t *testing.T) {
	const bands = 7
	const files = expire.MaxFiles/bands + index.BandLanes
	w := tabletest.New(t, time.Hour)
	wide := w.Create("wide", bands*index.BandLanes*lane.Slots)
	w.Produce(wide)
	firstBand := *wide
	firstBand.Partitions = index.BandLanes * lane.Slots
	firstBand.Spans = []topic.Span{wide.Spans[0]}
	firstBand.Spans[0].Count = firstBand.Partitions
	total := len(w.Propose(wide))
	for range files / index.BandLanes {
		w.Produce(&firstBand)
		total += len(w.Propose(&firstBand))
	}
	w.Commit(wide)

	reader, root := index.NewReader(w.Store, 1<<20), w.Table(wide).Root
	edit := reader.Edit(wide, root, w.Cluster.NewName)
	dropped, err := expire.Apply(t.Context(), reader, edit, wide, root, time.Now().Add(2*wide.Config.TableRetention()), nil, func(*index.Node) bool { return true })
	w.Must(err)
	if len(dropped) != total {
		t.Errorf("dropped %d of %d expired files", len(dropped), total)
	}
}
