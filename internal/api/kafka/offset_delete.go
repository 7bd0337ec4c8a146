package kafka

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/stream/group"
)

// OffsetDelete, version 0.

func (s *Server) offsetDelete(ctx context.Context, who *caller, req *kmsg.OffsetDeleteRequest) *kmsg.OffsetDeleteResponse {
	if err := who.onGroup(access.Delete, req.Group); err != nil {
		return &kmsg.OffsetDeleteResponse{ErrorCode: groupCode(err)}
	}
	var partitions []group.Partition
	for _, t := range req.Topics {
		if who.onTopic(access.Read, t.Topic) != nil {
			continue
		}
		for _, p := range t.Partitions {
			partitions = append(partitions, group.Partition{Topic: t.Topic, Index: p.Partition})
		}
	}
	var each []error
	err := who.groups.deleting(ctx, func(conn group.Connection) (err error) {
		each, err = s.cfg.Groups.DeleteOffsets(ctx, req.Group, conn, partitions)
		return err
	})
	resp := &kmsg.OffsetDeleteResponse{ErrorCode: groupCode(err)}
	if err != nil {
		return resp
	}
	for _, t := range req.Topics {
		out := kmsg.OffsetDeleteResponseTopic{Topic: t.Topic}
		for _, p := range t.Partitions {
			err := who.onTopic(access.Read, t.Topic)
			if err == nil {
				err, each = each[0], each[1:]
			}
			out.Partitions = append(out.Partitions, kmsg.OffsetDeleteResponseTopicPartition{Partition: p.Partition, ErrorCode: groupCode(err)})
		}
		resp.Topics = append(resp.Topics, out)
	}
	return resp
}
