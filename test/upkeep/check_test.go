package upkeep

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
)

// mostAttempts is a PUT and its hedges, of which one has landed in time.
const mostAttempts = 4

func TestCheckNamesWhatWasDamagedAndFails(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Grace: time.Hour})
	feed, store := c.Feed("orders", 30), c.Store()
	harness.Must(t, feed.Send(3000))
	file := awaitTable(t, c, feed, "orders").Files[0].Object
	c.Kill("compactor-0")
	harness.Must(t, feed.Send(500))
	report, err := c.Check()
	harness.Must(t, err)
	if report.Rows != 3000 || report.TailEvents != 500 || report.EventsServed != 3500 {
		t.Errorf("want 3000 rows, 500 more events, and all compared:\n%s", report.Summary())
	}
	// A slow PUT whose hedge won may land seconds later, and undo the damage. So an
	// audit that names nothing is excused if the object is then whole again, and only then.
	expectNamed := func(object, how string, damage func(whole []byte) error) {
		t.Helper()
		whole, err := store.Get(t.Context(), object, objstore.Whole)
		harness.Must(t, err)
		for range mostAttempts {
			harness.Must(t, damage(whole))
			report, err := c.Check()
			named := func(v check.Violation) bool { return strings.Contains(v.What, object) && strings.Contains(v.What, how) }
			if err != nil && report.Violations > 0 && slices.ContainsFunc(report.Found, named) {
				return
			}
			if now, _ := store.Get(t.Context(), object, objstore.Whole); !bytes.Equal(now, whole) {
				t.Errorf("want a failure that says %q of %s, got %v", how, object, err)
				return
			}
			t.Logf("a late PUT undid the damage to %s", object)
		}
		t.Errorf("%s does not stay damaged", object)
	}

	// The broker has the newest block in its memory. The store gets another, which
	// is sound in itself and has the same size.
	entries := blocksOfFirstLane(t, c)
	ref := entries[len(entries)-1].Block
	expectNamed(ref.Segment, "a broker serves other bytes", func(whole []byte) error {
		return store.Put(t.Context(), ref.Segment, forge(t, whole, ref))
	})
	expectNamed(file, "is not in the bucket", func([]byte) error { return store.Delete(t.Context(), file) })
}

// reseal gives each record batch the checksum of what it holds now.
func reseal(t *testing.T, batches []byte) {
	const checksumAt, coveredFrom = 17, 21
	for len(batches) > 0 {
		batch, rest, err := record.Cut(batches)
		harness.Must(t, err)
		binary.BigEndian.PutUint32(batch[checksumAt:], crc32.Checksum(batch[coveredFrom:], crc32.MakeTable(crc32.Castagnoli)))
		batches = rest
	}
}

// forge changes one byte of one value in a block.
func forge(t *testing.T, data []byte, ref segment.Ref) []byte {
	for nth := range 1000 {
		block, err := segment.Decode(slices.Clone(data[ref.Offset:][:ref.Length]), nil)
		harness.Must(t, err)
		var value []byte
		harness.Must(t, record.Scan(block.Data, func(_ record.Offset, r *record.Record) error {
			if len(r.Value) <= nth {
				return nil
			}
			value = r.Value
			return record.Stop
		}))
		if value == nil {
			break
		}
		value[nth] ^= 1 // only now, since Scan checks the batch's checksum
		reseal(t, block.Data)
		for _, codec := range []segment.Codec{segment.Plain, segment.MinLZ} {
			if forged := segment.Append(nil, block, codec); int64(len(forged)) == ref.Length {
				return slices.Concat(data[:ref.Offset], forged, data[ref.Offset+ref.Length:])
			}
		}
	}
	t.Fatal("no change keeps the block's size")
	return nil
}

// blocksOfFirstLane returns those of its entries in the catalog that have events.
func blocksOfFirstLane(t *testing.T, c *harness.Cluster) []*lane.Entry {
	entries, err := lane.ID(0).EntriesIn(keys(t, dialCatalog(t, c), lane.BandPrefix))
	harness.Must(t, err)
	return slices.DeleteFunc(entries, func(e *lane.Entry) bool { return e.Filled() == 0 })
}
