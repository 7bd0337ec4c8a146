package sim

import (
	"net"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/test/tier"
)

// fetchFrom returns the offset after the events that one Fetch gives.
func fetchFrom(conn net.Conn, offset int64) (next int64) {
	const maxBytes = 128 << 10
	reply := must(askOver[*kmsg.FetchResponse](conn, &kmsg.FetchRequest{
		Version: 4, ReplicaID: -1, MaxWaitMillis: 500, MinBytes: 1, MaxBytes: maxBytes,
		Topics: []kmsg.FetchRequestTopic{{Topic: "t", Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: offset, PartitionMaxBytes: maxBytes}}}},
	}))
	const beforeLength = 12 // bytes of a batch that its length leaves out
	for batches := reply.Topics[0].Partitions[0].RecordBatches; len(batches) > 0; {
		var batch kmsg.RecordBatch
		must(0, batch.ReadFrom(batches))
		offset = batch.FirstOffset + int64(batch.LastOffsetDelta) + 1
		batches = batches[beforeLength+batch.Length:]
	}
	return offset
}

// The consumer acts as Java's does, and fetches from a broker that is not its coordinator. All times are simulated.
func TestAReplayIsBrakedBeforeJavasCommitsTimeOut(t *testing.T) {
	tier.Slow(t)
	const (
		maxInFlight    = 100
		requestTimeout = 30 * time.Second
		perSecond      = 2500
		events         = 80_000
	)
	script(t, calm, func(t *testing.T, w *world) {
		member := w.newCommitter(t, 1, 5*time.Minute)
		defer member.conn.Close()
		must(askOver[*kmsg.ApiVersionsResponse](member.conn, &kmsg.ApiVersionsRequest{
			Version: 3, ClientSoftwareName: "apache-kafka-java", ClientSoftwareVersion: "4.0.0",
		}))

		producer := w.kafkaClient(kgo.ProducerBatchMaxBytes(16 << 10))
		defer producer.Close()
		backlog := make([]*kgo.Record, events)
		for i := range backlog {
			backlog[i] = &kgo.Record{Topic: "t", Value: make([]byte, 100)}
		}
		must(0, producer.ProduceSync(t.Context(), backlog...).FirstErr())

		var source *node
		for _, b := range w.brokers() {
			if b.process() != member.coordinator && (source == nil || b.name < source.name) {
				source = b
			}
		}
		fetching := must(w.dial(t.Context(), "tcp", source.name+":"+kafkaPort))
		defer fetching.Close()

		queue := make(chan time.Time, events)
		go func() {
			defer close(queue)
			for at := int64(0); at < events; {
				for next := fetchFrom(fetching, at); at < next; at++ {
					time.Sleep(time.Second / perSecond)
					queue <- time.Now()
				}
			}
		}()

		inFlight := make(chan kmsg.Request, maxInFlight-1) // and the one whose reply is awaited
		var longest time.Duration
		go func() {
			defer close(inFlight)
			for queued := range queue {
				commit := member.nextCommit()
				inFlight <- commit
				longest = max(longest, time.Since(queued))
				must(0, sendOver(member.conn, commit))
			}
		}()
		for commit := range inFlight {
			reply := must(replyOver[*kmsg.OffsetCommitResponse](member.conn, commit))
			must(0, kerr.ErrorForCode(reply.Topics[0].Partitions[0].ErrorCode))
		}
		t.Logf("the longest wait for a turn was %v", longest)
		if longest > requestTimeout {
			t.Error("Java would have failed that commit")
		}
	})
}
