package kafka

// What stock clients send.
const (
	kafkaJSAPIVersions  = 2
	kafkaJSMetadata     = 6
	kafkaJSOffsetCommit = 5
	kafkaJSProduce      = 7
	// soleLeaderProduce came with kafkaJSMetadata.
	soleLeaderProduce = 6
	kafkaGoFetch      = 10

	saramaClientID = "sarama"
	labSoftware    = "tarn-wire"
)
