package test

import (
	"testing"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// One segment has more lanes than one of the catalog's transactions may have operations.
func TestTheCatalogsLimitsAreEnoughForALargeTopic(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1})
	feed := c.Feed("wide", 300*lane.Slots)
	harness.Must(t, feed.Send(6000))

	ends, acked := feed.Acked()
	var table harness.Contents
	harness.Eventually(t, func() (err error) {
		if table, err = c.Tables().Read(t.Context(), "tables.wide"); err != nil {
			return err
		}
		return table.Covers(ends)
	})
	if table.Digest != acked {
		t.Errorf("%v were acknowledged, but the table has %v", acked, table.Digest)
	}
	expectStream(t, c, feed, "wide")
	_, err := c.Check()
	harness.Must(t, err)
}
