package kafka

import (
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// routingOf returns what the write path is told that a request's first batch follows.
func (f *fixture) routingOf(c *client, request *kmsg.ProduceRequest) (follows ingest.Routing) {
	judged := false
	f.log.locked(func() {
		f.log.judge = func(b *ingest.Batch) error {
			follows = b.Follows
			judged = true
			return nil
		}
	})
	if request.Acks == 0 {
		must(c.Write(framed(request, 99)))
	} else {
		ask[*kmsg.ProduceResponse](c, request)
	}
	f.await("the batch is submitted", func() (done bool) {
		f.log.locked(func() { done = judged })
		return done
	})
	return follows
}

func (f *fixture) produceAt(version int16) *kmsg.ProduceRequest {
	request := f.produce(batchOf("x"))
	request.Version = version
	return request
}

func (f *fixture) produceAsKafkaJS() *kmsg.ProduceRequest {
	request := f.produce(edited(batchOf("x"), func(b *kmsg.RecordBatch) {
		b.ProducerID, b.ProducerEpoch, b.PartitionLeaderEpoch = -1, 0, 0
	}))
	request.Version = kafkaJSProduce
	return request
}

// isRoutedHere reports whether the write path may make the fixture's broker the writer of its topic.
func (f *fixture) isRoutedHere(follows ingest.Routing) bool {
	id, _ := f.topic.Place(0)
	return must(follows.Read(f.Context()))(id)
}

func TestNoClientIsExemptFromTheOrderOfItsBatches(t *testing.T) {
	t.Parallel()
	for _, here := range []bool{true, false} {
		f := newFixture(t)
		leader := route.Broker{ID: 8}
		if here {
			leader = f.cfg.Router.Self()
		}
		f.announce(leader)
		for who, follows := range map[string]ingest.Routing{
			"Java":                        f.routingOf(f.dialWith("apache-kafka-java", "4.1.0"), f.produceAt(9)),
			"librdkafka":                  f.routingOf(f.dialWith("librdkafka", "2.16.0"), f.produceAt(9)),
			"a client of Kafka 2.0":       f.routingOf(f.dial(), f.produceAt(soleLeaderProduce)),
			"Sarama at that level":        f.routingOf(f.dialAs(saramaClientID), f.produceAt(3)),
			"KafkaJS":                     f.routingOf(f.dial(), f.produceAsKafkaJS()),
			"one that ignores the leader": f.routingOf(f.dialWith(labSoftware, "1"), f.produceAt(9)),
		} {
			if follows == nil {
				t.Fatalf("%s's batch would be written behind later ones", who)
			}
			expect(t, "whether "+who+" is routed here", f.isRoutedHere(follows), here)
		}
	}
}

func TestOnlyBatchesWithAcksAndWithoutSequenceNumbersNeedTheirLanesWriter(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	unheard := f.produceAt(9)
	unheard.Acks = 0
	expect(t, "the routing of a batch without acks", f.routingOf(f.dial(), unheard), nil)
	expect(t, "the routing of an idempotent one", f.routingOf(f.dial(), f.sequenced(0, 0)), nil)
}

// Otherwise it would be refused wherever it is sent, or two brokers would take a lane from each other.
func TestKafkaJSIsRoutedToTheOneLeaderThatItIsShown(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.announce(route.Broker{ID: 8})
	f.beListed()
	must(f.others.Create(t.Context(), topic.Spec{Name: "wide", Partitions: 400})) // so that both brokers write
	expect(t, "reading the topics", f.cfg.Topics.Sync(t.Context()), nil)
	expect(t, "reading the routing", f.cfg.Router.Sync(t.Context()), nil)
	ordinary := f.routingOf(f.dialWith("apache-kafka-java", "4.1.0"), f.produceAt(9)).Audience()
	leaders := map[int32]bool{}
	for i := range 16 {
		id := fmt.Sprint("service-", i)
		leader := ask[*kmsg.MetadataResponse](f.dialAs(id), metadataFor(kafkaJSMetadata, "t")).Topics[0].Partitions[0].Leader
		leaders[leader] = true
		follows := f.routingOf(f.dialAs(id), f.produceAsKafkaJS())
		expect(t, "whether "+id+" is routed here", f.isRoutedHere(follows), leader == f.cfg.Router.Self().ID)
		expect(t, "whether it shares Java's writer", follows.Audience() == ordinary, false)
	}
	expect(t, "how many leaders are shown", len(leaders), 2)
}

func TestEachZoneIsAnAudience(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.announce(f.cfg.Router.Self())
	audienceOf := func(id string) any { return f.routingOf(f.dialAs(id), f.produceAt(9)).Audience() }
	expect(t, "whether a zone shares the writer of those that name none", audienceOf("zone=a") == audienceOf("billing"), false)
	expect(t, "the audience of an id that a framework has appended to", audienceOf("zone=a-producer-1"), audienceOf("zone=a"))
	expect(t, "the audience of a zone that does not exist", audienceOf("zone=nowhere"), audienceOf("zone=elsewhere"))
	expect(t, "which that is", audienceOf("zone=nowhere"), any(lane.AudienceOf(lane.NoSuchZone, 0)))
}

func TestAConnectionFromBeforeAPartitionLeftAndCameBackIsAnsweredAndClosed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.log.judge = func(*ingest.Batch) error { return ingest.ErrOldConnection }
	c := f.dialWith("apache-kafka-java", "4.1.0")
	expect(t, "the error", produced(ask[*kmsg.ProduceResponse](c, f.produceAt(9)))[0].ErrorCode, kerr.NotLeaderForPartition.Code)
	c.expectClosed()
}

func TestTheWritePathIsToldWhenAConnectionWasLeftUnread(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		defer client.Close()
		socket := &pacedSocket{Conn: server, lastRead: time.Now()}
		read := func(sentAfter time.Duration, room int) {
			time.AfterFunc(sentAfter, func() { must(client.Write([]byte{1})) })
			must(socket.Read(make([]byte, room)))
		}
		read(time.Hour, 2)
		expect(t, "a hold-up after the client was silent", socket.lastHeldUp().IsZero(), true)
		for range 10 {
			time.Sleep(longUnread / 2)
			read(0, 2)
		}
		expect(t, "a hold-up of a reader that keeps up", socket.lastHeldUp().IsZero(), true)
		for range 3 {
			time.Sleep(longUnread / 2)
			read(0, 1)
		}
		expect(t, "the hold-up of one that does not", socket.lastHeldUp(), time.Now())
	})
}
