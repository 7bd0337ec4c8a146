package kafka

// SyncGroup, versions 0 to 5.

import (
	"bytes"
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/membership"
)

func (s *Server) syncGroup(ctx context.Context, who *caller, req *kmsg.SyncGroupRequest) *kmsg.SyncGroupResponse {
	if err := who.onGroup(access.Read, req.Group); err != nil {
		return &kmsg.SyncGroupResponse{ErrorCode: groupCode(err)}
	}
	assignments := make(map[string][]byte, len(req.GroupAssignment))
	for _, a := range req.GroupAssignment {
		assignments[a.MemberID] = bytes.Clone(a.MemberAssignment) // or it would keep the whole frame in memory
	}
	reply := s.cfg.Groups.Sync(ctx, req.Group, membership.Sync{
		Caller:       membership.Caller{MemberID: req.MemberID, InstanceID: orEmpty(req.InstanceID), Generation: req.Generation},
		ProtocolType: orEmpty(req.ProtocolType), Protocol: orEmpty(req.Protocol),
		Assignments: assignments,
	})
	if reply.Err == nil {
		who.groups.joined()
	}
	return &kmsg.SyncGroupResponse{
		ErrorCode:    groupCode(reply.Err),
		ProtocolType: orNull(reply.ProtocolType), Protocol: orNull(reply.Protocol),
		MemberAssignment: reply.Assignment,
	}
}
