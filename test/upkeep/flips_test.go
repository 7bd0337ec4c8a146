package upkeep

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
)

const paymentSchema = `{"schemaType":"JSON","schema":"{\"properties\":{\"amount\":{\"type\":\"string\"},\"n\":{\"type\":\"integer\"}}}"}`

func TestPlantedBugsChangeNoEvent(t *testing.T) {
	t.Parallel()
	t.Run("flipped bits", func(t *testing.T) {
		t.Parallel()
		payWithBugs(t, "flipped-bit-in-a-fold", "flipped-bit-in-a-merge")
	})
	t.Run("wrong shapes", func(t *testing.T) {
		t.Parallel()
		payWithBugs(t, "wrong-shape", "flipped-bit-in-a-merge")
	})
}

// payWithBugs sends payments until a fold, a merge and a union read have each
// refused a file, and a merge has succeeded. Every read must give what was sent.
func payWithBugs(t *testing.T, bugs ...string) {
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Grace: 4 * time.Second, Planted: bugs})
	c.CreateTopic("payments", 4)
	response, err := c.HTTP().Post(c.Info().Registry+"/subjects/payments-value/versions", "application/json", strings.NewReader(paymentSchema))
	harness.Must(t, err)
	harness.Must(t, response.Body.Close())
	if response.StatusCode != http.StatusOK {
		t.Fatal("registering the schema:", response.Status)
	}

	client, tables := c.Client(), c.Tables()
	var sent harness.Digest
	harness.Eventually(t, func() error {
		var records []*kgo.Record
		for i := range 50 {
			records = append(records, &kgo.Record{
				Topic: "payments", Key: fmt.Append(nil, "payer ", i), Timestamp: time.Now().Truncate(time.Millisecond),
				Value: fmt.Appendf(nil, `{"amount":"800.00","n":%d}`, 1<<i),
			})
		}
		harness.Must(t, client.ProduceSync(withTimeout(t), records...).FirstErr())
		for _, r := range records {
			sent.Add(r)
		}
		// It fails if a bit flips twice in a row.
		if live, err := tables.Read(t.Context(), "live.payments"); err == nil && live.Digest != sent {
			t.Fatalf("live holds %+v of %+v", live.Digest, sent)
		}

		const mismatches = "tarn_table_mismatches_total"
		folds, merges := c.Sum(up.Compactor, mismatches, "stage", "fold"), c.Sum(up.Compactor, mismatches, "stage", "merge")
		tails, merged := c.Sum(up.Broker, mismatches, "stage", "live"), c.Sum(up.Compactor, "tarn_merge_files_total")
		if min(folds, merges, tails, merged) == 0 {
			return fmt.Errorf("%v folds, %v merges and %v tails were refused, and %v merges done", folds, merges, tails, merged)
		}
		return nil
	})

	harness.Eventually(t, func() error {
		table, err := tables.Read(t.Context(), "tables.payments")
		if err == nil && table.Digest != sent {
			err = fmt.Errorf("the table holds %+v of %+v", table.Digest, sent)
		}
		return err
	})
	// A broker that has just started has only the table's files to serve from.
	c.Kill("broker-0")
	c.Restart("broker-0")
	var streamed harness.Digest
	c.Stream("payments", streamed.Add)
	if streamed != sent {
		t.Errorf("the stream holds %+v of %+v", streamed, sent)
	}
	_, err = c.Check()
	harness.Must(t, err)
}
