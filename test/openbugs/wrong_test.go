package openbugs

import "testing"

func TestADenialCoversATopicThatARestoreRecovers(t *testing.T) {
	play(t, "operator/recovered_bypasses_denial.py")
}

func TestADenialCoversSalvagedEvents(t *testing.T) {
	play(t, "operator/salvage_bypasses_denial.py")
}

func TestADenialStopsCreationOnFirstUse(t *testing.T) {
	play(t, "guards/denied_create.py")
}

func TestDuckDBWithASlowClockReadsTheNewestSnapshot(t *testing.T) {
	play(t, "core/duckdb-with-a-slow-clock")
}

func TestAKafkaJSRewindOutlastsAPauseOfTheCatalog(t *testing.T) {
	play(t, "clients/kafkajs-rewind-in-a-catalog-pause", "--monitor")
}
