package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/stream/read"
)

func TestAMarkerIsHiddenWhateverTheClientIDUntilTheClientCrawls(t *testing.T) {
	f := newFixture(t)
	// Offsets up to 50 are a hole, and what follows is beyond the reach of one fetch.
	f.log.locked(func() {
		key, _ := f.log.partition(f.topic, 0)
		f.log.batches[key] = []read.Shifted{{Built: record.Marker(49, 0)}, {Built: record.Marker(99, 0)}}
	})
	covered := func(c *client, version int16, from int64) [2]record.Offset {
		req := f.fetch(from)
		req.Version, req.Topics[0].Partitions[0].PartitionMaxBytes = version, 1
		batch := record.Built(ask[*kmsg.FetchResponse](c, req).Topics[0].Partitions[0].RecordBatches)
		return [2]record.Offset{batch.First(), batch.End()}
	}

	kafkaGo := f.dialAs("billing")
	expect(t, "the marker", covered(kafkaGo, kafkaGoFetch, 10), [2]record.Offset{9, 50})
	expect(t, "asked for again", covered(kafkaGo, kafkaGoFetch, 10), [2]record.Offset{9, 50})
	expect(t, "the next", covered(kafkaGo, kafkaGoFetch, 50), [2]record.Offset{49, 100})

	sarama := f.dialAs("billing")
	covered(sarama, kafkaGoFetch, 10)
	expect(t, "after a step of one", covered(sarama, kafkaGoFetch, 11), [2]record.Offset{49, 50})
	expect(t, "from then on", covered(sarama, kafkaGoFetch, 50), [2]record.Offset{99, 100})

	expect(t, "another version's", covered(f.dial(), kafkaGoFetch+1, 10), [2]record.Offset{49, 50})
}
