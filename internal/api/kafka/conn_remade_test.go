package kafka

// A proxy answers keepalives while it holds a request back, so here a connection that is idle stands for one.

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/quirk"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/group"
)

// resetOf is a commit from outside a group, for the first partition of "t".
func resetOf(name string, at int64) *kmsg.OffsetCommitRequest {
	return &kmsg.OffsetCommitRequest{Version: 7, Group: name, Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
		{Topic: "t", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: at}}},
	}}
}

func resetOver(c *client, name string, at int64) int16 {
	return ask[*kmsg.OffsetCommitResponse](c, resetOf(name, at)).Topics[0].Partitions[0].ErrorCode
}

func offsetDeletionOf(name string) *kmsg.OffsetDeleteRequest {
	return &kmsg.OffsetDeleteRequest{Group: name, Topics: []kmsg.OffsetDeleteRequestTopic{
		{Topic: "t", Partitions: []kmsg.OffsetDeleteRequestTopicPartition{{}}},
	}}
}

func (f *fixture) offsetOf(name string) int64 {
	return must(f.cfg.Groups.Fetch(f.Context(), name, []group.Partition{{Topic: "t"}}))[0].At
}

func (f *fixture) eventsOfT() (end record.Offset) {
	expect(f, "reading the topics", f.others.Sync(f.Context()), nil)
	f.log.locked(func() { _, end = f.log.partition(f.others.Current().ByName("t"), 0) })
	return end
}

func TestADeletionThatAProxyHeldBackSparesANewerTopicIfItsClientWouldAskAgain(t *testing.T) {
	t.Parallel()
	for _, software := range []string{"sarama", "kafka-python", "kgo", ""} {
		f := newFixture(t)
		held := f.dial()
		if software != "" {
			held = f.dialWith(software, "1.0.0")
		}
		ask[*kmsg.MetadataResponse](held, &kmsg.MetadataRequest{Version: 1})
		f.remake()
		deletion := func() int16 { return ask[*kmsg.DeleteTopicsResponse](held, deletionOfT()).Topics[0].ErrorCode }
		expect(t, "the error for "+software, deletion(), kerr.NotController.Code)
		expect(t, "the new topic is there", f.hasTopic("t"), true)
		expect(t, "the error once it asks again", deletion(), 0)
	}
}

func TestAnIdempotentProducersFirstBatchThatAProxyHeldBackStaysOutOfANewerTopic(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first := f.produce(edited(batchOf("x"), func(b *kmsg.RecordBatch) { b.ProducerID, b.ProducerEpoch, b.FirstSequence = 1, 0, 0 }))
	held := f.dialWith("librdkafka", "2.16.1")
	f.remake()
	expect(t, "reading the topics", f.cfg.Topics.Sync(t.Context()), nil)
	held.send(first)
	held.expectClosed()
	expect(t, "the new topic's events", f.eventsOfT(), 0)
	expect(t, "the error over a new connection", produced(ask[*kmsg.ProduceResponse](f.dialWith("librdkafka", "2.16.1"), first))[0].ErrorCode, 0)
}

func TestNoRequestThatAProxyHeldBackUndoesALaterCommitIfItsClientWouldReconnect(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	held := map[*client]kmsg.Request{}
	for _, software := range []string{"apache-kafka-java", "kgo"} {
		for _, req := range []kmsg.Request{resetOf("g", 2), resetOf("gone", 2), &kmsg.DeleteGroupsRequest{Groups: []string{"g"}}, offsetDeletionOf("g")} {
			held[f.dialWith(software, "4.4.0")] = req
		}
	}
	steady := f.dialWith("apache-kafka-java", "4.4.0")
	time.Sleep(quirk.ShortestRequestTimeout) // they give up no sooner
	for at := range int64(6) {
		expect(t, "a commit that follows the connection's own", resetOver(steady, "g", at), 0)
	}
	expect(t, "the other group's commit", resetOver(steady, "gone", 5), 0)
	expect(t, "its deletion", ask[*kmsg.DeleteGroupsResponse](steady, &kmsg.DeleteGroupsRequest{Groups: []string{"gone"}}).Groups[0].ErrorCode, 0)

	for c, req := range held {
		ask[kmsg.Response](c, req)
		c.expectClosed()
	}
	expect(t, "the offset", f.offsetOf("g"), 5)
	expect(t, "that of the deleted group", f.offsetOf("gone"), -1)
	expect(t, "a commit over a new connection", resetOver(f.dialWith("kgo", "1.22.5"), "g", 2), 0)
}

func TestAHeldBackChangeIsRefusedWhereALaterOneCannotBeSeen(t *testing.T) {
	s, ctx := newSecured(t), t.Context()
	for _, name := range []string{"hidden", "absent"} {
		s.add(bobs(access.Allow, access.AlterConfigs, access.Topic(name)))
	}
	bob := &caller{rights: must(must(s.users.Login(ctx, "bob", "pencil", "127.0.0.1:1")).Rights())}
	expect(t, "reading the topics", s.cfg.Topics.Sync(ctx), nil)
	sent := time.Now()
	must(s.cfg.Topics.Create(ctx, topic.Spec{Name: "hidden", Partitions: 1}))
	// It has no match, so it writes nothing.
	must(s.users.DeleteACLs(ctx, access.Filter{Permission: access.Allow, Operation: access.Create, Kind: access.Cluster.Kind, Pattern: access.AnyPattern}))

	for _, req := range []kmsg.Request{&kmsg.CreateACLsRequest{}, &kmsg.DeleteACLsRequest{}, &kmsg.AlterUserSCRAMCredentialsRequest{}} {
		if !s.mayUndo(ctx, bob, req, sent) {
			t.Errorf("%T is let through", req)
		}
	}
	// Bob may describe only "t", and must not learn which of the others there is.
	for name, want := range map[string]bool{"hidden": true, "absent": true, "t": false} {
		req := &kmsg.AlterConfigsRequest{Resources: []kmsg.AlterConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name}}}
		if got := s.mayUndo(ctx, bob, req, sent); got != want {
			t.Errorf("a change of %q is refused: %v", name, got)
		}
	}
}

func TestABatchWithoutIdempotenceThatAProxyHeldBackStaysOutOfANewerTopicIfItsClientWouldReconnect(t *testing.T) {
	t.Parallel()
	for _, software := range []string{"apache-kafka-java", "librdkafka", "kgo", "sarama", "kafka-python"} {
		t.Run(software, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			held := f.dialWith(software, "3.0.12")
			f.remake()
			expect(t, "reading the topics", f.cfg.Topics.Sync(t.Context()), nil)
			held.send(f.produce(batchOf("x")))
			held.expectClosed()
			expect(t, "the new topic's events", f.eventsOfT(), 0)

			again := ask[*kmsg.ProduceResponse](f.dialWith(software, "3.0.12"), f.produce(batchOf("x")))
			expect(t, "the error over a new connection", produced(again)[0].ErrorCode, 0)
		})
	}
}

func TestAProducerThatWouldNotSendAgainKeepsItsConnectionToATopicThatWasMadeAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	unheard, old := f.dialWith("librdkafka", "2.16.1"), f.dialWith("kafka-python", "2.1.0")
	f.remake()
	expect(t, "reading the topics", f.cfg.Topics.Sync(t.Context()), nil)
	f.sendUnheard(unheard)
	expect(t, "the error", produced(ask[*kmsg.ProduceResponse](old, f.produce(batchOf("x"))))[0].ErrorCode, 0)
	expect(t, "the new topic's events", f.eventsOfT(), 2)
}

// A close would fail its batches for other topics if it has no retries, and could repeat them if it has.
func TestABusyProducerWithoutIdempotenceIsDoubtedOnlyAfterALull(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	busy, held := f.dialWith("librdkafka", "2.16.1"), f.dialWith("librdkafka", "2.16.1")
	send := func(c *client) int16 {
		return produced(ask[*kmsg.ProduceResponse](c, f.produce(batchOf("x"))))[0].ErrorCode
	}
	expect(t, "the error before the lull", send(held), 0)
	expect(t, "the error in the old topic", send(busy), 0)
	f.remake()
	expect(t, "reading the topics", f.cfg.Topics.Sync(t.Context()), nil)
	expect(t, "the error in the new topic", send(busy), 0)

	time.Sleep(quirk.ShortestRequestTimeout) // a client gives up no sooner
	held.send(f.produce(batchOf("x")))
	held.expectClosed()
	expect(t, "the new topic's events", f.eventsOfT(), 1)
}

func retentionOfT(ms string) *kmsg.IncrementalAlterConfigsRequest {
	return &kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "t",
		Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "retention.ms", Value: &ms}},
	}}}
}

// Users and ACLs take the same path, and TestAHeldBackChangeIsRefusedWhereALaterOneCannotBeSeen has their verdict.
func TestNoChangeThatAProxyHeldBackUndoesALaterOneIfItsClientWouldReconnect(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	java := func() *client { return f.dialWith("apache-kafka-java", "4.4.0") }
	retain := func(c *client, ms string) int16 {
		return ask[*kmsg.IncrementalAlterConfigsResponse](c, retentionOfT(ms)).Resources[0].ErrorCode
	}
	toTheEnd := []kmsg.DeleteRecordsRequestTopicPartition{{Offset: -1}}
	held := map[*client]kmsg.Request{
		java(): retentionOfT("1000"),
		java(): deletionOfT(),
		java(): &kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{{Topic: "t", Partitions: toTheEnd}}},
		java(): &kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{
			{ResourceType: kmsg.ConfigResourceTypeGroupConfig, ResourceName: "g"},
		}},
	}
	harmless, idle := java(), f.dialWith("librdkafka", "2.16.1")
	time.Sleep(quirk.ShortestRequestTimeout) // they give up no sooner
	expect(t, "the later setting", retain(f.dial(), "86400000"), 0)
	later := f.settings().versionOf(target{aTopic, "t"})

	for c, req := range held {
		c.send(req)
		c.expectClosed()
	}
	expect(t, "the topic's version", f.settings().versionOf(target{aTopic, "t"}), later)

	creation := &kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "new", NumPartitions: 1, ReplicationFactor: 1}}}
	expect(t, "a change that undoes nothing", ask[*kmsg.CreateTopicsResponse](harmless, creation).Topics[0].ErrorCode, 0)
	expect(t, "the change of a client that would not ask again", retain(idle, "3600000"), 0)
	expect(t, "the change over a new connection", retain(java(), "1000"), 0)
}
