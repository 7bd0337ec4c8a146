package openbugs

import "testing"

func TestAKafkaJSRewindOutlastsAPauseOfTheCatalog(t *testing.T) {
	play(t, "clients/kafkajs-rewind-in-a-catalog-pause", "--monitor")
}
