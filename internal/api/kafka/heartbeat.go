package kafka

// Heartbeat, versions 0 to 4.

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/membership"
)

func (s *Server) heartbeat(ctx context.Context, who *caller, req *kmsg.HeartbeatRequest) *kmsg.HeartbeatResponse {
	if err := who.onGroup(access.Read, req.Group); err != nil {
		return &kmsg.HeartbeatResponse{ErrorCode: groupCode(err)}
	}
	member := membership.Caller{MemberID: req.MemberID, InstanceID: orEmpty(req.InstanceID), Generation: req.Generation}
	return &kmsg.HeartbeatResponse{ErrorCode: groupCode(s.cfg.Groups.Heartbeat(ctx, req.Group, member))}
}
