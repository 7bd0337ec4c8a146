package interop

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

func TestASparkQueryOutlastsTheEndOfABackfill(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1})
	c.CreateTopic("orders", 1)
	registry, err := sr.NewClient(sr.URLs(c.Info().Registry))
	harness.Must(t, err)
	send := func(fields string, body ...byte) {
		schema, err := registry.CreateSchema(t.Context(), "orders-value", sr.Schema{Schema: `{"type":"record","name":"Order","fields":[` + fields + `]}`})
		harness.Must(t, err)
		value := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(schema.ID)), body...)
		harness.Must(t, c.Client().ProduceSync(t.Context(), &kgo.Record{Topic: "orders", Value: value}).FirstErr())
	}
	awaitTip := func(wantUnavailable bool) {
		harness.Eventually(t, func() error {
			table, err := c.Tables().Load(t.Context(), "live.orders")
			if err != nil {
				return err
			}
			if withheld := table.Metadata.Properties.Withheld; strings.Contains(withheld, "tip") != wantUnavailable {
				return fmt.Errorf("the withheld columns are %q", withheld)
			}
			return nil
		})
	}
	spark := startEngine(t, c, "Spark")

	const total = `{"name":"total","type":"int"}`
	send(total, 2)
	awaitSnapshot(t, c, "the first row", func(s *iceberg.Snapshot) bool { return s.Summary.Rows == 1 })
	c.Kill("compactor-0") // so that the backfill waits
	send(total+`,{"name":"tip","type":"int","default":5}`, 2, 4)
	awaitTip(true)

	// The query has only Kafka's own columns.
	spark.do("pin", "live.orders")
	c.Restart("compactor-0")
	awaitTip(false)
	got, verdict := spark.try("resume", "live.orders")
	if verdict == nil && got.Rows != 2 || verdict != nil && !strings.Contains(verdict.Error(), "COLUMNS_MISMATCH") {
		t.Fatalf("the query gives %+v and %v, want two rows", got.Digest, verdict)
	}
	knownbug.Shows(t, verdict)
}
