package kafka

// CreatePartitions, versions 0 to 3.
//
//   - Of an assignment, only the number of partitions is checked. The request's timeout bears only on the wait for the catalog log.

import (
	"context"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/topic"
)

var errAssignmentCount = refusal{kerr.InvalidReplicaAssignment, "an assignment must have one entry for each new partition"}

func (s *Server) createPartitions(ctx context.Context, who *caller, req *kmsg.CreatePartitionsRequest) *kmsg.CreatePartitionsResponse {
	times := tally(req.Topics, func(t kmsg.CreatePartitionsRequestTopic) string { return t.Topic })
	resp := kmsg.NewPtrCreatePartitionsResponse()
	for _, asked := range req.Topics {
		answer := kmsg.CreatePartitionsResponseTopic{Topic: asked.Topic}
		answer.ErrorCode, answer.ErrorMessage = explained(s.change(ctx, who, access.Alter, topicRef{name: asked.Topic}, func(ctx context.Context, t *topic.Topic) error {
			switch {
			case times[asked.Topic] > 1:
				return errRepeated
			case len(asked.Assignment) > 0 && asked.Count > t.Partitions && len(asked.Assignment) != int(asked.Count-t.Partitions):
				return errAssignmentCount
			case !req.ValidateOnly:
				return s.cfg.Topics.Grow(ctx, t.ID, asked.Count)
			case asked.Count <= t.Partitions || asked.Count > topic.MaxPartitions:
				return fmt.Errorf("%w: %s has %d, and can grow to at most %d", topic.ErrInvalidPartitions, t.Name, t.Partitions, topic.MaxPartitions)
			}
			return nil
		}))
		resp.Topics = append(resp.Topics, answer)
	}
	return resp
}
