package kafka

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/steering"
	"github.com/tarnhq/tarn/internal/state/topic"
)

func (f *fixture) dialWith(software, version string) *client {
	c := f.dial()
	ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: software, ClientSoftwareVersion: version})
	return c
}

func TestAStarvedProducerIsShownMoreBrokers(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	must(f.cfg.Topics.Create(t.Context(), topic.Spec{Name: "other", Partitions: 96}))
	f.topic = must(f.cfg.Topics.Create(t.Context(), topic.Spec{Name: "wide", Partitions: 320}))
	numbered := edited(batchOf("x"), func(b *kmsg.RecordBatch) { b.ProducerID, b.ProducerEpoch, b.FirstSequence = 1, 0, 0 })

	// It keeps its window full, and goes round its partitions.
	starving := f.dialWith("confluent-kafka-python", "2.16.1-rdkafka-2.16.1")
	partition := int32(0)
	f.await("the producer is refused", func() (refused bool) {
		f.log.pause()
		for range steering.IdempotentWindow {
			req := f.produce(numbered)
			req.Topics[0].Partitions[0].Partition = partition % f.topic.Partitions
			partition++
			starving.send(req)
		}
		f.await("its window is full", func() bool { return f.log.holding() == steering.IdempotentWindow })
		f.log.resume()
		for range steering.IdempotentWindow {
			refused = produced(starving.receive())[0].ErrorCode == kerr.NotLeaderForPartition.Code || refused
		}
		return refused
	})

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
	// Eight aliases, beside the real id.
	expect(t, "the starved connection", shown(starving, "wide", false), [2]int{9, 8})
	another := f.dialWith("librdkafka", "2.16.1")
	ask[*kmsg.ProduceResponse](another, f.produce(numbered))
	expect(t, "another connection of the producer's", shown(another, "wide", true), [2]int{9, 8})
	// It would store its events twice whenever a later reply lacked one of them.
	plain := f.dialWith("librdkafka", "2.16.1")
	expect(t, "a producer beside it that has yet to send", shown(plain, "wide", true), [2]int{1, 1})
	ask[*kmsg.ProduceResponse](plain, f.produce(batchOf("x")))
	expect(t, "a producer without idempotence beside it", shown(plain, "wide", true), [2]int{1, 1})
	expect(t, "a consumer beside it", shown(f.dialWith("librdkafka", "2.16.1"), "wide", false), [2]int{1, 1})
	expect(t, "an old librdkafka beside it", shown(f.dialWith("librdkafka", "2.6.0"), "wide", true), [2]int{1, 1})
	expect(t, "another library beside it", shown(f.dialWith("apache-kafka-java", "4.4.0"), "wide", true), [2]int{1, 1})

	both := shown(starving, "other", true)
	expect(t, "the leaders of its second topic", both[1], 3)
	expect(t, "the brokers when it asks about the first again", shown(starving, "wide", true)[0], both[0])
}
