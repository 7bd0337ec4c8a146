// Package stream tests the promises about the stream on real processes: saved,
// dense, once, and the same bytes.
package stream

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func withTimeout(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	t.Cleanup(cancel)
	return ctx
}

// A producer numbers its own batches, and chooses a broker for each.
type producer struct {
	t      *testing.T
	c      *harness.Cluster
	client *kgo.Client
	topic  string
	id     int64
}

func newProducer(t *testing.T, c *harness.Cluster, topic string) *producer {
	p := &producer{t: t, c: c, topic: topic, client: c.Client(kgo.MaxVersions(kversion.V3_0_0()))}
	reply := must(kmsg.NewPtrInitProducerIDRequest().RequestWith(withTimeout(t), p.client))
	p.id = must(reply.ProducerID, kerr.ErrorForCode(reply.ErrorCode))
	return p
}

func (p *producer) value(sequence int32) string { return fmt.Sprintf("%d/%d", p.id, sequence) }

// send sends one record to each of the first partitions, through one broker,
// and returns their offsets. It retries what a client would.
func (p *producer) send(broker int, sequence int32, partitions int32) ([]int64, error) {
	return p.sendBatch(broker, p.batch(sequence, record.Record{Value: []byte(p.value(sequence))}), partitions)
}

func (p *producer) batch(sequence int32, records ...record.Record) (batch kmsg.RecordBatch) {
	builder := record.NewBuilder(nil, 0)
	for i := range records {
		builder.Add(&records[i])
	}
	must(0, batch.ReadFrom(builder.Finish()))
	batch.ProducerID, batch.ProducerEpoch, batch.FirstSequence = p.id, 0, sequence
	return batch
}

func (p *producer) sendBatch(broker int, batch kmsg.RecordBatch, partitions int32) ([]int64, error) {
	return p.sendBatchWhile(kerr.IsRetriable, broker, batch, partitions)
}

// sendBatchWhile sends a batch again after each error that is retriable.
func (p *producer) sendBatchWhile(retriable func(error) bool, broker int, batch kmsg.RecordBatch, partitions int32) ([]int64, error) {
	wire := batch.AppendTo(nil)
	binary.BigEndian.PutUint32(wire[17:], crc32.Checksum(wire[21:], crc32.MakeTable(crc32.Castagnoli)))

	topic := kmsg.ProduceRequestTopic{Topic: p.topic}
	for partition := range partitions {
		topic.Partitions = append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: partition, Records: wire})
	}
	ctx := withTimeout(p.t)
retry:
	for ctx.Err() == nil {
		reply, err := p.client.SeedBrokers()[broker].Request(ctx, &kmsg.ProduceRequest{Topics: []kmsg.ProduceRequestTopic{topic}})
		if err != nil {
			continue
		}
		var offsets []int64
		for _, answer := range reply.(*kmsg.ProduceResponse).Topics[0].Partitions {
			switch err := kerr.ErrorForCode(answer.ErrorCode); {
			case err != nil && answer.BaseOffset != -1:
				return nil, fmt.Errorf("offset %d came with %v", answer.BaseOffset, err)
			case retriable(err):
				continue retry
			case err != nil:
				return nil, err
			}
			offsets = append(offsets, answer.BaseOffset)
		}
		return offsets, nil
	}
	return nil, ctx.Err()
}

func (p *producer) expect(broker int, sequence int32, offset int64) {
	if offsets, err := p.send(broker, sequence, 1); err != nil || offsets[0] != offset {
		p.t.Errorf("sequence %d through broker %d got %v and %v, want offset %d", sequence, broker, offsets, err, offset)
	}
}

// values reads a whole topic, and checks that its offsets are dense.
func values(t *testing.T, c *harness.Cluster, topic string) map[int32][]string {
	got := map[int32][]string{}
	c.Stream(topic, func(r *kgo.Record) {
		if r.Offset != int64(len(got[r.Partition])) {
			t.Fatalf("partition %d has offset %d after %d events", r.Partition, r.Offset, len(got[r.Partition]))
		}
		got[r.Partition] = append(got[r.Partition], string(r.Value))
	})
	return got
}

// awaitSweep waits until every event is in a table file, and only there.
func awaitSweep(t *testing.T, c *harness.Cluster) {
	store := c.Store()
	harness.Eventually(t, func() error {
		for object, err := range store.List(t.Context(), segment.Folder) {
			return fmt.Errorf("%s is left (%v)", object.Name, err)
		}
		return nil
	})
}
