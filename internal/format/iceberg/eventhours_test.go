package iceberg_test

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/test/golden"
)

const hour = int64(time.Hour / time.Microsecond)

// manifestWith has a file for each range of timestamps.
func manifestWith(ranges ...[2]int64) iceberg.Manifest {
	var entries []iceberg.Entry
	for _, r := range ranges {
		stats := column.Stats{
			ID: column.TimestampID, Values: 1,
			Lower: binary.LittleEndian.AppendUint64(nil, uint64(r[0])), Upper: binary.LittleEndian.AppendUint64(nil, uint64(r[1])),
		}
		entries = append(entries, iceberg.Entry{DataFile: iceberg.DataFile{Object: "t/a", Rows: 1, Stats: []column.Stats{stats}}})
	}
	_, m := bucket.EncodeManifest(iceberg.Manifest{Object: "t/m"}, schema, entries)
	return m
}

func listWithEventHours() []byte {
	_, _, withoutStats := encode()
	return bucket.EncodeList(&snapshot, []iceberg.Manifest{
		manifestWith([2]int64{7 * hour, 8*hour - 1}, [2]int64{5*hour + 1, 6 * hour}),
		withoutStats,
		manifestWith([2]int64{-1, 0}),
		manifestWith([2]int64{0, math.MaxInt64}),
	})
}

func TestAListKeepsTheHoursOfEachManifestsEvents(t *testing.T) {
	want := []iceberg.EventHours{{Known: true, First: 5, Last: 7}, {}, {Known: true, First: -1, Last: 0}, {}}
	list := listWithEventHours()
	for _, data := range [][]byte{list, golden.File(t, "event-hours-list.avro", list)} {
		lines, err := bucket.DecodeList(data)
		var got []iceberg.EventHours
		for _, m := range lines {
			got = append(got, m.Events)
		}
		same(t, got, want, err)
	}
}
