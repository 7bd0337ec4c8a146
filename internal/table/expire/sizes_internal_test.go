package expire

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
)

func TestAPartitionKeepsItsLimitAndLittleMore(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const partitions, largestSlice = 3, 100
		limit := rapid.Int64Range(0, 800).Draw(t, "limit")
		chain := make([][]slice, rapid.IntRange(1, 30).Draw(t, "files"))
		starts := make(index.Offsets, partitions)
		for partition := range int32(partitions) {
			starts[partition] = record.Offset(rapid.IntRange(0, 3).Draw(t, "start"))
			for i := range chain {
				chain[i] = append(chain[i], slice{partition: partition, end: record.Offset(i + 1), bytes: rapid.Int64Range(0, largestSlice).Draw(t, "bytes")})
			}
		}
		bytesFrom := func(partition int32, start record.Offset) (sum int64) {
			for _, file := range chain {
				if s := file[partition]; s.end > start {
					sum += s.bytes
				}
			}
			return sum
		}

		raised := startsWithin(chain, starts, limit)
		for partition := range int32(partitions) {
			had := bytesFrom(partition, starts[partition])
			kept := bytesFrom(partition, max(starts[partition], raised[partition]))
			if kept < min(had, limit) || kept > limit+limit/slackShare+largestSlice {
				t.Fatalf("partition %d keeps %d of %d bytes", partition, kept, had)
			}
		}
	})
}

func TestAPartitionIsNotChargedForItsNeighbourOrForATinyFile(t *testing.T) {
	got := slicesOf([]tablefile.Group{
		{Length: 5000, Runs: []tablefile.Run{{Partition: 0, End: 100, Bytes: 300}, {Partition: 1, End: 1, Bytes: 8993}}},
		{Length: 900, Runs: []tablefile.Run{{Partition: 2, End: 1, Bytes: 3}}},
	})
	if want := [3]slice{{0, false, 100, 500, 1000}, {1, false, 1, 4500, 9000}, {2, false, 1, 10, 10}}; [3]slice(got) != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
