package interop

import (
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestEnginesReadATableWhoseMetadataWasRebuilt(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Grace: time.Hour})
	feed := c.Feed("orders", 30)
	engines := []*engine{startEngine(t, c, "DuckDB"), startEngine(t, c, "PyIceberg"), startEngine(t, c, "Spark")}
	expectAll := func() {
		t.Helper()
		_, acked := feed.Acked()
		for _, e := range engines {
			e.expect(acked, "scan", "tables.orders")
			e.expect(acked, "scan", "live.orders")
			e.expect(harness.Digest{Rows: acked.Rows}, "count", "tables.orders")
		}
	}
	c.SetStoreProfile("none") // or a late PUT could bring back what is deleted
	for range 2 {
		harness.Must(t, feed.Send(1000))
		awaitCommit(t, c, feed)
	}
	expectAll()

	// One manifest is lost, and the rest are kept.
	contents, err := c.Tables().Read(t.Context(), "tables.orders")
	harness.Must(t, err)
	for _, object := range contents.Objects {
		if strings.HasSuffix(object, "-m0.avro") {
			harness.Must(t, c.Store().Delete(t.Context(), object))
			break
		}
	}
	awaitSnapshot(t, c, "rebuilt metadata", func(s *iceberg.Snapshot) bool {
		return s.Summary.Operation == iceberg.Replace && s.Summary.DeletedFiles == 0
	})
	expectAll()

	harness.Must(t, feed.Send(1000))
	awaitCommit(t, c, feed)
	expectAll()
}
