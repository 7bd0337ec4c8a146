package kafka

// ListOffsets, versions 1 to 6.
//
//   - Any broker answers for any partition, and leader epochs are ignored.
//   - Later versions ask for the largest timestamp and about tiered storage.

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/stream/read"
)

const (
	latestTimestamp   = -1
	earliestTimestamp = -2

	listOffsetsLimit = 25 * time.Second // clients wait for 30
)

var errTimestamp = refusal{kerr.InvalidRequest, "the timestamp must be -1, -2 or a time"}

func (s *Server) listOffsets(ctx context.Context, _ *caller, req *kmsg.ListOffsetsRequest) *kmsg.ListOffsetsResponse {
	ctx, cancel := context.WithTimeout(ctx, listOffsetsLimit)
	defer cancel()
	finder := s.topicFinder(ctx)
	resp := kmsg.NewPtrListOffsetsResponse()
	var seeks []read.Seek
	var answers []*kmsg.ListOffsetsResponseTopicPartition // one for each of seeks
	for _, asked := range req.Topics {
		partitions := make([]kmsg.ListOffsetsResponseTopicPartition, len(asked.Partitions))
		resp.Topics = append(resp.Topics, kmsg.ListOffsetsResponseTopic{Topic: asked.Topic, Partitions: partitions})
		for i, p := range asked.Partitions {
			seek := read.Seek{Partition: p.Partition, Timestamp: p.Timestamp}
			seek.Topic, seek.Err = finder.find(topicRef{name: asked.Topic}, p.Partition)
			switch {
			case p.Timestamp == latestTimestamp:
				seek.Timestamp = read.Latest
			case p.Timestamp == earliestTimestamp:
				seek.Timestamp = read.Earliest
			case p.Timestamp < 0:
				seek.Err = errTimestamp
			}
			if seek.Err != nil {
				partitions[i] = listed(seek)
			} else {
				seeks, answers = append(seeks, seek), append(answers, &partitions[i])
			}
		}
	}
	s.cfg.Reader.ListOffsets(ctx, seeks)
	for i, seek := range seeks {
		*answers[i] = listed(seek)
	}
	return resp
}

func listed(seek read.Seek) kmsg.ListOffsetsResponseTopicPartition {
	p := kmsg.ListOffsetsResponseTopicPartition{Partition: seek.Partition, Timestamp: record.NoTimestamp, LeaderEpoch: noLeaderEpoch}
	p.ErrorCode, p.Offset = offsetOrError(seek.Offset, readError(seek.Err))
	if p.Offset != noOffset && seek.Timestamp >= 0 {
		p.Timestamp = seek.Timestamp
	}
	return p
}
