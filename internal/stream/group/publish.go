package group

import (
	"hash/crc32"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// OffsetsTopic, if somebody creates it, gets a copy of each commit in Kafka's
// format, for tools that follow lag that way. The catalog holds the truth, and
// Tarn never reads the topic. So a copy is dropped rather than waited for.
const OffsetsTopic = access.OffsetsTopic

const (
	maxPublishingBytes = 16 << 20
	publishedCost      = 64 // of a record, beside its strings
)

// publish copies the offsets that the catalog has taken: those without an error.
func (c *Coordinator) publish(group string, offsets []Offset, errs []error) {
	to := c.cfg.Topics.Current().ByName(OffsetsTopic)
	if to == nil || c.cfg.Writer == nil {
		return
	}
	var size int64
	for _, o := range offsets {
		size += int64(publishedCost + len(group) + len(o.Topic) + len(o.Metadata))
	}
	if c.publishing.Add(size) > maxPublishingBytes {
		c.publishing.Add(-size)
		c.metrics.unpublished.Inc()
		return
	}
	request := new(ingest.Request)
	partition := int32(crc32.ChecksumIEEE([]byte(group)) % uint32(to.Partitions))
	for rest := encodeCommits(group, offsets, errs, time.Now().UnixMilli()); len(rest) > 0; {
		var built record.Built
		built, rest, _ = record.Cut(rest) // a Builder's batches are whole
		batch, err := record.Parse(built.AppendShifted(nil, -built.First()), len(built))
		request.Batches = append(request.Batches, ingest.Batch{Topic: to, Partition: partition, Batch: batch, Err: err})
	}
	request.Done = func() {
		c.publishing.Add(-size)
		for i := range request.Batches {
			if request.Batches[i].Err != nil {
				c.metrics.unpublished.Inc()
				return
			}
		}
	}
	c.cfg.Writer.Submit(request)
}

func encodeCommits(group string, offsets []Offset, errs []error, nowMs int64) []byte {
	builder := record.NewBuilder(nil, 0)
	for i, o := range offsets {
		if errs[i] != nil {
			continue
		}
		key := kmsg.OffsetCommitKey{Version: 1, Group: group, Topic: o.Topic, Partition: o.Index}
		value := kmsg.OffsetCommitValue{Version: 3, Offset: o.At, LeaderEpoch: o.LeaderEpoch, Metadata: o.Metadata, CommitTimestamp: nowMs}
		builder.Add(&record.Record{Timestamp: nowMs, Key: key.AppendTo(nil), Value: value.AppendTo(nil)})
	}
	return builder.Finish()
}
