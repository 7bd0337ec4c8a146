package kafka

import (
	"fmt"
	"strings"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// A software is a kind of client whose habits a broker makes allowance for. Clients name
// themselves in ApiVersions. One that lies is only served less well.
type software int32

const (
	// franzGo is also taken to be whoever sends no ApiVersions. Its older releases
	// send one only on their first connection to a broker. See franzGoPatience.
	franzGo software = iota
	otherSoftware
	sarama
	librdkafka // see alias.go
	// oldLibrdkafka is one before 2.10. It tells brokers apart by their address, and
	// given two ids for one, renames it for ever. So it is shown no aliases.
	oldLibrdkafka
	// unnamed may be KafkaJS (kafkajs.go), which can drop events without an error when it is given
	// two ids for one address, or is refused by one of the brokers of a send. So it is shown no
	// aliases, and is left to find out about moves by itself. See journal/kafkajs-lost-events.md.
	unnamed
)

// labSoftware is the name of Tarn's own tools, which may write through any broker on purpose.
const labSoftware = "tarn-wire"

// softwareOf recognises a client.
func softwareOf(name, version string) software {
	switch name {
	case "":
		return unnamed
	case "kgo":
		return franzGo
	case "sarama":
		return sarama
	}
	switch {
	case librdkafkaSince(name, version, 2, 10):
		return librdkafka
	case librdkafkaSince(name, version, 0, 0):
		return oldLibrdkafka
	}
	return otherSoftware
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
	fmt.Sscanf(version, "%d.%d", &itsMajor, &itsMinor) // one that cannot be read counts as old
	return itsMajor > major || itsMajor == major && itsMinor >= minor
}

// needsStorageErrors reports whether a client may be a librdkafka that counts its retry after one. See countRetry.
// Applications can give it any name, so only the names of other libraries rule that out.
func needsStorageErrors(name, version string) bool {
	switch name {
	case "", "apache-kafka-java", "kgo", "sarama", "kafka-python", labSoftware:
		return false
	}
	// Up to 1.5.0 it never retries one. Before 1.4 it gave no name, so a lower version is its binding's.
	tooOld := librdkafkaSince(name, version, 1, 4) && !librdkafkaSince(name, version, 1, 6)
	return !tooOld
}

// hangsUpOnUnlisted reports whether the client closes its connection to a broker that Metadata
// leaves out. It then sends again, or reports as failed, what that broker is about to acknowledge.
func (c *conn) hangsUpOnUnlisted() bool {
	client := c.clientSoftware()
	return client == franzGo || client == librdkafka
}

// noticeRestamps is for a client's Produce whose batches have not been parsed yet.
//
// KafkaJS and Sarama stamp an event that has no timestamp when they put it in a batch, and
// make the batch anew for a retry. Other clients stamp it once. These two may not have
// named themselves on this connection, but unlike Java and franz-go they set the leader epoch to 0.
func (c *conn) noticeRestamps(p *produceCall) {
	client := c.clientSoftware()
	possible := client == sarama || client == unnamed || client == franzGo
	for i := range p.Batches {
		origin, _ := record.OriginOf(p.Batches[i].Records)
		switch {
		case !possible || origin.LeaderEpoch != 0 || origin.Producer < 0:
			p.Batches[i].Restamping = ingest.KeepsTimestamps
		case client == sarama || origin.MaxTimestamp < 0:
			// KafkaJS always fills in a batch's greatest timestamp. Sarama did not until 2025.
			p.Batches[i].Restamping = ingest.RestampsEach
		default:
			p.Batches[i].Restamping = ingest.RestampsTogether
		}
	}
}

func (c *conn) clientSoftware() software { return software(c.software.Load()) }
