package kafka

import (
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/read"
)

const firstFetchWithZstd = 10

// compress gives each batch its topic's codec, or the broker's if the topic names
// none. The reply only shrinks, so the memory that was reserved for it is enough.
func (f *fetchCall) compress(version int16, brokers record.Codec) {
	var last *topic.Topic
	var codec record.Codec
	for _, i := range f.shown {
		w := &f.wants[i]
		if len(w.Batches) == 0 {
			continue
		}
		if w.Topic != last {
			last = w.Topic
			codec = w.Topic.Config.FetchCodec(brokers)
		}
		if codec == record.Uncompressed || codec == record.Zstd && version < firstFetchWithZstd {
			shrinkOversized(w)
			continue
		}
		for j := range w.Batches {
			if b := &w.Batches[j]; !b.IsMarker() {
				b.Built = b.Compress(codec)
			}
		}
	}
}

// shrinkOversized compresses a batch that is larger than both its consumer and its topic allow. Its event
// passed the topic's limit compressed, and a consumer that is sized by that limit could never get past it.
// Only a reply's first batch can be over the consumer's limit. Every client has gzip.
func shrinkOversized(w *read.PartitionFetch) {
	b := &w.Batches[0]
	if size := len(b.Built); size > w.MaxBytes && size > w.Topic.Config.MaxBatchBytes() {
		b.Built = b.Compress(record.Gzip)
	}
}
