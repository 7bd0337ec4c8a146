package quirk

// Some clients give no name, and are known only by the versions of their requests.
// A client that is mistaken for one of them is served a little more slowly.

import (
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// The newest versions that KafkaJS 2.2.4 knows. It is no longer maintained.
const (
	kafkaJSAPIVersions  = 2
	kafkaJSMetadata     = 6
	kafkaJSOffsetCommit = 5
	kafkaJSProduce      = 7
)

// soleLeaderProduce came with kafkaJSMetadata, in Kafka 2.0. At that level Sarama sends an older one than it could.
const soleLeaderProduce = 6

// kafkaGoFetch is the version with which kafka-go fetches. So does Sarama, if it is told to expect Kafka 2.1 or 2.2.
const kafkaGoFetch = 10

// A Client is what one connection has shown of its client so far. The zero value has shown nothing.
type Client struct {
	profile atomic.Pointer[Profile]

	isMember, isNoConsumer atomic.Bool // see NoticeRequest

	toldOfLoss atomic.Int64 // see AbortAtLookUp

	// These are set by NoticeProduce. Only the goroutine that calls it may ask about them.
	sendsWhole bool
	producer   record.ProducerID // KafkaJS gives each producer its own connections
}

// Profile returns the client's quirks, as far as they are known.
func (c *Client) Profile() *Profile {
	if p := c.profile.Load(); p != nil {
		return p
	}
	return unannounced
}

// NoticeAPIVersions takes in a request of that version, with the client's name and version if it has those.
func (c *Client) NoticeAPIVersions(requestVersion int16, name, version string) {
	p := profileOf(name, version)
	p.mayBeKafkaJS = requestVersion == kafkaJSAPIVersions
	p.mayBeOldLibrdkafka = requestVersion == 0
	if name == "" && p.mayBeOldLibrdkafka {
		p.ceiling = kafkaGoCeiling // until noticeOldLibrdkafka knows better
	}
	c.profile.Store(&p)
}

// NoticeMetadata takes in a request of that version, and reports whether
// the client must be shown one broker as the leader of every partition.
//
// When one of the brokers of a send fails, KafkaJS sends again only to those that have not answered.
// If the failed partitions have moved to one that has, their events are dropped and the send
// resolves. With one leader a send fails whole, and is sent again whole.
func (c *Client) NoticeMetadata(version int16) (needsSoleLeader bool) {
	needsSoleLeader = version == kafkaJSMetadata && c.Profile().mayBeKafkaJS
	if needsSoleLeader {
		c.profile.Store(kafkaJS)
	}
	return needsSoleLeader
}

// NoticeProduce takes in a request of that version, and its first batch as it was sent.
func (c *Client) NoticeProduce(version int16, batch []byte) {
	c.noticeOldLibrdkafka(batch)
	if c.sendsWhole || version != kafkaJSProduce || !c.Profile().mayBeKafkaJS {
		return
	}
	// Java had the same versions once, but leaves the leader epoch at -1. Sarama and kafka-python
	// can have them too, and without idempotence they leave the producer's epoch at -1.
	origin, ok := record.OriginOf(batch)
	if ok && origin.LeaderEpoch == 0 && origin.Epoch == 0 {
		c.sendsWhole = true
		c.producer = origin.Producer
		c.profile.Store(kafkaJS)
	}
}

// noticeOldLibrdkafka tells one from kafka-go, which asks for versions alike but leaves a batch's leader epoch at -1.
func (c *Client) noticeOldLibrdkafka(batch []byte) {
	known := c.Profile()
	if !known.mayBeOldLibrdkafka || known.CountedRefusal != nil {
		return
	}
	if origin, ok := record.OriginOf(batch); ok && origin.LeaderEpoch == 0 {
		p := *known
		p.CountedRefusal = kerr.NotEnoughReplicas
		p.ceiling = librdkafkaCeiling
		c.profile.Store(&p)
	}
}

// HasOneRequestInFlight reports whether a producer's batch has no earlier one on its way.
// Nor would that producer send a refused batch again as it was: KafkaJS deals the
// events without a key to other partitions each time.
//
// An idempotent Sarama can look the same, and does send a batch behind one that has failed.
func (c *Client) HasOneRequestInFlight(producer record.ProducerID) bool {
	return c.sendsWhole && producer == c.producer
}

// MayHaveSoleLeader reports whether the sender of a Produce may have been shown one leader for all partitions.
func (c *Client) MayHaveSoleLeader(produceVersion int16) bool {
	return produceVersion <= soleLeaderProduce && c.Profile().mayBeKafkaJS
}

// HasSoleLeader reports whether the sender of the last Produce has surely been shown one leader for all partitions.
func (c *Client) HasSoleLeader() bool { return c.sendsWhole }

// Restamping says how the producer of a batch, which is given as it was sent, may change its timestamps in a retry.
//
// KafkaJS and Sarama stamp an event that has no timestamp when they put it in a batch, and
// make the batch anew for a retry. Other clients stamp it once. These two may not have
// named themselves on this connection, but unlike Java and franz-go they set the leader epoch to 0.
func (p *Profile) Restamping(batch []byte) ingest.Restamping {
	if !p.mayRestamp {
		return ingest.KeepsTimestamps
	}
	origin, _ := record.OriginOf(batch) // one that is cut short is refused
	switch {
	case origin.LeaderEpoch != 0 || origin.Producer < 0:
		return ingest.KeepsTimestamps
	case p.isSarama || origin.MaxTimestamp < 0:
		// KafkaJS always fills in a batch's greatest timestamp. Sarama did not until 2025.
		return ingest.RestampsEach
	}
	return ingest.RestampsTogether
}

// SurvivesHangUp reports whether the producer of a batch, which is given as it was sent,
// sends it again unseen if its connection is closed before the batch is taken.
func (p *Profile) SurvivesHangUp(batch []byte) bool {
	if p.retriesByDefault {
		return true
	}
	origin, ok := record.OriginOf(batch)
	return ok && origin.Producer >= 0 && p.Restamping(batch) == ingest.KeepsTimestamps
}

// RetriesTopicDeletions reports whether a DeleteTopics that gets NOT_CONTROLLER is sent again, and the call does not fail.
func (p *Profile) RetriesTopicDeletions() bool { return p.followsController || p.mayBeKafkaJS }

// MaySeekAfterJoining reports whether a run of seeks, one partition at a time, may follow a member's join.
func (p *Profile) MaySeekAfterJoining() bool { return p.mayBeKafkaJS }

// SeeksOneByOne reports whether a member that commits in this version commits each seek by itself, and drops one that fails.
func (p *Profile) SeeksOneByOne(commitVersion int16) bool {
	return p.mayBeKafkaJS && commitVersion == kafkaJSOffsetCommit
}

// MayDeliverMarkers reports whether a consumer that fetches in this version may hand a commit
// marker to the application as an event, as kafka-go does. Sarama does not, but it takes a marker
// that is hidden from kafka-go for a step of one offset, and would crawl through a hole.
func MayDeliverMarkers(fetchVersion int16) bool { return fetchVersion == kafkaGoFetch }

// TakesEmptyFetchForFailure is for a consumer that MayDeliverMarkers. kafka-go takes an empty reply for a
// broken connection. Sarama, unlike it, joins its group over a connection that fetches too.
func TakesEmptyFetchForFailure(clientID string, joinedHere bool) bool {
	return !joinedHere && clientID != sarama
}
