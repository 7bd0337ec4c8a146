package group

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/membership"
)

// maxIDPrefixBytes bounds the part of a member's id that its client chooses.
const maxIDPrefixBytes = 200

// Join waits for the group's next generation. It sets join.FreshID.
func (c *Coordinator) Join(ctx context.Context, name string, join membership.Join) membership.Reply {
	prefix := join.InstanceID
	if prefix == "" {
		prefix = join.ClientID
	}
	join.FreshID = strings.ToValidUTF8(prefix[:min(len(prefix), maxIDPrefixBytes)], "") + "-" + uuid.NewString()
	growth := func(r *membership.Roster) membership.Growth { return r.JoinGrowth(join) }
	return c.await(ctx, name, new(call), growth, func(g *group, now time.Time, t membership.Ticket) { g.Roster.Join(now, t, join) })
}

// Sync waits for the leader's assignment.
func (c *Coordinator) Sync(ctx context.Context, name string, sync membership.Sync) membership.Reply {
	growth := func(r *membership.Roster) membership.Growth { return r.SyncGrowth(sync) }
	k := new(call)
	if len(sync.Assignments) > 0 {
		k.stale = always // their topics may be brand new
	}
	return c.await(ctx, name, k, growth, func(g *group, now time.Time, t membership.Ticket) {
		sync.Topics = g.topics
		g.Roster.Sync(now, t, sync)
	})
}

// await makes a request that the roster answers by ticket.
func (c *Coordinator) await(ctx context.Context, name string, k *call, growth func(*membership.Roster) membership.Growth, request func(*group, time.Time, membership.Ticket)) membership.Reply {
	if name == "" {
		return membership.Reply{Err: kerr.InvalidGroupID}
	}
	k.run = func(g *group, now time.Time) error {
		if err := g.makeRoomForMembers(limit.ClientOf(ctx), growth(g.Roster)); err != nil {
			return errors.Join(kerr.GroupMaxSizeReached, err)
		}
		g.tickets++
		g.waiting[g.tickets] = k
		request(g, now, g.tickets)
		return errLater
	}
	if err := c.do(ctx, name, k); err != nil {
		return membership.Reply{Err: err}
	}
	return k.reply
}

// Heartbeat keeps a member's session alive.
func (c *Coordinator) Heartbeat(ctx context.Context, name string, who membership.Caller) error {
	if name == "" {
		return kerr.InvalidGroupID
	}
	return c.do(ctx, name, &call{heartbeat: true, urgency: routine, run: func(g *group, now time.Time) error {
		g.Roster.NoticeTopics(now, who.MemberID, g.topics)
		return g.Roster.Heartbeat(now, who)
	}})
}

// ConsumerHeartbeat is the one request of a member of an incremental group. It sets beat.FreshID.
//
// A heartbeat that was held back can say that the member holds nothing, when it has taken partitions
// since. So once a member has been heard over one connection, it is not heard over older ones.
func (c *Coordinator) ConsumerHeartbeat(ctx context.Context, name string, conn Connection, beat membership.HeartbeatRequest) (membership.HeartbeatResponse, error) {
	if name == "" {
		return membership.HeartbeatResponse{}, kerr.InvalidRequest
	}
	beat.FreshID = uuid.NewString()
	k := call{heartbeat: true, urgency: routine}
	if beat.Subscribes() {
		k.stale = always // its topics may be brand new
	}
	return ask(ctx, c, name, k, func(g *group, now time.Time) (membership.HeartbeatResponse, error) {
		if err := g.checkOrder(conn, g.requestsOf(beat.MemberID, heartbeats)); err != nil {
			return membership.HeartbeatResponse{}, err
		}
		if err := g.makeRoomForMembers(limit.ClientOf(ctx), g.Roster.HeartbeatGrowth(beat)); err != nil {
			return membership.HeartbeatResponse{}, errors.Join(kerr.GroupMaxSizeReached, err)
		}
		response, err := g.Roster.ConsumerHeartbeat(now, g.topics, beat)
		if err == nil {
			c.order.note(g.requestsOf(response.MemberID, heartbeats), use{conn.number, now})
		}
		return response, err
	})
}

// Leave takes members out of the group, and returns an outcome for each.
func (c *Coordinator) Leave(ctx context.Context, name string, members []membership.Caller) ([]error, error) {
	if name == "" {
		return nil, kerr.InvalidGroupID
	}
	return ask(ctx, c, name, call{}, func(g *group, now time.Time) ([]error, error) {
		errs := make([]error, len(members))
		for i, m := range members {
			errs[i] = g.Roster.Leave(now, m.MemberID, m.InstanceID)
		}
		return errs, nil
	})
}

// Renew asks the members of a classic group to join again. Until they do, their commits are taken.
func (c *Coordinator) Renew(ctx context.Context, name string) error {
	return c.do(ctx, name, &call{run: func(g *group, now time.Time) error {
		g.Roster.Renew(now)
		return nil
	}})
}
