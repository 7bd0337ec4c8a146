package kafka

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/route"
)

func (f *fixture) dialWith(software, version string) *client {
	c := f.dial()
	ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: software, ClientSoftwareVersion: version})
	return c
}

// starve keeps a producer's window full, and goes round the partitions, until it is refused. It returns the batch that it sends.
func (f *fixture) starve(c *client, producer int64, values ...string) []byte {
	numbered := edited(batchOf(values...), func(b *kmsg.RecordBatch) { b.ProducerID, b.ProducerEpoch, b.FirstSequence = producer, 0, 0 })
	partition := int32(0)
	f.await("the producer is refused", func() (refused bool) {
		f.log.pause()
		for range idempotentWindow {
			req := f.produce(numbered)
			req.Topics[0].Partitions[0].Partition = partition % f.topic.Partitions
			partition++
			c.send(req)
		}
		f.await("its window is full", func() bool { return f.log.holding() == idempotentWindow })
		f.log.resume()
		for range idempotentWindow {
			refused = produced(c.receive())[0].ErrorCode == kerr.NotLeaderForPartition.Code || refused
		}
		return refused
	})
	return numbered
}

func TestAStarvedProducerIsShownMoreBrokers(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	must(f.cfg.Topics.Create(t.Context(), topic.Spec{Name: "other", Partitions: 96}))
	f.topic = must(f.cfg.Topics.Create(t.Context(), topic.Spec{Name: "wide", Partitions: 320}))
	starving := f.dialWith("confluent-kafka-python", "2.16.1-rdkafka-2.16.1")
	numbered := f.starve(starving, 1, "x")

	// shown returns how many brokers a client is shown, and how many of them lead a topic.
	shown := func(c *client, name string, producer bool) [2]int {
		req := metadataFor(12, name)
		req.AllowAutoTopicCreation = producer
		resp := ask[*kmsg.MetadataResponse](c, req)
		leaders := map[int32]bool{}
		for _, p := range resp.Topics[0].Partitions {
			leaders[p.Leader] = true
			if !slices.ContainsFunc(resp.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == p.Leader }) {
				t.Errorf("leader %d is not among the brokers", p.Leader)
			}
		}
		return [2]int{len(resp.Brokers), len(leaders)}
	}
	// An alias for each ten partitions, beside the real id.
	expect(t, "the starved connection", shown(starving, "wide", false), [2]int{33, 32})
	another := f.dialWith("librdkafka", "2.16.1")
	ask[*kmsg.ProduceResponse](another, f.produce(numbered))
	expect(t, "another connection of the producer's", shown(another, "wide", true), [2]int{33, 32})
	starting := f.dialWith("librdkafka", "2.16.1")
	ask[*kmsg.InitProducerIDResponse](starting, kmsg.NewPtrInitProducerIDRequest())
	expect(t, "the connection on which it got its id", shown(starting, "wide", true), [2]int{33, 32})
	// It would store its events twice whenever a later reply lacked one of them.
	plain := f.dialWith("librdkafka", "2.16.1")
	expect(t, "a producer beside it that has yet to send", shown(plain, "wide", true), [2]int{1, 1})
	ask[*kmsg.ProduceResponse](plain, f.produce(batchOf("x")))
	expect(t, "a producer without idempotence beside it", shown(plain, "wide", true), [2]int{1, 1})
	expect(t, "a consumer beside it", shown(f.dialWith("librdkafka", "2.16.1"), "wide", false), [2]int{1, 1})
	expect(t, "an old librdkafka beside it", shown(f.dialWith("librdkafka", "2.6.0"), "wide", true), [2]int{1, 1})
	expect(t, "another library beside it", shown(f.dialWith("apache-kafka-java", "4.4.0"), "wide", true), [2]int{1, 1})

	both := shown(starving, "other", true)
	expect(t, "the leaders of its second topic", both[1], 10)
	expect(t, "the brokers when it asks about the first again", shown(starving, "wide", true)[0], both[0])
}

func TestAProducerWhoseEventsPileUpGetsAllItsConnectionsAtOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.topic = must(f.cfg.Topics.Create(t.Context(), topic.Spec{Name: "wide", Partitions: 320}))
	c := f.dialWith("librdkafka", "2.16.1")
	f.starve(c, 1, "x", "y")
	led := map[int32]int{}
	for _, p := range ask[*kmsg.MetadataResponse](c, metadataFor(12, "wide")).Topics[0].Partitions {
		led[p.Leader]++
	}
	expect(t, "the most partitions to a connection", slices.Max(slices.Collect(maps.Values(led))), leastRun)
}

func TestOtherSpellingsOfAHostStayOnlyIfTheProducerComesThroughThem(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.topic = must(f.cfg.Topics.Create(t.Context(), topic.Spec{Name: "wide", Partitions: 320}))
	hosts := func(c *client) int {
		seen := map[string]bool{}
		for _, b := range ask[*kmsg.MetadataResponse](c, metadataFor(12, "wide")).Brokers {
			expect(t, "two ids have the host "+b.Host, seen[b.Host], false)
			seen[b.Host] = true
		}
		return len(seen)
	}
	following := f.dialWith("librdkafka", "2.0.2")
	numbered := f.starve(following, 1, "x")
	expect(t, "hosts on trial", hosts(following), 33)
	ask[*kmsg.ProduceResponse](f.dialWith("librdkafka", "2.0.2"), f.produce(numbered))

	cutOff := f.dialWith("librdkafka", "2.0.2")
	f.starve(cutOff, 2, "x")
	expect(t, "another producer's hosts on trial", hosts(cutOff), 33)
	f.await("the trial has failed", func() bool { return hosts(cutOff) == 1 })
	expect(t, "hosts after a trial that has passed", hosts(following), 33)
}

func TestOnlyAFullWindowOverManyPartitionsIsStarvation(t *testing.T) {
	many, few := make([]sampled, leastRun+1), make([]sampled, leastRun)
	expect(t, "a full window", (&starvation{requests: 40, filled: 8, sampled: many}).starved(), true)
	expect(t, "a window with room", (&starvation{requests: 40, filled: 3, sampled: many}).starved(), false)
	expect(t, "a few hot partitions", (&starvation{requests: 40, filled: 40, sampled: few}).starved(), false)
}

func TestRespelledAliasesKeepTheirIDsWhenLanesMove(t *testing.T) {
	ids := map[int32]bool{}
	for first := range int32(100) {
		shown := respelled{ids: map[int32]int32{}}
		for _, broker := range []int32{first, first + 7} {
			alias := shown.add(route.Broker{ID: aliasID(broker, 3), Host: fmt.Sprint("host-", broker)})
			expect(t, "the host", alias.Host, fmt.Sprintf("[host-%d]#3", broker))
			expect(t, "the id as a leader", shown.idOf(aliasID(broker, 3)), alias.ID)
			ids[alias.ID] = true
		}
	}
	expect(t, "the ids that were ever shown", len(ids), 2)
}
