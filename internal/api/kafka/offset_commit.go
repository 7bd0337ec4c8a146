package kafka

import (
	"cmp"
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/ledger"
	"github.com/tarnhq/tarn/internal/state/roster"
	"github.com/tarnhq/tarn/internal/stream/group"
)

// OffsetCommit, versions 0 to 9.
//
// The timestamps and retention times of old versions are ignored. A commit over
// a connection that is older than the group's last move, or than that of its
// client's last commit, is refused, and the connection closed:
// see group.Mark and groupLink. Some commits wait for the bucket: see group.ErrNotLasting.

func (s *Server) offsetCommit(ctx context.Context, who *caller, req *kmsg.OffsetCommitRequest) *kmsg.OffsetCommitResponse {
	var offsets []group.Offset
	denied := make([]error, len(req.Topics))
	for i, t := range req.Topics {
		if denied[i] = cmp.Or(who.onGroup(access.Read, req.Group), who.onTopic(access.Read, t.Topic)); denied[i] != nil {
			continue
		}
		for _, p := range t.Partitions {
			offsets = append(offsets, group.Offset{
				Partition: group.Partition{Topic: t.Topic, Index: p.Partition},
				Offset:    ledger.Offset{At: p.Offset, LeaderEpoch: p.LeaderEpoch, Metadata: orEmpty(p.Metadata)},
			})
		}
	}
	member := roster.Caller{MemberID: req.MemberID, InstanceID: orEmpty(req.InstanceID), Generation: req.Generation, KnowsNoEpochs: req.Version < 9}
	var each []error
	var err error
	if len(offsets) > 0 {
		err = who.groups.changeOffsets(func(mark group.Mark) (err error) {
			each, err = s.cfg.Groups.Commit(ctx, req.Group, mark, member, offsets)
			return err
		})
	}

	if errors.Is(err, group.ErrNotLasting) && member.Generation >= 0 && who.groups.mayBeKafkaJSCommit() {
		// It drops a seek whose commit fails, and would undo that with its next commit.
		// Once it has joined again, it goes by what is stored.
		_, _ = s.cfg.Groups.Leave(ctx, req.Group, []roster.Caller{member})
	}

	resp, i := new(kmsg.OffsetCommitResponse), 0
	for j, t := range req.Topics {
		out := kmsg.OffsetCommitResponseTopic{Topic: t.Topic}
		for _, p := range t.Partitions {
			code := groupCode(denied[j])
			if code == 0 {
				code, i = outcome(err, each, i), i+1
			}
			out.Partitions = append(out.Partitions, kmsg.OffsetCommitResponseTopicPartition{Partition: p.Partition, ErrorCode: code})
		}
		resp.Topics = append(resp.Topics, out)
	}
	return resp
}
