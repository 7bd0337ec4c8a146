package slowparts

import (
	"context"
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/s3"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// Each table's commits write some dozens of objects meanwhile, so several fall on the node that hangs.
func TestTablesGoOnWhileAStoreNodeHangs(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1, Stores: 10})
	c.SetStoreMode(s3.ModeServe) // others' servers cannot hang
	feed := c.Feed("orders", 4)
	sent := int64(0)
	send := func() {
		const flushes, events = 10, 5
		for range flushes {
			harness.Must(t, feed.Send(events))
			sent += events
		}
	}
	awaitTable := func() {
		harness.Eventually(t, func() error {
			table, err := c.Tables().Load(t.Context(), "tables.orders")
			if err != nil {
				return err
			}
			if newest := table.Metadata.Current(); newest == nil || newest.Summary.Rows != sent {
				return fmt.Errorf("%d events were sent, and the table has %+v", sent, newest)
			}
			return nil
		})
	}
	send()
	awaitTable()

	send()
	node := s3.Control{Admin: c.Node("store-1").Admin}
	harness.Must(t, node.SetMode(t.Context(), s3.ModeHang))
	for range 3 {
		send()
		awaitTable()
	}

	harness.Must(t, node.SetMode(context.WithoutCancel(t.Context()), s3.ModeServe))
	contents, err := c.Tables().Read(t.Context(), "tables.orders")
	harness.Must(t, err)
	if _, acked := feed.Acked(); contents.Digest != acked {
		t.Errorf("the table has %+v of %+v", contents.Digest, acked)
	}
}
