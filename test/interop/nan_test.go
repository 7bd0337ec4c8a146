package interop

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// Both engines take NaN for the highest number.
func TestAFileOfOnlyNaNIsNotSkipped(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, StoreProfile: "none"})
	c.CreateTopic("orders", 1)
	harness.Must(t, c.Client().ProduceSync(t.Context(), &kgo.Record{Topic: "orders", Value: []byte(`{"n":1,"d":NaN}`)}).FirstErr())
	awaitSnapshot(t, c, "the row", func(s *iceberg.Snapshot) bool { return s.Summary.Rows == 1 })

	for _, name := range []string{"DuckDB", "Spark"} {
		e := startEngine(t, c, name)
		for _, table := range []string{"tables.orders", "live.orders"} {
			for where, want := range map[string]int{"d > 5": 1, "d >= 5": 1, "d <> 5": 1, "isnan(d)": 1, "d IS NOT NULL": 1, "d < 5": 0, "d IS NULL": 0} {
				if got := len(e.do("values", table, "n", where).Values); got != want {
					t.Errorf("%s finds %d rows of %s where %s, want %d", name, got, table, where, want)
				}
			}
			if got := fmt.Sprint(e.do("values", table, "count(d) AS n", "true").Values); got != "[map[n:1]]" {
				t.Errorf("%s counts %s in %s", name, got, table)
			}
		}
	}
	_, err := c.Check()
	harness.Must(t, err)
}
