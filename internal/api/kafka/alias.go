package kafka

import "github.com/tarnhq/tarn/internal/stream/route"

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
