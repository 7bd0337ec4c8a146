package clients

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// A question is asked of both brokers. Its answer is an error, and what matters of the rest.
type question func(*subject) string

type step struct {
	name    string
	ask     question
	differs string // Tarn's answer, where it means to differ
}

func play(t *testing.T, script []step) {
	tarn := newSubject(t, harness.Start(t, harness.Options{Brokers: 1}).Info().Kafka[0])
	kafka := newSubject(t, harness.StartKafka(t))
	for _, step := range script {
		theirs, ours := step.ask(kafka), step.ask(tarn)
		if step.differs == "" && ours != theirs || step.differs != "" && (ours != step.differs || ours == theirs) {
			t.Errorf("%s: Kafka says %q, and Tarn says %q", step.name, theirs, ours)
		}
	}
}

func answer(code int16, rest ...any) string {
	name := "OK"
	if code != 0 {
		name = kerr.TypedErrorForCode(code).Message
	}
	return strings.TrimSpace(fmt.Sprintln(append([]any{name}, rest...)...))
}

func create(name string, partitions int32, replicas int16, setting ...string) question {
	return func(s *subject) string {
		asked := kmsg.CreateTopicsRequestTopic{Topic: name, NumPartitions: partitions, ReplicationFactor: replicas}
		if len(setting) > 0 {
			asked.Configs = []kmsg.CreateTopicsRequestTopicConfig{{Name: setting[0], Value: &setting[1]}}
		}
		got := ask[*kmsg.CreateTopicsResponse](s, &kmsg.CreateTopicsRequest{TimeoutMillis: 60_000, Topics: []kmsg.CreateTopicsRequestTopic{asked}}).Topics[0]
		if got.ErrorCode == 0 { // Kafka needs a moment to start leading it
			harness.Eventually(s.t, func() error {
				if said := list(name, got.NumPartitions-1, -1)(s); !strings.HasPrefix(said, "OK") {
					return errors.New(said)
				}
				return nil
			})
		}
		return answer(got.ErrorCode, got.NumPartitions)
	}
}

func describe(name string) question {
	return func(s *subject) string {
		got := ask[*kmsg.MetadataResponse](s, &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: &name}}}).Topics[0]
		return answer(got.ErrorCode, len(got.Partitions))
	}
}

func produce(name string, partition int32, records []byte) question {
	return func(s *subject) string {
		got := ask[*kmsg.ProduceResponse](s, &kmsg.ProduceRequest{Topics: []kmsg.ProduceRequestTopic{{
			Topic: name, Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: partition, Records: records}},
		}}}).Topics[0].Partitions[0]
		return answer(got.ErrorCode, got.BaseOffset)
	}
}

func sequenced(partition int32, epoch int16, sequences ...int32) question {
	return func(s *subject) (last string) {
		for _, sequence := range sequences {
			last = produce("t", partition, batch(func(b *kmsg.RecordBatch) {
				b.ProducerID, b.ProducerEpoch, b.FirstSequence = s.producer, epoch, sequence
			}))(s)
		}
		return last
	}
}

func fetch(name string, partition int32, offset int64) question {
	return func(s *subject) string {
		req, p := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
		p.Partition, p.FetchOffset, p.PartitionMaxBytes = partition, offset, 1<<20
		req.Topics = []kmsg.FetchRequestTopic{{Topic: name, Partitions: []kmsg.FetchRequestTopicPartition{p}}}
		got := ask[*kmsg.FetchResponse](s, req).Topics[0].Partitions[0]
		return answer(got.ErrorCode, got.LogStartOffset, got.HighWatermark, got.LastStableOffset, len(got.RecordBatches) > 0)
	}
}

func list(name string, partition int32, timestamp int64) question {
	return func(s *subject) string {
		got := ask[*kmsg.ListOffsetsResponse](s, &kmsg.ListOffsetsRequest{ReplicaID: -1, Topics: []kmsg.ListOffsetsRequestTopic{{
			Topic: name, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Partition: partition, CurrentLeaderEpoch: -1, Timestamp: timestamp}},
		}}}).Topics[0].Partitions[0]
		return answer(got.ErrorCode, got.Offset, got.Timestamp)
	}
}

func epochEnd(name string, partition, epoch int32) question {
	return func(s *subject) string {
		got := ask[*kmsg.OffsetForLeaderEpochResponse](s, &kmsg.OffsetForLeaderEpochRequest{ReplicaID: -1, Topics: []kmsg.OffsetForLeaderEpochRequestTopic{{
			Topic: name, Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{{Partition: partition, CurrentLeaderEpoch: -1, LeaderEpoch: epoch}},
		}}}).Topics[0].Partitions[0]
		return answer(got.ErrorCode, got.LeaderEpoch, got.EndOffset)
	}
}

func grow(name string, count int32) question {
	return func(s *subject) string {
		return answer(ask[*kmsg.CreatePartitionsResponse](s, &kmsg.CreatePartitionsRequest{
			TimeoutMillis: 60_000, Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: name, Count: count}},
		}).Topics[0].ErrorCode)
	}
}

func alter(name string, op kmsg.IncrementalAlterConfigOp, setting, value string) question {
	return func(s *subject) string {
		return answer(ask[*kmsg.IncrementalAlterConfigsResponse](s, &kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
			ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name,
			Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: setting, Op: op, Value: &value}},
		}}}).Resources[0].ErrorCode)
	}
}

func setAll(name, setting string, values ...*string) question {
	return func(s *subject) string {
		asked := kmsg.IncrementalAlterConfigsRequestResource{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name}
		for _, value := range values {
			asked.Configs = append(asked.Configs, kmsg.IncrementalAlterConfigsRequestResourceConfig{Name: setting, Value: value})
		}
		req := &kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{asked}}
		return answer(ask[*kmsg.IncrementalAlterConfigsResponse](s, req).Resources[0].ErrorCode)
	}
}

func settings(name string) question {
	return func(s *subject) string {
		asked := []kmsg.DescribeConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name}}
		return answer(ask[*kmsg.DescribeConfigsResponse](s, &kmsg.DescribeConfigsRequest{Resources: asked}).Resources[0].ErrorCode)
	}
}

func clusterIDBytes(s *subject) string {
	id, err := base64.RawURLEncoding.DecodeString(*ask[*kmsg.MetadataResponse](s, new(kmsg.MetadataRequest)).ClusterID)
	return fmt.Sprint(len(id), err)
}

// inVersions asks a question over a connection of its own, in at most these versions.
func inVersions(versions *kversion.Versions, q question) question {
	return func(s *subject) string {
		client, err := kgo.NewClient(kgo.SeedBrokers(s.address), kgo.MaxVersions(versions))
		harness.Must(s.t, err)
		defer client.Close()
		other := *s
		other.broker = client.SeedBrokers()[0]
		return q(&other)
	}
}

func remove(name string) question {
	return func(s *subject) string {
		return answer(ask[*kmsg.DeleteTopicsResponse](s, &kmsg.DeleteTopicsRequest{
			TimeoutMillis: 60_000, Topics: []kmsg.DeleteTopicsRequestTopic{{Topic: &name}},
		}).Topics[0].ErrorCode)
	}
}

// Each line that differs is in docs/use/compatibility.md.
func TestAnswersAreKafkas(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	flipped := batch()
	flipped[len(flipped)-2] ^= 1
	const set, add = kmsg.IncrementalAlterConfigOpSet, kmsg.IncrementalAlterConfigOpAppend
	play(t, []step{
		{name: "create", ask: create("t", 4, 1)},
		{name: "create again", ask: create("t", 4, 1)},
		{name: "create with defaults", ask: create("defaults", -1, -1)},
		{name: "create with a bad name", ask: create("a b", 1, 1)},
		{name: "create with no partitions", ask: create("u", 0, 1)},
		{name: "create with no replicas", ask: create("u", 1, 0)},
		{name: "create with more replicas than brokers", ask: create("three", 1, 3), differs: "OK 1"},
		{name: "create with an unknown setting", ask: create("u", 1, 1, "colour", "red")},
		{name: "create with a bad value", ask: create("u", 1, 1, "retention.ms", "soon")},
		{name: "create with an unknown codec", ask: create("u", 1, 1, "compression.type", "rar")},
		{name: "create the offsets topic", ask: create("__consumer_offsets", 1, 1)},
		{name: "create the metadata topic", ask: create("__cluster_metadata", 1, 1)},
		{name: "create compacted", ask: create("compacted", 1, 1, "cleanup.policy", "compact")},
		{name: "create with a small limit", ask: create("small", 1, 1, "max.message.bytes", "70")},
		{name: "describe", ask: describe("t")},
		{name: "describe an unknown topic", ask: describe("u")},
		{name: "describe a bad name", ask: describe("a b")},

		{name: "produce", ask: produce("t", 0, batch())},
		{name: "produce more", ask: produce("t", 0, batch())},
		{name: "produce to an unknown topic", ask: produce("u", 0, batch())},
		{name: "produce to an unknown partition", ask: produce("t", 4, batch())},
		{name: "produce to the offsets topic", ask: produce("__consumer_offsets", 0, batch())},
		{name: "produce too much", ask: produce("small", 0, batch())},
		{name: "produce a bad checksum", ask: produce("t", 0, flipped)},
		{name: "produce nothing", ask: produce("t", 0, []byte{})},
		{name: "produce half a batch", ask: produce("t", 0, batch()[:70])},
		{name: "produce two batches", ask: produce("t", 0, append(batch(), batch()...))},
		{name: "produce a wrong count", ask: produce("t", 0, batch(func(b *kmsg.RecordBatch) { b.NumRecords = 3 }))},
		{name: "produce a missing record", ask: produce("t", 0, batch(func(b *kmsg.RecordBatch) { b.NumRecords, b.LastOffsetDelta = 3, 2 }))},
		{name: "produce a control batch", ask: produce("t", 0, batch(func(b *kmsg.RecordBatch) { b.Attributes = 0x20 }))},
		{name: "produce bad gzip", ask: produce("t", 0, batch(func(b *kmsg.RecordBatch) { b.Attributes = 1 })), differs: "INVALID_RECORD -1"},
		{name: "produce an unknown codec", ask: produce("t", 0, batch(func(b *kmsg.RecordBatch) { b.Attributes = 7 })), differs: "UNSUPPORTED_COMPRESSION_TYPE -1"},

		{name: "first sequences", ask: sequenced(1, 0, 0, 2, 4)},
		{name: "a retry", ask: sequenced(1, 0, 2)},
		{name: "a gap", ask: sequenced(1, 0, 8)},
		{name: "an overlap", ask: sequenced(1, 0, 5)},
		{name: "a retry of the fifth last", ask: sequenced(1, 0, 6, 8, 10, 2)},
		{name: "a retry of the sixth last", ask: sequenced(1, 0, 0), differs: "OK 0"},
		{name: "a new epoch that starts late", ask: sequenced(1, 1, 12)},
		{name: "a new epoch", ask: sequenced(1, 1, 0)},
		{name: "an old epoch", ask: sequenced(1, 0, 12)},
		{name: "an unknown producer that starts late", ask: sequenced(0, 1, 6), differs: "NOT_LEADER_FOR_PARTITION -1"},

		{name: "fetch", ask: fetch("t", 1, 0)},
		{name: "fetch inside a batch", ask: fetch("t", 1, 3)},
		{name: "fetch at the end", ask: fetch("t", 1, 14)},
		{name: "fetch past the end", ask: fetch("t", 1, 15)},
		{name: "fetch before the start", ask: fetch("t", 1, -1)},
		{name: "fetch an empty partition", ask: fetch("t", 3, 0)},
		{name: "fetch an unknown partition", ask: fetch("t", 4, 0)},
		{name: "fetch an unknown topic", ask: fetch("u", 0, 0)},

		{name: "list the earliest", ask: list("t", 1, -2)},
		{name: "list the latest", ask: list("t", 1, -1)},
		{name: "list the largest timestamp", ask: list("t", 1, -3)},
		{name: "list the largest timestamp in version 6", ask: inVersions(kversion.V2_8_0(), list("t", 1, -3))},
		{name: "list a time", ask: list("t", 1, 1500)},
		{name: "list a time after all", ask: list("t", 1, 2001)},
		{name: "list a time in an empty partition", ask: list("t", 3, 0)},
		{name: "list nonsense", ask: list("t", 1, -99)},
		{name: "list an unknown partition", ask: list("t", 4, -1)},

		{name: "the end of the first epoch", ask: epochEnd("t", 1, 0)},
		{name: "the end of no epoch", ask: epochEnd("t", 1, -1)},
		{name: "the end of an epoch that never was", ask: epochEnd("t", 1, 9), differs: "OK 9 14"},
		{name: "the end of an epoch of an unknown partition", ask: epochEnd("t", 4, 0)},

		{name: "grow", ask: grow("t", 6)},
		{name: "grow to the same", ask: grow("t", 6)},
		{name: "grow an unknown topic", ask: grow("u", 6)},
		{name: "alter", ask: alter("t", set, "retention.ms", "-1")},
		{name: "alter to a bad value", ask: alter("t", set, "retention.ms", "soon")},
		{name: "alter an unknown topic", ask: alter("u", set, "retention.ms", "1")},
		{name: "append to a number", ask: alter("t", add, "retention.ms", "1")},
		{name: "alter a setting twice", ask: setAll("t", "retention.ms", new("5000"), new("6000"))},
		{name: "alter to no value", ask: setAll("t", "retention.ms", nil)},
		{name: "settings of an unknown topic", ask: settings("u")},
		{name: "settings of a bad name", ask: settings("a b")},
		{name: "the cluster's id", ask: clusterIDBytes},
		{name: "delete", ask: remove("t")},
		{name: "delete again", ask: remove("t")},
	})
}
