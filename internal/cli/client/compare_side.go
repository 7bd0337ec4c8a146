package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// scanBytes is small, since most scans want one event. A larger batch comes whole.
	scanBytes  = 64 << 10
	scanWaitMs = 5000
)

// A place is a partition of a topic.
type place struct {
	topic     string
	partition int32
}

func (p place) String() string { return fmt.Sprintf("topic %s, partition %d", p.topic, p.partition) }

// A side is one of two clusters that are being compared.
type side struct {
	client       *kgo.Client
	admin        *kadm.Client
	topics       kadm.TopicDetails
	starts, ends kadm.ListedOffsets
	settings     map[string]map[string]string // by topic and name
}

// survey finds the topics that are wanted, and where their partitions start and end.
func survey(ctx context.Context, client *kgo.Client, wanted func(topic string) bool) (*side, error) {
	s := &side{client: client, admin: kadm.NewClient(client), topics: kadm.TopicDetails{}}
	all, err := s.admin.ListTopics(ctx)
	if err != nil {
		return nil, err
	}
	for name, topic := range all {
		if wanted(name) {
			s.topics[name] = topic
		}
	}
	if len(s.topics) == 0 {
		return s, nil // asking about no topics would ask about all
	}
	var startsErr, endsErr, settingsErr error
	s.settings, settingsErr = s.readSettings(ctx)
	s.starts, startsErr = s.admin.ListStartOffsets(ctx, s.topics.Names()...)
	s.ends, endsErr = s.admin.ListEndOffsets(ctx, s.topics.Names()...)
	return s, errors.Join(s.topics.Error(), settingsErr, startsErr, endsErr, s.starts.Error(), s.ends.Error())
}

func (s *side) has(p place) bool {
	_, found := s.topics[p.topic].Partitions[p.partition]
	return found
}

func (s *side) start(p place) int64 { return s.starts[p.topic][p.partition].Offset }
func (s *side) end(p place) int64   { return s.ends[p.topic][p.partition].Offset }

// scan visits a partition's events from an offset to its end, or until visit returns false.
// Offsets alone cannot tell what is there: compaction, transactions' markers and aborted events leave gaps.
func (s *side) scan(ctx context.Context, p place, from int64, visit func(*kgo.Record) bool) error {
	for from = max(from, s.start(p)); from < s.end(p); {
		events, next, err := s.fetch(ctx, p, from)
		if err != nil {
			return fmt.Errorf("reading %v: %w", p, err)
		}
		if next <= from {
			return fmt.Errorf("%v gives nothing at offset %d; a transaction may still be open there", p, from)
		}
		for _, event := range events {
			if !visit(event) {
				return nil
			}
		}
		from = next
	}
	return nil
}

// first returns the first event at or after an offset, or nil.
func (s *side) first(ctx context.Context, p place, from int64) (found *kgo.Record, err error) {
	err = s.scan(ctx, p, from, func(event *kgo.Record) bool {
		found = event
		return false
	})
	return found, err
}

// hasMore reports whether a partition has over so many events from an offset on. It reads them only if the offsets cannot tell.
func (s *side) hasMore(ctx context.Context, p place, from, count int64) (bool, error) {
	if s.end(p)-max(from, s.start(p)) <= count {
		return false, nil
	}
	err := s.scan(ctx, p, from, func(*kgo.Record) bool {
		count--
		return count >= 0
	})
	return count < 0, err
}

// fetch returns some committed events, and the offset to go on from. A consumer would not tell that offset.
func (s *side) fetch(ctx context.Context, p place, from int64) ([]*kgo.Record, int64, error) {
	topic := s.topics[p.topic]
	partition := kmsg.NewFetchRequestTopicPartition()
	partition.Partition = p.partition
	partition.FetchOffset = from
	partition.PartitionMaxBytes = scanBytes

	req := kmsg.NewPtrFetchRequest()
	req.IsolationLevel = 1 // read committed
	req.MinBytes = 1
	req.MaxWaitMillis = scanWaitMs
	req.Topics = []kmsg.FetchRequestTopic{{Topic: p.topic, TopicID: topic.ID, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	reply, err := s.client.Broker(int(topic.Partitions[p.partition].Leader)).RetriableRequest(ctx, req)
	if err != nil {
		return nil, 0, err
	}
	resp := reply.(*kmsg.FetchResponse)
	if len(resp.Topics) == 0 || len(resp.Topics[0].Partitions) == 0 {
		return nil, from, kerr.ErrorForCode(resp.ErrorCode)
	}
	options := kgo.ProcessFetchPartitionOpts{Offset: from, IsolationLevel: kgo.ReadCommitted(), Topic: p.topic, Partition: p.partition}
	fetched, next := kgo.ProcessFetchPartition(options, &resp.Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
	return fetched.Records, next, fetched.Err
}

// unexpired returns where a topic's partitions would start if its retention were exact. Kafka keeps events until their whole segment has expired.
func (s *side) unexpired(ctx context.Context, topic string) (map[int32]kadm.ListedOffset, error) {
	retentionMs, err := strconv.ParseInt(s.settings[topic]["retention.ms"], 10, 64)
	expires := err == nil && retentionMs >= 0 && strings.Contains(s.settings[topic]["cleanup.policy"], "delete")
	if !expires {
		return s.starts[topic], nil
	}
	found, err := s.admin.ListOffsetsAfterMilli(ctx, max(0, time.Now().UnixMilli()-retentionMs), topic)
	return found[topic], errors.Join(err, found.Error())
}

func (s *side) readSettings(ctx context.Context) (map[string]map[string]string, error) {
	described, err := s.admin.DescribeTopicConfigs(ctx, s.topics.Names()...)
	if err != nil {
		return nil, err
	}
	all := map[string]map[string]string{}
	for _, topic := range described {
		if topic.Err != nil {
			return nil, fmt.Errorf("the settings of topic %s: %w", topic.Name, topic.Err)
		}
		all[topic.Name] = map[string]string{}
		for _, setting := range topic.Configs {
			all[topic.Name][setting.Key] = setting.MaybeValue()
		}
	}
	return all, nil
}
