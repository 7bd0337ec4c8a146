package quirk

// RetriesOffsetsOnlyForUnknownTopics reports whether a TxnOffsetCommit may be KafkaJS's, which knows no later version.
// It retries no error but UNKNOWN_TOPIC_OR_PARTITION. Java and Sarama, which may be as old, retry that too.
func RetriesOffsetsOnlyForUnknownTopics(version int16) bool { return version <= 1 }
