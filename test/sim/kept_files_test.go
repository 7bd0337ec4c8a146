package sim

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// deleteAfterARestoreAndRepair deletes a key whose value is in a kept file, and loses the compacted file.
func (l *ledger) deleteAfterARestoreAndRepair() *repair.Report {
	l.write("a=1 b=1 c=1")
	time.Sleep(time.Minute)
	l.loseAndRestoreCatalog()
	l.skip(time.Hour)
	l.write("a b=2")
	l.expect(4*time.Minute, "2:c=1 4:b=2")

	lost := l.files()[0]
	if lost.Runs[0].First > 0 || lost.Holes().Of(hole.Compacted) == 0 {
		l.t.Fatalf("the deleted value was not in the first file: %+v", lost.Runs)
	}
	must(0, l.store.Memory.Delete(l.t.Context(), lost.Object))
	return must(repair.Run(l.t.Context(), repair.Config{Catalog: l.catalog, Store: l.store, Bucket: bucket, AcceptLoss: true}))
}

func TestARepairUsesAKeptFileWhileTheTombstonesAfterItAreInTheBucket(t *testing.T) {
	withLedger(t, 10*time.Minute, topic.Config{topic.DeleteRetentionMs: "0"}, func(l *ledger) {
		if report := l.deleteAfterARestoreAndRepair(); len(report.Lost) > 0 {
			l.t.Error(report.Summary())
		}
		l.expect(2*time.Minute, "2:c=1 4:b=2")
	})
}
