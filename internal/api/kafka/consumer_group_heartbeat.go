package kafka

// ConsumerGroupHeartbeat (KIP-848), versions 0 and 1.
//
// A group changes between this protocol and the classic one only while it has
// no members, as in Kafka with group.consumer.migration.policy=disabled.
//
// A member is given, and told of, only the topics that it may describe.

import (
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/group"
)

func (s *Server) consumerGroupHeartbeat(ctx context.Context, who *caller, req *kmsg.ConsumerGroupHeartbeatRequest) *kmsg.ConsumerGroupHeartbeatResponse {
	if err := who.onGroup(access.Read, req.Group); err != nil {
		return &kmsg.ConsumerGroupHeartbeatResponse{ErrorCode: groupCode(err)}
	}
	for _, name := range req.SubscribedTopicNames {
		if err := who.onTopic(access.Describe, name); err != nil {
			return &kmsg.ConsumerGroupHeartbeatResponse{ErrorCode: errorCode(err)}
		}
	}
	if req.Version >= 1 && req.MemberID == "" {
		return &kmsg.ConsumerGroupHeartbeatResponse{ErrorCode: kerr.InvalidRequest.Code, ErrorMessage: new("from version 1, a member chooses its id")}
	}
	beat := membership.HeartbeatRequest{
		Caller:   membership.Caller{MemberID: req.MemberID, InstanceID: orEmpty(req.InstanceID), Generation: req.MemberEpoch},
		ClientID: who.clientID, ClientHost: who.host,
		RebalanceTimeout: millis(req.RebalanceTimeoutMillis),
		Rack:             req.RackID, Pattern: req.SubscribedTopicRegex, Assignor: req.ServerAssignor,
		Topics: req.SubscribedTopicNames,
		Rights: who.rights,
		Retell: who.groups.client.Profile().MissesAssignments || !who.rights.Super() && who.groups.toldUnder != who.rights,
	}
	if req.Topics != nil {
		owned := map[topic.ID][]int32{}
		for _, t := range req.Topics {
			owned[t.TopicID] = append(owned[t.TopicID], t.Partitions...)
		}
		beat.Owned = membership.NewPartitions(owned)
	}
	var told membership.HeartbeatResponse
	err := who.groups.ordered(func(conn group.Connection) (err error) {
		told, err = s.cfg.Groups.ConsumerHeartbeat(ctx, req.Group, conn, beat)
		return err
	})
	if err != nil {
		return &kmsg.ConsumerGroupHeartbeatResponse{ErrorCode: groupCode(err), ErrorMessage: new(explainHeartbeat(req, err))}
	}

	who.groups.toldUnder = who.rights
	resp := &kmsg.ConsumerGroupHeartbeatResponse{
		MemberID: &told.MemberID, MemberEpoch: told.Epoch, HeartbeatIntervalMillis: int32(told.Interval.Milliseconds()),
	}
	if told.Assigned != nil {
		resp.Assignment = new(kmsg.ConsumerGroupHeartbeatResponseAssignment)
		for id, partitions := range told.Assigned {
			if t := s.cfg.Topics.Current().ByID(id); t != nil && who.onTopic(access.Describe, t.Name) != nil {
				continue
			}
			resp.Assignment.Topics = append(resp.Assignment.Topics, kmsg.ConsumerGroupHeartbeatResponseAssignmentTopic{TopicID: id, Partitions: partitions})
		}
	}
	return resp
}

// explainHeartbeat returns the message for a refusal, which clients put into their exception.
func explainHeartbeat(req *kmsg.ConsumerGroupHeartbeatRequest, err error) string {
	switch {
	case req.Group == "":
		return "GroupId can't be empty."
	case errors.Is(err, kerr.UnsupportedAssignor):
		return "ServerAssignor " + orEmpty(req.ServerAssignor) + " is not supported. Supported assignors: uniform, range."
	case errors.Is(err, kerr.GroupIDNotFound):
		return "The group has members of the classic protocol. Stop them all first; its offsets stay."
	}
	return err.Error()
}
