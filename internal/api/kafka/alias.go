package kafka

import (
	"fmt"
	"strings"

	"github.com/tarnhq/tarn/internal/stream/route"
)

const (
	maxConnectionsPerBroker = 256
	firstAliasID            = 1 << 30
	maxAliasedID            = firstAliasID/maxConnectionsPerBroker - 1
)

// An aliasCount is how many more ids a client is shown for each broker.
//
// librdkafka puts one partition in a request, and with idempotence keeps five
// requests in flight on a connection. That is some fifteen requests a second to
// an object store. But it opens a connection for each broker id, and any broker
// takes any partition, so more ids at the same address lift the limit.
// See journal/librdkafka-connections.md.
type aliasCount int32

// brokers returns each of real, followed by its aliases.
func (n aliasCount) brokers(real []route.Broker) []route.Broker {
	if n == 0 {
		return real
	}
	var all []route.Broker
	for _, b := range real {
		for i := range int32(n) + 1 {
			alias := b
			if alias.ID = n.id(b.ID, i); i == 0 || alias.ID != b.ID {
				all = append(all, alias)
			}
		}
	}
	return all
}

// id returns the id under which a broker takes a partition.
func (n aliasCount) id(broker, partition int32) int32 {
	i := partition % (int32(n) + 1)
	if i == 0 || broker > maxAliasedID {
		return broker
	}
	return firstAliasID + broker*maxConnectionsPerBroker + i
}

// confusedByAliases recognises librdkafka before 2.10, which tells brokers apart
// by their address: given two ids for one, it renames it for ever. A binding
// gives its own version, librdkafka's, or "OWN-rdkafka-VERSION".
func confusedByAliases(software, version string) bool {
	if !strings.Contains(software, "rdkafka") && !strings.HasPrefix(software, "confluent-kafka") {
		return false
	}
	if _, inner, ok := strings.Cut(version, "rdkafka-"); ok {
		version = inner
	}
	var major, minor int
	fmt.Sscanf(version, "%d.%d", &major, &minor) // one that cannot be read counts as old
	return major < 2 || major == 2 && minor < 10
}
