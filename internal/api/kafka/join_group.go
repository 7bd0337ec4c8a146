package kafka

// JoinGroup, versions 0 to 9.
//
// Unlike Kafka, Tarn takes session timeouts from one second up, and rebalances
// when a static member comes back with other topics.

import (
	"bytes"
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/membership"
)

func (s *Server) joinGroup(ctx context.Context, who *caller, req *kmsg.JoinGroupRequest) *kmsg.JoinGroupResponse {
	if err := who.onGroup(access.Read, req.Group); err != nil {
		return &kmsg.JoinGroupResponse{ErrorCode: groupCode(err), Generation: -1}
	}
	join := membership.Join{
		Member: membership.Member{
			ID: req.MemberID, InstanceID: orEmpty(req.InstanceID), ClientID: who.clientID, ClientHost: who.host,
			SessionTimeout: millis(req.SessionTimeoutMillis), RebalanceTimeout: millis(req.RebalanceTimeoutMillis),
		},
		ProtocolType:      req.ProtocolType,
		TwoSteps:          req.Version >= 4,
		CanSkipAssignment: req.Version >= 9,
	}
	if req.Version == 0 {
		join.RebalanceTimeout = join.SessionTimeout
	}
	// A slice of the frame would keep all of it in memory, for as long as the member stays.
	for _, p := range req.Protocols {
		join.Protocols = append(join.Protocols, membership.Protocol{Name: p.Name, Metadata: bytes.Clone(p.Metadata)})
	}
	reply := s.cfg.Groups.Join(ctx, req.Group, join)

	resp := kmsg.NewPtrJoinGroupResponse()
	resp.ErrorCode, resp.MemberID = groupCode(reply.Err), reply.MemberID
	if reply.Err != nil {
		return resp
	}
	who.groups.joined()
	resp.Generation, resp.ProtocolType, resp.Protocol = reply.Generation, &reply.ProtocolType, &reply.Protocol
	resp.LeaderID, resp.SkipAssignment = reply.Leader, reply.SkipAssignment
	for _, m := range reply.Members {
		resp.Members = append(resp.Members, kmsg.JoinGroupResponseMember{
			MemberID: m.ID, InstanceID: orNull(m.InstanceID), ProtocolMetadata: m.Metadata(reply.Protocol),
		})
	}
	return resp
}
