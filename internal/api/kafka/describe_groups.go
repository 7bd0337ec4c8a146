package kafka

// DescribeGroups, versions 0 to 6. Before version 6 an unknown group is "Dead"
// and not an error. As in Kafka, a group of the new protocol is unknown here.

import (
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/stream/group"
)

func (s *Server) describeGroups(ctx context.Context, who *caller, req *kmsg.DescribeGroupsRequest) *kmsg.DescribeGroupsResponse {
	return &kmsg.DescribeGroupsResponse{Groups: forGroups(s.groupHelpers, distinct(req.Groups), func(name string) kmsg.DescribeGroupsResponseGroup {
		d, err := s.describeGroup(ctx, who, name)
		if d.Incremental {
			d, err = group.Description{}, kerr.GroupIDNotFound
		}
		out := kmsg.NewDescribeGroupsResponseGroup()
		out.Group, out.ErrorCode, out.State, out.ProtocolType = name, groupCode(err), string(d.Phase), d.ProtocolType
		out.AuthorizedOperations = who.operations(req.IncludeAuthorizedOperations, access.Group(name))
		if errors.Is(err, kerr.GroupIDNotFound) {
			out.State = "Dead"
			out.ErrorMessage = groupNotFound(name)
			if req.Version < 6 {
				out.ErrorCode = 0
			}
		}
		for _, m := range d.Members {
			member := kmsg.DescribeGroupsResponseGroupMember{MemberID: m.ID, InstanceID: orNull(m.InstanceID), ClientID: m.ClientID, ClientHost: describedHost(m)}
			if d.Phase == membership.Stable {
				out.Protocol, member.ProtocolMetadata, member.MemberAssignment = d.Protocol, m.Metadata(d.Protocol), m.Assignment
			}
			out.Members = append(out.Members, member)
		}
		return out
	})}
}

// groupNotFound is what Kafka's tools show. Without the name, a user who asked about several groups cannot tell which.
func groupNotFound(name string) *string { return new("Group " + name + " not found.") }

// describedHost writes an address as Kafka prints it, which is what tools expect.
func describedHost(m membership.Member) string { return "/" + m.ClientHost }

func (s *Server) describeGroup(ctx context.Context, who *caller, name string) (group.Description, error) {
	if err := who.onGroup(access.Describe, name); err != nil {
		return group.Description{}, err
	}
	return s.cfg.Groups.Describe(ctx, name)
}
