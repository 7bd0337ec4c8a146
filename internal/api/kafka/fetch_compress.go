package kafka

import (
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
)

const firstFetchWithZstd = 10

// compress gives each batch its topic's codec, or the broker's if the topic names
// none. The reply only shrinks, so the memory that was claimed for it is enough.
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
			continue
		}
		for j := range w.Batches {
			if b := &w.Batches[j]; !b.IsMarker() {
				b.Built = b.Compress(codec)
			}
		}
	}
}
