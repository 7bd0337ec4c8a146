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
	// A cursor's fetches start small, since many want one event, and then double. A larger batch comes whole.
	firstScanBytes = 64 << 10
	maxScanBytes   = 1 << 20
	scanWaitMs     = 5000

	// A fetch that fails is tried again so often, and for so long.
	leaderPause   = 250 * time.Millisecond
	leaderTimeout = 30 * time.Second

	// earliestTimestamp asks ListOffsets for the log start.
	earliestTimestamp = -2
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

func (s *side) places() (all []place) {
	for name, topic := range s.topics {
		for partition := range topic.Partitions {
			all = append(all, place{name, partition})
		}
	}
	return all
}

func (s *side) hasPolicy(topic, policy string) bool {
	return strings.Contains(s.settings[topic]["cleanup.policy"], policy)
}

// number returns a topic's setting, or -1 if it has none.
func (s *side) number(topic, setting string) int64 {
	n, err := strconv.ParseInt(s.settings[topic][setting], 10, 64)
	if err != nil {
		return -1
	}
	return n
}

// A cursor reads a partition's committed events in order.
// Offsets alone cannot tell what is there: compaction, transactions' markers and aborted events leave gaps.
type cursor struct {
	side       *side
	place      place
	leader     int32
	from, end  int64 // the offsets that are yet to be fetched
	fetchBytes int32
	fetched    []*kgo.Record
}

// read returns a cursor from an offset to where the survey found the partition's end.
func (s *side) read(p place, from int64) cursor {
	leader := s.topics[p.topic].Partitions[p.partition].Leader
	return cursor{side: s, place: p, leader: leader, from: max(from, s.start(p)), end: s.end(p), fetchBytes: firstScanBytes}
}

// next returns nil at the end.
func (c *cursor) next(ctx context.Context) (*kgo.Record, error) {
	for len(c.fetched) == 0 && c.from < c.end {
		events, next, err := c.fetch(ctx)
		if errors.Is(err, kerr.OffsetOutOfRange) {
			next, err = c.side.offsetAt(ctx, c.place, earliestTimestamp) // retention has moved on since the survey
		}
		if err != nil {
			return nil, fmt.Errorf("reading %v: %w", c.place, err)
		}
		if next <= c.from {
			return nil, fmt.Errorf("%v gives nothing at offset %d; a transaction may still be open there", c.place, c.from)
		}
		c.fetched = events
		c.from = next
		c.fetchBytes = min(2*c.fetchBytes, maxScanBytes)
	}
	if len(c.fetched) == 0 || c.fetched[0].Offset >= c.end {
		return nil, nil
	}
	event := c.fetched[0]
	c.fetched = c.fetched[1:]
	return event, nil
}

// scan visits a partition's events from an offset to its end.
func (s *side) scan(ctx context.Context, p place, from int64, visit func(*kgo.Record)) error {
	events := s.read(p, from)
	for {
		event, err := events.next(ctx)
		if event == nil {
			return err
		}
		visit(event)
	}
}

// first returns the first event at or after an offset, or nil.
func (s *side) first(ctx context.Context, p place, from int64) (*kgo.Record, error) {
	events := s.read(p, from)
	return events.next(ctx)
}

// fetch returns some committed events, and the offset to go on from. A consumer would not tell that offset.
// It follows a leader that moves, since reading a whole cluster takes long enough for that.
func (c *cursor) fetch(ctx context.Context) ([]*kgo.Record, int64, error) {
	giveUp := time.Now().Add(leaderTimeout)
	for {
		events, next, err := c.fetchFromLeader(ctx)
		refusal, isRefused := errors.AsType[*kerr.Error](err)
		if err == nil || isRefused && !refusal.Retriable || time.Now().After(giveUp) {
			return events, next, err
		}
		select {
		case <-ctx.Done():
			return nil, 0, err
		case <-time.After(leaderPause):
		}
		topics, err := c.side.admin.ListTopics(ctx, c.place.topic)
		if partition, found := topics[c.place.topic].Partitions[c.place.partition]; err == nil && found {
			c.leader = partition.Leader
		}
	}
}

func (c *cursor) fetchFromLeader(ctx context.Context) ([]*kgo.Record, int64, error) {
	s, p, from := c.side, c.place, c.from
	topic := s.topics[p.topic]
	partition := kmsg.NewFetchRequestTopicPartition()
	partition.Partition = p.partition
	partition.FetchOffset = from
	partition.PartitionMaxBytes = c.fetchBytes

	req := kmsg.NewPtrFetchRequest()
	req.IsolationLevel = 1 // read committed
	req.MinBytes = 1
	req.MaxWaitMillis = scanWaitMs
	req.Topics = []kmsg.FetchRequestTopic{{Topic: p.topic, TopicID: topic.ID, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	reply, err := s.client.Broker(int(c.leader)).Request(ctx, req)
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

// oldestUnexpired returns the event that a partition would start with if its retention were exact, or nil.
// Kafka keeps events until their whole segment has expired.
func (s *side) oldestUnexpired(ctx context.Context, p place) (*kgo.Record, error) {
	var since int64 = earliestTimestamp
	if retentionMs := s.number(p.topic, "retention.ms"); retentionMs >= 0 && s.hasPolicy(p.topic, "delete") {
		since = max(0, time.Now().UnixMilli()-retentionMs)
	}
	offset, err := s.offsetAt(ctx, p, since)
	if err != nil {
		return nil, fmt.Errorf("the start of %v: %w", p, err)
	}
	if offset < 0 {
		return nil, nil
	}
	return s.first(ctx, p, offset)
}

// offsetAt returns the offset of the first event at or after a time, or -1.
func (s *side) offsetAt(ctx context.Context, p place, timestampMs int64) (int64, error) {
	partition := kmsg.NewListOffsetsRequestTopicPartition()
	partition.Partition = p.partition
	partition.Timestamp = timestampMs

	req := kmsg.NewPtrListOffsetsRequest()
	req.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: p.topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{partition}}}
	resp, err := req.RequestWith(ctx, s.client)
	if err != nil {
		return 0, err
	}
	if len(resp.Topics) == 0 || len(resp.Topics[0].Partitions) == 0 {
		return 0, kerr.UnknownTopicOrPartition
	}
	found := resp.Topics[0].Partitions[0]
	return found.Offset, kerr.ErrorForCode(found.ErrorCode)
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
