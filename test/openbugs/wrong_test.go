package openbugs

import "testing"

func TestLibrdkafkasBackgroundCommitsNeverGoBack(t *testing.T) {
	play(t, "clients/librdkafka_retries_an_older_commit.py")
}

func TestAnOpenTransactionStopsNoRetention(t *testing.T) {
	play(t, "core/retention_waits_for_the_table.py")
}

func TestAProducerKeepsItsOrderWhileItsZoneHasNoBroker(t *testing.T) {
	play(t, "core/zone_without_brokers_reorders.py")
}
