package kafka

// Allowing for KafkaJS 2.2.4, which is no longer maintained.
//
// When one of the brokers of a send fails, it sends again only to those that have not
// answered. If the failed partitions have moved to one that has, their events are dropped and
// the send resolves. It also takes back their sequence numbers, stored or not. So KafkaJS is
// shown one broker as the leader of every partition: a send then fails whole, and is sent
// again whole. That broker hands on what is not its own (package relay).
//
// It gives no name, and sends ApiVersions only to its first broker. So it is known by
// the versions that it uses. A client that is taken for it is served a little more slowly.

import (
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// The newest versions that KafkaJS knows.
const (
	kafkaJSAPIVersions  = 2
	kafkaJSHeartbeat    = 3
	kafkaJSMetadata     = 6
	kafkaJSOffsetCommit = 5
	kafkaJSProduce      = 7
)

// soleLeaderProduce came with kafkaJSMetadata, in Kafka 2.0. So a client that sends it is shown one leader too.
const soleLeaderProduce = 6

// saramaClientID is the default of Sarama.
const saramaClientID = "sarama"

func (c *conn) mayBeKafkaJS(r *request, itsVersion int16) bool {
	return r.version == itsVersion && !c.notKafkaJS.Load()
}

// mayHaveSoleLeader is for a Produce that is not KafkaJS's. At the level of Kafka 2.0, Sarama sends an older one than it could.
func (c *conn) mayHaveSoleLeader(r *request) bool {
	return r.version <= soleLeaderProduce && !c.notKafkaJS.Load()
}

// A soleLeader, if it is chosen, is shown in place of every partition's own.
type soleLeader struct {
	id     int32
	chosen bool
}

// chooseSoleLeader spreads clients over the brokers that have some of their topics.
func chooseSoleLeader(who *caller, topics []described, routes *route.Table) soleLeader {
	leaders := leadersOf(topics, routes)
	if len(leaders) < 2 {
		return soleLeader{}
	}
	return soleLeader{id: route.Pick(leaders, who.host+" "+who.clientID).ID, chosen: true}
}

// A kafkaJSProducer is what a connection knows of one. Only the reading goroutine uses it.
type kafkaJSProducer struct {
	seen bool
	id   record.ProducerID // KafkaJS gives each producer its own connections
}

// noticeKafkaJS is for a Produce whose batches have not been parsed yet.
func (c *conn) noticeKafkaJS(r *request) {
	batches := r.produce.Batches
	if c.kafkaJS.seen || !c.mayBeKafkaJS(r, kafkaJSProduce) || len(batches) == 0 {
		return
	}
	// Java had the same versions once, but leaves the leader epoch at -1. Sarama and kafka-python
	// can have them too, and without idempotence they leave the producer's epoch at -1.
	if origin, ok := record.OriginOf(batches[0].Records); ok && origin.LeaderEpoch == 0 && origin.Epoch == 0 {
		c.kafkaJS = kafkaJSProducer{seen: true, id: origin.Producer}
		c.software.Store(int32(unnamed))
	}
}

// admit lets the producer resume at once where it is unknown. It has one request in flight,
// so there is no earlier batch. Nor would it send a refused one again as it was: a retry
// deals the events without a key to other partitions.
//
// An idempotent Sarama can look the same, and does send a batch behind one that has failed.
// KafkaJS never does, since it takes back the numbers.
func (p kafkaJSProducer) admit(call *produceCall, failed *setbacks) {
	if !p.seen {
		return
	}
	rest := call.Batches
	for _, named := range call.topics {
		for i := range rest[:named.count] {
			if b := &rest[i]; b.Producer == p.id && b.Sequence > 0 && !failed.precede(named.ref, b) {
				b.Resumes = true
			}
		}
		rest = rest[named.count:]
	}
}
