package openbugs

import "testing"

func TestDuckDBWithASlowClockReadsTheNewestSnapshot(t *testing.T) {
	play(t, "core/duckdb-with-a-slow-clock")
}

func TestAKafkaJSRewindOutlastsAPauseOfTheCatalog(t *testing.T) {
	play(t, "clients/kafkajs-rewind-in-a-catalog-pause", "--monitor")
}
