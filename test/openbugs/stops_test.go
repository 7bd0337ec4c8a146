package openbugs

import "testing"

func TestConsumersAndDeletionsGoOnWhenAnOutsideEtcdIsFull(t *testing.T) {
	play(t, "operator/full_etcd_groups.py")
}

func TestKafkaPythonOutlivesACatalogOutageOfASecuredCluster(t *testing.T) {
	play(t, "secured/kafka-python-dies-at-an-unanswered-login")
}

func TestKafkaStreamsKeepsToTheZoneInItsClientID(t *testing.T) {
	play(t, "secured/streams-ignores-its-zone")
}

func TestAnOldLibrdkafkaLogsInBySCRAM(t *testing.T) {
	play(t, "secured/old-librdkafka-cannot-log-in-by-scram")
}
