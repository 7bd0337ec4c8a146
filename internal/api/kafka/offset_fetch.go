package kafka

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/ledger"
	"github.com/tarnhq/tarn/internal/stream/group"
)

// OffsetFetch, versions 0 to 9. From version 8 it takes many groups.
//
// With no transactions, every offset is stable. Anybody may read offsets, so
// the member and epoch of version 9 are not checked. What is asked twice is
// answered once.

func (s *Server) offsetFetch(ctx context.Context, _ *caller, req *kmsg.OffsetFetchRequest) *kmsg.OffsetFetchResponse {
	resp := new(kmsg.OffsetFetchResponse)
	if req.Version >= 8 {
		resp.Groups = forGroups(mergeGroups(req.Groups), func(g kmsg.OffsetFetchRequestGroup) kmsg.OffsetFetchResponseGroup {
			return s.groupOffsets(ctx, g)
		})
		return resp
	}

	asked := kmsg.OffsetFetchRequestGroup{Group: req.Group}
	if req.Topics != nil || req.Version < 2 {
		asked.Topics = []kmsg.OffsetFetchRequestGroupTopic{}
	}
	for _, t := range req.Topics {
		asked.Topics = append(asked.Topics, kmsg.OffsetFetchRequestGroupTopic{Topic: t.Topic, Partitions: t.Partitions})
	}
	found := s.groupOffsets(ctx, asked)
	resp.ErrorCode = found.ErrorCode
	for _, t := range found.Topics {
		out := kmsg.OffsetFetchResponseTopic{Topic: t.Topic}
		for _, p := range t.Partitions {
			out.Partitions = append(out.Partitions, kmsg.OffsetFetchResponseTopicPartition(p))
		}
		resp.Topics = append(resp.Topics, out)
	}
	return resp
}

// mergeGroups joins what a request asks of one group in several places.
func mergeGroups(asked []kmsg.OffsetFetchRequestGroup) (merged []kmsg.OffsetFetchRequestGroup) {
	places := map[string]int{}
	for _, g := range asked {
		switch i, seen := places[g.Group]; {
		case !seen:
			places[g.Group], merged = len(merged), append(merged, g)
		case g.Topics == nil || merged[i].Topics == nil:
			merged[i].Topics = nil
		default:
			merged[i].Topics = append(merged[i].Topics, g.Topics...)
		}
	}
	return merged
}

// groupOffsets answers for one group. Null topics ask for all.
func (s *Server) groupOffsets(ctx context.Context, req kmsg.OffsetFetchRequestGroup) kmsg.OffsetFetchResponseGroup {
	var partitions []group.Partition
	for _, t := range req.Topics {
		for _, p := range t.Partitions {
			partitions = append(partitions, group.Partition{Topic: t.Topic, Index: p})
		}
	}
	partitions = distinct(partitions)
	var offsets []group.Offset
	var err error
	if req.Topics == nil {
		offsets, err = s.cfg.Groups.FetchAll(ctx, req.Group)
	} else if offsets, err = s.cfg.Groups.Fetch(ctx, req.Group, partitions); err != nil {
		// The oldest versions have nowhere but the partitions to put an error.
		for _, p := range partitions {
			offsets = append(offsets, group.Offset{Partition: p, Offset: ledger.Offset{At: -1, LeaderEpoch: -1}})
		}
	}

	resp := kmsg.OffsetFetchResponseGroup{Group: req.Group, ErrorCode: groupCode(err)}
	for i, o := range offsets {
		if i == 0 || o.Topic != offsets[i-1].Topic {
			resp.Topics = append(resp.Topics, kmsg.OffsetFetchResponseGroupTopic{Topic: o.Topic})
		}
		t := &resp.Topics[len(resp.Topics)-1]
		t.Partitions = append(t.Partitions, kmsg.OffsetFetchResponseGroupTopicPartition{
			Partition: o.Index, Offset: o.At, LeaderEpoch: o.LeaderEpoch, Metadata: &offsets[i].Metadata, ErrorCode: resp.ErrorCode,
		})
	}
	return resp
}
