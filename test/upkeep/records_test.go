package upkeep

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestDeleteRecordsReachesConsumersAndThenTheTableAndTheStore(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1, Grace: 5 * time.Second})
	feed, admin := c.Feed("orders", 5), kadm.NewClient(c.Client())
	harness.Must(t, feed.Send(500))
	awaitTable(t, c, feed, "orders")
	folded, _ := feed.Acked()
	c.Kill("compactor-0")
	harness.Must(t, feed.Send(500))
	ends, acked := feed.Acked()
	deleteTo := func(to harness.Ends) map[int32]kadm.DeleteRecordsResponse {
		var offsets kadm.Offsets
		for partition, offset := range to {
			offsets.AddOffset("orders", partition, offset, -1)
		}
		answers, err := admin.DeleteRecords(withTimeout(t), offsets)
		harness.Must(t, err)
		return answers["orders"]
	}

	want := harness.Ends{0: 7, 1: folded[1] + 7, 2: ends[2]}
	var kept harness.Digest
	c.Stream("orders", func(r *kgo.Record) {
		if r.Offset >= want[r.Partition] {
			kept.Add(r)
		}
	})

	// Inside a file, inside the tail, everything, too far, and negative.
	answers := deleteTo(harness.Ends{0: 7, 1: folded[1] + 7, 2: -1, 3: ends[3] + 1, 4: -2})
	for partition := range int32(5) {
		got := answers[partition]
		if start, ok := want[partition]; ok && (got.Err != nil || got.LowWatermark != start) || !ok && got.Err != kerr.OffsetOutOfRange {
			t.Errorf("partition %d: start %d, error %v", partition, got.LowWatermark, got.Err)
		}
	}
	if got := deleteTo(harness.Ends{0: 3})[0]; got.Err != nil || got.LowWatermark != 7 {
		t.Errorf("an earlier offset gave start %d, error %v", got.LowWatermark, got.Err)
	}
	consumer := c.Client(kgo.ConsumeResetOffset(kgo.NoResetOffset()), kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{"orders": {0: kgo.NewOffset().At(6)}}))
	if err := consumer.PollFetches(withTimeout(t)).Err0(); err != kerr.OffsetOutOfRange { //nolint:errorlint // it must be that very error
		t.Errorf("fetching a deleted offset gave %v", err)
	}
	consumer.Close()
	// Only compactors take rows out.
	live, err := c.Tables().Read(withTimeout(t), "live.orders")
	if err != nil || live.Digest != acked {
		t.Errorf("live holds %+v of %+v (%v)", live.Digest, acked, err)
	}

	c.Restart("compactor-0", "broker-0", "broker-1")
	left := acked.Rows - want[0] - want[1] - want[2]
	tables := c.Tables()
	tables.Deleted = want
	var table harness.Contents
	harness.Eventually(t, func() (err error) {
		if table, err = tables.Read(t.Context(), "tables.orders"); err != nil {
			return err
		}
		if table.Rows != left || !maps.Equal(table.Firsts, harness.Ends{0: want[0], 1: want[1]}) || table.Ends[2] != 0 {
			return fmt.Errorf("the table has %d rows of %d, from %v to %v", table.Rows, left, table.Firsts, table.Ends)
		}
		stored := slices.DeleteFunc(list(t, c.Store(), "tables/"), func(o objstore.Object) bool { return !strings.Contains(o.Name, "/data/") })
		if len(stored) != len(table.Files) {
			return fmt.Errorf("the store has %d table files, and the table %d", len(stored), len(table.Files))
		}
		return nil
	})
	if got := starts(t, admin, "orders"); !maps.Equal(got, want) {
		t.Errorf("the partitions start at %v, not %v", got, want)
	}
	var served harness.Digest
	c.Stream("orders", served.Add)
	live, err = tables.Read(withTimeout(t), "live.orders")
	if err != nil || live.Digest != served || table.Digest != served || served != kept {
		t.Errorf("the stream holds %+v, the table %+v and live %+v (%v); want %+v", served, table.Digest, live.Digest, err, kept)
	}
	report, err := c.Check()
	harness.Must(t, err)
	if served.Rows != left || report.EventsServed != left {
		t.Errorf("a consumer got %d events and the audit %d, not %d", served.Rows, report.EventsServed, left)
	}
}
