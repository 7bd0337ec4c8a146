package kafka

// LeaveGroup, versions 0 to 5. From version 3 it takes many members.

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/membership"
)

func (s *Server) leaveGroup(ctx context.Context, who *caller, req *kmsg.LeaveGroupRequest) *kmsg.LeaveGroupResponse {
	if err := who.onGroup(access.Read, req.Group); err != nil {
		return &kmsg.LeaveGroupResponse{ErrorCode: groupCode(err)}
	}
	if req.Version < 3 {
		each, err := s.cfg.Groups.Leave(ctx, req.Group, []membership.Caller{{MemberID: req.MemberID}})
		return &kmsg.LeaveGroupResponse{ErrorCode: outcome(err, each, 0)}
	}
	members := make([]membership.Caller, len(req.Members))
	for i, m := range req.Members {
		members[i] = membership.Caller{MemberID: m.MemberID, InstanceID: orEmpty(m.InstanceID)}
	}
	each, err := s.cfg.Groups.Leave(ctx, req.Group, members)
	resp := &kmsg.LeaveGroupResponse{ErrorCode: groupCode(err)}
	for i, err := range each {
		m := req.Members[i]
		resp.Members = append(resp.Members, kmsg.LeaveGroupResponseMember{MemberID: m.MemberID, InstanceID: m.InstanceID, ErrorCode: groupCode(err)})
	}
	return resp
}
