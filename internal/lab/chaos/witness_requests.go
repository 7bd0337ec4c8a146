package chaos

// Kafka requests, each sent once to any broker.

import (
	"context"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/dev/larkfield"
)

var errIncomplete = errors.New("the reply lacks what was asked for")

// askOnce asks any broker, over a new connection.
func askOnce[Reply kmsg.Response](ctx context.Context, s *stand, request kmsg.Request) (Reply, error) {
	client := s.wire.Client()
	defer client.Close()
	return wire.Ask[Reply](ctx, client, wire.AnyBroker, request, 0)
}

func (s *stand) create(ctx context.Context, topic string) error {
	request := kmsg.NewPtrCreateTopicsRequest()
	request.Topics = []kmsg.CreateTopicsRequestTopic{{Topic: topic, NumPartitions: 1, ReplicationFactor: -1}}
	reply, err := askOnce[*kmsg.CreateTopicsResponse](ctx, s, request)
	if err != nil || len(reply.Topics) != 1 {
		return errors.Join(errIncomplete, err)
	}
	return kerr.ErrorForCode(reply.Topics[0].ErrorCode)
}

func (s *stand) delete(ctx context.Context, topic string) error {
	request := kmsg.NewPtrDeleteTopicsRequest()
	request.TopicNames = []string{topic}
	reply, err := askOnce[*kmsg.DeleteTopicsResponse](ctx, s, request)
	if err != nil || len(reply.Topics) != 1 {
		return errors.Join(errIncomplete, err)
	}
	return kerr.ErrorForCode(reply.Topics[0].ErrorCode)
}

func (s *stand) end(ctx context.Context, topic string) (int64, error) {
	const latest = -1
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: latest, CurrentLeaderEpoch: -1}}}}
	reply, err := askOnce[*kmsg.ListOffsetsResponse](ctx, s, request)
	if err != nil || len(reply.Topics) != 1 || len(reply.Topics[0].Partitions) != 1 {
		return 0, errors.Join(errIncomplete, err)
	}
	got := reply.Topics[0].Partitions[0]
	return got.Offset, kerr.ErrorForCode(got.ErrorCode)
}

// produce sends one event to partition 0, once, and returns its offset. Each has
// a new producer, since only a partition's leader takes a batch without sequence numbers.
func (s *stand) produce(ctx context.Context, topic string, value []byte) (int64, error) {
	reply, err := askOnce[*kmsg.InitProducerIDResponse](ctx, s, kmsg.NewPtrInitProducerIDRequest())
	if err != nil || reply.ErrorCode != 0 {
		return 0, errors.Join(errIncomplete, err)
	}
	producer := wire.Identity{ID: reply.ProducerID, Epoch: reply.ProducerEpoch}
	return s.produceBatch(ctx, topic, batchOf(value, producer, 0), 0)
}

func (s *stand) produceBatch(ctx context.Context, topic string, batch []byte, extra time.Duration) (int64, error) {
	request := kmsg.NewPtrProduceRequest()
	request.Acks, request.TimeoutMillis = -1, int32((witnessTimeout + extra).Milliseconds())
	request.Topics = []kmsg.ProduceRequestTopic{{Topic: topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}}}
	client := s.wire.Client()
	defer client.Close()
	reply, err := wire.Ask[*kmsg.ProduceResponse](ctx, client, wire.AnyBroker, request, extra)
	if err != nil || len(reply.Topics) != 1 || len(reply.Topics[0].Partitions) != 1 {
		return 0, errors.Join(errIncomplete, err)
	}
	got := reply.Topics[0].Partitions[0]
	return got.BaseOffset, kerr.ErrorForCode(got.ErrorCode)
}

func batchOf(value []byte, from wire.Identity, sequence int32) []byte {
	var batch wire.Batch
	batch.Add(&larkfield.Event{TimestampMs: time.Now().UnixMilli(), Value: value})
	return batch.AppendTo(nil, from, sequence)
}
