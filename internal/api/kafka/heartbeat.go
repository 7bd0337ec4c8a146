package kafka

// Heartbeat, versions 0 to 4.

import (
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/membership"
)

func (c *conn) answerHeartbeat(r *request, out *encoder) error {
	decoded, err := c.decode(r)
	if err != nil {
		return err
	}
	err = c.heartbeat(r.who, decoded.(*kmsg.HeartbeatRequest))
	// Its client would join again at once, beside its own run of seeks, and drop the rest of those. The next heartbeat tells it.
	mustJoin := errors.Is(err, kerr.RebalanceInProgress) || errors.Is(err, kerr.NotCoordinator)
	if mustJoin && c.groups.queuedBehindSeek(r.arrived) {
		err = nil
	}
	return c.respond(r, &kmsg.HeartbeatResponse{ErrorCode: groupCode(err)}, out)
}

func (c *conn) heartbeat(who *caller, req *kmsg.HeartbeatRequest) error {
	if err := who.onGroup(access.Read, req.Group); err != nil {
		return err
	}
	member := membership.Caller{MemberID: req.MemberID, InstanceID: orEmpty(req.InstanceID), Generation: req.Generation}
	return c.server.cfg.Groups.Heartbeat(c.charging(who), req.Group, member)
}
