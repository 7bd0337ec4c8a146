package kafka

// ConsumerGroupDescribe (KIP-848), versions 0 and 1. A classic group is not
// found here, which sends clients on to DescribeGroups. Assignments leave out
// the topics that the caller may not describe.

import (
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/membership"
)

const memberTypeConsumer = 1

func (s *Server) consumerGroupDescribe(ctx context.Context, who *caller, req *kmsg.ConsumerGroupDescribeRequest) *kmsg.ConsumerGroupDescribeResponse {
	return &kmsg.ConsumerGroupDescribeResponse{Groups: forGroups(s.groupHelpers, distinct(req.Groups), func(name string) kmsg.ConsumerGroupDescribeResponseGroup {
		d, err := s.describeGroup(ctx, who, name)
		if err == nil && !d.Incremental {
			err = kerr.GroupIDNotFound
		}
		if name == "" && err == kerr.GroupIDNotFound {
			err = kerr.InvalidGroupID
		}
		out := kmsg.NewConsumerGroupDescribeResponseGroup()
		out.AuthorizedOperations = who.operations(req.IncludeAuthorizedOperations, access.Group(name))
		if errors.Is(err, kerr.GroupIDNotFound) {
			out.ErrorMessage = groupNotFound(name)
		}
		if out.Group, out.ErrorCode = name, groupCode(err); err == nil {
			out.State, out.Epoch, out.AssignmentEpoch, out.AssignorName = string(d.Phase), d.Generation, d.TargetEpoch, d.Protocol
			for _, m := range d.Members {
				out.Members = append(out.Members, kmsg.ConsumerGroupDescribeResponseGroupMember{
					MemberID: m.ID, InstanceID: orNull(m.InstanceID), RackID: orNull(m.Rack), MemberEpoch: m.Epoch,
					ClientID: m.ClientID, ClientHost: describedHost(m), MemberType: memberTypeConsumer,
					SubscribedTopics: m.Topics, SubscribedTopicRegex: &m.Pattern,
					Assignment: s.namedAssignment(who, m.Held()), TargetAssignment: s.namedAssignment(who, m.Target),
				})
			}
		}
		return out
	})}
}

func (s *Server) namedAssignment(who *caller, partitions membership.Partitions) (a kmsg.Assignment) {
	for _, t := range s.cfg.Topics.Current().All() {
		if list := partitions[t.ID]; list != nil && who.onTopic(access.Describe, t.Name) == nil {
			a.TopicPartitions = append(a.TopicPartitions, kmsg.AssignmentTopicPartition{TopicID: t.ID, Topic: t.Name, Partitions: list})
		}
	}
	return a
}
