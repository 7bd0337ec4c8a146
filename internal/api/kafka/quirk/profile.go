// Package quirk knows how Kafka's client libraries differ. It is the only part of the
// Kafka server and the write path that names one: all others ask what a client does, not who it is.
//
// Clients name themselves in ApiVersions. One that lies is only served less well.
// Add a quirk only if it prevents a silent loss or a wrong answer, or if a stock client is unusable without it.
package quirk

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

// A Profile is the quirks of one kind of client. It never changes.
// The zero value is a client that needs no allowances.
type Profile struct {
	// HangsUpOnUnlisted: it closes its connection to a broker that Metadata leaves out. It then
	// sends again, or reports as failed, what that broker is about to acknowledge.
	HangsUpOnUnlisted bool
	// ResendsAfterHangingUp: it then takes what was unanswered for not written, and sends it again
	// even with retries=0. It does count the retry if the broker's address has changed instead.
	ResendsAfterHangingUp bool
	// AwaitsLostCoordinators: to send a transaction's offsets, it waits for a broker that is no longer
	// listed, until another of its connections closes (librdkafka's issue 5511).
	AwaitsLostCoordinators bool
	// AbortsByRenewing: if its abort is refused with UNKNOWN_PRODUCER_ID, it sends InitProducerId instead, and tells
	// its application nothing. It also doubles its wait at each reconnection, up to ten seconds.
	AbortsByRenewing bool
	// ForgetsTransactions: when a batch is refused for its epoch or its order, it asks for a new epoch by itself,
	// and forgets that it had a transaction. Its commit then sends nothing, and succeeds.
	ForgetsTransactions bool
	// DropsUndialledRequests: if it cannot dial the coordinator of its transaction, it drops the request and looks for
	// another. Its commit then succeeds without those events. See Client.AbortAtLookUp.
	DropsUndialledRequests bool
	// MetadataMinAge is how long it goes without asking for metadata again, whatever it is told.
	// It holds a refused partition back meanwhile, and keeps a leader that has died.
	MetadataMinAge time.Duration
	// IgnoresMetadata: it may write through any broker on purpose.
	IgnoresMetadata bool
	// ConfusedByAliases: it must not be shown two ids for one address.
	ConfusedByAliases bool

	// DropsRefusedEvents: it can drop events without an error if one of the brokers of
	// a send refuses them. So it is left to find out about moves by itself.
	DropsRefusedEvents bool
	// OnePartitionPerRequest: it needs many requests in flight, and so many connections, to keep up.
	OnePartitionPerRequest bool
	// UnsequencedByDefault: it has no idempotence unless asked, but after
	// a close it sends all that was not read again, in order.
	UnsequencedByDefault bool
	// RenumbersAtGap: told that it is out of order it starts a new epoch, in which a batch that had only timed
	// out would be written twice. And its threads can race, so that a batch gets ahead of an earlier one's retry.
	RenumbersAtGap bool
	// CountedRefusal, if set, says that after NOT_LEADER_OR_FOLLOWER or LEADER_NOT_AVAILABLE it may send a batch again
	// even with retries=0, behind later ones, and report no error. It is an error whose retry it does count.
	// After KAFKA_STORAGE_ERROR it asks for metadata too. After NOT_ENOUGH_REPLICAS it does not.
	CountedRefusal *kerr.Error

	// ResendsChanges: it sends an admin request again if it loses the connection, and the call does not fail.
	ResendsChanges bool
	// ResendsToCoordinator: so it does with a request about a group that gets NOT_COORDINATOR.
	ResendsToCoordinator bool
	// MaxInFlight, unless it is zero, is how many commits its consumer leaves unanswered. The rest queue up until they time out.
	MaxInFlight int
	// OutlivesReplicas: it goes back to the leader when its preferred read replica fails. Another
	// might stay with that for as long as it trusts the hint, which can be half an hour.
	OutlivesReplicas bool
	// MissesAssignments: after a heartbeat of KIP-848 has timed out, it does not ask for what the reply may have had.
	MissesAssignments bool
	// DropsRepliesAtHangUps: it discards the replies that it reads together with the end of the stream.
	DropsRepliesAtHangUps bool
	// HidesAuthorizationMessages: it drops the message of an authorization error, and blames the ACLs.
	HidesAuthorizationMessages bool

	// These two are for consumers only. See role.go.
	consumerFailsAtHangUps bool
	memberAsksAgainAfter   error

	mayBeKafkaJS bool // nothing has ruled it out
	mayRestamp   bool // it may be KafkaJS or Sarama
	isSarama     bool
	// mayBeOldLibrdkafka: it has sent the first version of ApiVersions, as librdkafka before 1.4 does on each connection.
	mayBeOldLibrdkafka bool
	// followsController: it repeats a request that gets NOT_CONTROLLER. So do all that mayBeKafkaJS.
	followsController bool
	// retriesByDefault: even without idempotence, it sends a batch again whose connection was closed.
	retriesByDefault bool
	// ceiling knows its settings. See CeilingOf.
	ceiling func(Sending) Ceiling
}

// LongestMetadataMinAge is franz-go's five seconds, with time for the reply.
const LongestMetadataMinAge = 5*time.Second + 300*time.Millisecond

// ShortestRequestTimeout is a little less than the ten seconds after which franz-go gives up on a request. Java waits for thirty.
const ShortestRequestTimeout = 9 * time.Second

// The names that clients give.
const (
	java        = "apache-kafka-java"
	franzGo     = "kgo"
	sarama      = "sarama" // its default client id too
	kafkaPython = "kafka-python"
	tarnsTools  = "tarn-wire"
)

var (
	// unannounced has sent no ApiVersions. Older releases of franz-go send one only on
	// their first connection to a broker, KafkaJS only to its first broker, and Sarama may send none.
	unannounced = &Profile{HangsUpOnUnlisted: true, MetadataMinAge: LongestMetadataMinAge, mayBeKafkaJS: true, mayRestamp: true}

	// kafkaJS gives no name, so whoever else gives none is treated alike. See journal/kafkajs-lost-events.md.
	kafkaJS = &Profile{ConfusedByAliases: true, DropsRefusedEvents: true, mayBeKafkaJS: true, mayRestamp: true, ceiling: kafkaJSCeiling}
)

// profileOf recognises a client by the name and version in its ApiVersions.
func profileOf(name, version string) Profile {
	switch name {
	case "":
		return *kafkaJS
	case franzGo:
		p := *unannounced
		p.OutlivesReplicas = atLeast(version, 1, 22, 5)
		p.ResendsToCoordinator = true
		p.followsController = true
		p.retriesByDefault = true
		p.ceiling = franzGoCeiling
		return p
	case java:
		return Profile{OutlivesReplicas: atLeast(version, 3, 4, 0), HidesAuthorizationMessages: true, ResendsChanges: true, ResendsToCoordinator: true, MaxInFlight: 100, retriesByDefault: true, ceiling: javaCeiling}
	case sarama:
		return Profile{mayRestamp: true, isSarama: true, followsController: true, retriesByDefault: true, ceiling: saramaCeiling}
	case kafkaPython:
		isThree := atLeast(version, 3, 0, 0)
		return Profile{
			consumerFailsAtHangUps: true, DropsRepliesAtHangUps: true, ForgetsTransactions: true, DropsUndialledRequests: isThree,
			followsController: true, retriesByDefault: isThree, ceiling: kafkaPythonCeiling,
		}
	case tarnsTools:
		return Profile{IgnoresMetadata: true}
	}

	// Applications can give librdkafka any name, so only those above rule it out. Every release counts this error.
	p := Profile{CountedRefusal: kerr.NotEnoughReplicas, memberAsksAgainAfter: kerr.CoordinatorLoadInProgress}
	p.MissesAssignments = true
	p.ceiling = librdkafkaCeiling
	p.retriesByDefault = librdkafkaSince(name, version, 0, 0)
	if librdkafkaSince(name, version, 1, 6) {
		// Up to 1.5.0 it never retries a storage error, and 1.5.2 and 1.5.3 do not count the retry.
		p.CountedRefusal = kerr.KafkaStorageError
		// Only this one also makes it look for another coordinator, but other libraries may not know it here.
		p.memberAsksAgainAfter = kerr.KafkaStorageError
	}
	p.AbortsByRenewing = librdkafkaSince(name, version, 2, 0)
	switch {
	case librdkafkaSince(name, version, 2, 10):
		p.HangsUpOnUnlisted = true
		p.ResendsAfterHangingUp = true
		p.AwaitsLostCoordinators = true
		p.OnePartitionPerRequest = true
		p.UnsequencedByDefault = true
		p.RenumbersAtGap = true
		p.OutlivesReplicas = true
	case librdkafkaSince(name, version, 0, 0):
		// It tells brokers apart by their address, and given two ids for one, renames it for ever.
		p.ConfusedByAliases = true
		p.RenumbersAtGap = true
	}
	return p
}

// librdkafkaSince reports whether a client is that release of librdkafka, or a later one.
// A binding gives its own version, librdkafka's, or "OWN-rdkafka-VERSION".
func librdkafkaSince(name, version string, major, minor uint) bool {
	if !strings.Contains(name, "rdkafka") && !strings.HasPrefix(name, "confluent-kafka") {
		return false
	}
	if _, inner, ok := strings.Cut(version, "rdkafka-"); ok {
		version = inner
	}
	var itsMajor, itsMinor uint
	_, _ = fmt.Sscanf(version, "%d.%d", &itsMajor, &itsMinor) // one that cannot be read counts as old
	return itsMajor > major || itsMajor == major && itsMinor >= minor
}

// atLeast compares a version such as v1.2.3 with least.
func atLeast(version string, least ...int) bool {
	numbers := make([]int, 3)
	_, _ = fmt.Sscanf(strings.TrimPrefix(version, "v"), "%d.%d.%d", &numbers[0], &numbers[1], &numbers[2]) // likewise
	return slices.Compare(numbers, least) >= 0
}
