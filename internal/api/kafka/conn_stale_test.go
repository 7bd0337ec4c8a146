package kafka

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/route"
	"github.com/tarnhq/tarn/test/knownbug"
)

// beListed lists the broker in the routing. After lapse it is gone from there, and has not seen that.
func (f *fixture) beListed() (lapse func()) {
	own := f.cfg.Router.(*route.Router)
	duplicate := route.New(route.Config{Catalog: f.catalog, Cluster: f.member, Topics: f.others, Self: own.Self(), Logger: slog.New(slog.DiscardHandler)})
	ctx, stop := context.WithCancel(f.Context())
	var running sync.WaitGroup
	running.Go(func() { duplicate.Run(ctx) })
	f.Cleanup(running.Wait)
	f.await("the broker is listed", func() bool { return own.Sync(ctx) == nil && own.Announced() })
	return func() {
		stop()
		running.Wait()
		f.await("the broker is not listed", func() bool { return duplicate.Sync(f.Context()) == nil && !duplicate.Announced() })
		time.Sleep(shortestAbsence)
	}
}

func (f *fixture) hasTopic(name string) bool {
	expect(f, "the error in reading the topics", f.others.Sync(f.Context()), nil)
	return f.others.Current().ByName(name) != nil
}

func TestAChangeThatMayHaveWaitedThroughAnAbsenceIsNotMade(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.announce(route.Broker{ID: 8})
	lapse := f.beListed()
	deletion := &kmsg.DeleteTopicsRequest{Version: 5, TopicNames: []string{"t"}}
	changes := []kmsg.Request{
		deletion,
		&kmsg.DeleteRecordsRequest{}, &kmsg.AlterConfigsRequest{}, &kmsg.IncrementalAlterConfigsRequest{},
		&kmsg.CreateTopicsRequest{}, &kmsg.CreatePartitionsRequest{}, &kmsg.CreateACLsRequest{Version: 1}, &kmsg.DeleteACLsRequest{Version: 1},
		&kmsg.AlterUserSCRAMCredentialsRequest{}, &kmsg.AlterClientQuotasRequest{},
	}
	var older []*client
	for range changes {
		older = append(older, f.dialWith("librdkafka", "2.16.1"))
	}

	lapse()
	for i, c := range older {
		c.send(changes[i])
		c.expectClosed()
	}
	expect(t, "the topic is there", f.hasTopic("t"), true)

	expect(t, "the error over a new connection", ask[*kmsg.DeleteTopicsResponse](f.dial(), deletion).Topics[0].ErrorCode, 0)
	expect(t, "the topic is there", f.hasTopic("t"), false)
}

// Most admin clients would fail the call, and one release of Sarama every later call too.
func TestAChangeIsNotDroppedAfterAllBrokersWereAway(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	stopOther := f.announce(route.Broker{ID: 8})
	lapse := f.beListed()
	idle := f.dialWith("librdkafka", "2.16.1")
	lapse()
	stopOther()
	f.await("no broker is listed", func() bool {
		router := f.cfg.Router.(*route.Router)
		return router.Sync(t.Context()) == nil && len(router.Running()) == 0
	})

	reply := ask[*kmsg.DeleteTopicsResponse](idle, &kmsg.DeleteTopicsRequest{Version: 5, TopicNames: []string{"t"}})
	expect(t, "the error", reply.Topics[0].ErrorCode, 0)
}

// awaitRouting keeps a busy machine from passing for a stalled catalog, which is no reason to refuse a batch.
func awaitRouting(cfg *Config) { cfg.RoutingTimeout = testTimeout }

// The broker hears of the new topic before it hears that it has been away.
func TestAProduceThatMayHaveWaitedThroughAnAbsenceStaysOutOfANewerTopic(t *testing.T) {
	t.Parallel()
	for name, anotherStayed := range map[string]bool{"the broker was away": true, "all were away": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, awaitRouting)
			if anotherStayed {
				f.announce(route.Broker{ID: 8})
			}
			lapse := f.beListed()
			held := f.dial()
			ask[*kmsg.MetadataResponse](held, metadataFor(12, "t"))
			lapse()
			expect(t, "the deletion", f.others.Delete(t.Context(), f.topic.ID), nil)
			newer := must(f.others.Create(t.Context(), topic.Spec{Name: "t", Partitions: 1}))
			expect(t, "reading the topics", f.cfg.Topics.Sync(t.Context()), nil)

			held.send(f.produce(batchOf("x")))
			if !anotherStayed {
				expect(t, "the error", produced(held.receive())[0].ErrorCode, 0)
				return
			}
			held.expectClosed()
			f.log.locked(func() {
				_, end := f.log.partition(newer, 0)
				expect(t, "the new topic's events", end, 0)
			})
		})
	}
}

func TestAfterAnAbsenceEveryOlderConnectionIsClosedOnceWhatItHasBegunIsAnswered(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.announce(route.Broker{ID: 8})
	lapse := f.beListed()
	idle, busy := f.dialWith("librdkafka", "2.16.1"), f.dialAs("an-application")
	f.log.pause()
	busy.send(f.produce(batchOf("begun")))
	f.await("it is submitted", func() bool { return f.log.holding() == 1 })

	lapse()
	expect(t, "reading the routing", f.cfg.Router.Sync(t.Context()), nil)
	busy.send(f.produce(batchOf("not begun")))
	idle.expectClosed()
	f.log.resume()
	expect(t, "the error of the first batch", produced(busy.receive())[0].ErrorCode, 0)
	busy.expectClosed()
	f.log.locked(func() {
		_, end := f.log.partition(f.topic, 0)
		expect(t, "the events", end, 1)
	})
}

// sendUnheard sends an event with acks=0, and returns once the broker has taken it.
func (f *fixture) sendUnheard(c *client) {
	request := f.produce(batchOf("x"))
	request.Acks = 0
	must(c.Write(framed(request, 0)))
	ask[*kmsg.MetadataResponse](c, metadataFor(12, "t"))
}

// awayAfterAnUnheardEvent returns a producer with acks=0 whose broker has since been away, and has closed its other connections.
func awayAfterAnUnheardEvent(t *testing.T) (*fixture, *client) {
	f := newFixture(t, awaitRouting)
	f.announce(route.Broker{ID: 8})
	lapse := f.beListed()
	idle, producer := f.dialWith("librdkafka", "2.16.1"), f.dialWith("librdkafka", "2.16.1")
	f.sendUnheard(producer)
	lapse()
	expect(t, "reading the routing", f.cfg.Router.Sync(t.Context()), nil)
	idle.expectClosed()
	return f, producer
}

func TestAnAbsenceLosesNoEventOfAProducerThatAwaitsNoReplies(t *testing.T) {
	t.Parallel()
	f, producer := awayAfterAnUnheardEvent(t)
	f.sendUnheard(producer)
	f.sendUnheard(producer)
	f.log.locked(func() {
		_, end := f.log.partition(f.topic, 0)
		expect(t, "the events", end, 3)
	})
}

func TestALateBatchWithoutAcksDropsNoneBehindIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, awaitRouting)
	f.announce(route.Broker{ID: 8})
	lapse := f.beListed()
	f.log.judge = func(b *ingest.Batch) error {
		if b.Count == 2 {
			return ingest.ErrUnknown
		}
		return nil
	}
	producer, late := f.dialWith("librdkafka", "2.16.1"), f.produce(batchOf("timed", "out"))
	late.Acks = 0
	f.log.pause()
	must(producer.Write(framed(late, 0)))
	f.await("it is submitted", func() bool { return f.log.holding() == 1 })
	lapse()
	expect(t, "reading the routing", f.cfg.Router.Sync(t.Context()), nil)
	f.log.resume()

	f.sendUnheard(producer)
	expect(t, "the events", f.eventsOfT(), 1)
}

func TestAConnectionThatIsKeptForItsUnheardEventsCarriesOutNothingStale(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]func(*fixture) kmsg.Request{
		"a deletion":        func(*fixture) kmsg.Request { return deletionOfT() },
		"a batch with acks": func(f *fixture) kmsg.Request { return f.produce(batchOf("x")) },
		"a batch without acks, for a topic that was made again": func(f *fixture) kmsg.Request {
			f.remake()
			expect(f, "reading the topics", f.cfg.Topics.Sync(f.Context()), nil)
			request := f.produce(batchOf("x"))
			request.Acks = 0
			return request
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, producer := awayAfterAnUnheardEvent(t)
			producer.send(request(f))
			producer.expectClosed()
			expect(t, "the topic is there", f.hasTopic("t"), true)
		})
	}
}

// Its three retries are 100 ms apart, so the first after a known lapse must not be refused for it.
func TestASaramaWithItsOwnClientIDIsNotRefusedForHavingWaited(t *testing.T) {
	t.Parallel()
	for name, anotherStayed := range map[string]bool{"over a new connection": true, "over the old one, after all were away": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			if anotherStayed {
				f.announce(route.Broker{ID: 8})
			}
			lapse := f.beListed()
			c := f.dialAs("an-application")
			ask[*kmsg.MetadataResponse](c, metadataFor(12, "t"))
			lapse()
			expect(t, "reading the routing", f.cfg.Router.Sync(t.Context()), nil)
			if anotherStayed {
				c.expectClosed()
				c = f.dialAs("an-application")
			}
			expect(t, "its write", produced(ask[*kmsg.ProduceResponse](c, f.produce(batchOf("x"))))[0].ErrorCode, 0)
		})
	}
}

func TestAChangeStopsBetweenTwoTopicsAfterAnAbsence(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.announce(route.Broker{ID: 8})
	lapse := f.beListed()
	stale := &staleness{c: &conn{server: f.Server}, sentAfter: time.Now()}
	ctx := cluster.WithVeto(t.Context(), stale.checkAway)
	expect(t, "the first look", stale.checkAway(ctx), nil)
	lapse()
	anyone := &caller{rights: must(access.OpenSession().Rights())}
	resp := f.deleteTopics(ctx, anyone, &kmsg.DeleteTopicsRequest{TopicNames: []string{"t"}})
	expect(t, "the error", resp.Topics[0].ErrorCode, kerr.RequestTimedOut.Code)
	expect(t, "the topic is there", f.hasTopic("t"), true)
}

func deletionOfT() *kmsg.DeleteTopicsRequest {
	return &kmsg.DeleteTopicsRequest{Version: 5, TopicNames: []string{"t"}}
}

// remake deletes "t" over a new connection, and has another broker make it again.
func (f *fixture) remake() {
	expect(f, "the deletion's error", ask[*kmsg.DeleteTopicsResponse](f.dial(), deletionOfT()).Topics[0].ErrorCode, 0)
	must(f.others.Create(f.Context(), topic.Spec{Name: "t", Partitions: 1}))
}

// The broker was never away, so only the topic's past tells that the request may be old.
func TestJavasChangeThatTheNetworkHeldBackSparesANewerTopic(t *testing.T) {
	t.Parallel()
	for _, change := range []kmsg.Request{
		deletionOfT(),
		&kmsg.DeleteTopicsRequest{Version: 6, Topics: []kmsg.DeleteTopicsRequestTopic{{Topic: new("t")}}},
		&kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{{Topic: "t"}}},
		&kmsg.AlterConfigsRequest{Resources: []kmsg.AlterConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "t"}}},
		&kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "t"}}},
	} {
		f := newFixture(t)
		held := f.dialWith("apache-kafka-java", "4.4.0")
		f.remake()
		held.send(change)
		held.expectClosed()
		expect(t, "the new topic is there", f.hasTopic("t"), true)
		expect(t, "the error over a new connection", ask[*kmsg.DeleteTopicsResponse](f.dial(), deletionOfT()).Topics[0].ErrorCode, 0)
	}
}

func TestAnOlderConnectionIsKeptIfItsChangeCanMeanNoOtherTopic(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	c := f.dialWith("apache-kafka-java", "4.4.0")
	deletion := func(c *client) int16 { return ask[*kmsg.DeleteTopicsResponse](c, deletionOfT()).Topics[0].ErrorCode }
	expect(t, "the first deletion", deletion(c), 0)
	must(f.others.Create(t.Context(), topic.Spec{Name: "t", Partitions: 1}))
	expect(t, "a deletion that follows its own", deletion(c), 0)

	must(f.others.Create(t.Context(), topic.Spec{Name: "t", Partitions: 1}))
	expect(t, "another client's deletion", deletion(f.dial()), 0)
	expect(t, "a deletion of a topic that is gone", deletion(c), kerr.UnknownTopicOrPartition.Code)

	creation := &kmsg.CreateTopicsRequest{Version: 5, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "t", NumPartitions: 1, ReplicationFactor: 1}}}
	expect(t, "the creation", ask[*kmsg.CreateTopicsResponse](c, creation).Topics[0].ErrorCode, 0)
	expect(t, "a deletion of the topic that it has made", deletion(c), 0)
}

// These would fail the call if they lost the connection, and so would franz-go's Broker.Request.
func TestAnIdleClientThatDoesNotAskAgainMayChangeATopicThatWasMadeAgain(t *testing.T) {
	t.Parallel()
	for _, software := range []string{"librdkafka", "sarama", "kafka-python", "kgo", ""} {
		f := newFixture(t)
		idle := f.dial()
		if software != "" {
			idle = f.dialWith(software, "1.0.0")
		}
		ask[*kmsg.MetadataResponse](idle, &kmsg.MetadataRequest{Version: 1})
		f.remake()
		change := &kmsg.AlterConfigsRequest{Resources: []kmsg.AlterConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "t"}}}
		expect(t, "the error for "+software, ask[*kmsg.AlterConfigsResponse](idle, change).Resources[0].ErrorCode, 0)
	}
}

// A proxy answers keepalives meanwhile, so the request looks like any that comes after a silence.
func TestLibrdkafkasChangeThatAProxyHeldBackSparesANewerTopic(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	held := f.dialWith("librdkafka", "2.16.1")
	f.remake()

	held.send(deletionOfT())
	_, _ = held.frame() // a reply or the end of the connection
	var verdict error
	if !f.hasTopic("t") {
		verdict = errors.New("the new topic is deleted")
	}
	knownbug.Shows(t, verdict)
}

// A proxy opens its own connection only when it can deliver, so the request looks like any that is new.
func TestAChangeThatAProxyHeldBackWithItsConnectionSparesANewerTopic(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.remake()

	held := f.dial()
	held.send(deletionOfT())
	_, _ = held.frame() // a reply or the end of the connection
	var verdict error
	if !f.hasTopic("t") {
		verdict = errors.New("the new topic is deleted")
	}
	knownbug.Shows(t, verdict)
}

// A proxy answers keepalives meanwhile, so the request looks like any that comes after a silence.
func TestAProduceWithoutIdempotenceThatAProxyHeldBackStaysOutOfANewerTopic(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	held := f.dial()
	ask[*kmsg.MetadataResponse](held, metadataFor(12, "t"))
	ask[*kmsg.DeleteTopicsResponse](f.dial(), &kmsg.DeleteTopicsRequest{Version: 5, TopicNames: []string{"t"}})
	must(f.others.Create(t.Context(), topic.Spec{Name: "t", Partitions: 1}))

	var verdict error
	if ask[*kmsg.ProduceResponse](held, f.produce(batchOf("x"))).Topics[0].Partitions[0].ErrorCode == 0 {
		verdict = errors.New("the new topic has the old one's event")
	}
	knownbug.Shows(t, verdict)
}

func TestAfterAnAbsenceAMemberKeepsItsConnectionUntilItJoinsOrLeaves(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.announce(route.Broker{ID: 8})
	lapse := f.beListed()
	name := "g"
	for f.cfg.Router.Current().Coordinator(name).ID != f.cfg.Router.Self().ID {
		name += "g"
	}
	member, idle := f.dial(), f.dialWith("librdkafka", "2.16.1")
	joined := ask[*kmsg.JoinGroupResponse](member, joinWith(name, 0))
	expect(t, "the join", joined.ErrorCode, 0)
	sync := &kmsg.SyncGroupRequest{Version: 2, Group: name, Generation: joined.Generation, MemberID: joined.MemberID}
	expect(t, "the sync", ask[*kmsg.SyncGroupResponse](member, sync).ErrorCode, 0)

	lapse()
	f.beListed()
	idle.expectClosed()
	commit := commitOf(name, 5, joined.Generation, joined.MemberID, 0)
	expect(t, "the member's commit", ask[*kmsg.OffsetCommitResponse](member, commit).Topics[0].Partitions[0].ErrorCode, 0)
	member.send(&kmsg.LeaveGroupRequest{Group: name, MemberID: joined.MemberID})
	member.expectClosed()
}
