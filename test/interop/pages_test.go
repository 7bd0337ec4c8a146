package interop

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// Other tests' files are too small for a chunk to have several pages. Its dictionary is then
// several zstd frames, and pages that use it may follow ones that do not.
func TestEnginesReadARowGroupOfManyPages(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Grace: 10 * time.Minute})
	feed := c.Feed("orders", 30)
	c.Kill("compactor-0") // so that one fold takes it all
	harness.Must(t, feed.Send(60_000))
	c.Restart("compactor-0")
	awaitCommit(t, c, feed)

	contents, err := c.Tables().Read(t.Context(), "tables.orders")
	harness.Must(t, err)
	paged := false
	for _, file := range contents.Files {
		data, err := c.Store().Get(t.Context(), file.Object, objstore.Whole)
		harness.Must(t, err)
		footer, err := tablefile.Open(data)
		harness.Must(t, err)
		paged = paged || footer.Groups[0].SharesRowGroup()
	}
	if !paged {
		t.Fatalf("none of %d files has several page groups", len(contents.Files))
	}

	_, acked := feed.Acked()
	for _, name := range []string{"Spark", "DuckDB", "PyIceberg", "Polars", "ClickHouse"} {
		startEngine(t, c, name).expect(acked, "scan", "tables.orders")
	}
}
